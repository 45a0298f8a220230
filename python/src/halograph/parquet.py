"""Makes datasets from Parquet files and DataFrames. Needs the extra `parquet`."""

import dataclasses
import functools
import json
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Protocol, TypeAlias

import numpy as np

from .dataset import Dataset, make_conversion_directory, prepare_files, translate_input_errors
from .errors import InputError, UsageError
from .options import StrPath


class DataFrame(Protocol):
    """A pandas DataFrame, or any table that Arrow can import."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


TableSource: TypeAlias = StrPath | DataFrame | Sequence[StrPath | DataFrame]
Columns: TypeAlias = str | Sequence[str]
MaskColumns: TypeAlias = Mapping[Literal["train", "valid", "test"], str]


def prepare_parquet(
    output_directory: StrPath,
    *,
    edges: TableSource | Mapping[Any, TableSource],
    nodes: TableSource | Mapping[str, TableSource] | None = None,
    source_column: str = "source",
    destination_column: str = "destination",
    weight_column: str | None = None,
    edge_feature_columns: Columns = (),
    id_column: str | None = None,
    feature_columns: Columns | None = None,
    categorical_columns: Columns = (),
    label_columns: Columns | None = None,
    ignore_columns: Columns | None = None,
    split_column: str | MaskColumns | None = None,
    sample_weight_column: str | None = None,
    edge_label_columns: Columns = (),
    edge_split_column: str | None = None,
    pairs: TableSource | None = None,
    pair_columns: Sequence[str] = (),
    pair_feature_columns: Columns = (),
    series: TableSource | None = None,
    quiet: bool = False,
    **options: object,
) -> Dataset:
    """Prepares a table of edges and one of nodes. Each is a file, a directory, a DataFrame or a list of them.

    The columns of `nodes` get their roles as those of a text table do. IDs and labels are numbers or strings,
    and a feature or label column may hold lists of one length. `split_column` names a column of "train",
    "valid", "test" or null, or maps these names to bool columns. `categorical_columns` of either table become
    one-hot features; the prefix "nodes:" or "edges:" selects one table. `edge_label_columns` and
    `edge_split_column` are columns of `pairs` or, without that table, of `edges`. In `ignore_columns`, the
    prefix "edges:" keeps a column of `edges` from being taken for such a target. `series` has the readings
    of a dataset for forecasting, whose columns get their roles as those of a text table do.

    For a typed graph, `nodes` is a dictionary by node type and `edges` by (source, relation, destination).
    A column is then "KEY:COLUMN", and a parameter of one column takes several with commas between them.
    """
    if isinstance(edges, Mapping):
        from .typed_parquet import prepare_typed_tables

        columns_by_flag = {
            "source_column": source_column,
            "destination_column": destination_column,
            "weight_column": weight_column,
            "id_column": id_column,
            "split_column": split_column,
            "sample_weight_column": sample_weight_column,
            "edge_split_column": edge_split_column,
        }
        typed_selections = {
            name: value.split(",") if isinstance(value, str) else value
            for name, value in columns_by_flag.items()
        } | {
            "feature_columns": feature_columns,
            "categorical_columns": categorical_columns,
            "label_columns": label_columns,
            "ignore_columns": ignore_columns,
            "edge_feature_columns": edge_feature_columns,
            "edge_label_columns": edge_label_columns,
            "pair_columns": pair_columns,
            "pair_feature_columns": pair_feature_columns,
        }
        sources = {"nodes": nodes, "edges": edges, "pairs": pairs, "series": series}
        return prepare_typed_tables(output_directory, sources, typed_selections, quiet, options)
    if isinstance(nodes, Mapping):
        raise UsageError("nodes is a dictionary by node type, so edges must be one by relation")
    from .node_columns import select_columns
    from .pair_tables import PairTargets, format_header, write_pair_table
    from .parquet_table import ParquetTable, Role, translate_locations
    from .table_parts import check_no_ambiguous_null, find_column_types, open_parts

    ignored = [
        str(item)
        for item in ([ignore_columns] if isinstance(ignore_columns, int) else list_columns(ignore_columns))
    ]
    ignored_edge_names = [item.removeprefix("edges:") for item in ignored if item.startswith("edges:")]
    selections: dict[str, Any] = {
        "id_column": id_column,
        "feature_columns": feature_columns,
        "label_columns": label_columns,
        "ignore_columns": [item for item in ignored if not item.startswith("edges:")] or None,
        "split_column": split_column,
    }
    if nodes is None and (feature_columns or label_columns or split_column):
        raise UsageError("feature_columns, label_columns and split_column need a table of nodes")
    edge_columns = [source_column, destination_column, *([weight_column] if weight_column else [])]
    edge_features = list_columns(edge_feature_columns)
    selectors = list_columns(categorical_columns)
    if options.get("categories_from") and not selectors:
        raise UsageError("categories_from needs the categorical_columns of the training input")
    checks_parts = not options.get("skip_part_checks")
    edge_selectors = {selector: selector.removeprefix("edges:") for selector in selectors}
    targets = PairTargets(list_columns(edge_label_columns), edge_split_column, sample_weight_column)
    is_link_prediction = options.get("task") == "link-prediction"
    has_pair_targets = (
        pairs is not None
        or is_link_prediction
        or bool(targets.label_names not in ([], ["none"]) or edge_split_column not in (None, "none"))
    )
    if not has_pair_targets:
        if nodes is None and sample_weight_column:
            raise UsageError("sample_weight_column needs a table of nodes, or edge_label_columns")
        selections["sample_weight_column"] = sample_weight_column
    # Beside pairs, the rows of a labeled edge list are still not all edges.
    reads_edge_targets = is_link_prediction or (has_pair_targets and pairs is None)
    used_names = [*edge_columns, *edge_features, *edge_selectors.values()]
    edge_parts = open_parts(edges, "edges", checks_parts, None if reads_edge_targets else used_names)
    edge_types = find_column_types(edge_parts)
    edge_categories = [name for name in edge_types if name in edge_selectors.values()]
    for selector, name in edge_selectors.items():
        if name in edge_columns[:2] or (name not in edge_categories and (nodes is None or name != selector)):
            raise InputError(
                f"categorical_columns: {name!r} is an endpoint or no column of {edge_parts[0].name}"
            )
    for name in set(ignored_edge_names) - edge_types.keys():
        raise InputError(f"ignore_columns: {name!r} is no column of {edge_parts[0].name}")
    edge_features += [name for name in edge_categories if name not in edge_features]
    edge_features = [name for name in edge_features if name not in ignored_edge_names]
    edge_categories = [name for name in edge_categories if name in edge_features]
    roles = list(zip(edge_columns, [Role.ID, Role.ID, Role.NUMBER], strict=False))
    roles += [(name, Role.CATEGORY if name in edge_categories else Role.FEATURE) for name in edge_features]
    edge_targets, new_names = dataclasses.replace(targets, ignored_names=ignored_edge_names), {}
    if pairs is not None:
        shared_names = [
            name
            for name in targets.label_names
            if name in edge_types and name not in [*used_names, *ignored_edge_names]
        ]
        # The flag has a position in the pairs, so `prepare` finds the edges' labels by the default name.
        new_names = dict.fromkeys(shared_names, "label")
        edge_targets = PairTargets(shared_names, "none", None, [Role.LABEL], ignored_edge_names)
    target_roles = edge_targets.list_columns(edge_parts, roles) if reads_edge_targets else []
    edge_table = ParquetTable(edge_parts, roles + target_roles)
    edge_table.check_column_types()
    if not options.get("text_ids"):
        check_no_ambiguous_null(
            edge_table.parts, edge_columns, "remove it, or pass text_ids=True for the text"
        )
    if not quiet and (unused_names := edge_table.list_unused_names()):
        print(
            f"{edge_table.parts[0].name}: unused columns: {', '.join(map(repr, unused_names))}",
            file=sys.stderr,
        )
    flat_feature_count = sum(len(edge_table.get_flat_names(name)) for name in edge_features)
    flags: dict[str, Any] = {
        "text_ids": edge_table.has_text(source_column) or edge_table.has_text(destination_column),
        "source_column": 1,
        "destination_column": 2,
        "weight_column": 3 if weight_column else "none",
        "edge_feature_columns": f"{len(edge_columns) + 1}-{len(edge_columns) + flat_feature_count}"
        if edge_features
        else None,
        "categorical_columns": [
            f"edges:{position}" for position in edge_table.list_positions(edge_categories)
        ],
        "missing_features": options.get("missing_features") or "mean",
    }
    with make_conversion_directory(output_directory, options) as directory:
        flags["edges"] = directory / "edges.columns"
        tables = {flags["edges"]: edge_table}
        label_table = edge_table
        if pairs is not None:
            parts = open_parts(pairs, "pairs", checks_parts)
            if not pair_columns and {source_column, destination_column} <= find_column_types(parts).keys():
                pair_columns = [source_column, destination_column]
            label_table, pair_flags = write_pair_table(
                parts,
                directory / "pairs.columns",
                pair_columns,
                list_columns(pair_feature_columns),
                targets,
                edge_categories,
            )
            tables[pair_flags["pairs"]] = label_table
            flags |= pair_flags
        elif has_pair_targets:
            flags |= targets.make_flags(edge_table)
        if nodes is not None:
            parts = open_parts(nodes, "nodes", checks_parts)
            selections["categorical_columns"] = [
                selector.removeprefix("nodes:")
                for selector, name in edge_selectors.items()
                if name not in edge_types or selector in find_column_types(parts)
            ]
            # Any value of this flag tells the binary that the targets are pairs.
            task_flags = {"edge_label_columns": "label"} if has_pair_targets else {}
            columns = select_columns(parts, selections | task_flags, directory, quiet)
            if has_pair_targets:
                columns = columns.drop_default_targets(parts[0].name, selections, quiet)
            columns.check_defaults(parts, {**options, **selections})
            node_table = tables[directory / "nodes.columns"] = columns.open_table(parts)
            label_table = label_table if has_pair_targets else node_table
            file_flags = columns.make_file_flags(options)
            flags |= columns.write_table(node_table, directory / "nodes.columns") | file_flags
            flags["categorical_columns"] += [
                f"nodes:{position}" for position in node_table.list_positions(columns.categorical_names)
            ]
            flags["text_ids"] |= node_table.has_text(columns.id_name)
        flags["text_labels"] = label_table.has_text_labels() and not is_link_prediction
        edge_table.write_table(flags["edges"], format_header(edge_table, new_names))
        with translate_input_errors(lambda message: translate_locations(message, tables)):
            return prepare_files(
                directory, output_directory, quiet=quiet, series=series, **merge_options(flags, options)
            )


def list_columns(columns: Columns | None) -> list[str]:
    return [columns] if isinstance(columns, str) else [] if columns is None else list(columns)


def merge_options(flags: Mapping[str, object], options: Mapping[str, object]) -> dict[str, object]:
    """Adds the user's `options` to the `flags` that describe the converted files."""
    merged_flags = {**options, **{name: value for name, value in flags.items() if value}}
    for name, value in options.items():
        if value and value != merged_flags[name]:
            raise UsageError(f"{name}={value!r} does not apply to these tables")
    return merged_flags


def prepare_dgl_chunks(
    input_path: StrPath, output_directory: StrPath, *, quiet: bool = False, **options: object
) -> Dataset:
    """Prepares DGL's chunked format, from metadata.json or its directory. Chunks may be in Parquet."""
    metadata_path = Path(input_path).absolute()
    if metadata_path.is_dir():
        metadata_path /= "metadata.json"
    with make_conversion_directory(output_directory, options) as directory:
        original_paths = {directory / "metadata.json": metadata_path}
        try:
            metadata = json.loads(metadata_path.read_bytes())
            chunk_lists = find_chunk_lists(metadata)
            for entry, _ in chunk_lists:
                entry["data"] = [str(metadata_path.parent / name) for name in entry["data"]]
            parquet_lists = [item for item in chunk_lists if item[0]["format"]["name"] == "parquet"]
        except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
            raise InputError(
                f"{metadata_path} is not the metadata of DGL's chunked format: {error!r}"
            ) from None
        for entry, dtype in parquet_lists:
            convert_chunks(entry, dtype, directory, original_paths, not options.get("skip_part_checks"))
        (directory / "metadata.json").write_text(json.dumps(metadata), encoding="utf-8")
        with translate_input_errors(functools.partial(replace_paths, original_paths)):
            return prepare_files(directory, output_directory, quiet=quiet, **options)


def find_chunk_lists(metadata: Any) -> list[tuple[Any, type[np.generic]]]:
    """Returns each entry that has "format" and "data", and the dtype in which `prepare` reads it."""
    chunk_lists: list[tuple[Any, type[np.generic]]] = [
        (entry, np.int64) for entry in metadata["edges"].values()
    ]
    for key in ("node_data", "edge_data"):
        for arrays in metadata.get(key, {}).values():
            chunk_lists += [(entry, np.float32) for entry in arrays.values()]
    return chunk_lists


def convert_chunks(
    entry: Any, dtype: type[np.generic], directory: Path, original_paths: dict[Path, Path], checks_parts: bool
) -> None:
    """Rewrites a list of Parquet chunks as NumPy chunks in `directory`, and records their origins."""
    from .parquet_table import ParquetTable
    from .part_files import check_distinct_files
    from .table_parts import open_parquet_file

    parts = [open_parquet_file(Path(path)) for path in entry["data"]]
    if checks_parts:
        check_distinct_files([Path(part.name) for part in parts if part.row_count > 0])
    entry.update(format={"name": "numpy"}, data=[])
    for part in (part for part in parts if part.row_count > 0):
        converted_path = directory / f"{len(original_paths)}.npy"
        ParquetTable([part]).write_npy(converted_path, dtype)
        original_paths[converted_path] = Path(part.name)
        entry["data"].append(str(converted_path))


def replace_paths(original_paths: Mapping[Path, Path], message: str) -> str:
    for temporary_path, original_path in original_paths.items():
        message = message.replace(str(temporary_path), str(original_path))
    return message
