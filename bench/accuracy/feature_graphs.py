"""Graphs whose features and targets stress an optimizer in different ways."""

from collections.abc import Callable

import numpy as np

from bench.accuracy.graphs import Graph, Indices, Values
from bench.accuracy.sensor_graphs import link_nearby_nodes, make_ring_graph, standardize_columns


def generate_vibration_spectra(random: np.random.Generator) -> Graph:
    """Smooth, positive spectra with random gains. The label is the neighbors' strongest resonance."""
    node_count, bin_count, class_count = 20_000, 128, 5
    sources = link_nearby_nodes(random, node_count, 4)
    bins = np.linspace(0, 1, bin_count)
    peaks = np.exp(-(((bins - random.random((12, 1))) / 0.08) ** 2))
    amplitudes = random.exponential(size=(node_count, len(peaks)))
    spectra = (amplitudes @ peaks + 1) * random.lognormal(0, 0.2, (node_count, 1))
    spectra *= random.lognormal(0, 0.3, spectra.shape)
    labels = amplitudes[sources].mean(axis=1)[:, :class_count].argmax(axis=1)
    return make_ring_graph(random, sources, spectra, labels, 6_000)


def generate_traffic_windows(random: np.random.Generator) -> Graph:
    """A regression that forecasts a diffusing process three steps ahead from its last 48 noisy readings."""
    node_count, window_size = 20_000, 48
    sources = link_nearby_nodes(random, node_count, 3)
    states = [random.standard_normal(node_count)]
    for _ in range(window_size + 2):
        inflow = np.tanh(states[-1][sources].mean(axis=1))
        states.append(0.6 * states[-1] + 0.55 * inflow + 0.25 * random.standard_normal(node_count))
    readings = np.stack(states[:window_size], axis=1) + 0.3 * random.standard_normal(
        (node_count, window_size)
    )
    return make_ring_graph(
        random, sources, 60 + 15 * readings, (60 + 15 * states[-1]).astype(np.float32), 16_000
    )


def generate_rare_fraud(random: np.random.Generator) -> Graph:
    """Heavy-tailed and one-hot features. Six percent of the nodes are positive, by a rule over two hops."""
    node_count = 40_000
    sources = link_nearby_nodes(random, node_count, 5)
    amounts = random.lognormal(0, 1, (node_count, 6))
    categories = np.minimum(random.zipf(1.5, node_count), 30) - 1
    risks = random.standard_normal(30)[categories]
    scores = np.log(amounts[:, 0] / amounts[sources, 1].mean(axis=1)) + 4 * risks[sources[sources]].mean(
        axis=(1, 2)
    )
    scores += 0.2 * random.standard_normal(node_count)
    labels = (scores > np.quantile(scores, 0.94)).astype(np.int64)
    return make_ring_graph(random, sources, np.hstack([amounts, np.eye(30)[categories]]), labels, node_count)


def link_within_classes(
    random: np.random.Generator, node_count: int, class_count: int, share: float
) -> Indices:
    """Returns 8 sources per node, of which `share` have its class, the node's index modulo class_count."""
    sources = (node_count * random.random((node_count, 8)) ** 2).astype(np.int64)
    same_class = sources - sources % class_count + np.arange(node_count)[:, None] % class_count
    return np.where(random.random(sources.shape) < share, same_class, sources)


def generate_text_embeddings(random: np.random.Generator) -> Graph:
    """Forty classes of anisotropic unit vectors with a common direction, and 10% wrong labels."""
    node_count, class_count, width = 20_000, 40, 384
    classes = np.arange(node_count) % class_count
    vectors = 0.25 * random.standard_normal((class_count, width))[classes] + random.standard_normal(
        (node_count, width)
    )
    vectors = ((vectors + 1) / np.sqrt(np.arange(1, width + 1))) @ np.linalg.qr(
        random.standard_normal((width, width))
    )[0]
    vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
    labels = np.where(random.random(node_count) < 0.1, random.permutation(classes), classes)
    return make_ring_graph(
        random, link_within_classes(random, node_count, class_count, 0.3), vectors, labels, 8_000
    )


def generate_gene_functions(random: np.random.Generator) -> Graph:
    """Twenty overlapping labels from the neighbors' modules, with 600 sparse counts as features."""
    node_count, module_count = 12_000, 30
    sources = link_within_classes(random, node_count, module_count, 0.4)
    modules: Values = np.eye(module_count)[np.arange(node_count) % module_count]
    modules += random.random(modules.shape) < 0.05
    counts = random.poisson(0.02 + modules @ (0.4 * (random.random((module_count, 600)) < 0.03)))
    scores = standardize_columns(
        (modules + 3 * modules[sources].mean(axis=1)) @ random.standard_normal((module_count, 20))
    )
    return make_ring_graph(random, sources, np.log1p(counts), (scores > 0.8).astype(np.int64), 8_000)


def generate_weather_stations(random: np.random.Generator) -> Graph:
    """Few labels. Unlike in a sensor array, the strong directions are noise and the signal is weak."""
    node_count, width = 20_000, 80
    sources = link_nearby_nodes(random, node_count, 6)
    anomalies = random.standard_normal((node_count, 3))
    features = random.standard_normal((node_count, 6)) @ random.standard_normal((6, width))
    features += 0.15 * anomalies @ random.standard_normal((3, width)) + 0.3 * random.standard_normal(
        features.shape
    )
    labels = (anomalies + 2 * anomalies[sources].mean(axis=1)).argmax(axis=1)
    return make_ring_graph(random, sources, features, labels, 1_600)


def generate_checkerboard(random: np.random.Generator) -> Graph:
    """The label is the color of the neighbors' mean position on a checkerboard."""
    node_count = 60_000
    sources = link_nearby_nodes(random, node_count, 2)
    features = random.uniform(-2, 2, (node_count, 6))
    labels = np.floor(features[sources, :2].mean(axis=1)).sum(axis=1).astype(np.int64) % 2
    return make_ring_graph(random, sources, features, labels, node_count)


def generate_pipe_pressures(random: np.random.Generator) -> Graph:
    """A regression without noise: the smallest capacity of a node's sources, divided by its own demand."""
    node_count = 30_000
    sources = link_nearby_nodes(random, node_count, 3)
    features = random.uniform(0.5, 2, (node_count, 5))
    targets = (features[sources, 0].min(axis=1) / features[:, 1]).astype(np.float32)
    return make_ring_graph(random, sources, features, targets, node_count)


FEATURE_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "vibration-spectra": generate_vibration_spectra,
    "traffic-windows": generate_traffic_windows,
    "rare-fraud": generate_rare_fraud,
    "text-embeddings": generate_text_embeddings,
    "gene-functions": generate_gene_functions,
    "weather-stations": generate_weather_stations,
    "checkerboard": generate_checkerboard,
    "pipe-pressures": generate_pipe_pressures,
}
