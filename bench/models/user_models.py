"""Modules as researchers write them with PyTorch Geometric, to test and time captured models."""

import inspect
from collections.abc import Callable
from typing import Any

import torch
import torch_geometric.nn as geometric
from torch import Tensor, nn
from torch.nn import functional
from torch_geometric.utils import degree, scatter, softmax


class GatedDirectionalConv(geometric.MessagePassing):  # type: ignore[misc]
    """Gates each message by its edge, and aggregates along and against the edges separately."""

    def __init__(self, width: int, edge_width: int) -> None:
        super().__init__(aggr="mean")
        self.gate, self.value = nn.Linear(2 * width + edge_width, width), nn.Linear(width, width)
        self.output = nn.Linear(3 * width, width)

    def forward(self, x: Tensor, edge_index: Tensor, edge_attr: Tensor) -> Any:
        upstream = self.propagate(edge_index, x=x, edge_attr=edge_attr)
        downstream = self.propagate(edge_index.flip(0), x=x, edge_attr=edge_attr)
        return self.output(torch.cat([x, upstream, downstream], -1))

    def message(self, x_i: Tensor, x_j: Tensor, edge_attr: Tensor) -> Any:
        return self.gate(torch.cat([x_i, x_j, edge_attr], -1)).sigmoid() * self.value(x_j)


class ReversedExtrema(nn.Module):
    """A softmax, a maximum and a minimum over each node's out-edges."""

    def __init__(self, width: int, _: int) -> None:
        super().__init__()
        self.score, self.output = nn.Linear(width, 1), nn.Linear(3 * width, width)

    def forward(self, x: Tensor, edge_index: Tensor) -> Any:
        source, destination = edge_index
        attention = softmax(self.score(x[source] * x[destination]), source, num_nodes=len(x))
        parts = [scatter(attention * x[destination], source, dim_size=len(x))]
        parts += [scatter(x[destination], source, dim_size=len(x), reduce=name) for name in ("max", "min")]
        return self.output(torch.cat(parts, dim=1))


class InfiniteOnIsolatedNodes(nn.Module):
    """Its edges read values that are infinite on the nodes without edges."""

    def __init__(self, width: int, _: int) -> None:
        super().__init__()
        self.score = nn.Linear(width + 1, 1)

    def forward(self, x: Tensor, edge_index: Tensor) -> Any:
        source, destination = edge_index
        inputs = torch.cat([x[source], degree(destination, len(x)).log()[destination, None]], dim=1)
        similarities = functional.cosine_similarity(x[source], x[destination])[:, None]
        weights = (self.score(inputs) * similarities).sigmoid()
        inverse_totals = 1 / scatter(weights, destination, dim_size=len(x))
        return scatter(weights * inverse_totals[destination] * x[source], destination, dim_size=len(x))


class RowFunctions(nn.Module):
    """Functions of one row, in-place updates of views, and shared, frozen and unused parameters."""

    def __init__(self, width: int, _: int) -> None:
        super().__init__()
        self.first = self.second = nn.Linear(width, width)
        self.frozen, self.unused = nn.Linear(width, width).requires_grad_(False), nn.Linear(2, 2)
        self.output = nn.Linear(12 * width, width)

    def forward(self, x: Tensor) -> Any:
        y = self.frozen(self.second(functional.elu(self.first(x))))
        y[:, 1:3] *= 2
        parts = [x.sin(), y.cos(), (y.abs() + 1) ** 1.5, functional.softplus(y).log(), functional.silu(y)]
        parts += [y.softmax(dim=1), y.log_softmax(dim=1), functional.normalize(y), y.clamp(-0.3, 0.4).flip(1)]
        parts += [torch.stack([x, y], dim=-1).max(dim=-1).values, torch.minimum(x, y), y - y.sum(0) / len(y)]
        return self.output(torch.cat(parts, dim=1))


def build_mlp(input_width: int, width: int) -> nn.Module:
    return nn.Sequential(nn.Linear(input_width, width), nn.ReLU(), nn.Linear(width, width))


# Each takes the width and the number of edge features.
COMMON_LAYERS: dict[str, Callable[[int, Any], nn.Module]] = {
    "sage": lambda width, _: geometric.SAGEConv(width, width),
    "sage_max": lambda width, _: geometric.SAGEConv(width, width, aggr="max"),
    "gcn": lambda width, _: geometric.GCNConv(width, width),
    "gin": lambda width, _: geometric.GINConv(build_mlp(width, width), train_eps=True),
    "directional": lambda width, _: geometric.DirGNNConv(geometric.SAGEConv(width, width)),
    "appnp": lambda width, _: geometric.APPNP(3, 0.1),
    "gated_graph": lambda width, _: geometric.GatedGraphConv(width, 2),
    "batch_norm_jumping_knowledge": lambda width, _: geometric.GraphSAGE(
        width, width, 2, width, act="gelu", norm="batch_norm", jk="cat"
    ),
    "gatv2": lambda width, edge_width: geometric.GATv2Conv(width, width // 2, 2, edge_dim=edge_width),
    "transformer": lambda width, edge_width: geometric.TransformerConv(
        width, width // 2, 2, edge_dim=edge_width
    ),
    "residual_gated": lambda width, edge_width: geometric.ResGatedGraphConv(
        width, width, edge_dim=edge_width
    ),
    "gated_directional": GatedDirectionalConv,
}
LAYERS = COMMON_LAYERS | {
    "weighted_gcn": lambda width, _: geometric.GCNConv(width, width),
    "edge_batch_norm": lambda width, _: geometric.EdgeConv(geometric.MLP([2 * width, 20, width], act="tanh")),
    "edge_matrices": lambda width, edge_width: geometric.NNConv(
        width, width, nn.Linear(edge_width, width * width), aggr="mean"
    ),
    "changing_widths": lambda width, _: geometric.GAT(width, 40, 2, width, heads=4, act="elu"),
    "reversed_extrema": ReversedExtrema,
    "infinite_on_isolated_nodes": InfiniteOnIsolatedNodes,
    "changed_self_loops": lambda width, _: geometric.ClusterGCNConv(width, width, diag_lambda=0.3),
    "row_functions": RowFunctions,
}


class PreNormNetwork(nn.Module):
    def __init__(
        self,
        layers: list[nn.Module],
        feature_count: int,
        width: int,
        output_count: int,
        uses_edge_weights: bool = False,
    ) -> None:
        super().__init__()
        self.encoder, self.decoder = nn.Linear(feature_count, width), nn.Linear(width, output_count)
        self.layers, self.norms = nn.ModuleList(layers), nn.ModuleList(nn.LayerNorm(width) for _ in layers)
        self.uses_edge_weights = uses_edge_weights

    def forward(
        self,
        x: Tensor,
        edge_index: Tensor,
        edge_attr: Tensor | None = None,
        edge_weight: Tensor | None = None,
    ) -> Any:
        inputs: dict[str, Tensor | None] = {"edge_index": edge_index, "edge_attr": edge_attr}
        if self.uses_edge_weights:
            inputs["edge_weight"] = edge_weight
        x = self.encoder(x)
        for layer, norm in zip(self.layers, self.norms, strict=True):
            names = inputs.keys() & inspect.signature(layer.forward).parameters
            x = x + functional.gelu(layer(norm(x), **{name: inputs[name] for name in names}))
        return self.decoder(x)


def build_model(
    name: str,
    feature_count: int,
    edge_feature_count: int | None,
    output_count: int,
    width: int = 12,
    layer_count: int = 2,
) -> nn.Module:
    layers = [LAYERS[name](width, edge_feature_count) for _ in range(layer_count)]
    return PreNormNetwork(layers, feature_count, width, output_count, name.startswith("weighted"))
