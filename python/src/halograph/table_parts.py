"""The pieces that a table is given in: Parquet files and DataFrames."""

import contextlib
import functools
import os
import re
import urllib.parse
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .errors import InputError

READ_BUFFER_BYTES = 1 << 16
NULL_PARTITION_VALUE = "__HIVE_DEFAULT_PARTITION__"
# These formats keep the files of deleted and replaced rows, and list the current ones in a log.
TABLE_LOG_FORMATS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi"}


@dataclass(frozen=True)
class TablePart:
    """`read_batches(row_count, column_names)` yields record batches of at most `row_count` rows."""

    name: str
    schema: Any
    row_count: int
    read_batches: Callable[[int, list[str]], Iterator[Any]]
    # The columns that only `key=value` directories hold.
    partition_keys: frozenset[str] = frozenset()


@contextlib.contextmanager
def translate_read_errors(name: str, *error_types: type[Exception]) -> Iterator[None]:
    error_types = error_types or (OSError, pa.ArrowException)
    try:
        yield
    except error_types as error:
        raise InputError(f"cannot read {name}: {error}") from error


def open_parquet_file(path: Path) -> TablePart:
    def open_file() -> Any:
        """With these options, memory use does not depend on the size of the row groups."""
        return pq.ParquetFile(path, buffer_size=READ_BUFFER_BYTES, pre_buffer=False)

    def read_batches(row_count: int, column_names: list[str]) -> Iterator[Any]:
        with translate_read_errors(str(path)), open_file() as file:
            yield from file.iter_batches(row_count, columns=column_names)

    with translate_read_errors(str(path)), open_file() as file:
        return TablePart(str(path), file.schema_arrow, file.metadata.num_rows, read_batches)


def convert_data_frame(frame: Any, name: str) -> TablePart:
    with translate_read_errors(name, pa.ArrowException, TypeError, ValueError):
        if hasattr(frame, "iloc"):  # pandas, whose index is a column if it has a name
            table = pa.Table.from_pandas(frame.rename(columns=str), preserve_index=any(frame.index.names))
        else:
            table = pa.table(frame)

    def read_batches(row_count: int, column_names: list[str]) -> Iterator[Any]:
        return filter(len, table.select(column_names).to_batches(row_count))

    return TablePart(name, table.schema, len(table), read_batches)


def check_no_table_log(directory: Path) -> None:
    for log_name, format_name in TABLE_LOG_FORMATS.items():
        if any((parent / log_name).is_dir() for parent in (directory, *directory.resolve().parents)):
            raise InputError(
                f"{directory} has files of a {format_name} table, which may hold deleted rows; read it with "
                "its own library, and pass the resulting Arrow table or the list of its current files"
            )


def list_parquet_files(path: Path) -> list[Path]:
    """A directory stands for all files below it, in name order, without markers such as _SUCCESS.

    Unlike Path.rglob, this follows links to directories, and skips no unreadable entry.
    """
    visited_directories: dict[Path, Path] = {}

    def list_files(entry: Path) -> Iterator[Path]:
        if not entry.is_dir():
            yield entry
            return
        if (first_path := visited_directories.setdefault(entry.resolve(), entry)) != entry:
            raise InputError(
                f"{first_path} and {entry} are the same directory; remove the link, or pass a list of files"
            )
        check_no_table_log(entry)
        for child in sorted(entry.iterdir()):
            if child.name[0] not in "._":
                yield from list_files(child)

    with translate_read_errors(str(path)):
        return list(list_files(path))


def add_column(part: TablePart, name: str, make_values: Callable[[int, int], Any]) -> TablePart:
    """Adds a column whose rows are `make_values(first_row, row_count)`, unless `part` has it."""
    if name in part.schema.names:
        return part

    def read_batches(row_count: int, column_names: list[str]) -> Iterator[Any]:
        other_names = [other_name for other_name in column_names if other_name != name]
        first_row = 0
        for batch in part.read_batches(row_count, other_names or part.schema.names[:1]):
            columns = [*batch.columns, make_values(first_row, len(batch))]
            yield pa.record_batch(columns, names=[*batch.schema.names, name]).select(column_names)
            first_row += len(batch)

    schema = part.schema.append(pa.field(name, make_values(0, 0).type))
    return TablePart(part.name, schema, part.row_count, read_batches)


def list_index_names(part: TablePart) -> list[str]:
    indices = (part.schema.pandas_metadata or {}).get("index_columns", [])
    return [str(index.get("name")) if isinstance(index, dict) else index for index in indices]


def add_range_index(part: TablePart) -> TablePart:
    """pandas stores an index of evenly spaced integers in the file's metadata."""
    indices = (part.schema.pandas_metadata or {}).get("index_columns", [])
    if len(indices) != 1 or not isinstance(indices[0], dict) or indices[0].get("name") is None:
        return part
    values = range(indices[0]["start"], indices[0]["stop"], indices[0]["step"])
    if len(values) != part.row_count:  # The metadata describes a table that was split or filtered later.
        return part
    return add_column(
        part,
        str(indices[0]["name"]),
        lambda first_row, row_count: pa.array(
            values.start + values.step * np.arange(first_row, first_row + row_count)
        ),
    )


def convert_partition_values(texts: Sequence[str | None]) -> Any:
    """Returns an array of integers, floats or bools if all `texts` spell one kind, else of strings."""
    strings = pa.array(texts, pa.string())
    for value_type, pattern in (
        (pa.int64(), r"-?(0|[1-9]\d*)"),
        (pa.float64(), r"-?(0|[1-9]\d{0,14})(\.\d+([eE][-+]?\d+)?)?|[nN]a[nN]"),
        (pa.bool_(), r"[tT]rue|[fF]alse"),
    ):
        if all(text is None or re.fullmatch(pattern, text) for text in texts):
            with contextlib.suppress(pa.ArrowInvalid):  # An integer exceeds 64 bits.
                return strings.cast(value_type)
    return strings


def repeat_value(value: Any, _first_row: int, row_count: int) -> Any:
    return pa.repeat(value, row_count)


def open_parquet_files(paths: Sequence[Path], base_directory: str) -> list[TablePart]:
    """A directory `key=value` below `base_directory` gives its files that column, as in Hive and Spark."""
    parts = [add_range_index(open_parquet_file(path)) for path in paths]
    partitions: dict[str, dict[int, str]] = {}
    for index, path in enumerate(paths):
        for name in Path(os.path.relpath(path, base_directory)).parent.parts:
            key, separator, text = map(urllib.parse.unquote, name.partition("="))
            if separator and text != NULL_PARTITION_VALUE:
                partitions.setdefault(key, {})[index] = text
    added_keys = [frozenset(partitions).difference(part.schema.names) for part in parts]
    for key, texts in partitions.items():
        values = convert_partition_values([texts.get(index) for index in range(len(parts))])
        parts = [
            add_column(part, key, functools.partial(repeat_value, value))
            for part, value in zip(parts, values, strict=True)
        ]
    return [replace(part, partition_keys=keys) for part, keys in zip(parts, added_keys, strict=True)]


def flatten_sources(source: Any, parameter: str) -> Iterator[tuple[str, Any]]:
    if isinstance(source, Sequence) and not isinstance(source, str):
        for index, item in enumerate(source):
            yield from flatten_sources(item, f"{parameter}[{index}]")
    else:
        yield parameter, source


def open_parts(source: Any, parameter: str) -> list[TablePart]:
    """`source` is a path, a DataFrame or a sequence of them. Messages name a DataFrame by `parameter`."""
    sources = dict(flatten_sources(source, parameter))
    paths = {name: Path(item) for name, item in sources.items() if isinstance(item, str | os.PathLike)}
    files = {name: list_parquet_files(path) for name, path in paths.items()}
    if not sources or not all(files.values()):
        empty_source = next((paths[name] for name in files if not files[name]), source)
        raise InputError(f"{empty_source} has no Parquet files")
    all_files = [file for source_files in files.values() for file in source_files]
    base_directory = os.path.commonpath([os.path.abspath(path) for path in paths.values()] or ["/"])
    file_parts = dict(zip(all_files, open_parquet_files(all_files, base_directory), strict=True))
    parts = []
    for name, item in sources.items():
        parts += (
            [file_parts[file] for file in files[name]] if name in files else [convert_data_frame(item, name)]
        )
    return parts


def find_column_types(parts: Sequence[TablePart]) -> dict[str, Any]:
    """Returns each column's type in the first part that has rows and does not give it the type null."""
    column_types: dict[str, Any] = {}
    for part in parts:
        for field in part.schema if part.row_count > 0 else []:
            if pa.types.is_null(column_types.get(field.name, pa.null())):
                column_types[field.name] = field.type
    return column_types


def find_first_part(parts: Sequence[TablePart]) -> TablePart:
    """Returns the first part that has rows."""
    for part in parts:
        if part.row_count > 0:
            return part
    raise InputError(f"{parts[0].name} has no rows")
