"""The PyTorch Geometric model of a run on a typed graph, which takes and returns dictionaries."""

import copy
import functools
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor
from torch_geometric.nn import GATv2Conv, LayerNorm, SAGEConv, TransformerConv

from .graph_schema import EdgeType
from .input_hooks import HOOK_IDS_NAME, register_output_transform
from .standardization import (
    Scalings,
    Standardization,
    replace_missing_values,
    restore_output_units,
    standardize_input,
)
from .weighted_layers import apply_weighted_sage


def make_layer(
    layer: str, widths: tuple[int, int], out_channels: int, is_hidden: bool, heads: int, dropout: float
) -> Any:
    if layer == "sage":
        return SAGEConv(widths, out_channels)
    arguments = (widths, out_channels // heads if is_hidden else out_channels, heads, is_hidden)
    if layer == "gatv2":
        return GATv2Conv(*arguments, dropout=dropout, add_self_loops=False)
    return TransformerConv(*arguments, dropout=dropout)


class TypedGNN(torch.nn.Module):
    """A built-in model, with the keys that `to_hetero` gives it.

    Call it as ``model(x_dict, edge_index_dict)``, with ``edge_weight_dict`` if it was trained with weights.
    A node type without any input has a column of ones, for which it needs an ``x`` of shape [N, 0].
    """

    def __init__(
        self,
        *,
        schema: Mapping[str, Any],
        layer: str,
        in_channels: Mapping[str, int],
        hidden_channels: int,
        num_layers: int,
        out_channels: int,
        dropout: float = 0,
        heads: int = 1,
        jk: str | None = None,
        norm: str | None = None,
        norm_kwargs: Mapping[str, Any] | None = None,
        residual: bool = False,
        pre_norm: bool = False,
        input_projection: bool = False,
        standardization: Standardization | None = None,
    ) -> None:
        super().__init__()
        self.residual, self.pre_norm = residual or pre_norm, pre_norm
        self.dropout = torch.nn.Dropout(dropout)
        self.relations = [
            (entry["source"], entry["name"], entry["destination"]) for entry in schema["relations"]
        ]
        self.hidden_count = num_layers if jk else num_layers - 1

        def make_modules(make_module: Callable[[str], torch.nn.Module]) -> torch.nn.ModuleDict:
            return torch.nn.ModuleDict({name: make_module(name) for name in in_channels})

        self.lin_in = (
            make_modules(lambda name: torch.nn.Linear(in_channels[name], hidden_channels))
            if input_projection
            else None
        )
        self.convs = torch.nn.ModuleList()
        for index in range(num_layers):
            widths = (
                in_channels
                if index == 0 and not input_projection
                else dict.fromkeys(in_channels, hidden_channels)
            )
            is_hidden = index < self.hidden_count
            width = hidden_channels if is_hidden else out_channels
            self.convs.append(
                torch.nn.ModuleDict(
                    {
                        "__".join(relation): make_layer(
                            layer,
                            (widths[relation[0]], widths[relation[2]]),
                            width,
                            is_hidden,
                            heads,
                            dropout,
                        )
                        for relation in self.relations
                    }
                )
            )
        self.norms = torch.nn.ModuleList(
            make_modules(
                lambda _: LayerNorm(hidden_channels, **norm_kwargs or {}) if norm else torch.nn.Identity()
            )
            for _ in range(self.hidden_count)
        )
        self.lin = make_modules(lambda _: torch.nn.Linear(hidden_channels, out_channels)) if jk else None
        register_typed_standardization(self, schema, standardization or {})

    def forward(
        self,
        x_dict: Mapping[str, Tensor],
        edge_index_dict: Mapping[EdgeType, Tensor],
        edge_weight_dict: Mapping[EdgeType, Tensor] | None = None,
    ) -> dict[str, Tensor]:
        rows = {name: x if x.size(1) > 0 else x.new_ones(x.size(0), 1) for name, x in x_dict.items()}
        if self.lin_in is not None:
            rows = {name: self.dropout(self.lin_in[name](x).relu()) for name, x in rows.items()}
        residuals = rows
        convs: Any
        for index, convs in enumerate(self.convs):
            outputs: dict[str, Tensor] = {}
            for relation in self.relations:
                source, _, destination = relation
                arguments = ((rows[source], rows[destination]), edge_index_dict[relation])
                conv = convs["__".join(relation)]
                if relation in (weights := edge_weight_dict or {}):
                    output = apply_weighted_sage(conv, *arguments, weights[relation])
                else:
                    output = conv(*arguments)
                outputs[destination] = outputs[destination] + output if destination in outputs else output
            if index == self.hidden_count:
                return outputs
            if self.residual and (index > 0 or self.lin_in is not None):
                outputs = {name: output + residuals[name] for name, output in outputs.items()}
            norms: Any = self.norms[index]
            rows = {name: self.dropout(norms[name](output).relu()) for name, output in outputs.items()}
            residuals = outputs if self.pre_norm else rows
        return {name: head(rows[name]) for name, head in (self.lin or {}).items()}


def transform_features(
    transforms: Mapping[str, Callable[[Tensor], Tensor]],
    _model: torch.nn.Module,
    arguments: tuple[Any, ...],
    options: dict[str, Any],
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A forward pre-hook. The features are the first argument, or one named x_dict, x or data."""

    def transform_value(value: Any) -> Any:
        if hasattr(value, "node_types"):
            value = copy.copy(value)
            for name, transform in transforms.items():
                value[name].x = transform(value[name].x)
            return value
        if not isinstance(value, Mapping):
            raise TypeError(
                "the run standardized or completed each node type's features, so the model's first argument "
                f"must be x_dict or a HeteroData, not a {type(value).__name__}"
            )
        return {name: transforms[name](x) if name in transforms else x for name, x in value.items()}

    if name := next((name for name in ("x_dict", "x", "data") if name in options), None):
        return arguments, options | {name: transform_value(options[name])}
    return (transform_value(arguments[0]), *arguments[1:]), options


def register_feature_transforms(
    model: torch.nn.Module, transforms: Mapping[str, Callable[[Tensor], Tensor]]
) -> None:
    """They precede those that `model` already has."""
    if transforms:
        hook = functools.partial(transform_features, transforms)
        handle = model.register_forward_pre_hook(hook, prepend=True, with_kwargs=True)
        vars(model).setdefault(HOOK_IDS_NAME, []).append(handle.id)


def list_feature_ranges(schema: Mapping[str, Any]) -> dict[str, range]:
    """Returns each type's columns among the dataset's features."""
    ranges, first_column = {}, 0
    for entry in schema["node_types"]:
        ranges[entry["name"]] = range(first_column, first_column := first_column + entry["feature_count"])
    return ranges


def restore_target_units(node_type: str, scalings: Scalings, output: Any) -> Any:
    if isinstance(output, Mapping):
        return {**output, node_type: restore_output_units(scalings, output[node_type])}
    return restore_output_units(scalings, output)


def register_typed_standardization(
    model: torch.nn.Module, schema: Mapping[str, Any], standardization: Standardization
) -> None:
    transforms = {}
    for name, columns in list_feature_ranges(schema).items():
        scalings = [
            [begin - columns.start, end - columns.start, *rest]
            for begin, end, *rest in standardization.get("features", [])
            if begin in columns
        ]
        if scalings:
            transforms[name] = functools.partial(standardize_input, scalings)
    register_feature_transforms(model, transforms)
    if scalings := standardization.get("targets", []):
        register_output_transform(model, functools.partial(restore_target_units, schema["target"], scalings))


def register_typed_replacements(
    model: torch.nn.Module, schema: Mapping[str, Any], replacements: list[float]
) -> None:
    transforms = {
        name: functools.partial(replace_missing_values, values)
        for name, columns in list_feature_ranges(schema).items()
        if (values := replacements[columns.start : columns.stop])
    }
    register_feature_transforms(model, transforms)
