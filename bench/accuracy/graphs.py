"""Writes synthetic graphs with different structures and cuts, in the NumPy layout.

Each graph has a partition.npy with the assignment that it is meant to be trained under.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.int64]
Values = NDArray[np.float64]
Targets = NDArray[np.float32]


@dataclass(frozen=True)
class Graph:
    sources: Indices
    destinations: Indices
    features: Values
    labels: Indices | Targets
    labeled_nodes: Indices
    partition: Indices
    edge_weights: Values | None = None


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
    return Graph(
        sources, destinations, features, labels, nodes.ravel(), np.repeat(clique_partition, clique_size)
    )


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
        winners = (
            votes + 0.4 * random.standard_normal(votes.shape) - 4 * topics[:first_node].mean(0)
        ).argmax(1)
        topics[first_node : first_node + 100] = np.eye(class_count)[winners]
    strength = 0.8 * np.exp(-np.arange(node_count) / 5_000)[:, None]
    features = strength * (topics @ random.standard_normal((class_count, 32)))
    features += random.standard_normal(features.shape)
    labeled_nodes = np.arange(2 * node_count // 3, node_count)
    partition = random.integers(0, 16, node_count)
    return Graph(sources, destinations, features, topics.argmax(1), labeled_nodes, partition)


def generate_river_network(random: np.random.Generator) -> Graph:
    """Directed trees that flow to 40 roots, labeled only on nodes with sources two hops upstream.

    The label is the largest of six pollutants, summed over the nodes exactly two hops upstream.
    """
    node_count, root_count, class_count = 60_000, 40, 6
    sources = np.arange(root_count, node_count)
    destinations = (sources * random.uniform(0.3, 0.6, sources.size)).astype(np.int64)
    features = random.exponential(size=(node_count, 12))
    loads = features[:, :class_count]
    for _ in range(2):
        upstream_loads = np.zeros_like(loads)
        np.add.at(upstream_loads, destinations, loads[sources])
        loads = upstream_loads
    labels = (loads * random.lognormal(0, 0.15, loads.shape)).argmax(axis=1)
    partition = random.integers(0, 8, node_count)
    follows_destination = random.random(node_count) < 0.6
    for source, destination in zip(sources, destinations, strict=True):
        if follows_destination[source]:
            partition[source] = partition[destination]
    return Graph(sources, destinations, features, labels, np.flatnonzero(loads.any(axis=1)), partition)


def generate_purchases(random: np.random.Generator) -> Graph:
    """An undirected bipartite graph with Zipf item degrees. Only customers have features, only items labels.

    An item's label is the taste of most of its customers, and each customer shows its taste faintly.
    """
    customer_count, item_count, class_count, partition_count = 24_000, 8_000, 10, 12
    tastes = random.integers(0, class_count, customer_count)
    customers = np.repeat(np.arange(customer_count), 3)
    is_typical = random.random(customers.size) < 0.8
    categories = np.where(is_typical, tastes[customers], random.integers(0, class_count, customers.size))
    popularity = 1 / np.arange(1, item_count // class_count + 1) ** 0.8
    ranks = random.choice(popularity.size, customers.size, p=popularity / popularity.sum())
    items = customer_count + ranks * class_count + categories
    features = np.zeros((customer_count + item_count, 20))
    features[:customer_count] = 0.3 * random.standard_normal((class_count, 20))[tastes]
    features[:customer_count] += random.standard_normal((customer_count, 20))
    labels = np.concatenate([tastes, np.arange(item_count) % class_count])
    partition = random.integers(0, partition_count, labels.size)
    partition[:customer_count] = partition[items[::3]]
    sources, destinations = np.concatenate([customers, items]), np.concatenate([items, customers])
    return Graph(sources, destinations, features, labels, np.unique(items), partition)


def generate_payments(random: np.random.Generator) -> Graph:
    """Directed payments with log-normal in-degrees. The label depends on a product across each edge.

    An account's exposure is the mean volume of its payers. Its label tells on which of two measures it
    agrees in sign with the mean exposure of its own payers, so neighbors' labels are unrelated.
    """
    node_count, payment_count, partition_count = 30_000, 90_000, 10
    popularity = random.lognormal(0, 1.2, node_count)
    destinations = random.choice(node_count, payment_count, p=popularity / popularity.sum())
    offsets = random.integers(1, node_count // partition_count, payment_count) * partition_count
    offsets += (random.random(payment_count) < 0.3) * random.integers(1, partition_count, payment_count)
    sources = (destinations + offsets) % node_count
    features = random.standard_normal((node_count, 10))
    degrees = np.bincount(destinations, minlength=node_count)
    exposures = features[:, :2]
    for _ in range(2):
        sums = np.zeros_like(exposures)
        np.add.at(sums, destinations, exposures[sources])
        exposures = sums / np.maximum(degrees, 1)[:, None]
    labels = (exposures * features[:, 2:4] > 0) @ np.array([1, 2])
    labeled_nodes = np.flatnonzero(exposures.any(axis=1))
    partition = np.arange(node_count) % partition_count
    return Graph(sources, destinations, features, labels, labeled_nodes, partition)


def generate_heat_mesh(random: np.random.Generator) -> Graph:
    """A regression on a regular periodic grid, labeled only next to the borders of its 16 strips.

    The target is a node's temperature after three diffusion steps from sparse heat sources, whose power is
    the product of two features.
    """
    side, strip_width = 160, 10
    nodes = np.arange(side * side).reshape(side, side)
    neighbors = np.stack([np.roll(nodes, shift, axis).ravel() for shift in (-1, 1) for axis in (0, 1)])
    features = random.standard_normal((nodes.size, 8))
    features[:, 0] = 2 * (random.random(nodes.size) < 0.3)
    temperatures = features[:, 0] * features[:, 1]
    for _ in range(3):
        temperatures = 0.2 * temperatures + 0.8 * temperatures[neighbors].mean(axis=0)
    targets = temperatures / temperatures.std() + 0.2 * random.standard_normal(nodes.size)
    rows = nodes.ravel() // side
    labeled_nodes = np.flatnonzero(np.isin(rows % strip_width, (0, strip_width - 1)))
    destinations = np.tile(nodes.ravel(), len(neighbors))
    return Graph(
        neighbors.ravel(),
        destinations,
        features,
        targets.astype(np.float32),
        labeled_nodes,
        rows // strip_width,
    )


def generate_org_chart(random: np.random.Generator) -> Graph:
    """Undirected trees with labels on the leaves, and features that are not normalized.

    A leaf's label is the department of its grandparent, which only that node's features show.
    """
    root_count, child_count, class_count, partition_count = 600, 6, 5, 6
    node_count = root_count * (1 + child_count + child_count**2)
    children = np.arange(root_count, node_count)
    parents = (children - root_count) // child_count
    labels = random.integers(0, class_count, node_count)
    leaves = children[root_count * child_count :]
    labels[leaves] = labels[(parents[leaves - root_count] - root_count) // child_count]
    features = random.standard_normal((node_count, 12))
    features[:root_count] += 4 * random.standard_normal((class_count, 12))[labels[:root_count]]
    sources, destinations = np.concatenate([children, parents]), np.concatenate([parents, children])
    partition = random.integers(0, partition_count, node_count)
    return Graph(sources, destinations, 5 + 3 * features, labels, leaves, partition)


def generate_relay_ring(random: np.random.Generator) -> Graph:
    """A directed ring with shortcuts, whose every ring edge is cut.

    A node's label is the sum, modulo 4, of the symbols of the nodes one and two hops upstream on the ring.
    """
    node_count, symbol_count, shortcut_count = 24_000, 4, 3_000
    nodes = np.arange(node_count)
    symbols = random.integers(0, symbol_count, node_count)
    features = np.eye(symbol_count, 8)[symbols] + 0.2 * random.standard_normal((node_count, 8))
    labels = (np.roll(symbols, 1) + np.roll(symbols, 2)) % symbol_count
    shortcuts = random.integers(0, node_count, (2, shortcut_count))
    sources, destinations = np.concatenate([np.stack([np.roll(nodes, 1), nodes]), shortcuts], axis=1)
    return Graph(sources, destinations, features, labels, nodes, nodes % 5)


def generate_keyword_links(random: np.random.Generator) -> Graph:
    """An undirected graph with hubs, 300 sparse binary features, and labels in two of its eight partitions.

    Class sizes follow a Zipf law. A page uses a few keywords of its class, and half of its links stay in it.
    """
    node_count, class_count, keyword_count, link_count = 22_000, 15, 300, 88_000
    class_shares = 1 / np.arange(1, class_count + 1)
    labels = np.sort(random.choice(class_count, node_count, p=class_shares / class_shares.sum()))
    class_bounds = np.searchsorted(labels, np.arange(class_count + 1))
    pages = random.integers(0, node_count, link_count)
    classes = np.where(random.random(link_count) < 0.5, labels[pages], random.permutation(labels[pages]))
    offsets = np.diff(class_bounds)[classes] * random.random(link_count) ** 4
    targets = class_bounds[classes] + offsets.astype(np.int64)
    keyword_rates = 0.03 + 0.05 * (random.random((class_count, keyword_count)) < 0.1)
    features = (random.random((node_count, keyword_count)) < keyword_rates[labels]).astype(np.float64)
    partition = random.integers(0, 8, node_count)
    sources, destinations = np.concatenate([pages, targets]), np.concatenate([targets, pages])
    return Graph(sources, destinations, features, labels, np.flatnonzero(partition < 2), partition)


def generate_supply_tiers(random: np.random.Generator) -> Graph:
    """A regression on four directed tiers with their own partitions, so that every edge is cut.

    Only the first tier has prices and only the last has targets, which are skewed and not normalized. Each
    firm multiplies the mean price of its two suppliers by its own margin.
    """
    tier_size, tier_count, supplier_count = 8_000, 4, 2
    nodes = np.arange(tier_count * tier_size)
    features = random.standard_normal((nodes.size, 6))
    features[tier_size:, 0] = 0
    suppliers = (tier_size * random.random((nodes.size, supplier_count)) ** 2).astype(np.int64)
    suppliers += (nodes[:, None] // tier_size - 1) * tier_size
    prices = 10 * np.exp(0.6 * features[:, 0])
    for tier in nodes.reshape(tier_count, tier_size)[1:]:
        prices[tier] = prices[suppliers[tier]].mean(axis=1) * np.exp(0.2 + 0.1 * features[tier, 1])
    targets = (prices + random.standard_normal(nodes.size)).astype(np.float32)
    destinations = np.repeat(nodes[tier_size:], supplier_count)
    partition = nodes // tier_size * 3 + nodes % 3
    return Graph(
        suppliers[tier_size:].ravel(), destinations, features, targets, nodes[-tier_size:], partition
    )


def generate_voter_blocks(random: np.random.Generator) -> Graph:
    """A dense undirected block model with few labels, whose edges mostly join different classes.

    A node links to the next class in a cycle, and only half of the nodes have features.
    """
    node_count, class_count, link_count = 21_000, 7, 160_000
    labels = np.arange(node_count) % class_count
    voters = random.integers(0, node_count, link_count)
    classes = np.where(random.random(link_count) < 0.35, labels[voters] + 1, random.permutation(voters))
    targets = random.integers(0, node_count // class_count, link_count) * class_count + classes % class_count
    features = 0.35 * random.standard_normal((class_count, 16))[labels]
    features += random.standard_normal(features.shape)
    features[random.random(node_count) < 0.5] = 0
    sources, destinations = np.concatenate([voters, targets]), np.concatenate([targets, voters])
    labeled_nodes = random.choice(node_count, 4_000, replace=False)
    return Graph(sources, destinations, features, labels, labeled_nodes, random.integers(0, 6, node_count))


def generate_airport_spokes(random: np.random.Generator) -> Graph:
    """Directed stars whose 60 hubs share one partition, so that all signal passes through a few cut rows.

    A spoke's label combines the sign of one of its features with the class of the hub that feeds its hub.
    """
    hub_count, node_count, class_count = 60, 26_000, 4
    hub_classes = np.arange(hub_count) % class_count
    feeders = random.permutation(hub_count)
    spokes = np.arange(hub_count, node_count)
    hubs = (hub_count * random.random(spokes.size) ** 2).astype(np.int64)
    features = random.standard_normal((node_count, 10))
    features[:hub_count, 1 : 1 + class_count] += 3 * np.eye(class_count)[hub_classes]
    labels = np.zeros(node_count, np.int64)
    labels[spokes] = 2 * hub_classes[feeders[hubs]] + (
        features[spokes, 0] + 0.3 * random.standard_normal(spokes.size) > 0
    )
    sources = np.concatenate([feeders, hubs, random.permutation(spokes)])
    destinations = np.concatenate([np.arange(hub_count), spokes, spokes])
    partition = np.concatenate([np.zeros(hub_count, np.int64), random.integers(0, 9, spokes.size)])
    return Graph(sources, destinations, features, labels, spokes, partition)


def generate_class_regions(random: np.random.Generator) -> Graph:
    """Partitions whose gradients differ: each class lies in one region of four partitions.

    Labels are three times as frequent in the last region. Half of the edges join nodes of the same class.
    """
    node_count, class_count, region_count, region_size = 36_000, 12, 4, 4
    nodes = np.arange(node_count)
    labels = nodes % class_count
    regions = labels % region_count
    destinations = np.repeat(nodes, 8)
    sources = random.integers(0, node_count, destinations.size)
    sources += (labels[destinations] - labels[sources]) * (random.random(sources.size) < 0.5)
    features = random.standard_normal((node_count, 24))
    features += 0.2 * random.standard_normal((class_count, 24))[labels]
    labeled_nodes = nodes[(regions == region_count - 1) | (random.random(node_count) < 1 / 3)]
    partition = regions * region_size + random.integers(0, region_size, node_count)
    return Graph(sources, destinations, features, labels, labeled_nodes, partition)


GENERATORS: dict[str, Callable[[np.random.Generator], Graph]] = {
    "critical-bridges": generate_critical_bridges,
    "hub-citations": generate_hub_citations,
    "river-network": generate_river_network,
    "purchases": generate_purchases,
    "payments": generate_payments,
    "heat-mesh": generate_heat_mesh,
    "org-chart": generate_org_chart,
    "relay-ring": generate_relay_ring,
    "keyword-links": generate_keyword_links,
    "supply-tiers": generate_supply_tiers,
    "voter-blocks": generate_voter_blocks,
    "airport-spokes": generate_airport_spokes,
    "class-regions": generate_class_regions,
}


def write_graph(
    name: str,
    output_directory: Path,
    generators: Mapping[str, Callable[[np.random.Generator], Graph]] = GENERATORS,
) -> None:
    random = np.random.default_rng(list(name.encode()))
    graph = generators[name](random)
    train_nodes, validation_nodes = np.array_split(random.permutation(graph.labeled_nodes), 2)
    arrays: dict[str, NDArray[np.generic]] = {
        "edge_index": np.stack([graph.sources, graph.destinations]),
        "features": graph.features.astype(np.float32),
        "labels": graph.labels,
        "train_index": train_nodes,
        "valid_index": validation_nodes,
        "partition": graph.partition,
    }
    if graph.edge_weights is not None:
        arrays["edge_weight"] = graph.edge_weights.astype(np.float32)
    output_directory.mkdir(parents=True, exist_ok=True)
    for array_name, array in arrays.items():
        np.save(output_directory / f"{array_name}.npy", array)
