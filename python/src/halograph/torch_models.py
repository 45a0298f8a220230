"""Builds the PyTorch Geometric model that a run's model.json describes.

Call a model as ``model(x, edge_index)``. Add ``edge_weight`` if the description's ``uses_edge_weights`` is
true, and ``edge_attr`` if its arguments have ``edge_dim``. A call that lacks one of them, or has one that the
model does not use, raises ValueError.

The model of a job on node pairs returns the nodes' embeddings ``z``. Its scores are
``model.pair_decoder(z, edge_label_index)``.
"""

import functools
import hashlib
import json
import os
import struct
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file
from torch import Tensor
from torch_geometric.nn import GINEConv, TransformerConv, models
from torch_geometric.nn.models.basic_gnn import BasicGNN

from .input_hooks import register_input_transforms, register_output_transform, remove_uncaptured_hooks
from .object_graph import copy_module
from .options import require_local_path
from .script_hooks import enable_scripting
from .standardization import (
    NO_STANDARDIZATION,
    Standardization,
    replace_missing_values,
    restore_output_units,
    restore_units,
    standardize_columns,
    standardize_edge_attr,
    standardize_input,
)
from .typed_models import TypedGNN, register_typed_replacements, register_typed_standardization
from .weighted_layers import apply_weighted_sage, sum_weighted_neighbors

WEIGHT_FILE_NAMES = {"final": "model.safetensors", "best": "best_model.safetensors"}


def refuse_layerwise_inference(*_arguments: object, **_options: object) -> None:
    raise NotImplementedError(
        "inference and inference_per_layer bypass this model's standardization, edge inputs and other "
        "additions to its layers; call the model on each subgraph instead"
    )


class ExtendedGNN(BasicGNN):  # type: ignore[misc]
    """Adds the options that PyTorch Geometric's model classes lack. The other weights keep their keys.

    With ``residual``, every layer whose input and output are both hidden adds its input to its output, before
    normalization. With ``linear_residual``, every layer adds its module ``res`` of the input instead.
    With ``pre_norm``, a residual connection starts before the preceding layer's normalization.
    ``input_projection`` starts with ``lin_in``, ReLU and dropout. With ``standardization``, features and
    regression outputs are in the user's units.
    """

    inference_per_layer = refuse_layerwise_inference

    def __init__(
        self,
        in_channels: int,
        hidden_channels: int,
        *arguments: Any,
        residual: bool = False,
        linear_residual: bool = False,
        pre_norm: bool = False,
        input_projection: bool = False,
        standardization: Standardization | None = None,
        **options: Any,
    ) -> None:
        first_width = hidden_channels if input_projection else in_channels
        super().__init__(first_width, hidden_channels, *arguments, **options)
        if self.jk_mode not in (None, "last") or self.act_first:
            raise ValueError(f"jk={self.jk_mode!r} with act_first={self.act_first} is not supported")
        self.in_channels = in_channels
        self.residual = residual or pre_norm
        self.pre_norm = pre_norm
        self.linear_residual = linear_residual
        self.standardization = standardization or NO_STANDARDIZATION
        self.lin_in = torch.nn.Linear(in_channels, hidden_channels) if input_projection else None
        if linear_residual:
            last_width = hidden_channels if self.jk_mode else self.out_channels
            widths = [first_width, *[hidden_channels] * (self.num_layers - 1), last_width]
            for index, conv in enumerate(self.convs):
                if hasattr(conv, "res"):  # GATConv reserves the name for a parameter.
                    del conv.res
                conv.res = torch.nn.Linear(widths[index], widths[index + 1], bias=False)

    def add_linear_residual(self, conv: Any, x: Tensor, output: Tensor) -> Tensor:
        result: Tensor = output + conv.res(x)
        return result

    def apply_weighted_layer(self, conv: Any, x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
        """Returns the output of the graph layer ``conv`` on weighted edges."""
        output: Tensor = conv(x, edge_index, edge_weight)
        return output

    def forward(
        self,
        x: Tensor,
        edge_index: Tensor,
        edge_weight: Tensor | None = None,
        edge_attr: Tensor | None = None,
    ) -> Tensor:
        x = standardize_columns(x, self.standardization["features"])
        if edge_attr is not None:
            edge_attr = standardize_edge_attr(edge_attr, x.dtype, self.standardization)
        if self.lin_in is not None:
            x = self.dropout(self.act(self.lin_in(x)))
        has_head = self.jk_mode is not None
        residual = x
        for index, (conv, norm) in enumerate(zip(self.convs, self.norms, strict=True)):
            if edge_attr is not None:
                output = conv(x, edge_index, edge_attr=edge_attr)
            elif edge_weight is not None:
                output = self.apply_weighted_layer(conv, x, edge_index, edge_weight)
            else:
                output = conv(x, edge_index)
            is_hidden = index + 1 < self.num_layers or has_head
            if self.linear_residual:
                output = self.add_linear_residual(conv, x, output)
            elif self.residual and is_hidden and (index > 0 or self.lin_in is not None):
                output = output + residual
            x = self.dropout(self.act(norm(output))) if is_hidden else output
            residual = output if self.pre_norm else x
        return restore_units(self.lin(x) if has_head else x, self.standardization["targets"])


class ExtendedGCN(ExtendedGNN, models.GCN):  # type: ignore[misc]
    """GCNConv uses edge weights by itself."""


class ExtendedGAT(ExtendedGNN, models.GAT):  # type: ignore[misc]
    """As in PyTorch Geometric, ``residual`` is linear, and GATConv applies its ``res`` by itself."""

    def __init__(self, *arguments: Any, residual: bool = False, **options: Any) -> None:
        super().__init__(*arguments, linear_residual=residual, **options)

    def add_linear_residual(self, conv: Any, x: Tensor, output: Tensor) -> Tensor:
        return output


class ExtendedGATv2(ExtendedGNN, models.GAT):  # type: ignore[misc]
    """PyTorch Geometric's GAT with ``v2=True``. GATv2Conv applies its ``res`` by itself."""

    def init_conv(self, in_channels: int, out_channels: int, **options: Any) -> Any:
        return super().init_conv(in_channels, out_channels, v2=True, **options)

    def add_linear_residual(self, conv: Any, x: Tensor, output: Tensor) -> Tensor:
        return output


class ExtendedTransformer(ExtendedGNN):
    """TransformerConv layers, with the heads and the attention dropout of GAT."""

    supports_edge_weight = False
    supports_edge_attr = True

    def init_conv(self, in_channels: int, out_channels: int, heads: int = 1, **options: Any) -> Any:
        is_hidden = not getattr(self, "_is_conv_to_out", False)
        width = out_channels // heads if is_hidden else out_channels
        return TransformerConv(in_channels, width, heads, concat=is_hidden, dropout=self.dropout.p, **options)


class ExtendedGraphSAGE(ExtendedGNN, models.GraphSAGE):  # type: ignore[misc]
    """The weighted mean divides by the sum of the absolute weights."""

    def apply_weighted_layer(self, conv: Any, x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
        return apply_weighted_sage(conv, (x, x), edge_index, edge_weight)


class ExtendedGIN(ExtendedGNN, models.GIN):  # type: ignore[misc]
    """Edge weights multiply the terms of the sum over the neighbors."""

    def apply_weighted_layer(self, conv: Any, x: Tensor, edge_index: Tensor, edge_weight: Tensor) -> Tensor:
        output: Tensor = conv.nn(
            (1 + conv.eps) * x + sum_weighted_neighbors(x, edge_index, edge_weight, len(x))
        )
        return output


class ExtendedGINE(ExtendedGNN, models.GIN):  # type: ignore[misc]
    """PyTorch Geometric's GIN with GINEConv layers."""

    supports_edge_attr = True

    def init_conv(self, in_channels: int, out_channels: int, edge_dim: int) -> Any:
        return GINEConv(super().init_conv(in_channels, out_channels).nn, edge_dim=edge_dim)


class PairDecoder(torch.nn.Module):
    """Computes the scores of node pairs from the nodes' embeddings, as ``--decoder`` ``kind`` does.

    With ``standardization``, the pairs' features and regression outputs are in the user's units.
    """

    def __init__(
        self,
        kind: Literal["mlp", "dot"],
        in_channels: int,
        out_channels: int,
        edge_dim: int = 0,
        standardization: Standardization | None = None,
    ) -> None:
        super().__init__()
        if kind not in ("mlp", "dot"):
            raise ValueError(f"kind is {kind!r}, expected 'mlp' or 'dot'")
        self.kind = kind
        self.out_channels = out_channels
        self.standardization = standardization or NO_STANDARDIZATION
        self.lin_edge = torch.nn.Linear(edge_dim, in_channels, bias=False) if edge_dim else None
        if kind == "mlp":
            self.lin_src = torch.nn.Linear(in_channels, in_channels)
            self.lin_dst = torch.nn.Linear(in_channels, in_channels, bias=False)
            self.lin_product = torch.nn.Linear(in_channels, in_channels, bias=False)
            self.lin_out = torch.nn.Linear(in_channels, out_channels)

    def forward(
        self,
        z: Tensor,
        edge_label_index: Tensor,
        pair_attr: Tensor | None = None,
        destination_z: Tensor | None = None,
    ) -> Tensor:
        """Returns the scores of each column of ``edge_label_index``, whose features are ``pair_attr``.

        ``destination_z`` has the embeddings of the destinations, if they are of another node type.
        """
        if pair_attr is None and self.lin_edge is not None:
            raise ValueError("pair_attr is None, but the decoder was trained with the pairs' features")
        if pair_attr is not None and self.lin_edge is None:
            raise ValueError("pair_attr is given, but the decoder was trained without the pairs' features")
        sources, destinations = (
            z[edge_label_index[0]],
            (z if destination_z is None else destination_z)[edge_label_index[1]],
        )
        products = sources * destinations
        if self.kind == "dot":
            # With two classes, the logit of class 0 is 0.
            scores = torch.nn.functional.pad(products.sum(dim=1, keepdim=True), (self.out_channels - 1, 0))
        else:
            hidden = self.lin_src(sources) + self.lin_dst(destinations) + self.lin_product(products)
            if self.lin_edge is not None and pair_attr is not None:
                hidden = hidden + self.lin_edge(
                    standardize_edge_attr(pair_attr, z.dtype, self.standardization)
                )
            scores = self.lin_out(hidden.relu())
        return restore_units(scores, self.standardization["targets"])


MODEL_CLASSES: dict[str, type[torch.nn.Module]] = {
    "torch_geometric.nn.models.GAT": models.GAT,
    "torch_geometric.nn.models.GCN": models.GCN,
    "torch_geometric.nn.models.GIN": models.GIN,
    "torch_geometric.nn.models.GraphSAGE": models.GraphSAGE,
    "halograph.torch_models.ExtendedGAT": ExtendedGAT,
    "halograph.torch_models.ExtendedGATv2": ExtendedGATv2,
    "halograph.torch_models.ExtendedGCN": ExtendedGCN,
    "halograph.torch_models.ExtendedGIN": ExtendedGIN,
    "halograph.torch_models.ExtendedGINE": ExtendedGINE,
    "halograph.torch_models.ExtendedGraphSAGE": ExtendedGraphSAGE,
    "halograph.torch_models.ExtendedTransformer": ExtendedTransformer,
    "halograph.typed_models.TypedGNN": TypedGNN,
}


def check_edge_arguments(
    description: Mapping[str, Any],
    _model: torch.nn.Module,
    arguments: tuple[Any, ...],
    options: dict[str, Any],
) -> None:
    """A forward pre-hook. Without it, a missing or ignored argument would silently change the outputs."""
    values = dict(zip(("edge_weight", "edge_attr"), arguments[2:], strict=False)) | options
    values.setdefault("edge_weight", options.get("edge_weight_dict"))
    for name, subject, is_used in [
        ("edge_weight", "edge weights", bool(description.get("uses_edge_weights"))),
        ("edge_attr", "edge features", "edge_dim" in description["arguments"]),
    ]:
        if is_used and values.get(name) is None:
            raise ValueError(f"{name} is None, but the model was trained with {subject}")
        if not is_used and values.get(name) is not None:
            raise ValueError(f"{name} is given, but the model was trained without {subject}")


def build_encoder(description: Mapping[str, Any]) -> torch.nn.Module:
    class_name = description.get("class")
    if description.get("library") == "halograph.export_model":
        raise ValueError(
            f"the run is of a captured model, whose code it does not hold; construct your {class_name} "
            "and pass it as encoder"
        )
    if class_name not in MODEL_CLASSES:
        raise ValueError(f"the model's class is {class_name!r}, expected one of {', '.join(MODEL_CLASSES)}")
    model = MODEL_CLASSES[class_name](**description["arguments"])
    hook = functools.partial(check_edge_arguments, description)
    model.register_forward_pre_hook(hook, with_kwargs=True)
    return model


def register_replacements(model: Any) -> None:
    """A missing feature gets the value that `prepare` gave it in training, as in `predict`."""
    description = json.loads(model.halograph_metadata.get("halograph_input", "{}"))
    preparation = description.get("feature_name_hashes", {}).get("preparation", {})
    transforms = {}
    for name, key in [("x", "feature_replacements"), ("edge_attr", "edge_feature_replacements")]:
        # The hook copies its input, so a model whose training input was complete gets none.
        if "1" in preparation.get(key, {}).get("is_used", ""):
            digits = preparation[key]["values"]
            replacements = struct.unpack(f">{len(digits) // 8}f", bytes.fromhex(digits))
            if "schema" in description:
                register_typed_replacements(model, description["schema"], list(replacements))
            else:
                transforms[name] = functools.partial(replace_missing_values, list(replacements))
    register_input_transforms(model, transforms)
    enable_scripting(model)
    if "edge_attr" in transforms and hasattr(model, "pair_decoder"):
        register_input_transforms(model.pair_decoder, {"pair_attr": transforms["edge_attr"]})


EXTENSION_NAMES = {"residual", "linear_residual", "pre_norm", "input_projection", "standardization"}


def check_encoder_extensions(description: Mapping[str, Any], encoder: torch.nn.Module) -> None:
    """A stock class has the keys of an extended one, but lacks its standardization and other options."""
    model_class = MODEL_CLASSES.get(description.get("class", ""), torch.nn.Module)
    if issubclass(model_class, ExtendedGNN) and (
        description.get("uses_edge_weights") or description["arguments"].keys() & EXTENSION_NAMES
    ):
        expected = description["arguments"].get("standardization", NO_STANDARDIZATION)
        if getattr(encoder, "standardization", None) != expected:
            raise ValueError(
                f"the run is of the built-in model {model_class.__name__}, and encoder lacks its "
                "standardization or other options; omit encoder, which is for captured models"
            )


def copy_encoder(description: Mapping[str, Any], encoder: torch.nn.Module) -> torch.nn.Module:
    check_encoder_extensions(description, encoder)
    model = copy_module(encoder)
    remove_uncaptured_hooks(model, description.get("class", ""))
    standardization = {
        name: [[float(number) for number in entry] for entry in scalings]
        for name, scalings in description.get("standardization", NO_STANDARDIZATION).items()
    }
    if "schema" in description:
        register_typed_standardization(model, description["schema"], standardization)
        return model
    inputs = {"x": standardization["features"], "edge_attr": standardization.get("edge_features")}
    register_input_transforms(
        model,
        {
            name: functools.partial(standardize_input, scalings)
            for name, scalings in inputs.items()
            if scalings
        },
    )
    if standardization["targets"]:
        register_output_transform(model, functools.partial(restore_output_units, standardization["targets"]))
    enable_scripting(model)
    return model


def build_model(description: Mapping[str, Any], encoder: torch.nn.Module | None = None) -> torch.nn.Module:
    """Returns a model with random weights, given the contents of model.json.

    The model of a captured module is a copy of ``encoder``, an instance of its class. Hooks apply
    the job's standardization.
    """
    model = build_encoder(description) if encoder is None else copy_encoder(description, encoder)
    # Both of PyTorch Geometric's methods call the layers directly, with only x and edge_index.
    needs_forward = (
        description.get("uses_edge_weights")
        or "edge_dim" in description.get("arguments", {})
        or any(description.get("standardization", {}).values())
    )
    if isinstance(model, BasicGNN) and needs_forward:
        model.inference_per_layer = refuse_layerwise_inference
    if "pair_decoder" in description:
        model.add_module("pair_decoder", PairDecoder(**description["pair_decoder"]))
    return model


def check_description(path: Path, recorded: Mapping[str, Any], description: Mapping[str, Any]) -> None:
    """Raises ValueError if `description` gives the weights in `path` another function than `recorded`."""
    expected, actual = (
        {
            **entry.get("arguments", {name: entry[name] for name in entry.keys() & {"standardization"}}),
            "uses_edge_weights": bool(entry.get("uses_edge_weights")),
            "pair_decoder": entry.get("pair_decoder"),
        }
        for entry in (recorded, description)
    )
    # A user may remove the standardization, to apply it outside a stock class.
    ignored_names = {"dropout"} | ({"standardization"} - actual.keys())
    for name in sorted((expected.keys() | actual.keys()) - ignored_names):
        if expected.get(name) != actual.get(name):
            raise ValueError(
                f"{name} is {expected.get(name)} in {path}, but {actual.get(name)} in model.json"
            )


def check_unrecorded_weights(path: Path) -> None:
    """Raises ValueError for a file of release 0.3.0 or earlier in the directory of another run."""
    content = path.read_bytes()
    data_offset = 8 + int.from_bytes(content[:8], "little")
    header = json.loads(content[8:data_offset])
    # Unlike the safetensors library, those releases sorted all keys.
    is_native = "__metadata__" in header and json.dumps(header) == json.dumps(header, sort_keys=True)
    summary_path, history_path = path.with_name("summary.json"), path.with_name("history.jsonl")
    if not is_native or not summary_path.exists():
        return
    summary = json.loads(summary_path.read_bytes())
    digest = hashlib.sha256(content[data_offset:]).hexdigest()
    if digest == summary["weights_digest"]:
        return
    records = map(json.loads, history_path.read_bytes().strip().splitlines() if history_path.exists() else [])
    best_digests = [record["weights_digest"] for record in records if record["step"] == summary["best_step"]]
    is_unknown = path.name == WEIGHT_FILE_NAMES["best"] and summary["best_step"] and not best_digests
    if digest not in best_digests and not is_unknown:
        raise ValueError(
            f"{path} does not belong to the summary.json beside it, and does not record its architecture; "
            "use its own run directory"
        )


def load_model(
    run_directory: str | os.PathLike[str],
    weights: Literal["final", "best"] = "final",
    encoder: torch.nn.Module | None = None,
) -> torch.nn.Module:
    """Returns the model of a run in evaluation mode. Every tensor must match its key and shape.

    A captured model needs ``encoder``, an instance of its class, which stays unchanged.
    """
    if weights not in WEIGHT_FILE_NAMES:
        raise ValueError(f"weights is {weights!r}, expected 'final' or 'best'")
    directory = Path(run_directory)
    path = directory / WEIGHT_FILE_NAMES[weights]
    description = json.loads((directory / "model.json").read_text(encoding="utf-8"))
    model: Any = build_model(description, encoder)
    model.load_state_dict(load_file(path), strict=True)
    with safe_open(path, framework="pt") as file:
        model.halograph_metadata = file.metadata() or {}
    if recorded := model.halograph_metadata.get("halograph_model"):
        check_description(path, json.loads(recorded), description)
    else:
        check_unrecorded_weights(path)
    register_replacements(model)
    result: torch.nn.Module = model.eval()
    return result


def save_weights(model: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Writes a file for `initial_weights`. A model from `load_model` keeps the metadata of its file."""
    require_local_path("path", path)
    # safetensors refuses tensors that share their memory, as those of a layer with two names do.
    tensors = {
        key: tensor.clone(memory_format=torch.contiguous_format) for key, tensor in model.state_dict().items()
    }
    save_file(tensors, path, metadata={"format": "pt", **getattr(model, "halograph_metadata", {})})
