"""The pieces that a table is given in: Parquet files and DataFrames."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from .errors import InputError

READ_BUFFER_BYTES = 1 << 16


@dataclass(frozen=True)
class TablePart:
    """`read_batches(row_count, column_names)` yields record batches of at most `row_count` rows."""

    name: str
    schema: Any
    row_count: int
    read_batches: Callable[[int, list[str]], Iterator[Any]]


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


def list_parquet_files(path: Path) -> list[Path]:
    """A directory stands for all files below it, in name order, without markers such as _SUCCESS."""
    if not path.is_dir():
        return [path]
    return [
        file
        for file in sorted(path.rglob("*"))
        if file.is_file() and not any(name[0] in "._" for name in file.relative_to(path).parts)
    ]


def open_parts(source: Any, parameter: str) -> list[TablePart]:
    """`source` is a path, a DataFrame or a sequence of them. Messages name a DataFrame by `parameter`."""
    if isinstance(source, str | os.PathLike):
        parts = [open_parquet_file(path) for path in list_parquet_files(Path(source))]
    elif isinstance(source, Sequence):
        parts = [
            part for index, item in enumerate(source) for part in open_parts(item, f"{parameter}[{index}]")
        ]
    else:
        parts = [convert_data_frame(source, parameter)]
    if not parts:
        raise InputError(f"{source} has no Parquet files")
    return parts


def find_first_part(parts: Sequence[TablePart]) -> TablePart:
    """Returns the first part that has rows."""
    for part in parts:
        if part.row_count > 0:
            return part
    raise InputError(f"{parts[0].name} has no rows")
