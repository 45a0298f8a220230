"""Converts the columns of a Parquet table or DataFrame that describe node pairs and their targets."""

import re
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .column_types import is_number_type, is_text_type
from .errors import InputError
from .node_columns import join_lines
from .parquet_table import ParquetTable, is_unnamed_index
from .table_parts import TablePart, find_column_types

# `prepare` decides which of the columns with such names hold labels or a split.
CANDIDATE_PATTERN = re.compile(r"label|split|mask|train|val|dev|test|set$", re.IGNORECASE)


@dataclass
class PairTargets:
    """The user's selection of columns."""

    label_names: list[str]
    split_name: str | None
    sample_weight_name: str | None

    def list_names(self, parts: Sequence[TablePart], other_names: Collection[str]) -> list[str]:
        """Returns the columns to convert after `other_names`."""
        for name in set(self.label_names) & set(other_names):
            raise InputError(
                f"{parts[0].name}: column {name!r} is a label, and also a feature, the weight or an endpoint"
            )
        candidates = [
            name
            for name, column_type in find_column_types(parts).items()
            if CANDIDATE_PATTERN.search(name) and (is_number_type(column_type) or is_text_type(column_type))
        ]
        names = [*self.label_names, self.split_name, self.sample_weight_name]
        names += [] if self.label_names and self.split_name else candidates
        return [name for name in dict.fromkeys(names) if name and name != "none" and name not in other_names]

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


def write_pair_table(
    parts: Sequence[TablePart],
    path: Path,
    endpoint_names: Sequence[str],
    feature_names: Sequence[str],
    targets: PairTargets,
) -> tuple[ParquetTable, dict[str, Any]]:
    """Writes a column file, and returns its table and flags. `endpoint_names` may be empty."""
    all_names = [name for name in find_column_types(parts) if not is_unnamed_index(name)]
    # `prepare` orders the only two columns by their names.
    is_order_open = not endpoint_names and len(all_names) == 2
    id_names = all_names if is_order_open else list(endpoint_names or ["source", "destination"])
    names = [*id_names, *feature_names]
    names += targets.list_names(parts, names)
    if not targets.label_names:
        # `prepare` refuses to ignore a column that may hold the labels of links.
        column_types = find_column_types(parts)
        names += [name for name in all_names if name not in names and is_number_type(column_types[name])]
    table = ParquetTable(parts, names)
    table.check_single_values(id_names)
    header = [
        join_lines(flat_name) for name in table.column_names for flat_name in table.get_flat_names(name)
    ]
    table.write_table(path, header, id_names)
    return table, {
        "pairs": path,
        "pair_columns": [] if is_order_open else format_positions(table, id_names),
        "pair_feature_columns": format_positions(table, feature_names),
        **targets.make_flags(table),
    }
