"""The columns that `key=value` directories give to the files below them."""

import contextlib
import os
import re
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

# The binary reads these as missing values, in any letter case.
MISSING_SPELLINGS = ("", "na", "n/a", "#n/a", "<na>", "nan", "null", "none", "?", "\\n")
# Arrow itself recognizes the name that Hive and Spark give to null.
FLINK_NULL_VALUE = "__DEFAULT_PARTITION__"


def convert_partition_values(texts: Sequence[str | None]) -> Any:
    """Returns integers, floats or bools if all `texts` are missing or spell one kind, else strings.

    Arrow's own inference has neither floats nor bools, and reads 007 as 7.
    """
    texts = [None if text == FLINK_NULL_VALUE else text for text in texts]
    values = [None if text is None or text.lower() in MISSING_SPELLINGS else text for text in texts]
    for value_type, pattern in (
        (pa.int64(), r"-?(0|[1-9]\d*)"),
        (pa.float64(), r"-?(0|[1-9]\d{0,14})(\.\d+([eE][-+]?\d+)?|e[-+]\d+)?"),
        (pa.bool_(), r"[tT]rue|[fF]alse"),
    ):
        if all(value is None or re.fullmatch(pattern, value) for value in values):
            with contextlib.suppress(pa.ArrowInvalid):  # An integer exceeds 64 bits.
                return pa.array(values, pa.string()).cast(value_type)
    return pa.array(texts, pa.string())


def read_partition_columns(paths: Sequence[Path], base_directory: str) -> dict[str, Any]:
    """Returns one value per path for each key of the directories below the absolute `base_directory`."""
    if not paths:
        return {}
    # Only the keys of the discovery are used. It would fail for a key whose values are all null.
    options = ds.FileSystemFactoryOptions(base_directory, ds.HivePartitioning.discover(null_fallback="\0"))
    factory = ds.FileSystemDatasetFactory(
        pyarrow.fs.LocalFileSystem(), list(map(os.path.abspath, paths)), ds.ParquetFileFormat(), options
    )
    keys = factory.inspect_schemas()[-1].names
    partitioning = ds.HivePartitioning(pa.schema(dict.fromkeys(keys, pa.string())))
    rows = [
        ds.get_partition_keys(partitioning.parse(os.path.relpath(path, base_directory))) for path in paths
    ]
    return {key: convert_partition_values([row.get(key) for row in rows]) for key in keys}
