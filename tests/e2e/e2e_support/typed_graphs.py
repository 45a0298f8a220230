"""Seeded typed graphs, and PyTorch Geometric modules on them."""

import csv
import itertools
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch.nn import functional
from torch_geometric import nn
from torch_geometric.data import HeteroData
from torch_geometric.transforms import ToUndirected

CLASS_COUNT = 3
HIDDEN_WIDTH = 8


def make_typed_graph(seed: int, target: str = "road") -> HeteroData:
    """Has a type without features, one with fewer nodes than workers, duplicate edges, loops and a hub.

    The types are not in the order of their names.
    """
    random = np.random.default_rng(seed)
    data = HeteroData()
    sizes = {"sensor": random.integers(40, 90), "road": random.integers(150, 400), "city": 2, "lane": 70}
    for name, width in {"sensor": 3, "road": 18, "city": 0, "lane": 3}.items():
        data[name].x = torch.tensor(random.normal(size=(sizes[name], width)), dtype=torch.float32)
    relations = [("sensor", "on", "road"), ("sensor", "near", "road"), ("road", "in", "city")]
    relations += [("road", "joins", "road"), ("lane", "of", "road"), ("sensor", "sees", "lane")]
    for source, name, destination in relations:
        count = random.integers(1, 5) * sizes[source]
        edges = np.stack([random.integers(sizes[end], size=count) for end in (source, destination)])
        edges[1, : count // 6] = 1
        edges[:, -10:] = edges[:, -20:-10]
        edges[:, -25:-20] = np.arange(5) % min(sizes[source], sizes[destination])
        data[source, name, destination].edge_index = torch.tensor(edges)
    store = data[target]
    store.y = (
        store.x[:, :CLASS_COUNT] + torch.tensor(random.normal(size=(store.num_nodes, CLASS_COUNT)))
    ).argmax(1)
    splits = torch.tensor(random.integers(4, size=store.num_nodes))
    store.train_mask, store.val_mask, store.test_mask = splits < 2, splits == 2, splits == 3
    return data


def add_reverse_edges(data: HeteroData) -> HeteroData:
    """As `--undirected`. ToUndirected also merges the duplicate edges within a type, which that keeps."""
    result = ToUndirected()(data.clone())
    for relation, store in data.edge_items():
        if relation[0] == relation[2]:
            counts = torch.zeros([data[relation[0]].num_nodes] * 2, dtype=torch.long)
            counts.index_put_(tuple(store.edge_index), torch.tensor(1), accumulate=True)
            counts = counts.maximum(counts.T)
            result[relation].edge_index = counts.nonzero().repeat_interleave(counts[counts > 0], dim=0).T
    return result


def format_node_id(node_type: str, row: int) -> str:
    """The IDs of two types overlap, and ascend with the rows."""
    return f"s{row:03}" if node_type == "sensor" else str(10 + 3 * row)


def list_tables(data: HeteroData) -> dict[Any, dict[str, list[Any]]]:
    """Returns the columns of each type and relation."""
    tables: dict[Any, dict[str, list[Any]]] = {}
    for name, store in data.node_items():
        tables[name] = {"id": [format_node_id(name, row) for row in range(store.num_nodes)]}
        tables[name] |= {f"x{index}": column.tolist() for index, column in enumerate(store.x.T)}
        if "y" in store:
            splits = np.select([store.train_mask, store.val_mask], ["train", "valid"], "test")
            tables[name] |= {"state": store.y.tolist(), "split": splits.tolist()}
    for relation, store in data.edge_items():
        tables[relation] = {
            column: [format_node_id(node_type, row) for row in rows.tolist()]
            for column, node_type, rows in zip(
                ("source", "destination"), relation[::2], store.edge_index, strict=True
            )
        }
    return tables


def write_tables(tables: dict[Any, dict[str, list[Any]]], directory: Path) -> Path:
    for key, columns in tables.items():
        path = directory / (f"nodes/{key}.csv" if isinstance(key, str) else f"edges/{'__'.join(key)}.csv")
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("w", newline="") as file:
            csv.writer(file).writerows([columns, *zip(*columns.values(), strict=True)])
    return directory


def add_constant_features(x_dict: dict[str, torch.Tensor]) -> dict[str, torch.Tensor]:
    return {name: x if x.size(1) > 0 else x.new_ones(x.size(0), 1) for name, x in x_dict.items()}


class HeteroConvNetwork(torch.nn.Module):
    """The relations take turns among several layers."""

    def __init__(self, data: HeteroData, out_channels: int = CLASS_COUNT, dropout: float = 0) -> None:
        super().__init__()
        width, self.dropout = HIDDEN_WIDTH, dropout
        self.inputs = nn.HeteroDictLinear({name: max(x.size(1), 1) for name, x in data.x_dict.items()}, width)
        layers = itertools.cycle(
            [
                lambda: nn.SAGEConv(width, width),
                lambda: nn.GATConv(width, width // 2, heads=2, add_self_loops=False),
                lambda: nn.GraphConv(width, width, aggr="mean"),
                lambda: nn.SAGEConv(width, width, aggr="max"),
            ]
        )
        self.convs = torch.nn.ModuleList(
            nn.HeteroConv(
                {
                    key: nn.GCNConv(width, width) if key[0] == key[2] else next(layers)()
                    for key in data.edge_types
                },
                aggr,
            )
            for aggr in ("sum", "mean")
        )
        self.head = torch.nn.Linear(width, out_channels)

    def forward(self, x_dict: Any, edge_index_dict: Any) -> Any:
        rows = self.inputs(add_constant_features(x_dict))
        for conv in self.convs:
            rows = {
                name: functional.dropout(x.tanh(), self.dropout, self.training)
                for name, x in conv(rows, edge_index_dict).items()
            }
        return {name: self.head(x) for name, x in rows.items()}


class RelationalNetwork(torch.nn.Module):
    def __init__(self, data: HeteroData) -> None:
        super().__init__()
        width = HIDDEN_WIDTH
        self.inputs = nn.HeteroDictLinear({name: max(x.size(1), 1) for name, x in data.x_dict.items()}, width)
        self.first = nn.RGCNConv(width, width, len(data.edge_types))
        self.second = nn.RGCNConv(width, width, len(data.edge_types), num_bases=3)
        self.norm = torch.nn.BatchNorm1d(width)
        self.head = nn.HeteroLinear(width, CLASS_COUNT, len(data.node_types))

    def forward(self, x_dict: Any, edge_index: Any, edge_type: Any, node_type: Any) -> Any:
        rows = self.inputs(add_constant_features(x_dict))
        x = torch.cat([rows[name] for name in x_dict])
        x = self.norm(self.first(x, edge_index, edge_type).tanh())
        return self.head(self.second(x, edge_index, edge_type).tanh(), node_type)


class ConvertedNetwork(torch.nn.Module):
    def __init__(self, data: HeteroData) -> None:
        super().__init__()
        self.network = nn.to_hetero(nn.GraphSAGE((-1, -1), HIDDEN_WIDTH, 3, CLASS_COUNT), data.metadata())

    def forward(self, data: Any) -> Any:
        return self.network(add_constant_features(data.x_dict), data.edge_index_dict)


def compute_scores(module: torch.nn.Module, data: HeteroData, target: str) -> torch.Tensor:
    if isinstance(module, ConvertedNetwork):
        return module(data)[target]
    if not isinstance(module, RelationalNetwork):
        return module(data.x_dict, data.edge_index_dict)[target]
    joined = data.to_homogeneous(node_attrs=[])
    scores = module(data.x_dict, joined.edge_index, joined.edge_type, joined.node_type)
    return scores[joined.node_type == data.node_types.index(target)]


def compute_training_losses(
    module: torch.nn.Module, data: HeteroData, target: str, step_count: int
) -> list[float]:
    """Trains `module` with Adam at the rate 0.01."""
    optimizer, store, losses = torch.optim.Adam(module.parameters(), lr=0.01), data[target], []
    module.train()
    for _ in range(step_count):
        optimizer.zero_grad()
        loss = functional.cross_entropy(
            compute_scores(module, data, target)[store.train_mask], store.y[store.train_mask]
        )
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    return losses
