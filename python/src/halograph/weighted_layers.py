"""The edge weights of the built-in layers, for which PyTorch Geometric's classes have no argument."""

from typing import Any

from torch import Tensor
from torch_geometric.utils import scatter


def sum_weighted_neighbors(x: Tensor, edge_index: Tensor, edge_weight: Tensor, node_count: int) -> Tensor:
    """Returns, for each destination, the sum of edge_weight * x[source] over its in-edges."""
    sums: Tensor = scatter(x[edge_index[0]] * edge_weight[:, None], edge_index[1], dim_size=node_count)
    return sums


def apply_weighted_sage(
    conv: Any, x: tuple[Tensor, Tensor], edge_index: Tensor, edge_weight: Tensor
) -> Tensor:
    """`x` has the rows of the sources and of the destinations."""
    node_count = len(x[1])
    # Relative to their node's largest, weights of any magnitude neither overflow nor underflow.
    maxima = scatter(edge_weight.abs(), edge_index[1], dim_size=node_count, reduce="max")
    edge_weight = edge_weight / maxima.where(maxima > 0, 1)[edge_index[1]]
    degrees = scatter(edge_weight.abs(), edge_index[1], dim_size=node_count)
    sums = sum_weighted_neighbors(x[0], edge_index, edge_weight, node_count)
    output: Tensor = conv.lin_l(sums / degrees.where(degrees > 0, 1)[:, None]) + conv.lin_r(x[1])
    return output
