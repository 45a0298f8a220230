"""Graphs that change the targets of another graph's directory, which has the NumPy layout."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

SPLIT_NAMES = ("train_index", "valid_index", "test_index")


def move_labels_to_edges(directory: Path) -> None:
    """The first in-edge of each node of a split becomes a pair of that split, with its source's label."""
    edges, labels = np.load(directory / "edge_index.npy"), np.load(directory / "labels.npy")
    destinations, edge_indices = np.unique(edges[1], return_index=True)
    np.save(directory / "edge_label_index.npy", edges[:, edge_indices])
    np.save(directory / "edge_labels.npy", labels[edges[0, edge_indices]])
    for path in (directory / f"{name}.npy" for name in SPLIT_NAMES):
        np.save(path, np.flatnonzero(np.isin(destinations, np.load(path))))
    (directory / "labels.npy").unlink()


def remove_labels(directory: Path) -> None:
    """Leaves the input of a link prediction."""
    for name in ("labels", *SPLIT_NAMES):
        (directory / f"{name}.npy").unlink()


def draw_nearby_pairs(directory: Path) -> None:
    """Leaves a link prediction of at most 200,000 pairs of nearby nodes, few of which are edges."""
    node_count = len(np.load(directory / "labels.npy"))
    random = np.random.default_rng(0)
    sources = random.permutation(node_count)[:200_000]
    destinations = (sources + random.integers(1, 120, sources.size)) % node_count
    np.save(directory / "edge_label_index.npy", np.stack([sources, destinations]))
    remove_labels(directory)


# The base kind of a graph of any size, and its change.
TARGET_CHANGES: dict[str, tuple[str, Callable[[Path], None]]] = {
    "road-edges": ("road", move_labels_to_edges),
    "road-links": ("road", remove_labels),
    "proximity-links": ("proximity", draw_nearby_pairs),
}
