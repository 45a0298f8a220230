"""Graphs of any size for the gate. None of them played a part in the design of the exchange or the kernels.

A name has the form KIND:NODES:SEED. Each generated graph has at most 100,000 training nodes, which is the
smallest number that a job needs to be approximate.
"""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from bench.accuracy.graphs import Graph, Indices, Targets, Values
from bench.accuracy.raw_data_graphs import draw_scores
from bench.accuracy.sensor_graphs import standardize_columns

MAX_TRAINING_NODE_COUNT = 100_000
PART_COUNT = 256
# The flags of `halograph generate road-sensor`, by kind.
ROAD_SENSOR_KINDS: dict[str, tuple[object, ...]] = {
    "road": (),
    "road-wide": ("--features", 256),
    "road-series": ("--features", 4, "--time-steps", 300),
}


def draw_sources(random: np.random.Generator, node_count: int, degree: int, distant_share: float) -> Indices:
    """Returns [node_count, degree] nodes that are near on a ring, except for `distant_share` of them."""
    nearby = (np.arange(node_count)[:, None] + random.integers(1, 60, (node_count, degree))) % node_count
    return np.where(
        random.random(nearby.shape) < distant_share, random.integers(0, node_count, nearby.shape), nearby
    )


def make_graph(sources: Indices, features: Values, labels: Indices | Targets) -> Graph:
    nodes = np.arange(len(sources))
    destinations = np.repeat(nodes, sources.shape[1])
    return Graph(sources.ravel(), destinations, features, labels, nodes, nodes * PART_COUNT // len(nodes))


def generate_power_law(random: np.random.Generator, node_count: int) -> Graph:
    """A third of the edges join a node and a hub, in both directions. Labels follow a 2-hop mean."""
    sources = draw_sources(random, node_count, 3, 0)
    hubs = random.permutation(node_count)[(node_count * random.random(node_count) ** 5).astype(np.int64)]
    sources[:, 0] = hubs
    features = random.standard_normal((node_count, 16))
    scores = draw_scores(random, features, sources) + 0.2 * random.standard_normal((node_count, 6))
    graph = make_graph(sources, features, scores.argmax(axis=1))
    return replace(
        graph,
        sources=np.concatenate([graph.sources, graph.labeled_nodes]),
        destinations=np.concatenate([graph.destinations, hubs]),
    )


def generate_heterophily(random: np.random.Generator, node_count: int) -> Graph:
    """No edge joins two nodes of one class. Features are weak, and a third of the nodes have none."""
    class_count = 8
    labels = np.arange(node_count) % class_count
    sources = draw_sources(random, node_count, 4, 0.4)
    source_classes = (labels[:, None] + random.choice([1, 3, 6], sources.shape, p=[0.6, 0.3, 0.1])) % 8
    sources = (sources - sources % class_count + source_classes) % (node_count - node_count % class_count)
    features = 0.3 * random.standard_normal((class_count, 12))[labels]
    features += random.standard_normal(features.shape)
    features[random.random(node_count) < 1 / 3] = 0
    return make_graph(sources, features, labels)


def generate_outliers(random: np.random.Generator, node_count: int) -> Graph:
    """Student's t features with 2 degrees of freedom. One row in 5,000 is 1,000 times as large."""
    sources = draw_sources(random, node_count, 3, 0.4)
    features = random.standard_t(2, (node_count, 12))
    labels = draw_scores(random, np.tanh(features), sources).argmax(axis=1)
    features[random.random(node_count) < 2e-4] *= 1_000
    return make_graph(sources, features, labels)


def generate_faint_column(random: np.random.Generator, node_count: int) -> Graph:
    """Labels follow four columns two hops upstream, which are 50 times smaller than the other eight."""
    sources = draw_sources(random, node_count, 2, 0.6)
    features = random.standard_normal((node_count, 12))
    labels = features[sources, :4].mean(axis=1)[sources].mean(axis=1).argmax(axis=1)
    features[:, :4] /= 50
    return make_graph(sources, features, labels)


def generate_faint_direction(random: np.random.Generator, node_count: int) -> Graph:
    """The features of faint-column in a random basis, so that no standardization enlarges the signal."""
    graph = generate_faint_column(random, node_count)
    return replace(graph, features=graph.features @ np.linalg.qr(random.standard_normal((12, 12)))[0])


def generate_distant_signal(random: np.random.Generator, node_count: int) -> Graph:
    """Almost every edge is cut. The label compares a node's features with those three hops upstream."""
    sources = draw_sources(random, node_count, 2, 1)
    features = random.laplace(size=(node_count, 10))
    signal = features[:, :5]
    for _ in range(3):
        signal = signal[sources].mean(axis=1)
    scores = standardize_columns(signal) + 0.3 * features[:, 5:] + 0.1 * random.standard_normal(signal.shape)
    return make_graph(sources, features, scores.argmax(axis=1))


def generate_plateau(random: np.random.Generator, node_count: int) -> Graph:
    """Three bits of a label are small features. The fourth is the parity of three bits over two hops."""
    sources = draw_sources(random, node_count, 1, 0.3)
    bits = random.integers(2, size=(node_count, 9))
    parities = bits[:, 0] ^ bits[sources[:, 0], 1] ^ bits[sources[sources[:, 0], 0], 2]
    labels = parities + bits[:, 6:] @ np.array([2, 4, 8])
    return make_graph(sources, (2.0 * bits - 1) * np.array([*[1] * 6, 0.3, 0.15, 0.08]), labels)


def generate_skewed_targets(random: np.random.Generator, node_count: int) -> Graph:
    """A regression on log-normal targets, with uncentered features of different scales."""
    sources = draw_sources(random, node_count, 3, 0.4)
    features = random.standard_normal((node_count, 12))
    targets = 200 * np.exp(0.7 * draw_scores(random, features, sources)[:, 0])
    return make_graph(sources, (features + 3) * np.logspace(-1, 3, 12), targets.astype(np.float32))


def generate_rare_tags(random: np.random.Generator, node_count: int) -> Graph:
    """Six labels, which 1% to 10% of the nodes have."""
    sources = draw_sources(random, node_count, 3, 0.4)
    features = random.gamma(2, size=(node_count, 12))
    ranks = draw_scores(random, features, sources).argsort(axis=0).argsort(axis=0)
    return make_graph(sources, features, (ranks < node_count * np.linspace(0.01, 0.1, 6)).astype(np.int64))


def generate_proximity(random: np.random.Generator, node_count: int) -> Graph:
    """Each node has three nearby sources, and noisy readings of fields that vary slowly along the ring."""
    phases = np.arange(node_count)[:, None] / np.geomspace(20, 500, 12) + random.uniform(0, 7, 12)
    features = np.sin(phases) + 1.2 * random.standard_normal(phases.shape)
    return make_graph(draw_sources(random, node_count, 3, 0), features, np.zeros(node_count, np.int64))


SCALABLE_GENERATORS: dict[str, Callable[[np.random.Generator, int], Graph]] = {
    "power-law": generate_power_law,
    "heterophily": generate_heterophily,
    "outliers": generate_outliers,
    "faint-column": generate_faint_column,
    "faint-direction": generate_faint_direction,
    "distant-signal": generate_distant_signal,
    "plateau": generate_plateau,
    "skewed-targets": generate_skewed_targets,
    "rare-tags": generate_rare_tags,
    "proximity": generate_proximity,
}


def save_arrays(directory: Path, **arrays: np.typing.ArrayLike) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    for name, array in arrays.items():
        np.save(directory / f"{name}.npy", array)


def split_nodes(random: np.random.Generator, node_count: int, training_count: int) -> dict[str, Indices]:
    order = random.permutation(node_count)
    validation_nodes, test_nodes = np.array_split(order[training_count:], 2)
    return {"train_index": order[:training_count], "valid_index": validation_nodes, "test_index": test_nodes}


def write_generated_graph(kind: str, node_count: int, seed: int, directory: Path) -> None:
    random = np.random.default_rng([seed, *kind.encode()])
    graph = SCALABLE_GENERATORS[kind](random, node_count)
    save_arrays(
        directory,
        edge_index=np.stack([graph.sources, graph.destinations]),
        features=graph.features.astype(np.float32),
        labels=graph.labels,
        partition=graph.partition,
        **split_nodes(random, node_count, min(MAX_TRAINING_NODE_COUNT, node_count // 2)),
    )


def write_real_graph(source: Path, node_count: int, seed: int, directory: Path) -> None:
    """Writes enough disjoint copies of the graph in `source` for `node_count` nodes.

    All copies have the same split, in which half of the nodes train. Each run of 16 nodes has a random part.
    """
    arrays = np.load(source)
    random = np.random.default_rng(seed)
    copy_size = len(arrays["labels"])
    offsets = np.arange(0, node_count, copy_size)
    total_count = len(offsets) * copy_size
    splits = split_nodes(random, copy_size, copy_size // 2)
    save_arrays(
        directory,
        edge_index=np.hstack([arrays["edge_index"] + offset for offset in offsets]),
        features=np.tile(arrays["features"], (len(offsets), 1)),
        labels=np.tile(arrays["labels"], len(offsets)),
        partition=random.integers(0, PART_COUNT, total_count)[np.arange(total_count) // 16],
        **{name: (nodes + offsets[:, None]).ravel() for name, nodes in splits.items()},
    )
