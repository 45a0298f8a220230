"""Graphs with small features, on which a model learns slowly."""

from collections.abc import Callable
from functools import partial

import numpy as np

from bench.accuracy.graphs import Graph


def generate_parity_beside_easy_bits(
    random: np.random.Generator, easy_bit_count: int, easy_feature_scale: float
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


def generate_upstream_sums(random: np.random.Generator, block_size: int) -> Graph:
    """The label is the largest feature sum two hops upstream. Partitions alternate in blocks of nodes."""
    node_count = 80_000
    nodes = np.arange(node_count)
    sources = (nodes[:, None] + random.integers(1, 40, (node_count, 2))) % node_count
    features = 0.03 * random.standard_normal((node_count, 8))
    labels = features[sources[sources]].sum(axis=(1, 2)).argmax(axis=1)
    return Graph(sources.ravel(), np.repeat(nodes, 2), features, labels, nodes, nodes // block_size % 4)


# The number is the percentage of cut edges.
SLOW_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "upstream-sums-10": partial(generate_upstream_sums, block_size=200),
    "upstream-sums-18": partial(generate_upstream_sums, block_size=111),
    "early-plateau": partial(generate_parity_beside_easy_bits, easy_bit_count=5, easy_feature_scale=0.2),
    "late-plateau": partial(generate_parity_beside_easy_bits, easy_bit_count=5, easy_feature_scale=0.07),
}
