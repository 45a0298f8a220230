"""Builds the PyTorch Geometric model that a run's model.json describes.

Call a model as ``model(x, edge_index)``, or as ``model(x, edge_index, edge_weight)`` if the description's
``uses_edge_weights`` is true. A call that disagrees with that field raises ValueError.
"""

import functools
import json
import os
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, TypeAlias

import torch
from safetensors.torch import load_file
from torch import Tensor
from torch_geometric.nn import models
from torch_geometric.nn.models.basic_gnn import BasicGNN
from torch_geometric.utils import scatter

WEIGHT_FILE_NAMES = {"final": "model.safetensors", "best": "best_model.safetensors"}


# Each entry is [begin, end, offset, scale].
Scalings: TypeAlias = Sequence[Sequence[Any]]
Standardization: TypeAlias = Mapping[str, Scalings]
NO_STANDARDIZATION: Standardization = {"features": [], "targets": []}


def standardize_columns(values: Tensor, scalings: Scalings) -> Tensor:
    result = values.clone() if scalings else values
    for begin, end, offset, scale in scalings:
        result[:, begin:end] = (values[:, begin:end].double() - offset) / scale
    return result


def restore_units(values: Tensor, scalings: Scalings) -> Tensor:
    result = values.clone() if scalings else values
    for begin, end, offset, scale in scalings:
        result[:, begin:end] = values[:, begin:end].double() * scale + offset
    return result


class ExtendedGNN(BasicGNN):  # type: ignore[misc]
    """Adds edge weights, residual connections and standardization to a model, under the same weight keys.

    With ``residual``, every layer whose input and output are both hidden adds its input to its output, before
    normalization. With ``standardization``, features and regression outputs are in the user's units.
    """

    def __init__(
        self,
        *arguments: Any,
        residual: bool = False,
        standardization: Standardization | None = None,
        **options: Any,
    ) -> None:
        super().__init__(*arguments, **options)
        if self.jk_mode not in (None, "last") or self.act_first:
            raise ValueError(f"jk={self.jk_mode!r} with act_first={self.act_first} is not supported")
        self.residual = residual
        self.standardization = standardization or NO_STANDARDIZATION

    def apply_weighted_layer(self, conv: Any, x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
        """Returns the output of the graph layer ``conv`` on weighted edges."""
        output: Tensor = conv(x, edge_index, edge_weight)
        return output

    def forward(self, x: Tensor, edge_index: Tensor, edge_weight: Tensor | None = None) -> Tensor:
        x = standardize_columns(x, self.standardization["features"])
        has_head = self.jk_mode is not None
        for index, (conv, norm) in enumerate(zip(self.convs, self.norms, strict=True)):
            if edge_weight is None:
                output = conv(x, edge_index)
            else:
                output = self.apply_weighted_layer(conv, x, edge_index, edge_weight)
            if index + 1 < self.num_layers or has_head:
                if self.residual and index > 0:
                    output = output + x
                output = self.dropout(self.act(norm(output)))
            x = output
        return restore_units(self.lin(x) if has_head else x, self.standardization["targets"])


def sum_weighted_neighbors(x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
    """Returns, for each node, the sum of edge_weight * x[source] over its in-edges."""
    sums: Tensor = scatter(x[edge_index[0]] * edge_weight[:, None], edge_index[1], dim_size=len(x))
    return sums


class ExtendedGCN(ExtendedGNN, models.GCN):  # type: ignore[misc]
    """GCNConv uses edge weights by itself."""


class ExtendedGAT(models.GAT):  # type: ignore[misc]
    """GATConv has its own residual connections and uses no edge weights."""

    def __init__(self, *arguments: Any, standardization: Standardization, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.standardization = standardization

    def forward(self, x: Tensor, *arguments: Any, **options: Any) -> Tensor:
        x = standardize_columns(x, self.standardization["features"])
        return restore_units(super().forward(x, *arguments, **options), self.standardization["targets"])


class ExtendedGraphSAGE(ExtendedGNN, models.GraphSAGE):  # type: ignore[misc]
    """The weighted mean divides by the sum of the absolute weights."""

    def apply_weighted_layer(self, conv: Any, x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
        degrees = scatter(edge_weight.abs(), edge_index[1], dim_size=len(x))
        means = sum_weighted_neighbors(x, edge_index, edge_weight) / degrees.where(degrees > 0, 1)[:, None]
        output: Tensor = conv.lin_l(means) + conv.lin_r(x)
        return output


class ExtendedGIN(ExtendedGNN, models.GIN):  # type: ignore[misc]
    """Edge weights multiply the terms of the sum over the neighbors."""

    def apply_weighted_layer(self, conv: Any, x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
        output: Tensor = conv.nn((1 + conv.eps) * x + sum_weighted_neighbors(x, edge_index, edge_weight))
        return output


MODEL_CLASSES: dict[str, type[torch.nn.Module]] = {
    "torch_geometric.nn.models.GAT": models.GAT,
    "torch_geometric.nn.models.GCN": models.GCN,
    "torch_geometric.nn.models.GIN": models.GIN,
    "torch_geometric.nn.models.GraphSAGE": models.GraphSAGE,
    "halograph.torch_models.ExtendedGAT": ExtendedGAT,
    "halograph.torch_models.ExtendedGCN": ExtendedGCN,
    "halograph.torch_models.ExtendedGIN": ExtendedGIN,
    "halograph.torch_models.ExtendedGraphSAGE": ExtendedGraphSAGE,
}


def check_edge_weight_argument(
    uses_edge_weights: bool, _model: torch.nn.Module, arguments: tuple[Any, ...], options: dict[str, Any]
) -> None:
    """A forward pre-hook. Without it, a missing or ignored edge_weight would silently change the outputs."""
    edge_weight = arguments[2] if len(arguments) > 2 else options.get("edge_weight")
    if uses_edge_weights and edge_weight is None:
        raise ValueError("edge_weight is None, but the model was trained with edge weights")
    if not uses_edge_weights and edge_weight is not None:
        raise ValueError("edge_weight is given, but the model was trained without edge weights")


def build_model(description: Mapping[str, Any]) -> torch.nn.Module:
    """Returns a model with random weights, given the contents of model.json."""
    class_name = description.get("class")
    if class_name not in MODEL_CLASSES:
        raise ValueError(f"the model's class is {class_name!r}, expected one of {', '.join(MODEL_CLASSES)}")
    model = MODEL_CLASSES[class_name](**description["arguments"])
    hook = functools.partial(check_edge_weight_argument, bool(description.get("uses_edge_weights")))
    model.register_forward_pre_hook(hook, with_kwargs=True)
    return model


def load_model(
    run_directory: str | os.PathLike[str], weights: Literal["final", "best"] = "final"
) -> torch.nn.Module:
    """Returns the model of a run in evaluation mode. Every tensor must match its key and shape."""
    if weights not in WEIGHT_FILE_NAMES:
        raise ValueError(f"weights is {weights!r}, expected 'final' or 'best'")
    directory = Path(run_directory)
    model = build_model(json.loads((directory / "model.json").read_text(encoding="utf-8")))
    model.load_state_dict(load_file(directory / WEIGHT_FILE_NAMES[weights]), strict=True)
    return model.eval()
