"""Converts a Parquet table or DataFrame of edges or node pairs, with their features and targets."""

import re
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pyarrow as pa

from .column_types import contains_numbers, is_number_type, is_text_type
from .errors import InputError
from .node_columns import has_only_missing_values, join_lines, list_distinct_values, may_be_split_value
from .parquet_table import Column, ParquetTable, Role, is_unnamed_index
from .table_parts import TablePart, add_column, find_column_types

# `prepare` gives a column of such a name its role whatever its values, so it must be readable in every part.
DEFAULT_NAME_PATTERNS = {
    Role.LABEL: "(edge)?labels?",
    Role.SPLIT: "splits?|set|subset|(train|val|valid|validation|test)mask",
}


def is_incomplete_split(parts: Sequence[TablePart], name: str) -> bool:
    """Whether some part lacks a column whose values `prepare` would take for a split."""
    parts = [part for part in parts if part.row_count > 0]
    if all(name in part.schema.names for part in parts):
        return False
    parts = [
        part for part in parts if name in part.schema.names and is_text_type(part.schema.field(name).type)
    ]
    values = list_distinct_values(parts, name)
    return not has_only_missing_values(values) and all(map(may_be_split_value, values))


def list_default_columns(parts: Sequence[TablePart], role: Role, used_names: Collection[str]) -> list[Column]:
    return [
        (name, role)
        for name in find_column_types(parts)
        if name not in used_names
        and re.fullmatch(DEFAULT_NAME_PATTERNS[role], re.sub("[^a-z0-9]", "", name.lower()))
    ]


@dataclass
class PairTargets:
    """The user's selection of columns. Without one, `prepare` applies its rules for text tables."""

    label_names: list[str]
    split_name: str | None = None
    sample_weight_name: str | None = None
    # Those that `prepare` would select by their names.
    default_roles: Collection[Role] = (Role.LABEL, Role.SPLIT)
    ignored_names: Collection[str] = field(default_factory=list)

    def list_selected_columns(self) -> list[Column]:
        columns = [(name, Role.LABEL) for name in self.label_names]
        columns += [(self.split_name or "none", Role.SPLIT), (self.sample_weight_name or "none", Role.NUMBER)]
        return [(name, role) for name, role in columns if name != "none"]

    def list_columns(self, parts: Sequence[TablePart], other_columns: Sequence[Column]) -> list[Column]:
        """Returns the targets, and then every other column that `prepare` could take for one."""
        other_names = [name for name, _ in other_columns]
        for name in set(self.label_names) & set(other_names):
            raise InputError(
                f"{parts[0].name}: column {name!r} is a label, and also a feature, the weight or an endpoint"
            )
        columns = [column for column in self.list_selected_columns() if column[0] not in other_names]
        open_roles = [
            role
            for role, names in [(Role.LABEL, self.label_names), (Role.SPLIT, self.split_name)]
            if not names
        ]
        used_names = {*other_names, *self.ignored_names, *dict(columns)}
        for role in open_roles:
            columns += list_default_columns(parts, role, used_names) if role in self.default_roles else []
        used_names |= dict(columns).keys()
        unselected_names = [
            name
            for name, column_type in find_column_types(parts).items()
            if open_roles
            and name not in used_names
            and not is_unnamed_index(name)
            and (is_number_type(column_type) or is_text_type(column_type))
        ]
        for name in unselected_names:
            if Role.SPLIT not in open_roles or not is_incomplete_split(parts, name):
                columns.append((name, Role.UNSELECTED))
            elif Role.SPLIT not in dict(columns).values():
                part = next(part for part in parts if part.row_count > 0 and name not in part.schema.names)
                raise InputError(
                    f"column {name!r} has the values of a split, but {part.name} lacks it; add it, or pass "
                    "edge_split_column with another column or 'none'"
                )
        return columns

    def make_flags(self, table: ParquetTable) -> dict[str, Any]:
        return {
            "edge_label_columns": format_positions(table, self.label_names),
            "edge_split_column": format_positions(table, [self.split_name]),
            "sample_weight_column": format_positions(table, [self.sample_weight_name]),
        }


def format_positions(table: ParquetTable, names: Sequence[str | None]) -> list[str]:
    """Returns the selectors of `names` in the converted table."""

    def format_range(name: str) -> str:
        [last] = table.list_positions([name])
        return f"{last - len(table.get_flat_names(name)) + 1}-{last}"

    return [name if name == "none" else format_range(name) for name in names if name]


def format_header(table: ParquetTable, new_names: Mapping[str, str]) -> list[str]:
    return [
        new_names.get(flat_name) or join_lines(flat_name)
        for name in table.column_names
        for flat_name in table.get_flat_names(name)
    ]


def list_open_endpoints(parts: Sequence[TablePart], used_names: Collection[str]) -> list[str]:
    """Returns the columns without a role if there are two. As pandas prints it, the index is first."""
    names = [
        name for name in find_column_types(parts) if name not in used_names and not is_unnamed_index(name)
    ]
    index_names = [name for name in parts[0].index_names if name in names]
    return list(dict.fromkeys([*index_names, *names])) if len(names) == 2 else []


def write_pair_table(
    parts: Sequence[TablePart],
    path: Path,
    endpoint_names: Sequence[str],
    feature_names: Sequence[str],
    targets: PairTargets,
    categorical_names: Collection[str] | None = None,
) -> tuple[ParquetTable, dict[str, Any]]:
    """Writes a column file, and returns its table and flags. `endpoint_names` may be empty.

    `categorical_names` are those of the edges. If they are unknown, each feature without numbers is one.
    """
    column_types = find_column_types(parts)
    if categorical_names is None:
        categorical_names = [
            name
            for name in feature_names
            if name in column_types and not contains_numbers(column_types[name])
        ]
    # `prepare` orders these by their names, or else by their positions.
    open_names = (
        []
        if endpoint_names
        else list_open_endpoints(parts, [*feature_names, *dict(targets.list_selected_columns())])
    )
    id_names = open_names or list(endpoint_names or ["source", "destination"])
    if not endpoint_names and column_types and not set(id_names) <= column_types.keys():
        raise InputError(
            f"{parts[0].name} has the columns {list(column_types)}; select the endpoints with pair_columns"
        )
    columns = [(name, Role.ID) for name in id_names]
    columns += [(name, Role.NUMBER) for name in feature_names if name not in categorical_names]
    columns += [(name, Role.CATEGORY) for name in categorical_names if feature_names and name in column_types]
    columns += targets.list_columns(parts, columns)
    if any(name in part.partition_values for part in parts for name in open_names):
        # A directory's key has no position. With a third column, `prepare` requires known names.
        parts = [
            add_column(part, "", lambda _, row_count: pa.repeat("partitioned", row_count)) for part in parts
        ]
        columns.append(("", Role.UNSELECTED))
    table = ParquetTable(parts, columns)
    table.write_table(path, format_header(table, {}))
    return table, {
        "pairs": path,
        "pair_columns": [] if open_names else format_positions(table, id_names),
        "pair_feature_columns": format_positions(table, feature_names),
        **targets.make_flags(table),
    }
