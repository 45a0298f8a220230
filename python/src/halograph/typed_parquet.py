"""Makes a typed dataset from Parquet files and DataFrames, with one column file per type and relation."""

import collections
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from .dataset import Dataset, make_conversion_directory, prepare_files, translate_input_errors
from .errors import UsageError
from .graph_schema import format_key
from .node_columns import select_columns
from .options import StrPath, format_flag_value
from .pair_tables import PairTargets, format_header, write_pair_table
from .parquet_table import ParquetTable, Role, translate_locations
from .table_parts import check_no_ambiguous_null, find_column_types, open_parts

NODE_SELECTIONS = ("id_column", "feature_columns", "categorical_columns", "label_columns", "ignore_columns")
TARGET_SELECTIONS = ("split_column", "sample_weight_column", "edge_label_columns", "edge_split_column")
ENDPOINT_SELECTIONS = ("source_column", "destination_column")
UNSUPPORTED_SELECTIONS = ("edge_feature_columns", "pair_feature_columns")


class TypedTableConverter:
    """`selections` are the parameters of prepare_parquet that select columns."""

    def __init__(
        self, directory: Path, selections: Mapping[str, Any], options: Mapping[str, Any], quiet: bool
    ) -> None:
        self._directory, self._options, self._quiet = directory, options, quiet
        self._selections = {
            name: [value] if isinstance(value, str | int) else list(value or [])
            for name, value in selections.items()
        }
        self._checks_parts = not options.get("skip_part_checks")
        self.flags: dict[str, list[str]] = collections.defaultdict(list)
        self.tables: dict[Path, ParquetTable] = {}
        self.has_text_ids = self.has_text_labels = False

    def validate_keys(self, keys: set[str]) -> None:
        for name, items in self._selections.items():
            for item in map(str, items):
                needs_key = name in NODE_SELECTIONS[1:] and item != "none"
                if item.partition(":")[0] not in keys and (needs_key or ":" in item):
                    raise UsageError(
                        f"{name} has {item!r}, expected KEY:COLUMN with one of the keys {sorted(keys)}"
                    )

    def find_labeled_key(self) -> str | None:
        items = [*self._selections["label_columns"], *self._selections["edge_label_columns"]]
        return next((item.partition(":")[0] for item in map(str, items) if ":" in item), None)

    def select_names(self, name: str, key: str, takes_defaults: bool = True) -> list[str]:
        items = list(map(str, self._selections[name]))
        own_names = [item.removeprefix(f"{key}:") for item in items if item.startswith(f"{key}:")]
        return own_names or [item for item in items if takes_defaults and ":" not in item]

    def select_name(self, name: str, key: str, takes_defaults: bool = True) -> str | None:
        return next(iter(self.select_names(name, key, takes_defaults)), None)

    def convert_nodes(self, key: str, source: Any, may_have_targets: bool) -> None:
        parts = open_parts(source, f"nodes[{key!r}]", self._checks_parts)
        selections: dict[str, Any] = {name: self.select_names(name, key) or None for name in NODE_SELECTIONS}
        selections |= {name: self.select_name(name, key, may_have_targets) for name in TARGET_SELECTIONS[:2]}
        columns = select_columns(parts, selections, self._directory, self._quiet)
        if not may_have_targets:
            columns = columns.drop_default_targets(parts[0].name, selections, self._quiet)
        # A node type needs no features.
        columns.check_defaults(parts, {**self._options, **selections, "feature_columns": "none"})
        path = self._directory / "nodes" / f"{key}.columns"
        table = self.tables[path] = columns.open_table(parts)
        flags = columns.write_table(table, path)
        del flags["nodes"]
        self._add_flags(key, flags | {"categorical_columns": table.list_positions(columns.categorical_names)})
        self.has_text_ids |= table.has_text(columns.id_name)
        self.has_text_labels |= table.has_text_labels()

    def convert_edges(self, key: str, source: Any, has_targets: bool) -> list[str]:
        """Returns the names of the endpoints' columns."""
        parts = open_parts(source, f"edges[{key!r}]", self._checks_parts)
        names = [
            str(self.select_name(name, key) or name.removesuffix("_column")) for name in ENDPOINT_SELECTIONS
        ]
        type_names = key.split("__")[::2]
        column_names = find_column_types(parts).keys()
        for candidates in (type_names, [f"{name}_id" for name in type_names]):
            if (
                names == ["source", "destination"]
                and names[0] not in column_names
                and len(column_names & candidates) == 2
            ):
                names = candidates
        roles = [(name, Role.ID) for name in names]
        weight_name = self.select_name("weight_column", key)
        roles += [(weight_name, Role.NUMBER)] if weight_name not in (None, "none") else []
        targets = self._select_pair_targets(key)
        table = ParquetTable(parts, roles + (targets.list_columns(parts, roles) if has_targets else []))
        if not self._options.get("text_ids"):
            check_no_ambiguous_null(parts, names, "remove it, or pass text_ids=True for the text")
        path = self._directory / "edges" / f"{key}.columns"
        table.write_table(path, format_header(table, {}))
        self.tables[path] = table
        flags = {
            "source_column": 1,
            "destination_column": 2,
            "weight_column": 3 if len(roles) > 2 else "none",
        }
        self._add_flags(key, flags | (targets.make_flags(table) if has_targets else {}))
        self.has_text_ids |= any(map(table.has_text, names))
        self.has_text_labels |= table.has_text_labels()
        return names

    def convert_pairs(self, key: str, source: Any, edge_names: list[str]) -> dict[str, Any]:
        """Returns the flags that have no key."""
        parts = open_parts(source, "pairs", self._checks_parts)
        names = list(map(str, self._selections["pair_columns"])) or (
            edge_names if set(edge_names) <= find_column_types(parts).keys() else []
        )
        path = self._directory / "pairs.columns"
        self.tables[path], flags = write_pair_table(
            parts, path, names, [], self._select_pair_targets(key), []
        )
        self._add_flags(key, {name: flags.pop(name) for name in TARGET_SELECTIONS[1:]})
        self.has_text_labels |= self.tables[path].has_text_labels()
        return flags

    def _select_pair_targets(self, key: str) -> PairTargets:
        return PairTargets(
            self.select_names("edge_label_columns", key),
            self.select_name("edge_split_column", key),
            self.select_name("sample_weight_column", key),
            ignored_names=self.select_names("ignore_columns", key, takes_defaults=False),
        )

    def _add_flags(self, key: str, flags: Mapping[str, Any]) -> None:
        for name, value in flags.items():
            self.flags[name] += [f"{key}:{item}" for item in format_flag_value(value).split(",") if item]


def prepare_typed_tables(
    output_directory: StrPath,
    tables: Mapping[str, Any],
    selections: Mapping[str, Any],
    quiet: bool,
    options: Mapping[str, Any],
) -> Dataset:
    """`tables` has the parameters nodes, edges, pairs and series of prepare_parquet."""
    if not isinstance(tables["nodes"], Mapping):
        raise UsageError("edges is a dictionary by relation, so nodes must be one by node type")
    if isinstance(selections["split_column"], Mapping) or any(
        selections[name] for name in UNSUPPORTED_SELECTIONS
    ):
        raise UsageError(
            f"a typed graph supports neither {' nor '.join(UNSUPPORTED_SELECTIONS)}, "
            "nor a dictionary as split_column"
        )
    nodes, edges = (
        {format_key(key): source for key, source in tables[role].items()} for role in ("nodes", "edges")
    )
    is_link_prediction = options.get("task") == "link-prediction"
    with make_conversion_directory(output_directory, options) as directory:
        converter = TypedTableConverter(directory, selections, options, quiet)
        converter.validate_keys(nodes.keys() | edges.keys())
        target = format_key(options["target"]) if options.get("target") else converter.find_labeled_key()
        if target is None and (
            is_link_prediction or tables["pairs"] is not None or selections["edge_label_columns"]
        ):
            if len(edges) != 1:
                raise UsageError(
                    f"the targets are pairs of one of {list(edges)}; pass that relation as target"
                )
            [target] = edges
        flags: dict[str, Any] = {"missing_features": "mean", **options, "target": target}
        for name in ("nodes", "edges"):
            (directory / name).mkdir()
        for key, source in nodes.items():
            converter.convert_nodes(key, source, target in (None, key) and tables["series"] is None)
        for key, source in edges.items():
            has_pairs = key == target and tables["pairs"] is not None
            names = converter.convert_edges(key, source, has_targets=key == target and not has_pairs)
            flags |= converter.convert_pairs(key, tables["pairs"], names) if has_pairs else {}
        if tables["pairs"] is not None and "pairs" not in flags:
            raise UsageError(f"pairs needs a relation as target, but that is {target!r}")
        flags["text_ids"] = options.get("text_ids") or converter.has_text_ids
        flags["text_labels"] = options.get("text_labels") or (
            converter.has_text_labels and not is_link_prediction
        )
        with translate_input_errors(lambda message: translate_locations(message, converter.tables)):
            return prepare_files(
                directory, output_directory, quiet=quiet, series=tables["series"], **flags | converter.flags
            )
