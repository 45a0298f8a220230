"""Makes a typed dataset from a PyTorch Geometric HeteroData, with one NumPy layout per type and relation."""

import re
import sys
from collections.abc import Mapping
from typing import Any

import numpy as np

from .arrays import Names, convert_timestamps, write_array, write_names
from .dataset import Dataset, make_conversion_directory, prepare_files, translate_input_errors
from .errors import InputError
from .graph_schema import format_key
from .options import StrPath
from .pyg_targets import select_targets

SERIES_NAMES = ("series", "timestamps", "series_node_index")


def find_target(data: Any, is_link_prediction: bool) -> str | None:
    """Returns None if `prepare` has to decide, or to ask."""
    relations = [
        key for key, store in data.edge_items() if "edge_label_index" in store or "edge_label" in store
    ]
    if relations or is_link_prediction:
        # ToUndirected copies the labels to the reverse relation.
        targets = [key for key in relations or data.edge_types if not key[1].startswith("rev_")]
    else:
        targets = [key for key, store in data.node_items() if "y" in store or "series" in store]
    return format_key(targets[0]) if len(targets) == 1 else None


def select_node_arrays(name: str, store: Any) -> dict[str, Any]:
    if "x" not in store and "num_nodes" not in store and "y" not in store:
        raise InputError(f"data[{name!r}] has neither x nor num_nodes")
    node_count = len(store.y) if "x" not in store and "num_nodes" not in store else store.num_nodes
    return {"features": store.x if "x" in store else np.empty((node_count, 0), np.float32)}


def select_edge_arrays(key: Any, store: Any) -> dict[str, Any]:
    if "edge_index" not in store:
        raise InputError(f"data[{key!r}].edge_index is missing")
    if "edge_attr" in store:
        raise InputError(f"data[{key!r}] has edge_attr, which a typed graph does not support; delete it")
    return {"edge_index": store.edge_index, "edge_weight": store.get("edge_weight")}


def prepare_hetero_data(
    data: Any,
    output_directory: StrPath,
    split_index: int | None,
    node_ids: Any,
    label_names: Names | None,
    quiet: bool,
    options: dict[str, Any],
) -> Dataset:
    if node_ids is not None and not (
        isinstance(node_ids, Mapping) and node_ids.keys() <= set(data.node_types)
    ):
        raise InputError(
            f"node_ids must be a dictionary whose keys are among the node types {data.node_types}"
        )
    target = options.get("target") or find_target(data, options.get("task") == "link-prediction")
    if target is None and len(data.node_types) > 1:
        raise InputError(
            "not exactly one node type or relation of data has labels; pass the one to predict as target"
        )
    options = options | {"target": target and format_key(target)}
    with make_conversion_directory(output_directory, options) as directory:
        for key, store in [*data.node_items(), *data.edge_items()]:
            is_node_type = isinstance(key, str)
            arrays = select_node_arrays(key, store) if is_node_type else select_edge_arrays(key, store)
            path = directory / ("nodes" if is_node_type else "edges") / format_key(key)
            path.mkdir(parents=True)
            if path.name == options["target"]:
                arrays |= select_targets(store, split_index, options, SERIES_NAMES)
                arrays |= {name: store.get(name) for name in SERIES_NAMES}
                if label_names is not None:
                    write_names(path / "label_names.txt", label_names)
            elif names := sorted(set(store.keys()) - {"x", "num_nodes", *arrays}):
                print(f"warning: unused attributes of data[{key!r}]: {', '.join(names)}", file=sys.stderr)
            for name, values in arrays.items():
                if values is not None and name == "timestamps":
                    np.save(path / f"{name}.npy", convert_timestamps(values))
                elif values is not None:
                    write_array(path / f"{name}.npy", values)
            if node_ids is not None and key in node_ids:
                write_names(path / "node_ids.txt", node_ids[key])
        pattern = re.compile(rf"{re.escape(str(directory))}/(?:nodes|edges)/(\w+)/(\w+)\.(?:npy|txt)")
        with translate_input_errors(lambda message: pattern.sub(r"\2 of \1", message)):
            return prepare_files(directory, output_directory, quiet=quiet, **options)
