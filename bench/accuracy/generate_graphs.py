"""Writes synthetic graphs that stress stale exchange in different ways, in the NumPy layout.

Usage: generate_graphs.py OUTPUT_DIRECTORY [NAME...]
Each graph has a partition.npy with the assignment that it is meant to be trained under.
"""

import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.int64]
Values = NDArray[np.float64]


@dataclass(frozen=True)
class Graph:
    sources: Indices
    destinations: Indices
    features: Values
    labels: Indices
    labeled_nodes: Indices
    partition: Indices


def average_sources(values: Values, sources: Indices, destinations: Indices) -> Values:
    """Returns each node's mean of `values` over its in-edges."""
    sums = np.zeros_like(values)
    np.add.at(sums, destinations, values[sources])
    degrees = np.maximum(np.bincount(destinations, minlength=len(values)), 1)
    return np.asarray(sums / degrees[:, None])


def generate_critical_bridges(random: np.random.Generator) -> Graph:
    """Dense cliques whose label arrives over a few cut edges.

    Under 2% of the edges are cut. Each clique has one receiver, whose only in-edge comes from a node of
    another partition, and the clique's label is the class of that node's clique.
    """
    clique_count, clique_size, class_count, partition_count = 3_000, 10, 8, 8
    nodes = np.arange(clique_count * clique_size).reshape(clique_count, clique_size)
    members = nodes[:, 1:]
    clique_partition = np.arange(clique_count) % partition_count
    partner = random.integers(0, clique_count // partition_count, clique_count) * partition_count
    partner += (clique_partition + random.integers(1, partition_count, clique_count)) % partition_count
    sources = np.concatenate([np.tile(nodes, clique_size - 1).ravel(), nodes[partner, 1]])
    destinations = np.concatenate([np.repeat(members, clique_size), nodes[:, 0]])
    clique_class = random.integers(0, class_count, clique_count)
    features = random.standard_normal((nodes.size, 24))
    features += 0.22 * np.repeat(random.standard_normal((class_count, 24))[clique_class], clique_size, axis=0)
    features[:, 0] = 0
    features[nodes[:, 0], 0] = 3
    labels = np.repeat(clique_class[partner], clique_size)
    return Graph(sources, destinations, features, labels, nodes.ravel(), np.repeat(clique_partition, clique_size))


def generate_hub_citations(random: np.random.Generator) -> Graph:
    """A directed acyclic graph with power-law out-degrees, labeled on its newest third only.

    A paper's topic is a noisy vote of the papers that it cites, and only old papers have useful features.
    """
    node_count, class_count, citation_count = 40_000, 12, 4
    destinations = np.repeat(np.arange(200, node_count), citation_count)
    sources = (destinations * random.random(destinations.size) ** 3).astype(np.int64)
    topics = np.eye(class_count)[random.integers(0, class_count, node_count)]
    for first_node in range(200, node_count, 100):
        block = slice((first_node - 200) * citation_count, (first_node - 100) * citation_count)
        votes = topics[sources[block]].reshape(-1, citation_count, class_count).sum(axis=1)
        winners = (votes + 0.4 * random.standard_normal(votes.shape) - 4 * topics[:first_node].mean(0)).argmax(1)
        topics[first_node : first_node + 100] = np.eye(class_count)[winners]
    strength = 0.8 * np.exp(-np.arange(node_count) / 5_000)[:, None]
    features = strength * (topics @ random.standard_normal((class_count, 32)))
    features += random.standard_normal(features.shape)
    labeled_nodes = np.arange(2 * node_count // 3, node_count)
    partition = random.integers(0, 16, node_count)
    return Graph(sources, destinations, features, topics.argmax(1), labeled_nodes, partition)


GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "critical-bridges": generate_critical_bridges,
    "hub-citations": generate_hub_citations,
}


def write_graph(name: str, output_directory: Path) -> None:
    random = np.random.default_rng(list(name.encode()))
    graph = GENERATORS[name](random)
    train_nodes, validation_nodes = np.array_split(random.permutation(graph.labeled_nodes), 2)
    arrays = {
        "edge_index": np.stack([graph.sources, graph.destinations]),
        "features": graph.features.astype(np.float32),
        "labels": graph.labels,
        "train_index": train_nodes,
        "valid_index": validation_nodes,
        "partition": graph.partition,
    }
    output_directory.mkdir(parents=True, exist_ok=True)
    for array_name, array in arrays.items():
        np.save(output_directory / f"{array_name}.npy", array)


if __name__ == "__main__":
    for graph_name in sys.argv[2:] or GENERATORS:
        write_graph(graph_name, Path(sys.argv[1]) / graph_name)
