"""Small graphs in the NumPy layout."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .binary import run_halograph


@dataclass
class Graph:
    """Each field is one file of the layout."""

    edge_index: NDArray[Any]
    features: NDArray[Any]
    labels: NDArray[Any]
    train_index: NDArray[Any]
    valid_index: NDArray[Any]
    test_index: NDArray[Any] | None = None
    edge_weight: NDArray[Any] | None = None
    edge_features: NDArray[Any] | None = None
    sample_weights: NDArray[Any] | None = None
    # With it, the labels, splits and sample weights are those of these pairs.
    edge_label_index: NDArray[Any] | None = None

    def write_files(self, directory: Path) -> Path:
        directory.mkdir(parents=True, exist_ok=True)
        for name, array in vars(self).items():
            if array is not None:
                prefix = "edge_" if name == "labels" and self.edge_label_index is not None else ""
                np.save(directory / f"{prefix}{name}.npy", array)
        return directory


def make_community_graph(
    node_count: int = 1000, class_count: int = 4, feature_count: int = 8, degree: int = 8, seed: int = 0
) -> Graph:
    """A directed graph with shuffled node IDs, whose classes are far easier to predict with the edges."""
    random = np.random.default_rng(seed)
    labels = np.arange(node_count) * class_count // node_count
    destinations = np.repeat(np.arange(node_count), degree)
    distances = random.normal(0, node_count / (8 * class_count), len(destinations)).astype(np.int64)
    sources = (destinations + distances) % node_count
    centers = random.normal(0, 0.6, (class_count, feature_count))
    features = centers[labels] + random.normal(0, 1, (node_count, feature_count))

    new_ids = random.permutation(node_count)
    old_ids = np.argsort(new_ids)
    splits = np.split(random.permutation(node_count), [node_count // 2, node_count * 3 // 4])
    return Graph(
        new_ids[np.stack([sources, destinations])],
        features[old_ids].astype(np.float32),
        labels[old_ids],
        *splits,
    )


def make_high_cut_graph() -> Graph:
    """40% of the edges have a random source, so no partition map keeps them inside a partition."""
    graph = make_community_graph(node_count=10_000, degree=12)
    random = np.random.default_rng(1)
    is_rewired = random.random(graph.edge_index.shape[1]) < 0.4
    graph.edge_index[0, is_rewired] = random.integers(len(graph.labels), size=np.count_nonzero(is_rewired))
    return graph


def move_targets_to_pairs(graph: Graph, pairs: NDArray[Any], labels: NDArray[Any]) -> Graph:
    """Replaces the node targets. A tenth of the pairs are in no split."""
    order = np.random.default_rng(2).permutation(len(labels))
    train, valid, test, _ = np.split(order, [len(labels) * tenths // 10 for tenths in (5, 7, 9)])
    return replace(
        graph, edge_label_index=pairs, labels=labels, train_index=train, valid_index=valid, test_index=test
    )


def prepare_graph(graph: Graph, directory: Path, *flags: object) -> Path:
    """Writes `graph` to directory/input, prepares it and returns directory/dataset.

    A feature may determine the labels, as in many synthetic tasks.
    """
    dataset = directory / "dataset"
    flags += ("--overwrite", "--allow-label-copies")
    run_halograph("prepare", graph.write_files(directory / "input"), "--output", dataset, *flags)
    return dataset


def prepare_task_graphs(
    make_graph: Callable[[str], Graph], tasks: Iterable[str], tmp_path_factory: Any
) -> dict[str, tuple[Graph, Path]]:
    """Returns the graph and the dataset of each task. "binary" stands for multiclass with two classes."""
    results = {}
    for task in tasks:
        graph, flags = make_graph(task), ("--task", task.replace("binary", "multiclass"))
        results[task] = graph, prepare_graph(graph, tmp_path_factory.mktemp(task), *flags)
    return results
