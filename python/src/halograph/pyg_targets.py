"""Selects the labels and the split among the attributes of a PyTorch Geometric object."""

import re
import sys
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import numpy as np

from .errors import InputError

# The attribute of Data for each parameter of prepare_arrays.
GRAPH_ATTRIBUTES = {
    "edge_index": "edge_index",
    "features": "x",
    "edge_weight": "edge_weight",
    "edge_features": "edge_attr",
}
NODE_TARGET_ATTRIBUTES = {"labels": "y", "sample_weights": "sample_weight"}
PAIR_TARGET_ATTRIBUTES = {
    "edge_label_index": "edge_label_index",
    "edge_labels": "edge_label",
    "sample_weights": "sample_weight",
}
SPLIT_PREFIXES = {
    "train_index": ["train"],
    "valid_index": ["valid", "val", "validation"],
    "test_index": ["test"],
}
SPLIT_NAME_PATTERN = re.compile(r"(^|[^a-z])(train(?!ed)|split|mask)", re.IGNORECASE)


def select_targets(
    data: Any, split_index: int | None, options: Mapping[str, object], used_attributes: Collection[str] = ()
) -> dict[str, Any]:
    """`data` may also be the store of one node type or relation. The caller reads `used_attributes`."""
    has_given_pairs = any(
        getattr(data, name, None) is not None for name in ("edge_label_index", "edge_label")
    )
    is_edge_list = not has_given_pairs and options.get("task") == "link-prediction"
    has_pairs = has_given_pairs or is_edge_list
    has_node_labels = getattr(data, "y", None) is not None
    checks_split = options.get("split_column") != "none"
    attributes = PAIR_TARGET_ATTRIBUTES if has_pairs else NODE_TARGET_ATTRIBUTES
    if (
        is_edge_list
        and has_node_labels
        and np.shape(getattr(data, "sample_weight", ()))[:1] == (len(data.x),)
    ):
        attributes = {}
    split_names = {
        parameter: name
        for parameter, prefixes in SPLIT_PREFIXES.items()
        if (name := find_split_name(data, prefixes))
    }
    used_names = {
        *GRAPH_ATTRIBUTES.values(),
        *attributes.values(),
        *split_names.values(),
        *used_attributes,
        "num_nodes",
    }
    unused_names = sorted(set(data.keys()) - used_names) if hasattr(data, "keys") else []
    possible_split_names = list(filter(SPLIT_NAME_PATTERN.search, unused_names))
    # Beside y, only a mask of another length is known not to be a split of the nodes.
    if (
        has_pairs
        and has_node_labels
        and not all(
            name.endswith("_mask") and len(getattr(data, name)) != len(data.x)
            for name in split_names.values()
        )
    ):
        unused_names += split_names.values()
        split_names = {}
    if (has_pairs or has_node_labels) and checks_split and possible_split_names and not split_names:
        raise InputError(
            f"data has no recognized split, but data.{possible_split_names[0]} may be one; name it "
            'train_mask or train_idx (likewise val and test), or pass split_column="none" for a random split'
        )
    if unused_names:
        print(f"warning: unused attributes of data: {', '.join(unused_names)}", file=sys.stderr)
    return {parameter: getattr(data, name, None) for parameter, name in attributes.items()} | {
        parameter: select_mask(data, name, split_index) if name.endswith("_mask") else getattr(data, name)
        for parameter, name in split_names.items()
    }


def find_split_name(data: Any, prefixes: Sequence[str]) -> str | None:
    names = (f"{prefix}_{form}" for form in ("mask", "idx", "index") for prefix in prefixes)
    return next((name for name in names if getattr(data, name, None) is not None), None)


def select_mask(data: Any, name: str, split_index: int | None) -> Any:
    mask = getattr(data, name)
    if mask.ndim == 2:
        split_count = mask.shape[1]
        if (split_index is None and split_count > 1) or not 0 <= (split_index or 0) < split_count:
            raise InputError(
                f"data.{name} has {split_count} splits and split_index is {split_index}, "
                f"expected 0 to {split_count - 1}"
            )
        mask = mask[:, split_index or 0]
    if ((mask != 0) & (mask != 1)).any():
        raise InputError(f"data.{name} has values other than 0 and 1, expected a mask")
    return mask != 0
