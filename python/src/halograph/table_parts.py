"""The pieces that a table is given in: Parquet files and DataFrames."""

import contextlib
import functools
import numbers
import os
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .column_types import decode_column, decode_type
from .errors import InputError
from .hive_partitions import MISSING_SPELLINGS, read_partition_columns
from .part_files import check_distinct_files, check_listed_directories, list_parquet_files

READ_BUFFER_BYTES = 1 << 16
SAMPLE_ROW_COUNT = 256


@dataclass(frozen=True)
class ConversionFailure:
    """Of a pandas column that has no Arrow type."""

    cause: str
    contains_numbers: bool


@dataclass(frozen=True)
class TablePart:
    """`read_batches(row_count, column_names)` yields record batches of at most `row_count` rows.

    The batches and `schema` have the types that `decode_type` returns.
    """

    name: str
    schema: Any
    row_count: int
    read_batches: Callable[[int, list[str]], Iterator[Any]]
    # Of pandas' index.
    index_names: Sequence[str] = ()
    # The values of the columns that only `key=value` directories hold.
    partition_values: Mapping[str, object] = field(default_factory=dict)
    # These columns have the type null, and must not be used.
    conversion_failures: Mapping[str, ConversionFailure] = field(default_factory=dict)


@contextlib.contextmanager
def translate_read_errors(name: str, *error_types: type[Exception]) -> Iterator[None]:
    error_types = error_types or (OSError, pa.ArrowException)
    try:
        yield
    except error_types as error:
        raise InputError(f"cannot read {name}: {error}") from error


def make_part(
    name: str, schema: Any, row_count: int, read_encoded_batches: Callable[[int, list[str]], Iterator[Any]]
) -> TablePart:
    def read_batches(batch_row_count: int, column_names: list[str]) -> Iterator[Any]:
        with translate_read_errors(name):
            for batch in read_encoded_batches(batch_row_count, column_names):
                if encoded_names.isdisjoint(column_names):
                    yield batch
                    continue
                columns = [
                    decode_column(column) if column_name in encoded_names else column
                    for column_name, column in zip(batch.schema.names, batch.columns, strict=True)
                ]
                yield pa.record_batch(columns, names=batch.schema.names)

    indices = (schema.pandas_metadata or {}).get("index_columns", [])
    index_names = [str(index.get("name")) if isinstance(index, dict) else index for index in indices]
    plain_schema = pa.schema([(column.name, decode_type(column.type)) for column in schema], schema.metadata)
    encoded_names = {
        column.name
        for column, plain_type in zip(schema, plain_schema.types, strict=True)
        if column.type != plain_type
    }
    return TablePart(name, plain_schema, row_count, read_batches, index_names)


def open_parquet_file(path: Path) -> TablePart:
    def open_file() -> Any:
        """With these options, memory use does not depend on the size of the row groups."""
        return pq.ParquetFile(path, buffer_size=READ_BUFFER_BYTES, pre_buffer=False)

    def read_batches(row_count: int, column_names: list[str]) -> Iterator[Any]:
        with open_file() as file:
            yield from file.iter_batches(row_count, columns=column_names)

    with translate_read_errors(str(path)), open_file() as file:
        return make_part(str(path), file.schema_arrow, file.metadata.num_rows, read_batches)


def open_arrow_table(table: Any, name: str) -> TablePart:
    def read_batches(row_count: int, column_names: list[str]) -> Iterator[Any]:
        return filter(len, table.select(column_names).to_batches(row_count))

    return make_part(name, table.schema, len(table), read_batches)


def is_numeric_object(value: object) -> bool:
    """Whether `value` is a number, an array or a tensor, or a container of one."""
    if isinstance(value, dict | list | tuple):
        return any(map(is_numeric_object, value.values() if isinstance(value, dict) else value))
    return not isinstance(value, str) and (isinstance(value, numbers.Number) or hasattr(value, "shape"))


def convert_pandas_frame(frame: Any, name: str, used_names: Collection[str] | None) -> TablePart:
    """A named level of the index is a column. A column outside `used_names` gets the type null."""
    columns = [(str(key), series) for key, series in frame.items()]
    levels = [
        (str(key), frame.index.get_level_values(level))
        for level, key in enumerate(frame.index.names)
        if key and str(key) not in dict(columns)
    ]
    failures = {}

    def convert_series(key: str, series: Any) -> Any:
        if used_names is None or key in used_names:
            try:
                return pa.array(
                    series.to_numpy() if str(series.dtype).startswith("Sparse") else series, from_pandas=True
                )
            except (pa.ArrowException, TypeError, ValueError, OverflowError) as error:
                sample = series.array.dropna()[:SAMPLE_ROW_COUNT]
                failures[key] = ConversionFailure(str(error), any(map(is_numeric_object, sample)))
        return pa.nulls(len(frame))

    columns += levels
    table = pa.table([convert_series(*column) for column in columns], names=[key for key, _ in columns])
    return replace(
        open_arrow_table(table, name), index_names=list(dict(levels)), conversion_failures=failures
    )


def convert_data_frame(frame: Any, name: str, used_names: Collection[str] | None) -> TablePart:
    with translate_read_errors(name, pa.ArrowException, TypeError, ValueError):
        if hasattr(frame, "iloc") and frame.ndim == 2:
            return convert_pandas_frame(frame, name, used_names)
        return open_arrow_table(frame if isinstance(frame, pa.Table) else pa.table(frame), name)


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
    return replace(part, schema=schema, read_batches=read_batches)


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


def repeat_value(value: Any, _first_row: int, row_count: int) -> Any:
    return pa.repeat(value, row_count)


def add_partition_value(part: TablePart, key: str, value: Any) -> TablePart:
    if key in part.schema.names:
        return part
    part = add_column(part, key, functools.partial(repeat_value, value))
    return replace(part, partition_values={**part.partition_values, key: value.as_py()})


def open_parquet_files(paths: Sequence[Path], base_directory: str) -> list[TablePart]:
    """A directory `key=value` below `base_directory` gives its files that column, as in Hive and Spark."""
    parts = [add_range_index(open_parquet_file(path)) for path in paths]
    with translate_read_errors(base_directory):
        columns = read_partition_columns(paths, base_directory)
    for key, values in columns.items():
        parts = [add_partition_value(part, key, value) for part, value in zip(parts, values, strict=True)]
    return parts


def check_no_ambiguous_null(
    parts: Sequence[TablePart], column_names: Sequence[str], remedy: str, null_text: object = None
) -> None:
    """A directory name has no type, so among strings, `key=NULL` may be a null or that string."""
    for part in parts:
        for name in column_names:
            value = part.partition_values.get(name)
            if isinstance(value, str) and value not in ("", null_text) and value.lower() in MISSING_SPELLINGS:
                raise InputError(
                    f"{part.name}: the directory {name}={value} may stand for null or for the text "
                    f"{value!r}; {remedy}"
                )


def flatten_sources(source: Any, parameter: str) -> Iterator[tuple[str, Any]]:
    if isinstance(source, Sequence) and not isinstance(source, str):
        for index, item in enumerate(source):
            yield from flatten_sources(item, f"{parameter}[{index}]")
    else:
        yield parameter, source


def open_parts(
    source: Any, parameter: str, checks_parts: bool, used_names: Collection[str] | None = None
) -> list[TablePart]:
    """`source` is a path, a DataFrame or a sequence of them. Messages name a DataFrame by `parameter`.

    With `used_names`, only those columns may be read.
    """
    sources = dict(flatten_sources(source, parameter))
    paths = {name: Path(item) for name, item in sources.items() if isinstance(item, str | os.PathLike)}
    files = {}
    for name, path in paths.items():
        with translate_read_errors(str(path)):
            files[name] = list_parquet_files(path, checks_parts)
    if not sources or not all(files.values()):
        empty_source = next((paths[name] for name in files if not files[name]), source)
        raise InputError(f"{empty_source} has no Parquet files")
    all_files = [file for source_files in files.values() for file in source_files]
    base_directory = os.path.commonpath([os.path.abspath(path) for path in paths.values()] or ["/"])
    file_parts = dict(zip(all_files, open_parquet_files(all_files, base_directory), strict=True))
    if checks_parts:
        check_distinct_files(all_files)
        if not isinstance(source, str | os.PathLike):
            with translate_read_errors(parameter):
                check_listed_directories([path for path in paths.values() if path.is_file()])
    parts = []
    for name, item in sources.items():
        parts += (
            [file_parts[file] for file in files[name]]
            if name in files
            else [convert_data_frame(item, name, used_names)]
        )
    return parts


def find_column_types(parts: Sequence[TablePart]) -> dict[str, Any]:
    """Returns each column's type in the first part that has rows and does not give it the type null."""
    column_types: dict[str, Any] = {}
    for part in parts:
        for column in part.schema if part.row_count > 0 else []:
            if pa.types.is_null(column_types.get(column.name, pa.null())):
                column_types[column.name] = column.type
    return column_types


def find_first_part(parts: Sequence[TablePart]) -> TablePart:
    """Returns the first part that has rows."""
    for part in parts:
        if part.row_count > 0:
            return part
    raise InputError(f"{parts[0].name} has no rows")
