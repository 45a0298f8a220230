"""Reads Parquet files and DataFrames in batches, and writes them in formats that `prepare` imports."""

import enum
import itertools
import re
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from .column_file import encode_block, encode_header
from .column_types import get_element_type, is_list_type, is_number_type, is_text_type
from .dataset import CHUNK_VALUE_COUNT, write_array_chunks
from .errors import InputError
from .table_parts import TablePart, find_column_types, find_first_part, translate_read_errors

MAX_BATCH_ROW_COUNT = 1 << 16
WIDTH_SEARCH_ROW_COUNT = 256
WRITE_BUFFER_BYTES = 1 << 18


class Role(enum.Enum):
    """Selects the types that a column may have and its conversion, equally for nodes, edges and pairs."""

    ID = enum.auto()
    FEATURE = enum.auto()  # becomes float32
    NUMBER = enum.auto()  # stays exact
    CATEGORY = enum.auto()
    LABEL = enum.auto()
    SPLIT = enum.auto()
    # `prepare` may recognize it by its values. Nothing in it is an error, and an unreadable part is null.
    UNSELECTED = enum.auto()


Column: TypeAlias = tuple[str, Role]


def is_unnamed_index(name: str) -> bool:
    return re.fullmatch(r"__index_level_\d+__|__null_dask_index__", name) is not None


class ParquetTable:
    """Some columns of one or more parts. A list column of width K is flattened to K columns."""

    def __init__(self, parts: Sequence[TablePart], columns: Sequence[Column] | None = None) -> None:
        """By default the table has every column but the index that pandas stores, as a feature."""
        first_part = find_first_part(parts)
        self.parts = [part for part in parts if part.row_count > 0]
        self.row_counts = [part.row_count for part in self.parts]
        self._column_types = find_column_types(parts)
        self._columns = columns or [
            (name, Role.FEATURE) for name in first_part.schema.names if name not in first_part.index_names
        ]
        self.column_names = [name for name, _ in self._columns]
        self._selected_names = [name for name, role in self._columns if role is not Role.UNSELECTED]
        for part in self.parts:
            self._check_schema(part)
        self._time_types = {
            name: time_type for name in self._selected_names if (time_type := self._find_time_type(name))
        }
        self._list_widths = {
            name: self._find_list_width(name)
            for name in self.column_names
            if is_list_type(self._column_types[name])
        }

    def has_text(self, name: str) -> bool:
        return is_text_type(self._column_types[name])

    def has_text_labels(self) -> bool:
        return any(map(self.has_text, self.list_names(Role.LABEL)))

    def list_names(self, *roles: Role) -> list[str]:
        return [name for name, role in self._columns if role in roles]

    def check_column_types(self, feature_remedy: str = "convert it") -> None:
        labels = self.list_names(Role.LABEL)
        is_class_label = len(labels) == 1 and labels[0] not in self._list_widths
        self._check_single_values(
            self.list_names(Role.ID, Role.CATEGORY) + (labels if is_class_label else [])
        )
        for name in self.list_names(Role.SPLIT):
            if (width := len(self.get_flat_names(name))) != 1:
                raise InputError(
                    f"{self.parts[0].name}: column {name!r} holds {width} splits per row, expected one"
                )
        # A single label may also be the name of a class, but a duration has no unit as a number.
        if not is_class_label or any(
            pa.types.is_duration(part.schema.field(labels[0]).type) for part in self.parts
        ):
            self._check_number_columns(labels)
        self._check_number_columns(self.list_names(Role.NUMBER))
        self._check_number_columns(self.list_names(Role.FEATURE), feature_remedy)

    def _check_number_columns(self, names: Sequence[str], remedy: str = "convert it") -> None:
        """Refuses other types, of which Arrow or `prepare` would parse strings."""
        for part, name in itertools.product(self.parts, names):
            column_type = part.schema.field(name).type
            if is_number_type(element_type := get_element_type(column_type)):
                continue
            message = (
                f"column {name!r} of {part.name} has type {column_type}, expected numbers, bools or lists of "
                f"them; {remedy}"
            )
            if is_text_type(element_type):
                message += "; strings are never read as numbers, but categorical_columns encodes them"
            elif pa.types.is_struct(element_type):
                message += "; vector_to_array converts a vector of Spark"
            elif pa.types.is_duration(element_type):
                message += "; dt.total_seconds() converts a duration in pandas"
            raise InputError(message)

    def _check_single_values(self, names: Sequence[str]) -> None:
        for name in names:
            column_type = self._column_types[name]
            element_type = get_element_type(column_type)
            storage_type = getattr(element_type, "storage_type", element_type)
            if len(self.get_flat_names(name)) != 1 or pa.types.is_nested(storage_type):
                raise InputError(
                    f"column {name!r} of {self.parts[0].name} has type {column_type}, "
                    "expected one value per row"
                )

    def list_unused_names(self) -> list[str]:
        return [
            name
            for name in self._column_types
            if name not in self.column_names and not is_unnamed_index(name)
        ]

    def get_flat_names(self, name: str) -> list[str]:
        if name in self._list_widths:
            return [f"{name}[{index}]" for index in range(self._list_widths[name])]
        return [name]

    def list_positions(self, names: Sequence[str]) -> list[int]:
        """Returns the last position, from 1, that each of `names` has among the flat columns."""
        ends = itertools.accumulate(self._list_widths.get(name, 1) for name in self.column_names)
        positions = dict(zip(self.column_names, ends, strict=True))
        return [positions[name] for name in names]

    def describe_row(self, row: int) -> str:
        """Returns the file of a row of the table, and the row's index in that file, from 0."""
        index = int(np.searchsorted(np.cumsum(self.row_counts), row, side="right"))
        return f"{self.parts[index].name}, row {row - sum(self.row_counts[:index])}"

    def write_table(self, path: Path, header: Sequence[str], missing_value: float | None = None) -> None:
        """Writes a column file. `header` names the flat columns.

        In a float16 column, `missing_value` becomes null, because the file does not record that rounding.
        """
        self.check_column_types()

        def convert_column(index: int, column: Any, first_row: int) -> Any:
            name, role = self._columns[index]
            values = self._flatten_column(name, column)
            if missing_value is not None and pa.types.is_float16(values.type):
                numbers = values.to_numpy(zero_copy_only=False)
                with np.errstate(over="ignore"):
                    values = pa.array(numbers.astype(np.float32), mask=numbers == np.float16(missing_value))
            if role is Role.FEATURE:
                return convert_to_float32(values)
            if role in (Role.CATEGORY, Role.UNSELECTED) and is_text_type(values.type):
                # As in a text table. An unused column need not be valid UTF-8.
                values = pc.ascii_trim(values.cast(pa.large_string(), safe=role is Role.CATEGORY), " \t")
                if role is Role.UNSELECTED:
                    return values
            return self._convert_keys(name, values, first_row, role is Role.ID)

        # Both Arrow's decoding and the writes release the interpreter's lock, so they overlap.
        with (
            translate_read_errors(self.parts[0].name, pa.ArrowException),
            path.open("wb", WRITE_BUFFER_BYTES) as file,
            ThreadPoolExecutor(1) as executor,
        ):
            pending_write = executor.submit(file.writelines, [encode_header(header)])
            for first_row, columns in self._read_batches(self.list_names(Role.ID)):
                chunks = [convert_column(index, column, first_row) for index, column in enumerate(columns)]
                buffers = encode_block(len(columns[0]), chunks)
                pending_write.result()
                pending_write = executor.submit(file.writelines, buffers)
            pending_write.result()
        pa.default_memory_pool().release_unused()

    def write_npy(self, path: Path, dtype: type[np.generic]) -> None:
        """Writes a matrix. A null becomes NaN, and is an error for an integer `dtype`."""
        self.check_column_types()
        is_integer = np.issubdtype(dtype, np.integer)
        flat_names = [flat_name for name in self.column_names for flat_name in self.get_flat_names(name)]

        def convert_batch(first_row: int, columns: Sequence[Any]) -> NDArray[Any]:
            pairs = zip(self.column_names, columns, strict=True)
            matrix = np.hstack([self._convert_column(name, column, dtype) for name, column in pairs])
            if np.isinf(matrix).any():
                row, index = np.argwhere(np.isinf(matrix))[0]
                raise InputError(
                    f"{self.describe_row(first_row + row)}: column {flat_names[index]!r} is infinite as "
                    "a float32"
                )
            return matrix

        batches = self._read_batches(self.column_names if is_integer else [])
        write_array_chunks(path, sum(self.row_counts), (convert_batch(*batch) for batch in batches))

    def _convert_column(self, name: str, column: Any, dtype: type[np.generic]) -> NDArray[Any]:
        width = self._list_widths.get(name, 1)
        values = column.flatten() if name in self._list_widths else column
        with translate_read_errors(f"column {name!r} of {self.parts[0].name}"):
            values = (
                convert_to_float32(values) if dtype is np.float32 else values.cast(pa.from_numpy_dtype(dtype))
            )
        rows: NDArray[Any] = values.to_numpy(zero_copy_only=False).reshape(-1, width)
        if len(rows) == len(column):
            return rows
        # flatten() has skipped the null lists.
        matrix: NDArray[Any] = np.full((len(column), width), np.nan, dtype)
        matrix[column.is_valid().to_numpy(zero_copy_only=False)] = rows
        return matrix

    def _check_schema(self, part: TablePart) -> None:
        schema = part.schema
        for name in self._selected_names:
            if schema.names.count(name) != 1:
                raise InputError(f"{part.name} must have one column {name!r}; its columns are {schema.names}")
            if failure := part.conversion_failures.get(name):
                raise InputError(
                    f"cannot read column {name!r} of {part.name}: {failure.cause}; give its values one type, "
                    "or leave it out, as with ignore_columns"
                )
        for name in self._selected_names:
            actual, expected = schema.field(name).type, self._column_types[name]
            is_same_kind = all(test(actual) == test(expected) for test in (is_list_type, is_text_type))
            if not is_same_kind and not pa.types.is_null(actual):
                raise InputError(
                    f"{part.name}: column {name!r} has type {actual}, but another file has {expected}"
                )

    def _find_time_type(self, name: str) -> Any:
        """The text of a time depends on its unit, so parts that differ in it get the finest."""
        fields = {part.schema.field(name).with_nullable(True) for part in self.parts}
        if len({field.type for field in fields}) == 1 or not any(
            pa.types.is_temporal(field.type) for field in fields
        ):
            return None
        with translate_read_errors(f"column {name!r} of {self.parts[0].name} and the other parts"):
            return pa.unify_schemas([pa.schema([field]) for field in fields], promote_options="permissive")[
                0
            ].type

    def _find_list_width(self, name: str) -> int:
        for part in self.parts:
            for batch in part.read_batches(WIDTH_SEARCH_ROW_COUNT, [name]):
                if batch[name].null_count < len(batch):
                    return max(len(batch[name].drop_null()[0]), 1)
        raise InputError(f"{self.parts[0].name}: column {name!r} has only nulls")

    def _read_batches(self, id_names: Sequence[str]) -> Iterator[tuple[int, list[Any]]]:
        """Yields the index of each batch's first row, and its columns."""
        width = sum(self._list_widths.get(name, 1) for name in self.column_names)
        batch_size = min(CHUNK_VALUE_COUNT // width + 1, MAX_BATCH_ROW_COUNT)
        first_row = 0
        for part in self.parts:
            names = {
                name
                for name in self.column_names
                if name in self._selected_names or has_plain_column(part, name)
            }
            for batch in part.read_batches(batch_size, list(names)):
                columns = {name: pa.nulls(len(batch)) for name in self.column_names if name not in names}
                columns |= zip(batch.schema.names, batch.columns, strict=True)
                columns |= {
                    name: columns[name].cast(time_type) for name, time_type in self._time_types.items()
                }
                for name, length in self._list_widths.items():
                    if pa.types.is_null(columns[name].type):
                        columns[name] = pa.nulls(len(batch), self._column_types[name])
                    is_invalid = pc.not_equal(pc.list_value_length(columns[name]), length)
                    self._refuse_rows(is_invalid, first_row, name, f"is not a list of length {length}")
                columns |= {name: self._convert_ids(name, columns[name], first_row) for name in id_names}
                yield first_row, [columns[name] for name in self.column_names]
                first_row += len(batch)

    def _convert_ids(self, name: str, column: Any, first_row: int) -> Any:
        """Refuses nulls and floats that may have been rounded. Whole floats become integers, others text."""
        self._refuse_rows(column.is_null(), first_row, name, "is null")
        if not pa.types.is_floating(column.type):
            return column
        values = column.to_numpy()
        exact_bit_count = np.finfo(values.dtype).nmant + 1
        self._refuse_rows(
            pa.array(np.abs(values) >= 2**exact_bit_count),
            first_row,
            name,
            f"is an ID of at least 2^{exact_bit_count}, which {values.dtype} may have rounded; export IDs as "
            "integers or text",
        )
        return (
            pa.array(values.astype(np.int64))
            if (values == np.trunc(values)).all()
            else column.cast(pa.string())
        )

    def _refuse_rows(self, is_invalid: Any, first_row: int, name: str, cause: str) -> None:
        if (row := pc.index(is_invalid, True).as_py()) >= 0:
            raise InputError(f"{self.describe_row(first_row + row)}: column {name!r} {cause}")

    def _flatten_column(self, name: str, column: Any) -> Any:
        """Returns the elements of a list column, where a null list has only null elements."""
        if name not in self._list_widths:
            return column
        if column.null_count == 0:
            return column.flatten()
        is_valid = np.repeat(column.is_valid().to_numpy(zero_copy_only=False), self._list_widths[name])
        return column.flatten().take(pa.array(np.cumsum(is_valid) - 1, mask=~is_valid))

    def _convert_keys(self, name: str, column: Any, first_row: int, is_required: bool) -> Any:
        """For IDs, labels and other values that must stay exact, also as a line of text."""
        if pa.types.is_decimal(column.type):
            # Arrow writes 0 with 9 decimal places as 0E-9 or 0.E-9, and 7 as 7.000000000.
            return pc.replace_substring_regex(column.cast(pa.string()), r"^(0)\.?E.*|\.0+$", r"\1")
        if is_text_type(column.type):
            column = column.cast(pa.string())
            # A line of node_ids.txt or a text table would not preserve these values.
            causes = {
                r"[\r\n\x00]": "has a line end or a NUL",
                r"^[ \t]|[ \t]$": "starts or ends with a space",
            }
            for pattern, cause in (causes | ({"^$": "is empty"} if is_required else {})).items():
                self._refuse_rows(pc.match_substring_regex(column, pattern), first_row, name, cause)
        return column


def has_plain_column(part: TablePart, name: str) -> bool:
    column_types = [part.schema.field(index).type for index in part.schema.get_all_field_indices(name)]
    return len(column_types) == 1 and (is_number_type(column_types[0]) or is_text_type(column_types[0]))


def convert_to_float32(values: Any) -> Any:
    if values.type == pa.float32():
        return values
    if pa.types.is_decimal(values.type):
        values = values.cast(pa.float64())  # Arrow's direct cast often misses the nearest float32.
    return values.cast(pa.float32(), safe=False)


def translate_locations(message: str, tables: Mapping[Path, ParquetTable]) -> str:
    """Replaces each column file, and its line number, with the Parquet file and row."""
    for path, table in tables.items():
        for match in list(re.finditer(rf"{re.escape(str(path))}[,:] line (\d+)\b", message)):
            message = message.replace(match[0], table.describe_row(max(int(match[1]) - 1, 0)), 1)
        if path.stem == "edges":
            flat_names = [name for name in table.column_names for _ in table.get_flat_names(name)]
            for position in re.findall(r"--ignore-columns edges:(\d+)", message):
                selector = f"edges:{flat_names[int(position) - 1]}"
                message = message.replace(
                    f"--ignore-columns edges:{position}", f"ignore_columns={selector!r}"
                )
        name = table.parts[0].name if len(table.parts) == 1 else f"the {path.stem} files"
        message = message.replace(str(path), name)
    return message
