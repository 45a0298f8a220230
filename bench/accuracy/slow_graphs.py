"""Graphs with small features, on which a model is still learning at the end of its synchronous start."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial

import numpy as np

from bench.accuracy.graphs import Graph, Values


def generate_parity_beside_easy_bits(
    random: np.random.Generator, easy_bit_count: int, easy_feature_scale: float | Values
) -> Graph:
    """A label has `easy_bit_count` bits that equal a feature, and the parity of two features and a majority.

    The loss rests on a plateau until the model finds the parity. A smaller `easy_feature_scale` delays that.
    """
    node_count = 60_000
    nodes = np.arange(node_count)
    sources = (nodes[:, None] + random.integers(1, 20, (node_count, 3))) % node_count
    bits = random.integers(2, size=(node_count, 11))
    easy_bits = random.integers(2, size=(node_count, easy_bit_count))
    parities = bits[:, 1] ^ bits[:, 2] ^ (bits[sources, 0].sum(axis=1) > 1)
    labels = parities + 2 * easy_bits @ 2 ** np.arange(easy_bit_count)
    features = np.hstack([2.0 * bits - 1, easy_feature_scale * (2 * easy_bits - 1)])
    partition = random.integers(0, 2, node_count)
    return Graph(sources.ravel(), np.repeat(nodes, 3), features, labels, nodes, partition)


def generate_staged_plateau(random: np.random.Generator, feature_scales: list[float]) -> Graph:
    """The easy bits are learned one after another, the one of the smallest scale last. The cut is 10%."""
    graph = generate_parity_beside_easy_bits(random, len(feature_scales), np.array(feature_scales))
    return replace(graph, partition=graph.labeled_nodes // 100 % 4)


def generate_rare_parity(random: np.random.Generator) -> Graph:
    """Only 13% of the nodes, which a feature marks, have a parity bit, so the plateau's error is 6.5%."""
    graph = generate_staged_plateau(random, [0.2, 0.07, 0.04, 0.03, 0.03])
    has_parity = random.random(len(graph.labels)) < 0.13
    labels = np.where(has_parity, graph.labels, graph.labels // 2 * 2)
    return replace(graph, features=np.column_stack([graph.features, has_parity]), labels=labels)


def generate_upstream_sums(random: np.random.Generator, block_size: int) -> Graph:
    """The label is the largest feature sum two hops upstream. Partitions alternate in blocks of nodes."""
    node_count = 80_000
    nodes = np.arange(node_count)
    sources = (nodes[:, None] + random.integers(1, 40, (node_count, 2))) % node_count
    features = 0.03 * random.standard_normal((node_count, 8))
    labels = features[sources[sources]].sum(axis=(1, 2)).argmax(axis=1)
    return Graph(sources.ravel(), np.repeat(nodes, 2), features, labels, nodes, nodes // block_size % 4)


# A name ends in the percentage of cut edges.
UPSTREAM_SUM_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    f"upstream-sums-{percentage}": partial(generate_upstream_sums, block_size=block_size)
    for percentage, block_size in ((2, 1000), (10, 200), (18, 111), (25, 80), (77, 1))
}
PLATEAU_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    name: partial(generate_parity_beside_easy_bits, easy_bit_count=bit_count, easy_feature_scale=scale)
    for name, bit_count, scale in (("early-plateau", 5, 0.2), ("late-plateau", 5, 0.07))
}
# These plateaus begin at about step 200 and 400.
PLATEAU_GENERATORS |= {
    name: partial(generate_staged_plateau, feature_scales=scales)
    for name, scales in (
        ("plateau-after-start", [0.2, 0.07, 0.04, 0.03, 0.03]),
        ("plateau-after-speculation", [0.2, 0.1, 0.05, 0.05, 0.04, 0.008, 0.003]),
    )
}
PLATEAU_GENERATORS["rare-parity"] = generate_rare_parity
