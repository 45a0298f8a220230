"""Converts a loaded model's inputs and outputs between the user's units and those of its job."""

from collections.abc import Mapping
from typing import TypeAlias

import torch
from torch import Tensor

# Each entry is [begin, end, offset, scale], optionally followed by a limit for the result.
Scalings: TypeAlias = list[list[float]]
Standardization: TypeAlias = Mapping[str, Scalings]
NO_STANDARDIZATION: Standardization = {"features": [], "targets": []}


def standardize_columns(values: Tensor, scalings: Scalings) -> Tensor:
    result = values.clone() if scalings else values
    for entry in scalings:
        begin, end = int(entry[0]), int(entry[1])
        columns = (values[:, begin:end].double() - entry[2]) / entry[3]
        result[:, begin:end] = columns.clamp(-entry[4], entry[4]) if len(entry) > 4 else columns
    return result


def standardize_edge_attr(edge_attr: Tensor, dtype: torch.dtype, standardization: Standardization) -> Tensor:
    columns = edge_attr[:, None] if edge_attr.ndim == 1 else edge_attr
    return standardize_columns(columns.to(dtype), standardization.get("edge_features", []))


def restore_units(values: Tensor, scalings: Scalings) -> Tensor:
    result = values.clone() if scalings else values
    for entry in scalings:
        begin, end = int(entry[0]), int(entry[1])
        result[:, begin:end] = values[:, begin:end].double() * entry[3] + entry[2]
    return result


def standardize_input(scalings: Scalings, values: Tensor) -> Tensor:
    columns = values[:, None] if values.ndim == 1 else values.flatten(1)
    return standardize_columns(columns if columns.is_floating_point() else columns.float(), scalings).reshape(
        values.shape
    )


def replace_missing_values(replacements: list[float], values: Tensor) -> Tensor:
    """`replacements` are those of the first columns."""
    if values.layout != torch.strided or not values.is_floating_point():
        return values
    # A branch on the values would prevent export_model, torch.export and vmap.
    columns = values[:, None] if values.ndim == 1 else values.flatten(1)
    count = min(len(replacements), columns.shape[1])
    row = torch.tensor(replacements[:count], dtype=values.dtype, device=values.device)
    result = torch.where(columns[:, :count].isnan(), row, columns[:, :count])
    if count < columns.shape[1]:
        result = torch.cat([result, columns[:, count:]], dim=1)
    return result.reshape(values.shape)


def restore_output_units(scalings: Scalings, scores: Tensor) -> Tensor:
    return restore_units(scores.reshape(len(scores), -1), scalings).reshape(scores.shape)
