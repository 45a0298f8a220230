"""Joins the training, validation and test objects that PyTorch Geometric's RandomLinkSplit returns."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .errors import InputError

# RandomLinkSplit(split_labels=True) uses the prefixes. Each implies a label.
IMPLIED_LABELS = {"": None, "pos_": 1, "neg_": 0}


@dataclass
class LinkSplit:
    data: Any
    name: str
    pairs: NDArray[Any]
    labels: NDArray[Any] | None

    def find_edges(self, *graphs: "LinkSplit") -> NDArray[np.bool_]:
        """Returns whether each pair carries messages in one of `graphs`."""
        edges = np.hstack([convert_tensor(graph.data.edge_index) for graph in graphs])
        factors = np.array([len(self.data.x), 1], np.int64)
        return np.isin(factors @ self.pairs, factors @ edges)


def convert_tensor(tensor: Any) -> NDArray[Any]:
    values: NDArray[Any] = (tensor.double() if tensor.is_floating_point() else tensor).detach().cpu().numpy()
    return values


def read_link_split(data: Any, name: str) -> LinkSplit:
    pairs, labels = [], []
    for prefix, implied_label in IMPLIED_LABELS.items():
        if f"{prefix}edge_label_index" not in data:
            continue
        pairs.append(convert_tensor(data[f"{prefix}edge_label_index"]))
        pair_count = pairs[-1].shape[-1]
        if f"{prefix}edge_label" in data:
            labels.append(convert_tensor(data[f"{prefix}edge_label"]))
            if len(labels[-1]) != pair_count:
                raise InputError(
                    f"{name}.{prefix}edge_label has {len(labels[-1])} values for {pair_count} pairs"
                )
        elif implied_label is not None:
            labels.append(np.full(pair_count, implied_label))
    if not pairs:
        raise InputError(f"{name}.edge_label_index is missing; expected the result of RandomLinkSplit")
    if 0 < len(labels) < len(pairs):
        raise InputError(f"{name}.edge_label is missing, although its other pairs have labels")
    return LinkSplit(data, name, np.hstack(pairs), np.concatenate(labels) if labels else None)


def join_sample_weights(splits: Sequence[LinkSplit]) -> NDArray[Any] | None:
    if not any("sample_weight" in split.data for split in splits):
        return None
    for split in splits:
        count, pair_count = (
            len(split.data.sample_weight) if "sample_weight" in split.data else 0,
            split.pairs.shape[1],
        )
        # RandomLinkSplit slices an attribute along with edge_index, and not with the pairs.
        may_belong_to_edges = count == split.data.num_edges and not np.array_equal(
            split.pairs, convert_tensor(split.data.edge_index)
        )
        if count != pair_count or (may_belong_to_edges and split is not splits[0]):
            raise InputError(
                f"{split.name}.sample_weight has {count} values for {pair_count} pairs and "
                f"{split.data.num_edges} edges, and RandomLinkSplit keeps those of the edges; give each "
                "object one weight per pair after the split, or pass the pairs and weights to prepare_arrays"
            )
    return np.concatenate([convert_tensor(split.data.sample_weight) for split in splits])


def check_equal_classes(training: LinkSplit, validation: LinkSplit, test: LinkSplit) -> None:
    """RandomLinkSplit adds 1 to the given classes of exactly the splits to which it adds negatives."""
    if (
        training.labels is None
        or validation.labels is None
        or test.labels is None
        or training.labels.ndim != 1
    ):
        return
    is_training_edge = training.find_edges(validation)
    if (training.labels[~is_training_edge] == 0).any():
        return
    # The validation links carry messages in the test object. Its own links never do.
    is_validation_edge = validation.find_edges(test)
    has_negatives = not is_validation_edge.all() and np.array_equal(
        validation.labels != 0, is_validation_edge
    )
    is_shifted = max(validation.labels.max(initial=0), test.labels.max(initial=0)) > training.labels.max(
        initial=0
    )
    if len(validation.labels) == 0:
        # Without validation pairs, the only evidence is that the test negatives follow the links.
        is_zero = test.labels == 0
        has_negatives = (
            is_shifted
            and test.labels.dtype.kind == "i"
            and is_zero.any()
            and is_zero[is_zero.argmax() :].all()
        )
    if has_negatives and (is_shifted or (training.labels == 0).any()):
        raise InputError(
            "only the validation and test objects have negatives, so RandomLinkSplit has added 1 to their "
            "classes but not to those of the training object; pass it neg_sampling_ratio=0 or "
            "add_negative_train_samples=True"
        )


def is_link_prediction(labels: NDArray[Any] | None, training: LinkSplit, validation: LinkSplit) -> bool:
    """If the pairs with label 0 are edges too, 0 and 1 are classes of edges."""
    if labels is None or training.labels is None:
        return True
    if labels.ndim != 1 or not np.isin(labels, (0, 1)).all():
        return False
    is_zero = training.labels == 0
    return not (is_zero.any() and training.find_edges(training, validation)[is_zero].all())


def join_link_splits(objects: Mapping[str, Any]) -> dict[str, Any]:
    """Returns arguments of prepare_arrays. The keys of `objects` are its parameters for the three splits."""
    splits = [read_link_split(data, f"data[{index}]") for index, data in enumerate(objects.values())]
    labels = [split.labels for split in splits if split.labels is not None]
    for split in splits:
        if labels and split.labels is None:
            raise InputError(f"{split.name}.edge_label is missing, although another object has labels")
    check_equal_classes(*splits)
    arguments: dict[str, Any] = {
        "edge_label_index": np.hstack([split.pairs for split in splits]),
        "edge_labels": np.concatenate(labels) if labels else None,
        "sample_weights": join_sample_weights(splits),
    }
    first_pair = 0
    for parameter, split in zip(objects, splits, strict=True):
        arguments[parameter] = np.arange(first_pair, first_pair + split.pairs.shape[1])
        first_pair += split.pairs.shape[1]
    if is_link_prediction(arguments["edge_labels"], *splits[:2]):
        arguments["task"] = "link-prediction"
    return arguments
