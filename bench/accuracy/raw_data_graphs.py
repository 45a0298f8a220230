"""Graphs whose weights, features or targets are distributed like measurements that nobody has normalized."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from bench.accuracy.graphs import Graph, Indices, Values
from bench.accuracy.sensor_graphs import link_nearby_nodes, make_ring_graph, standardize_columns

NODE_COUNT = 20_000
DEGREE = 6
CLASS_COUNT = 6


def append_neighbor_means(values: Values, sources: Indices, weights: Values | None = None) -> Values:
    """Returns the standardized columns of `values` and of their means. `weights` is shaped like `sources`."""
    weights = np.ones(sources.shape) if weights is None else weights
    means = np.einsum("ns,nsc->nc", weights / weights.sum(axis=1, keepdims=True), values[sources])
    return standardize_columns(np.hstack([values, means]))


def draw_scores(
    random: np.random.Generator, values: Values, sources: Indices, weights: Values | None = None
) -> Values:
    """Returns the CLASS_COUNT standardized outputs of a random GraphSAGE model with 2 layers."""
    inputs = append_neighbor_means(values, sources, weights)
    hidden = np.maximum(inputs @ random.standard_normal((inputs.shape[1], 16)), 0)
    return standardize_columns(
        append_neighbor_means(hidden, sources, weights) @ random.standard_normal((32, CLASS_COUNT))
    )


def generate_gaussian_weights(random: np.random.Generator) -> Graph:
    """Edge weights from a Gaussian kernel, whose sums per node span over 30 orders of magnitude."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    distances = random.lognormal(0.3, 0.6, (NODE_COUNT, 1)).clip(max=8.5) + random.random(sources.shape)
    weights = np.exp(-(distances**2))
    features = random.standard_normal((NODE_COUNT, 16))
    labels = draw_scores(random, features, sources, weights).argmax(axis=1)
    return replace(
        make_ring_graph(random, sources, features, labels, NODE_COUNT), edge_weights=weights.ravel()
    )


def generate_heavy_tailed_counts(random: np.random.Generator) -> Graph:
    """One column of Pareto counts beside embeddings that are a hundred times smaller."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    embeddings = random.normal(0, 0.1, (NODE_COUNT, 16))
    counts = np.floor(8 * random.pareto(3, NODE_COUNT)).clip(max=170)
    labels = draw_scores(random, embeddings, sources).argmax(axis=1)
    labels[counts >= np.quantile(counts, 0.85)] = 0
    return make_ring_graph(random, sources, np.column_stack([embeddings, counts]), labels, NODE_COUNT)


def generate_heavy_tailed_targets(random: np.random.Generator) -> Graph:
    """A regression with log-normal targets."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    features = random.standard_normal((NODE_COUNT, 16))
    targets = np.exp(draw_scores(random, features, sources)[:, 0])
    return make_ring_graph(random, sources, features, targets.astype(np.float32), NODE_COUNT)


def generate_rare_large_values(random: np.random.Generator) -> Graph:
    """One column is 0 except at three nodes, where it is 1,500."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    features = random.standard_normal((NODE_COUNT, 16))
    labels = draw_scores(random, features, sources).argmax(axis=1)
    column = 1_500 * (random.permutation(NODE_COUNT) < 3)
    return make_ring_graph(random, sources, np.column_stack([features, column]), labels, NODE_COUNT)


def generate_correlated_columns(random: np.random.Generator) -> Graph:
    """Each node has a slowly changing series, and the label is the sign of its last change."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    series = random.standard_normal((NODE_COUNT, 1)) + random.normal(0, 0.02, (NODE_COUNT, 12)).cumsum(axis=1)
    labels = (series[:, -1] > series[:, -4]).astype(np.int64)
    return make_ring_graph(random, sources, series, labels, NODE_COUNT)


def generate_uncentered_columns(random: np.random.Generator) -> Graph:
    """A linear regression on 64 columns that are uniform in [0, 1], as after min-max scaling."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    features = random.random((NODE_COUNT, 64))
    targets = standardize_columns(append_neighbor_means(features, sources) @ random.standard_normal(128))
    return make_ring_graph(random, sources, features, targets.astype(np.float32), NODE_COUNT)


def generate_rare_labels(random: np.random.Generator) -> Graph:
    """Count features, and labels that 3% of the nodes have. F1 shows whether those are found."""
    sources = link_nearby_nodes(random, NODE_COUNT, DEGREE)
    counts = random.poisson(random.uniform(0.5, 4, 24), (NODE_COUNT, 24)).astype(np.float64)
    scores = draw_scores(random, counts, sources)
    labels = (scores > np.quantile(scores, 0.97, axis=0)).astype(np.int64)
    return make_ring_graph(random, sources, counts, labels, NODE_COUNT)


def generate_uncentered_tree(random: np.random.Generator) -> Graph:
    """A randomly partitioned tree with uncentered features, whose classes depend on their 2-hop mean."""
    children = np.arange(1, NODE_COUNT)
    parents = (children * random.random(children.size)).astype(np.int64)
    sources, destinations = np.concatenate([parents, children]), np.concatenate([children, parents])
    means = features = random.standard_normal((NODE_COUNT, 4))
    for _ in range(2):
        sums = np.stack([np.bincount(destinations, column[sources]) for column in means.T], axis=1)
        means = sums / np.bincount(destinations)[:, None]
    labels = (means @ random.standard_normal((4, CLASS_COUNT))).argmax(axis=1)
    partition = random.integers(0, 4, NODE_COUNT)
    return Graph(sources, destinations, features + 5, labels, np.arange(NODE_COUNT), partition)


RAW_DATA_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "gaussian-weights": generate_gaussian_weights,
    "heavy-tailed-counts": generate_heavy_tailed_counts,
    "heavy-tailed-targets": generate_heavy_tailed_targets,
    "rare-large-values": generate_rare_large_values,
    "correlated-columns": generate_correlated_columns,
    "uncentered-columns": generate_uncentered_columns,
    "rare-labels": generate_rare_labels,
    "uncentered-tree": generate_uncentered_tree,
}
