"""Graphs with varied tasks and measurement noise, for the comparison of optimizers."""

from collections.abc import Callable

import numpy as np

from bench.accuracy.feature_graphs import link_within_classes
from bench.accuracy.graphs import Graph
from bench.accuracy.sensor_graphs import link_nearby_nodes, make_ring_graph, standardize_columns


def generate_meter_readings(random: np.random.Generator) -> Graph:
    """Daily load curves with drifting noise and 10% gaps. The label is the most common type two hops away."""
    node_count, reading_count, type_count = 30_000, 96, 5
    sources = link_nearby_nodes(random, node_count, 3)
    types = np.eye(type_count)[random.integers(0, type_count, node_count)]
    curves = types @ random.standard_normal((type_count, reading_count)).cumsum(axis=1)
    curves += 2 * random.standard_normal(curves.shape).cumsum(axis=1)
    readings = standardize_columns(curves) * (random.random(curves.shape) > 0.1)
    return make_ring_graph(
        random, sources, readings, types[sources[sources]].sum(axis=(1, 2)).argmax(axis=1), 20_000
    )


def generate_gas_detectors(random: np.random.Generator) -> Graph:
    """Few labels, and 160 saturating detectors of 4 gases. The label is the neighborhood's main gas."""
    node_count = 20_000
    sources = link_nearby_nodes(random, node_count, 5)
    gases = random.gamma(2, size=(node_count, 4))
    responses = np.tanh(gases @ random.uniform(0, 0.25, (4, 160)))
    responses += 0.1 * random.standard_t(4, responses.shape)
    return make_ring_graph(
        random, sources, responses, (gases + 2 * gases[sources].mean(axis=1)).argmax(axis=1), 4_000
    )


def generate_loop_detectors(random: np.random.Generator) -> Graph:
    """A regression on 200 noisy counts of one flow per node. The delay is convex in the upstream flow."""
    node_count = 25_000
    sources = link_nearby_nodes(random, node_count, 2)
    flows = random.beta(2, 3, node_count)
    counts = random.poisson(flows[:, None] * random.uniform(0.2, 2, 200)).astype(np.float64)
    delays = (
        30
        * (1 + (flows + flows[sources[sources]].mean(axis=(1, 2))) ** 4)
        * random.lognormal(0, 0.1, node_count)
    )
    return make_ring_graph(random, sources, counts, delays.astype(np.float32), 12_000)


def generate_survey_answers(random: np.random.Generator) -> Graph:
    """Sixty ordinal answers that depend on three traits, with weakly homophilous classes."""
    node_count, class_count = 24_000, 6
    classes = np.arange(node_count) % class_count
    traits = random.standard_normal((class_count, 3))[classes] + random.standard_normal((node_count, 3))
    answers = 3 + 0.5 * traits @ random.standard_normal((3, 60)) + random.standard_normal((node_count, 60))
    sources = link_within_classes(random, node_count, class_count, 0.25)
    return make_ring_graph(random, sources, answers.round().clip(1, 5), classes, 5_000)


def generate_logic_circuits(random: np.random.Generator) -> Graph:
    """Each node is an AND, OR or XOR gate of two sources. The label is its output after two rounds."""
    node_count = 50_000
    sources = link_nearby_nodes(random, node_count, 2)
    gates, bits = random.integers(0, 3, node_count), random.integers(0, 2, node_count)
    features = np.column_stack([np.eye(3)[gates], bits, random.standard_normal((node_count, 4))])
    for _ in range(2):
        bits = np.array([[0, 0, 1], [0, 1, 1], [0, 1, 0]])[gates, bits[sources].sum(axis=1)]
    return make_ring_graph(random, sources, features, bits, node_count)


def generate_product_tags(random: np.random.Generator) -> Graph:
    """Thirty labels with Zipf frequencies, which depend on the maxima of the neighbors' features."""
    node_count, tag_count = 20_000, 30
    sources = link_nearby_nodes(random, node_count, 4)
    features = random.laplace(size=(node_count, 24))
    context = np.hstack([features[:, :12], features[sources, 12:].max(axis=1)])
    ranks = (context @ random.standard_normal((24, tag_count))).argsort(axis=0).argsort(axis=0)
    labels = ranks < 0.5 * node_count / np.arange(1, tag_count + 1)
    return make_ring_graph(random, sources, features, labels.astype(np.int64), 14_000)


TASK_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "meter-readings": generate_meter_readings,
    "gas-detectors": generate_gas_detectors,
    "loop-detectors": generate_loop_detectors,
    "survey-answers": generate_survey_answers,
    "logic-circuits": generate_logic_circuits,
    "product-tags": generate_product_tags,
}
