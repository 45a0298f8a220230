"""Reads Parquet files in batches of flat columns, and writes them in formats that `prepare` imports."""

import contextlib
import re
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet as pq
from numpy.typing import NDArray

from .dataset import CHUNK_VALUE_COUNT, write_array_chunks
from .errors import InputError

READ_BUFFER_BYTES = 1 << 16
MAX_BATCH_ROW_COUNT = 1 << 16
WIDTH_SEARCH_ROW_COUNT = 256
FORMAT_THREAD_COUNT = 4


def get_value_type(column_type: Any) -> Any:
    return column_type.value_type if pa.types.is_dictionary(column_type) else column_type


def is_list_type(column_type: Any) -> bool:
    return isinstance(column_type, pa.ListType | pa.LargeListType | pa.FixedSizeListType)


def is_text_type(column_type: Any) -> bool:
    return get_value_type(column_type) in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())


class ParquetTable:
    """Some columns of one or more files. A list column of width K is flattened to K columns."""

    def __init__(self, paths: Sequence[Path], column_names: Sequence[str] | None = None) -> None:
        """By default the table has every column but the index that pandas stores."""
        self.paths = paths
        self.row_counts = [open_file(path).metadata.num_rows for path in paths]
        if not any(self.row_counts):
            raise InputError(f"{paths[0]} has no rows")
        self._schema = open_file(paths[np.flatnonzero(self.row_counts)[0]]).schema_arrow
        index_names = (self._schema.pandas_metadata or {}).get("index_columns", [])
        self.column_names = column_names or [name for name in self._schema.names if name not in index_names]
        for path in paths:
            self._check_schema(path)
        self._list_widths = {
            name: self._find_list_width(name)
            for name in self.column_names
            if is_list_type(self._schema.field(name).type)
        }

    def has_text(self, name: str) -> bool:
        return is_text_type(self._schema.field(name).type)

    def get_flat_names(self, name: str) -> list[str]:
        if name in self._list_widths:
            return [f"{name}[{index}]" for index in range(self._list_widths[name])]
        return [name]

    def describe_row(self, row: int) -> str:
        """Returns the file of a row of the table, and the row's index in that file, from 0."""
        index = int(np.searchsorted(np.cumsum(self.row_counts), row, side="right"))
        return f"{self.paths[index]}, row {row - sum(self.row_counts[:index])}"

    def write_csv(self, path: Path, header: Sequence[str], id_names: Sequence[str]) -> None:
        """Row i is on line i + 2. The columns `id_names` must have a value in every row."""

        def format_batch(first_row: int, columns: list[Any]) -> Any:
            stream = pa.BufferOutputStream()
            options = pyarrow.csv.WriteOptions(include_header=first_row == 0)
            pyarrow.csv.write_csv(pa.record_batch(columns, names=list(header)), stream, options)
            return stream.getvalue()

        # Formatting numbers takes most of the time, and Arrow releases the interpreter's lock for it.
        with path.open("wb") as file, ThreadPoolExecutor(FORMAT_THREAD_COUNT) as executor:
            pending_batches: deque[Future[Any]] = deque()
            for batch in self._read_batches(id_names):
                pending_batches.append(executor.submit(format_batch, *batch))
                if len(pending_batches) > FORMAT_THREAD_COUNT:
                    file.write(pending_batches.popleft().result())
            for pending_batch in pending_batches:
                file.write(pending_batch.result())

    def write_npy(self, path: Path, dtype: type[np.generic]) -> None:
        """Writes a matrix. A null becomes NaN, and is an error for an integer `dtype`."""
        is_integer = np.issubdtype(dtype, np.integer)

        def convert_columns(columns: Sequence[Any]) -> NDArray[Any]:
            # An unsafe cast may round, but must not truncate an ID.
            columns = [column.cast(pa.from_numpy_dtype(dtype), safe=is_integer) for column in columns]
            return np.column_stack([column.to_numpy(zero_copy_only=False) for column in columns])

        batches = self._read_batches(self.column_names if is_integer else [])
        write_array_chunks(path, sum(self.row_counts), (convert_columns(columns) for _, columns in batches))

    def _check_schema(self, path: Path) -> None:
        schema = open_file(path).schema_arrow
        for name in self.column_names:
            if schema.names.count(name) != 1:
                raise InputError(f"{path} must have one column {name!r}; its columns are {schema.names}")
        for name in self.column_names:
            actual, expected = schema.field(name).type, self._schema.field(name).type
            is_same_kind = all(test(actual) == test(expected) for test in (is_list_type, is_text_type))
            is_all_null = pa.types.is_null(actual) and not is_list_type(expected)
            if not is_same_kind and not is_all_null:
                raise InputError(
                    f"{path}: column {name!r} has type {actual}, but another file has {expected}"
                )

    def _find_list_width(self, name: str) -> int:
        for path in self.paths:
            with translate_read_errors(path):
                for batch in open_file(path).iter_batches(WIDTH_SEARCH_ROW_COUNT, columns=[name]):
                    if batch[name].null_count < len(batch):
                        return max(len(batch[name].drop_null()[0]), 1)
        raise InputError(f"{self.paths[0]}: column {name!r} has only nulls")

    def _read_batches(self, id_names: Sequence[str]) -> Iterator[tuple[int, list[Any]]]:
        """Yields the index of each batch's first row, and its flat columns."""
        width = sum(self._list_widths.get(name, 1) for name in self.column_names)
        batch_size = min(CHUNK_VALUE_COUNT // width + 1, MAX_BATCH_ROW_COUNT)
        first_row = 0
        for path in self.paths:
            with translate_read_errors(path):
                for batch in open_file(path).iter_batches(batch_size, columns=list(set(self.column_names))):
                    columns = []
                    for name in self.column_names:
                        columns += self._flatten_column(name, batch[name], first_row, name in id_names)
                    yield first_row, columns
                    first_row += len(batch)

    def _flatten_column(self, name: str, column: Any, first_row: int, is_required: bool) -> list[Any]:
        def refuse_rows(is_invalid: Any, cause: str) -> None:
            if (row := pc.index(is_invalid, True).as_py()) >= 0:
                raise InputError(f"{self.describe_row(first_row + row)}: column {name!r} {cause}")

        if is_required:
            refuse_rows(column.is_null(), "is null")
        if width := self._list_widths.get(name):
            lengths = pc.list_value_length(column)
            refuse_rows(pc.not_equal(lengths, width), f"is not a list of length {width}")
            # A null list is null in every flat column.
            return [pc.list_element(column, index) for index in range(width)]
        if is_text_type(column.type):
            column = column.cast(get_value_type(column.type)).cast(pa.string())
            # A text table would not preserve these values.
            refuse_rows(pc.match_substring_regex(column, r"[\r\n\x00]"), "has a line end or a NUL")
            refuse_rows(pc.match_substring_regex(column, r"^[ \t]|[ \t]$"), "starts or ends with a space")
            if is_required:
                refuse_rows(pc.equal(column, ""), "is empty")
        return [column]


@contextlib.contextmanager
def translate_read_errors(path: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, pa.ArrowException) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def open_file(path: Path) -> Any:
    """With these options, memory use does not depend on the size of the row groups."""
    with translate_read_errors(path):
        return pq.ParquetFile(path, buffer_size=READ_BUFFER_BYTES, pre_buffer=False)


def translate_locations(message: str, tables: Mapping[Path, ParquetTable]) -> str:
    """Replaces each temporary CSV file, and its line number, with the Parquet file and row."""
    for csv_path, table in tables.items():
        for match in list(re.finditer(rf"{re.escape(str(csv_path))}[,:] line (\d+)\b", message)):
            message = message.replace(match[0], table.describe_row(max(int(match[1]) - 2, 0)), 1)
        name = table.paths[0] if len(table.paths) == 1 else f"the {csv_path.stem} files"
        message = message.replace(str(csv_path), str(name))
    return message
