"""Graphs with so many labels that a small model does not overfit, so its job can become stale."""

from collections.abc import Callable
from functools import partial

import numpy as np

from bench.accuracy.feature_graphs import FEATURE_GENERATORS
from bench.accuracy.graphs import GENERATORS, Graph
from bench.accuracy.raw_data_graphs import generate_gaussian_weights, generate_rare_labels

MIN_NODE_COUNT = 120_000
# Every draw of these generators has the same function from features to labels, and no edge weights.
REPEATABLE_GRAPHS = ("river-network", "payments", "heat-mesh", "relay-ring", "supply-tiers", "pipe-pressures")


def generate_disjoint_union(name: str, random: np.random.Generator) -> Graph:
    generate_graph = (GENERATORS | FEATURE_GENERATORS)[name]
    parts = [generate_graph(random)]
    node_count = len(parts[0].features)
    while len(parts) * node_count < MIN_NODE_COUNT:
        parts.append(generate_graph(random))
    indices = {
        field: np.concatenate([getattr(part, field) + index * node_count for index, part in enumerate(parts)])
        for field in ("sources", "destinations", "labeled_nodes")
    }
    values = {
        field: np.concatenate([getattr(part, field) for part in parts])
        for field in ("features", "labels", "partition")
    }
    return Graph(**indices, **values)


LARGE_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    **{f"{name}-large": partial(generate_disjoint_union, name) for name in REPEATABLE_GRAPHS},
    "gaussian-weights-large": partial(generate_gaussian_weights, node_count=MIN_NODE_COUNT),
    "rare-labels-large": partial(generate_rare_labels, node_count=MIN_NODE_COUNT),
}
