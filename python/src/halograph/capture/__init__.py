"""Captures a PyTorch Geometric module as a program. Its submodules need the extra `torch`."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from ..graph_schema import Target
from ..options import StrPath, require_local_path

if TYPE_CHECKING:
    import torch


def export_model(
    module: "torch.nn.Module",
    example_data: Any,
    output_directory: StrPath,
    loss: "Callable[..., torch.Tensor] | None" = None,
    *,
    prediction_columns: Sequence[int] | None = None,
    target: Target | None = None,
) -> Path:
    """Writes the computation and the present weights of `module`, for the job setting `model`.

    The parameters of `module.forward` select `x`, `edge_index`, `edge_weight`, `edge_attr`, `series`,
    `series_mask`, `time_features` and `node_embeddings` of the `Data` object `example_data`. A job trains the
    last, so only their width matters. `loss(scores, labels)` or `loss(scores, labels, sample_weights)`
    returns one value per row. If there are more scores than targets, `prediction_columns` has the score that
    predicts each target, by default its median or mean. Raises UnsupportedModelError unless the program has
    the module's outputs and gradients on a generated graph. Needs the extra `torch`.

    For a `HeteroData`, the parameters select dictionaries such as `x_dict` and `edge_index_dict`. `target` is
    the node type or the relation to predict, by default the one with labels.
    """
    require_local_path("output_directory", output_directory)
    from .export import capture_model, write_model

    return write_model(
        capture_model(module, example_data, loss, prediction_columns, target), module, Path(output_directory)
    )
