"""The roles of a node table's columns. The binary assigns them, by its rules for text tables."""

import csv
import json
import numbers
import re
import sys
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from .binary import WARNING_PREFIX, run_command
from .column_types import contains_numbers, get_element_type, is_list_type, is_number_type, is_text_type
from .dataset import convert_command_errors, translate_input_errors
from .errors import InputError, UsageError
from .hive_partitions import MISSING_SPELLINGS
from .parquet_table import ParquetTable, Role, is_unnamed_index
from .table_parts import (
    SAMPLE_ROW_COUNT,
    TablePart,
    check_no_ambiguous_null,
    find_column_types,
    find_first_part,
)

SEARCH_ROW_COUNT = 1 << 14
# Strings that the binary would parse. The first kind is a code or a category, and the second a measurement.
CODE_PATTERN = re.compile(r"[-+]?\d+|true|false|nan|[-+]?inf(inity)?", re.IGNORECASE)
NUMBERS_PATTERN = re.compile(
    r"[\s\[({]*+([-+]?(\d++\.?\d*+|\.\d++)(e[-+]?\d++)?([\s,;|\])}]++|$))+", re.IGNORECASE
)
# It matches parent_id and parentId, but not amount_paid.
ID_NAME_PATTERN = re.compile(r"((?<![A-Za-z])(?i:id)|(?<=[a-z])I[dD])$")
SPLIT_VALUE_PATTERN = re.compile(
    r"\s*(train(ing)?|val(id(ation)?)?|dev|test(ing)?|unlabeled)\s*", re.IGNORECASE
)
FEATURE_REMEDY = "convert it, leave it out with ignore_columns, or select the features with feature_columns"


@dataclass(frozen=True)
class NodeColumns:
    id_name: str
    feature_names: list[str]
    # Among feature_names.
    categorical_names: list[str]
    label_names: list[str]
    # At most one.
    sample_weight_names: list[str]
    # The header under which `prepare` recognizes each column of splits.
    split_headers: dict[str, str]
    # The quoted names of other columns that may be a split.
    possible_split_names: list[str]
    # The columns without numbers and without a role that ignore_columns does not select.
    unused_text_names: list[str]

    def drop_default_targets(
        self, table_name: str, selections: Mapping[str, object], quiet: bool
    ) -> "NodeColumns":
        """For an edge task. Those columns are no features either."""
        label_names = self.label_names if selections["label_columns"] else []
        split_headers = self.split_headers if selections["split_column"] else {}
        names = [
            name
            for name in [*self.label_names, *self.split_headers]
            if name not in [*label_names, *split_headers]
        ]
        if names and not quiet:
            print(
                f"{table_name}: an edge task does not use the nodes' labels and splits; unused: {names}",
                file=sys.stderr,
            )
        return replace(self, label_names=label_names, split_headers=split_headers)

    def check_defaults(self, parts: Sequence[TablePart], options: Mapping[str, object]) -> None:
        """Refuses a default that may replace or misread a column. `options` are those of prepare_parquet."""
        has_split = self.split_headers or options.get("splits") or options.get("train_ids")
        if (
            self.possible_split_names
            and self.label_names
            and options["split_column"] is None
            and not has_split
        ):
            raise InputError(
                f"{parts[0].name} has no recognized split, but column {self.possible_split_names[0]} "
                'may be one; select it with split_column, or pass split_column="none" for a random split'
            )
        has_features = self.feature_names or options.get("features")
        if self.unused_text_names and options["feature_columns"] is None and not has_features:
            raise InputError(
                f"{parts[0].name} has no features, because the columns {self.unused_text_names} are not "
                "numbers; convert them, encode them with categorical_columns, "
                'or pass feature_columns="none" for degree features'
            )
        if not options.get("text_labels"):
            remedy = "pass it as missing_label for null, or text_labels=True for the text"
            check_no_ambiguous_null(parts, self.label_names, remedy, null_text=options.get("missing_label"))

    def make_file_flags(self, options: Mapping[str, object]) -> dict[str, object]:
        """Overrides the flags of `write_table` that would select columns of the files in `options`."""
        roles = {
            "features": ("feature_columns", self.feature_names),
            "labels": ("label_columns", self.label_names),
            "splits": ("split_column", list(self.split_headers)),
        }
        array_options = {name for name, value in options.items() if str(value).endswith((".npy", ".npz"))}
        flags: dict[str, object] = {}
        for role, (flag, names) in roles.items():
            if not options.get(role):
                continue
            if names:
                raise UsageError(
                    f"{role}={options[role]!r} conflicts with column {names[0]!r} of nodes; "
                    "leave it out, or list such columns in ignore_columns"
                )
            flags[flag] = None
            if role != "features" and role not in array_options:
                flags["id_column"] = None
        has_split_arrays = array_options & {"train_ids", "valid_ids", "test_ids"}
        if has_split_arrays and not array_options & roles.keys():
            flags["array_rows"] = "table"
        return flags

    def open_table(self, parts: Sequence[TablePart]) -> ParquetTable:
        columns = [(self.id_name, Role.ID), *((name, Role.LABEL) for name in self.label_names)]
        columns += [(name, Role.NUMBER) for name in self.sample_weight_names]
        columns += [(name, Role.SPLIT) for name in self.split_headers]
        columns += [
            (name, Role.CATEGORY if name in self.categorical_names else Role.FEATURE)
            for name in self.feature_names
        ]
        return ParquetTable(parts, columns)

    def write_table(self, table: ParquetTable, path: Path) -> dict[str, object]:
        """Writes the result of `open_table`, and returns the flags with which `prepare` reads it."""
        labels = [flat for name in self.label_names for flat in table.get_flat_names(name)]
        table.check_column_types(FEATURE_REMEDY)
        key_header = ["id", *labels, *self.sample_weight_names, *self.split_headers.values()]
        header = key_header + [
            join_lines(flat) for name in self.feature_names for flat in table.get_flat_names(name)
        ]
        table.write_table(path, header)
        # Masks are recognized by their names.
        split_columns = {(): "none", ("split",): len(key_header)}
        return {
            "nodes": path,
            "id_column": 1,
            "label_columns": f"2-{1 + len(labels)}" if labels else "none",
            **({"sample_weight_column": 2 + len(labels)} if self.sample_weight_names else {}),
            "split_column": split_columns.get(tuple(self.split_headers.values())),
            "feature_columns": f"{len(key_header) + 1}-{len(header)}" if self.feature_names else "none",
        }


def join_lines(text: str) -> str:
    return " ".join(text.replace("\0", " ").split())


def format_sample_value(value: Any) -> str:
    """A list is represented by its first element. Text stays text, even if it consists of digits."""
    if isinstance(value, list):
        return format_sample_value(value[0] if value else None)
    if value is None:
        return ""
    if isinstance(value, numbers.Number):
        return str(value)
    text = join_lines(value.decode(errors="replace") if isinstance(value, bytes) else str(value))[:200]
    if CODE_PATTERN.fullmatch(text):
        return f"text {text}"
    # The binary refuses to leave numbers in this form out of the default features.
    return f"string({text})" if NUMBERS_PATTERN.fullmatch(text) else text


def read_sample_values(column: Any) -> list[str]:
    if is_text_type(column.type):
        column = column.cast(pa.large_binary())  # An unused column need not be valid UTF-8.
    return [format_sample_value(value) for value in column[:SAMPLE_ROW_COUNT].to_pylist()]


def mark_integer_strings(values: list[str]) -> list[str]:
    """Strings of digits may be a feature. Only a leading zero or plus sign marks them as codes."""
    integers = {
        value: value.removeprefix("text ") for value in values if re.fullmatch(r"text [-+]?\d+", value)
    }
    if any(str(int(text)) != text for text in integers.values()):
        return values
    return [f"string({integers[value]})" if value in integers else value for value in values]


def has_only_missing_values(values: Sequence[str]) -> bool:
    return all(value.lower() in MISSING_SPELLINGS for value in values)


def find_first_values(parts: Sequence[TablePart], name: str) -> list[str]:
    """Returns a column's first values that are not missing, in the format of the sample."""
    for part in (part for part in parts if name in part.schema.names):
        for batch in part.read_batches(SEARCH_ROW_COUNT, [name]):
            column = batch[name]
            if is_text_type(column.type):
                texts = pc.ascii_lower(pc.ascii_trim_whitespace(column.cast(pa.string(), safe=False)))
                column = column.cast(pa.binary()).filter(
                    pc.invert(pc.is_in(texts, pa.array(MISSING_SPELLINGS)))
                )
            if values := read_sample_values(column.filter(pc.invert(column.is_null(nan_is_null=True)))):
                return values
    return []


def may_be_split_value(value: str) -> bool:
    return value.lower() in MISSING_SPELLINGS or bool(SPLIT_VALUE_PATTERN.fullmatch(value))


def list_distinct_values(parts: Sequence[TablePart], name: str) -> list[str]:
    """Returns a column's values in the format of the sample, with the names of splits first.

    The search ends at the first value that cannot belong to a split.
    """
    values: set[str] = set()
    parts = [part for part in parts if name in part.schema.names]
    for batch in (batch for part in parts for batch in part.read_batches(SEARCH_ROW_COUNT, [name])):
        values.update(read_sample_values(pc.unique(batch[name])))
        if not all(map(may_be_split_value, values)):
            break
    splits = {value.lower() for value in values if SPLIT_VALUE_PATTERN.fullmatch(value)}
    return [*sorted(splits), *sorted(value for value in values if value.lower() not in splits)]


def find_unreadable_columns(parts: Sequence[TablePart]) -> dict[str, bool]:
    """Tells for each column that is not numbers, strings or lists of them whether it contains numbers."""
    element_types = {
        name: get_element_type(column_type) for name, column_type in find_column_types(parts).items()
    }
    return {
        name: contains_numbers(element_type)
        for name, element_type in element_types.items()
        if not is_number_type(element_type) and not is_text_type(element_type)
    } | {
        name: failure.contains_numbers or contains_numbers(element_types[name])
        for part in parts
        for name, failure in part.conversion_failures.items()
        if part.row_count > 0
    }


def write_sample(parts: Sequence[TablePart], headers: Mapping[str, str], path: Path) -> None:
    """Writes the first rows. A column without a value in them gets its first values, as in a text table.

    An unreadable column that contains numbers is written as a number. It thus becomes a default feature,
    which is refused, instead of being left out.
    """
    part = find_first_part(parts)
    column_types = find_column_types(parts)
    row_count = min(part.row_count, SAMPLE_ROW_COUNT)
    samples = {
        name: ["0.5" if has_numbers else "text"] * row_count
        for name, has_numbers in find_unreadable_columns(parts).items()
    }
    if readable_names := [name for name in part.schema.names if name in headers and name not in samples]:
        batch = next(part.read_batches(row_count, readable_names))
        row_count = len(batch)
        samples |= {name: read_sample_values(batch[name]) for name in readable_names}
    columns = []
    for name, header in headers.items():
        values = samples.get(name, [""] * row_count)[:row_count]
        column_type = column_types[name]
        if has_only_missing_values(values) and not is_list_type(column_type):
            values = (find_first_values(parts, name) + values)[:row_count]
        # Only all rows show whether a column that begins like a split is one.
        if (
            is_text_type(column_type)
            and not has_only_missing_values(values)
            and all(map(may_be_split_value, values))
        ):
            distinct_values = list_distinct_values(parts, name)
            if not all(map(may_be_split_value, distinct_values)):
                distinct_values = ["train", "test"]  # It stays a split, so that the other value is an error.
            # The binary takes a single row for the start of a split.
            is_single_value = row_count == len(distinct_values) == 1
            values = ["text"] if is_single_value else (distinct_values + values)[:row_count]
        # Without any value, the type tells what a column holds. A column of only NaN is empty.
        if has_only_missing_values(values) and not pa.types.is_null(column_type):
            if is_text_type(column_type):
                values[0] = "text"
            elif is_list_type(column_type) or not any(values):
                values[0] = "0.5"
        columns.append(
            [header, *(values if ID_NAME_PATTERN.search(header) else mark_integer_strings(values))]
        )
    with path.open("w", encoding="utf-8", newline="") as file:
        csv.writer(file).writerows(zip(*columns, strict=True))


def select_columns(
    parts: Sequence[TablePart], selections: Mapping[str, Any], directory: Path, quiet: bool
) -> NodeColumns:
    """`selections` are the column flags of `halograph columns`. `split_column` may map splits to masks."""
    part = find_first_part(parts)
    names = [name for name in part.schema.names if not is_unnamed_index(name)]
    if len(set(names)) < len(names):
        raise InputError(f"{part.name} has several columns of the same name: {names}")
    column_types = find_column_types(parts)
    selected_names = [
        item
        for selection in selections.values()
        for item in (
            selection if isinstance(selection, Collection) and not isinstance(selection, str) else [selection]
        )
    ]
    names = [name for name in column_types if not is_unnamed_index(name) or name in selected_names]
    # A flag would read a name such as "7" as a position.
    headers = {name: join_lines(f"column {name}" if name.isdigit() else name) for name in names}
    flags: dict[str, object] = {"delimiter": "comma", "header": "nodes", "no_comments": True}
    for flag, selection in selections.items():
        if isinstance(selection, Mapping):
            if not set(selection) <= {"train", "valid", "test"} or not set(selection.values()) <= set(names):
                raise UsageError(
                    f"{flag} is {selection}, expected train, valid or test as keys and columns as values"
                )
            headers |= {name: f"{split}_mask" for split, name in selection.items()}
        elif selection is not None:
            items = [selection] if isinstance(selection, str | int) else list(selection)
            prefix = "nodes:" if flag == "categorical_columns" else ""
            flags[flag] = [
                prefix + (f"position:{names.index(item) + 1}" if item in names else item)
                for item in map(str, items)
            ] or "none"
    path = directory / "sample"
    write_sample(parts, headers, path)
    with (
        translate_input_errors(lambda message: message.replace(str(path), part.name)),
        convert_command_errors(),
    ):
        result = json.loads(run_command("columns", [path], flags))
    path.unlink()

    def get_names(role: str) -> list[str]:
        return [names[position - 1] for position in result["roles"].get(role, [])]

    def select_without_columns(unused_names: list[str]) -> NodeColumns:
        ignored = selections.get("ignore_columns") or []
        ignored = [
            item for item in ([ignored] if isinstance(ignored, str | int) else ignored) if item != "none"
        ]
        return select_columns(
            parts, {**selections, "ignore_columns": [*ignored, *unused_names]}, directory, quiet
        )

    split_roles = ("split", "train_mask", "valid_mask", "test_mask")
    split_headers = {name: role for role in split_roles for name in get_names(role)}
    masks = selections.get("split_column")
    if (
        masks
        and isinstance(masks, Mapping)
        and (other_names := [name for name in split_headers if name not in masks.values()])
    ):
        if not quiet:
            print(f"{part.name}: split_column does not select these; unused: {other_names}", file=sys.stderr)
        return select_without_columns(other_names)
    # A directory such as bucket=3 describes the storage, so its key is a feature only if it is selected.
    partition_keys = [
        name
        for name in get_names("features")
        if name not in get_names("categorical") and any(name in item.partition_values for item in parts)
    ]
    if partition_keys and selections.get("feature_columns") is None:
        if not quiet:
            print(
                f"{part.name}: directory keys are features only in feature_columns; unused: {partition_keys}",
                file=sys.stderr,
            )
        return select_without_columns(partition_keys)
    for note in result["notes"]:
        if not quiet or note.startswith(WARNING_PREFIX):
            print(note.replace(str(path), part.name), file=sys.stderr)
    if not get_names("id"):
        raise InputError(f"{part.name} has no ID column; pass id_column, or give a DataFrame's index a name")
    id_name = get_names("id")[0]
    # Arrow stores the index last, so the rule for a first column that ends in "id" would never select it.
    index_names = [name for name in part.index_names if name in names and name not in get_names("ignored")]
    is_selected_by_position = id_name == names[0] and re.fullmatch(r"(?!node_?id).+id", id_name.lower())
    if (
        selections.get("id_column") is None
        and is_selected_by_position
        and index_names
        and id_name not in index_names
    ):
        raise InputError(
            f"{part.name}: the node IDs may be column {id_name!r} or the index {index_names[0]!r}; "
            "pass id_column"
        )
    assigned_names = {name for role in result["roles"] for name in get_names(role)}
    unreadable_columns = find_unreadable_columns(parts)
    unused_text_names = [
        name
        for name in names
        if name not in assigned_names
        and name not in part.partition_values
        and (name in unreadable_columns or is_text_type(get_element_type(column_types[name])))
    ]
    return NodeColumns(
        id_name,
        get_names("features"),
        get_names("categorical"),
        get_names("labels"),
        get_names("sample_weight"),
        split_headers,
        result["possible_split_columns"],
        unused_text_names,
    )
