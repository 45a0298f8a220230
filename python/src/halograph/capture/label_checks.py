"""Finds what a multilabel job must know about a program: how its loss treats NaN, and its scores' range."""

import math
from typing import Any

import torch
from torch import Tensor

from ..errors import UnsupportedModelError
from .interpreter import Interpreter
from .recording import Recording
from .verification import TOLERANCE

# Of the random parameters with which the range of the scores is sampled. Each draw is also negated.
PARAMETER_DEVIATIONS = (0.1, 1, 3)
# A score this close to 0 or 1 may be beyond it only by rounding.
RANGE_TOLERANCE = 1e-6


def list_label_constants(entries: list[list[Any]], *operators: str) -> set[float]:
    """Returns the constants that one of `operators` combines with a function of the labels alone."""
    sources: list[set[str]] = []
    constants: set[float] = set()
    for name, _, _, inputs, *_ in entries:
        sources.append(
            set().union(*(sources[index] for index in inputs)) if inputs else {name} - {"constant"}
        )
        if name in operators and sources[-1] == {"labels"}:
            constants.update(*(entries[index][4] for index in inputs if entries[index][0] == "constant"))
    return {constant for constant in constants if abs(constant) < torch.finfo(torch.float32).max}


def verify_missing_labels(recording: Recording) -> None:
    """In a multilabel job, a missing label is NaN. A loss that masks another marker must also mask that."""
    graph, program = recording.graph, recording.program
    labels = graph.tensors.get("y")
    if labels is None or labels.dim() < 2 or labels[0].numel() == 1:
        return
    labels = labels.flatten(1).to(torch.get_default_dtype())
    is_binary = (labels == 0) | (labels == 1)
    example_markers = set(labels[~is_binary & ~labels.isnan()].tolist())
    # Several other values are the targets of a regression, unless all are markers such as -1 and -100.
    has_negative_markers = all(marker < 0 and marker.is_integer() for marker in example_markers)
    if len(example_markers) > 1 and not (has_negative_markers and (labels == 1).any()):
        return
    entries = program["values"][: program["evaluation"]["losses"] + 1]
    tensors = [tensor.to(labels.dtype) for tensor in recording.initial_tensors]
    scores = (
        recording.outputs["evaluation", "scores"]
        .detach()
        .reshape(len(labels), -1)
        .to(labels.dtype)
        .requires_grad_()
    )
    # Every row lacks one label, and keeps the others.
    is_missing = torch.arange(len(labels))[:, None] % labels.shape[1] == torch.arange(labels.shape[1])

    def compute_losses(marker: float) -> tuple[Tensor, bool]:
        """Also returns whether the scores of the missing labels have no gradient."""
        targets = torch.where(is_binary, labels, 0).masked_fill(is_missing, marker)
        sample = graph.replace_tensors({"y": targets})
        interpreter = Interpreter(sample, tensors, recording.dropout_masks)
        losses = interpreter.evaluate_values(entries, {program["evaluation"]["scores"]: scores})[-1]
        if not losses.requires_grad or scores.shape != labels.shape:
            return losses.detach(), False
        return losses.detach(), not torch.autograd.grad(losses.sum(), scores)[0][is_missing].any()

    def are_equal(first: Tensor, second: Tensor) -> bool:
        return torch.allclose(first, second, rtol=TOLERANCE)

    job_losses, is_masked_in_job = compute_losses(math.nan)
    if is_masked_in_job or not job_losses.isfinite().all():
        return
    label_losses = [compute_losses(label)[0] for label in (0, 1)]
    is_label_in_job = any(are_equal(job_losses, losses) for losses in label_losses)
    special_values = list_label_constants(entries, "equal")
    markers = example_markers | special_values
    for constant in list_label_constants(entries, "greater", "add", "subtract"):
        markers |= {constant - 1, constant, constant + 1, -constant}
    for marker in sorted(marker for marker in markers if not 0 <= marker <= 1):
        losses, is_masked = compute_losses(marker)
        is_distinct = marker in example_markers or not any(are_equal(losses, other) for other in label_losses)
        if not are_equal(losses, job_losses) and (
            is_masked or marker in special_values or (is_label_in_job and is_distinct)
        ):
            raise UnsupportedModelError(
                f"the loss treats the label {marker:g} as missing, but a multilabel job has NaN there, which "
                "the loss would train on; compute with torch.where(labels >= 0, labels, 0), and multiply by "
                "labels >= 0"
            )


@torch.no_grad()
def has_probability_scores(recording: Recording) -> bool:
    """Whether the scores are positive or within [0, 1] for all sampled parameters, unlike logits or a ReLU's.

    The default dtype must be float64, in which a positive score does not underflow as early.
    """
    program, generator = recording.program, torch.Generator().manual_seed(0)
    entries = program["values"][: program["evaluation"]["scores"] + 1]
    is_trainable = ["trainable" in entry for entry in program["tensors"]]
    initial_tensors = [tensor.double() for tensor in recording.initial_tensors]

    def sample_scores(tensors: list[Tensor]) -> Tensor:
        scores = Interpreter(recording.graph, tensors, recording.dropout_masks).evaluate_values(entries)[-1]
        scores = scores[:, program.get("prediction_columns", slice(None))]
        return scores[scores.isfinite()]

    samples = [sample_scores(initial_tensors)]
    for deviation in PARAMETER_DEVIATIONS:
        draws = [torch.randn(tensor.shape, generator=generator) for tensor in initial_tensors]
        for factor in (deviation, -deviation):
            if (samples[-1] < -RANGE_TOLERANCE).any():
                return False
            triples = zip(initial_tensors, draws, is_trainable, strict=True)
            samples.append(
                sample_scores([factor * draw if varies else tensor for tensor, draw, varies in triples])
            )
    scores = torch.cat(samples)
    # The zeros of a ReLU lie beside ordinary scores, whereas an underflow lies beside tiny ones.
    has_rectified_scores = (scores == 0).any() and not ((scores > 0) & (scores < RANGE_TOLERANCE**4)).any()
    return bool(
        scores.min() >= -RANGE_TOLERANCE and (scores.max() <= 1 + RANGE_TOLERANCE or not has_rectified_scores)
    )
