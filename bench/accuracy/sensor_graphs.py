"""Graphs with many correlated, noisy features, where whitening can amplify the noise."""

from collections.abc import Callable
from functools import partial

import numpy as np

from bench.accuracy.graphs import Graph, Indices, Targets, Values


def link_nearby_nodes(random: np.random.Generator, node_count: int, degree: int) -> Indices:
    """Returns each node's sources, [node_count, degree]: nodes near it on a ring, and 5% hubs."""
    sources = (np.arange(node_count)[:, None] + random.integers(-200, 201, (node_count, degree))) % node_count
    hubs = random.permutation(node_count)[(node_count * random.random(sources.shape) ** 6).astype(np.int64)]
    return np.where(random.random(sources.shape) < 0.05, hubs, sources)


def make_ring_graph(
    random: np.random.Generator,
    sources: Indices,
    features: Values,
    labels: Indices | Targets,
    labeled_count: int,
) -> Graph:
    """Row i of `sources` has the in-neighbors of node i. Each of 8 partitions has consecutive nodes."""
    node_count, degree = sources.shape
    nodes = np.arange(node_count)
    labeled_nodes = random.choice(node_count, labeled_count, replace=False)
    return Graph(
        sources.ravel(), np.repeat(nodes, degree), features, labels, labeled_nodes, nodes * 8 // node_count
    )


def standardize_columns(values: Values) -> Values:
    result: Values = (values - values.mean(axis=0)) / values.std(axis=0)
    return result


def generate_sensor_array(
    random: np.random.Generator,
    *,
    labeled_count: int,
    feature_count: int = 256,
    noise: float = 1.0,
    spectrum_exponent: float = 0.0,
    task: str = "multiclass",
) -> Graph:
    """Each feature is a noisy mixture of a node's 8 latent values.

    The label is a nonlinear function of the latent values within two hops. The noise's standard deviation in
    its i-th principal direction is proportional to i ** -spectrum_exponent.
    """
    node_count, latent_count, output_count, degree = 24_000, 8, 6, 6
    sources = link_nearby_nodes(random, node_count, degree)
    latents = random.standard_normal((node_count, latent_count))
    one_hop = latents[sources].mean(axis=1)
    context = standardize_columns(np.hstack([latents, one_hop, one_hop[sources].mean(axis=1)]))
    hidden = np.maximum(context @ random.standard_normal((3 * latent_count, 12)), 0)
    scores = standardize_columns(hidden @ random.standard_normal((12, output_count)))
    scores += 0.25 * random.standard_normal(scores.shape)
    deviations = np.arange(1.0, feature_count + 1) ** -spectrum_exponent
    rotation = np.linalg.qr(random.standard_normal((feature_count, feature_count)))[0]
    errors = (random.standard_normal((node_count, feature_count)) * deviations) @ rotation
    signal = latents @ random.standard_normal((latent_count, feature_count))
    labels = {
        "multiclass": scores.argmax(axis=1),
        "multilabel": (scores > 0.5).astype(np.int64),
        "regression": (5_000 + 300 * scores[:, 0]).astype(np.float32),
    }[task]
    features = standardize_columns(signal / signal.std() + noise * errors / errors.std())
    return make_ring_graph(random, sources, features, labels, labeled_count)


SENSOR_GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "sensors-few": partial(generate_sensor_array, labeled_count=3_000),
    "sensors-many": partial(generate_sensor_array, labeled_count=24_000),
    "sensors-precise-few": partial(generate_sensor_array, labeled_count=3_000, noise=0.3),
    "sensors-precise-many": partial(generate_sensor_array, labeled_count=24_000, noise=0.3),
    "sensors-colored": partial(
        generate_sensor_array, labeled_count=10_000, feature_count=400, noise=2, spectrum_exponent=0.5
    ),
    "sensors-alarms": partial(
        generate_sensor_array, labeled_count=10_000, feature_count=96, task="multilabel"
    ),
    "sensors-flow": partial(generate_sensor_array, labeled_count=10_000, feature_count=96, task="regression"),
}
