"""Selects the predictions among the scores of a module that has more scores than targets."""

import operator
from collections.abc import Sequence
from typing import Any

import torch

from ..errors import UnsupportedModelError
from .interpreter import Interpreter
from .recording import Recording
from .verification import TOLERANCE

# The loss is examined at these scores and targets. Both offsets give a class index the same integer part.
CENTER, OFFSET = 1.5, 0.25


def find_central_columns(recording: Recording, score_count: int, target_count: int) -> list[int] | None:
    """Returns, for each target, the only score that the loss pulls equally from both sides, if there is one.

    That is the median among quantiles, or the mean beside a variance.
    """
    graph, program = recording.graph, recording.program
    entries = program["values"][: program["evaluation"]["losses"] + 1]
    tensors = [tensor.float() for tensor in recording.initial_tensors]

    def compute_gradients(first_target: int, offset: float) -> torch.Tensor:
        """Row i has that offset in the target first_target + i."""
        has_offset = torch.arange(graph.node_count)[:, None] + first_target == torch.arange(target_count)
        sample = graph.replace_tensors({"y": CENTER + offset * has_offset})
        scores = torch.full((graph.node_count, score_count), CENTER, requires_grad=True)
        interpreter = Interpreter(sample, tensors, recording.dropout_masks)
        losses = interpreter.evaluate_values(entries, {program["evaluation"]["scores"]: scores})[-1]
        return (
            torch.autograd.grad(losses.sum(), scores)[0] if losses.requires_grad else torch.zeros_like(scores)
        )

    above, below = (
        torch.cat([compute_gradients(first, offset) for first in range(0, target_count, graph.node_count)])[
            :target_count
        ]
        for offset in (OFFSET, -OFFSET)
    )
    is_central = (above < 0) & ((above + below).abs() <= TOLERANCE * below)
    return is_central.nonzero()[:, 1].tolist() if (is_central.sum(dim=1) == 1).all() else None


def select_predictions(recording: Recording, columns: Sequence[int] | None) -> dict[str, Any]:
    """Returns the program with `columns`, or else the central ones, as its prediction_columns."""
    program = recording.program
    score_count = program["values"][program["evaluation"]["scores"]][2]
    target_count = recording.graph.tensors["y"][0].numel() if "y" in recording.graph.tensors else 0
    if columns is None and 0 < target_count < score_count:
        columns = find_central_columns(recording, score_count, target_count)
    if columns is None:
        return program
    columns = [operator.index(column) for column in columns]
    if (
        not columns
        or len(columns) != target_count
        or not all(0 <= column < score_count for column in columns)
    ):
        raise UnsupportedModelError(
            f"prediction_columns is {columns}, expected a loss, and for each column of example_data.y an "
            f"index below {score_count}"
        )
    return program | {"prediction_columns": columns}
