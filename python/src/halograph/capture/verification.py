"""Compares a program with the module from which it was recorded."""

import torch
from torch import Tensor

from ..errors import UnsupportedModelError
from .interpreter import Interpreter
from .recording import Recording

OUTPUT_TOLERANCE = 1e-3
# Rounding can move a ReLU's input across 0, which changes a gradient on a small graph by up to this share.
GRADIENT_TOLERANCE = 0.02


def require_close(
    subject: str, actual: Tensor, expected: Tensor, tolerance: float, min_norm: float = 1e-6
) -> None:
    actual, expected = actual.detach().flatten().double(), expected.detach().flatten().double()
    if not expected.isfinite().all():
        raise UnsupportedModelError(
            f"in PyTorch, {subject} is not finite on a generated graph, which has isolated nodes, duplicate "
            "edges, self-loops and rows of example_data"
        )
    error = float(torch.dist(actual, expected)) / max(float(torch.linalg.vector_norm(expected)), min_norm)
    if not error <= tolerance:
        raise UnsupportedModelError(
            f"{subject} of the captured program has a relative error of {error:.2g}, expected at most "
            f"{tolerance}; the module may have a custom autograd.Function or a gradient hook, or compute "
            "outside PyTorch"
        )


def compute_gradients(output: Tensor, direction: Tensor, tensors: list[Tensor]) -> tuple[Tensor, ...]:
    if not output.requires_grad:
        return tuple(map(torch.zeros_like, tensors))
    return torch.autograd.grad(output.flatten(), tensors, direction, materialize_grads=True)


def verify_recording(recording: Recording) -> None:
    """Raises UnsupportedModelError unless the outputs, the updated buffers and the gradients agree."""
    program = recording.program
    tensors = [tensor.float().requires_grad_() for tensor in recording.initial_tensors]
    values = Interpreter(recording.graph, tensors, recording.dropout_masks).evaluate_values(program["values"])
    for (mode, name), output in recording.outputs.items():
        require_close(
            f"the tensor of {name} in {mode} mode", values[program[mode][name]], output, OUTPUT_TOLERANCE
        )
    for entry, initial, final in zip(program["tensors"], tensors, recording.final_tensors, strict=True):
        if "alias_of" not in entry:
            actual = values[entry["update"]] if "update" in entry else initial
            require_close(f"{entry['key']} after a step", actual, final, OUTPUT_TOLERANCE)

    name = "losses" if "losses" in program["training"] else "scores"
    output = recording.outputs["training", name]
    if not output.requires_grad:
        raise UnsupportedModelError(f"the {name} depend on no trainable parameter")
    indices = [index for index, entry in enumerate(program["tensors"]) if "trainable" in entry]
    direction = torch.randn(output.numel())
    expected_gradients = compute_gradients(
        output, direction, [recording.final_tensors[index] for index in indices]
    )
    gradients = compute_gradients(
        values[program["training"][name]], direction, [tensors[index] for index in indices]
    )
    # The gradient of a bias before a batch normalization consists of rounding errors.
    min_norm = 1e-3 * max(
        1e-6, *(float(torch.linalg.vector_norm(gradient)) for gradient in expected_gradients)
    )
    for index, actual, expected in zip(indices, gradients, expected_gradients, strict=True):
        subject = f"the gradient of {program['tensors'][index]['key']}"
        require_close(subject, actual, expected, GRADIENT_TOLERANCE, min_norm)
