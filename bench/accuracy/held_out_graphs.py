"""Graphs that played no part in the choice of the whitened optimizer's constants."""

from collections.abc import Callable

import numpy as np

from bench.accuracy.feature_graphs import link_within_classes
from bench.accuracy.graphs import Graph
from bench.accuracy.sensor_graphs import link_nearby_nodes, make_ring_graph, standardize_columns


def generate_seismic_stations(random: np.random.Generator) -> Graph:
    """Noisy damped waveforms. The label is the frequency at the in-neighbor with the largest amplitude."""
    node_count, sample_count, frequency_count = 30_000, 80, 5
    sources = link_nearby_nodes(random, node_count, 3)
    frequencies = random.integers(0, frequency_count, node_count)
    amplitudes = random.lognormal(0, 0.6, node_count)
    times = np.linspace(0, 1, sample_count)
    angles = 4 * np.pi * (1 + frequencies[:, None]) * times + random.uniform(-1, 1, (node_count, 1))
    waveforms = amplitudes[:, None] * np.exp(-2 * times) * np.sin(angles)
    waveforms += 0.5 * random.standard_normal(waveforms.shape) + random.standard_normal((node_count, 1))
    strongest_sources = sources[np.arange(node_count), amplitudes[sources].argmax(axis=1)]
    return make_ring_graph(random, sources, waveforms, frequencies[strongest_sources], 9_000)


def generate_crop_yields(random: np.random.Generator) -> Graph:
    """A regression on 48 spectral bands. The scarcest of three nutrients, which neighbors share, decides."""
    node_count = 22_000
    sources = link_nearby_nodes(random, node_count, 4)
    nutrients = random.gamma(3, size=(node_count, 3))
    bands = np.log1p(nutrients @ random.random((3, 48))) + 0.08 * random.standard_normal((node_count, 48))
    yields = 400 * (nutrients + 2 * nutrients[sources].mean(axis=1)).min(axis=1)
    yields += 150 * random.standard_normal(node_count)
    return make_ring_graph(random, sources, bands, yields.astype(np.float32), 7_000)


def generate_machine_faults(random: np.random.Generator) -> Graph:
    """Ten labels, each of which needs a high stress both at the node and at its in-neighbors."""
    node_count, label_count = 26_000, 10
    sources = link_nearby_nodes(random, node_count, 3)
    stresses = random.standard_normal((node_count, label_count))
    readings = stresses @ random.standard_normal((label_count, 64)) + 2 * random.laplace(
        size=(node_count, 64)
    )
    neighbor_stresses = standardize_columns(np.roll(stresses, 1, axis=1)[sources].mean(axis=1))
    labels = (stresses > 0.2) & (neighbor_stresses > np.linspace(-0.5, 1, label_count))
    return make_ring_graph(random, sources, standardize_columns(readings), labels.astype(np.int64), 16_000)


def generate_forum_posts(random: np.random.Generator) -> Graph:
    """Twelve topics with Zipf word frequencies, 8 words per post and a high cut."""
    node_count, class_count, word_count = 18_000, 12, 150
    classes = np.arange(node_count) % class_count
    rates = random.lognormal(0, 0.7, (class_count, word_count)) / np.arange(1, word_count + 1)
    counts = random.poisson(8 * (rates / rates.sum(axis=1, keepdims=True))[classes])
    sources = link_within_classes(random, node_count, class_count, 0.3)
    return make_ring_graph(random, sources, np.log1p(counts), classes, 6_000)


HELD_OUT_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "seismic-stations": generate_seismic_stations,
    "crop-yields": generate_crop_yields,
    "machine-faults": generate_machine_faults,
    "forum-posts": generate_forum_posts,
}
