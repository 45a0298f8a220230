"""Evaluates a program on a whole graph in PyTorch, which also gives its gradients."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from .program import INFINITY, get_kind
from .sample_graph import SampleGraph

# The arguments are the inputs, then the attributes.
ROW_FUNCTIONS: dict[str, Callable[..., Tensor]] = {
    "stop_gradient": Tensor.detach,
    "add": torch.add,
    "subtract": torch.subtract,
    "multiply": torch.multiply,
    "divide": torch.divide,
    "maximum": torch.maximum,
    "greater": lambda left, right: (left > right).type_as(left),
    "equal": lambda left, right: (left == right).type_as(left),
    "select": lambda condition, left, right: torch.where(condition != 0, left, right),
    "exp": torch.exp,
    "log": torch.log,
    "sqrt": torch.sqrt,
    "power": torch.pow,
    "sin": torch.sin,
    "cos": torch.cos,
    "sigmoid": torch.sigmoid,
    "tanh": torch.tanh,
    "leaky_relu": functional.leaky_relu,
    "gelu": functional.gelu,
    "truncate": lambda rows: rows.detach().trunc(),
    # PyTorch has run on the same rows, and a job does these checks.
    "check_index": lambda rows, *_: rows,
    "check_integer": lambda rows, _: rows,
    "normalize": lambda rows: functional.layer_norm(rows, rows.shape[1:]),
    "concatenate": lambda *parts: torch.cat(parts, dim=1),
    "linear": lambda rows, weight: functional.linear(rows, weight.reshape(-1, rows.shape[1])),
    "sum_rows": lambda rows: rows.sum(dim=0, keepdim=True),
    "sum_windows": lambda rows: rows,  # The batch has one window.
    "sum_outer_products": lambda left, right: (left.t() @ right).reshape(1, -1),
}
# The attribute of `Data` that each input operator reads.
INPUT_NAMES = {
    "features": "x",
    "node_embeddings": "node_embeddings",
    "labels": "y",
    "sample_weights": "sample_weight",
    "edge_features": "edge_attr",
    "edge_weights": "edge_weight",
    "series": "series",
    "series_mask": "series_mask",
    "time_features": "time_features",
}


def list_columns(layout: Sequence[int]) -> Tensor:
    columns = torch.tensor(layout[0])
    for size, stride in zip(layout[1::2], layout[2::2], strict=True):
        columns = columns.unsqueeze(-1) + stride * torch.arange(size)
    return columns.flatten()


def look_up_entries(index: Tensor, table: Tensor, width: int) -> Tensor:
    entries = table.reshape(-1, width // index.shape[1])
    is_valid = (index >= -len(entries)) & (index < len(entries))
    return torch.where(is_valid[..., None], entries[torch.where(is_valid, index, 0).long()], 0).flatten(1)


def reduce_by_index(operator: str, rows: Tensor, index: Tensor, row_count: int) -> Tensor:
    identity, reduction = (0, "sum") if operator.startswith("sum") else (-math.inf, "amax")
    initial = rows.new_full((row_count, rows.shape[1]), identity)
    return initial.scatter_reduce(0, index.unsqueeze(1).expand_as(rows), rows, reduction)


class Interpreter:
    """Every node is a training node. `dropout_masks` are those of a SymbolicContext on `graph`."""

    def __init__(
        self, graph: SampleGraph, tensors: Sequence[Tensor], dropout_masks: Sequence[tuple[str, Tensor]]
    ) -> None:
        self._graph = graph
        self._row_counts = graph.count_rows()
        self._tensors = tensors
        self._dropout_masks = dropout_masks

    def evaluate_values(
        self, entries: Sequence[Sequence[Any]], given_values: Mapping[int, Tensor] | None = None
    ) -> list[Tensor]:
        """Returns a matrix for each of a program's `values`. `given_values` replace some, by index."""
        results: list[Tensor] = []
        for operator, domain, width, indices, *rest in entries:
            inputs, attributes = [results[index] for index in indices], rest[0] if rest else []
            if given_values and len(results) in given_values:
                results.append(given_values[len(results)])
            elif operator in ROW_FUNCTIONS:
                results.append(ROW_FUNCTIONS[operator](*inputs, *attributes))
            elif operator == "lookup":
                results.append(look_up_entries(inputs[0], inputs[1], width))
            elif inputs:
                results.append(
                    self._transform_rows(operator, domain, inputs[0], entries[indices[0]][1], attributes)
                )
            else:
                results.append(self._read_input(operator, domain, attributes).expand(-1, width))
        return results

    def _read_input(self, operator: str, domain: str, attributes: Sequence[Any]) -> Tensor:
        if operator == "tensor":
            return self._tensors[int(attributes[0])].reshape(1, -1)
        if operator == "constant":
            return torch.tensor(
                [[number * math.inf if abs(number) == INFINITY else number for number in attributes]]
            )
        if operator == "training_shares":
            return torch.ones(self._graph.node_count, 1)
        rows = self._graph.get_tensor(INPUT_NAMES[operator], domain)
        rows = rows[None] if domain == "global" else rows
        rows = rows.reshape(len(rows), rows.shape[1:].numel()).to(torch.get_default_dtype())
        return rows if get_kind(domain) in ("node", "global") else rows[self._graph.select_edges(domain)]

    def _transform_rows(
        self, operator: str, domain: str, rows: Tensor, input_domain: str, attributes: Sequence[Any]
    ) -> Tensor:
        graph = self._graph
        if operator == "broadcast":
            return rows.expand(self._row_counts[domain], -1)
        if operator == "view":
            return rows[:, list_columns(attributes)]
        if operator in ("sum_columns", "max_columns"):
            columns = list_columns(attributes)
            return reduce_by_index(operator, rows.t(), columns, int(columns.max()) + 1).t()
        if operator == "dropout":
            mask_domain, mask = self._dropout_masks[int(attributes[1])]
            return (
                rows
                * (mask if mask_domain == domain else mask[graph.select_edges(domain)])
                / (1 - float(attributes[0]))
            )
        edges = domain if operator == "gather" else input_domain
        endpoints = graph.get_tensor("edge_index", edges)[attributes[0]][graph.select_edges(edges)]
        if operator == "gather":
            return rows[endpoints]
        return reduce_by_index(operator, rows, endpoints, self._row_counts[domain])
