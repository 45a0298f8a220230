"""Compares a program with the module from which it was recorded."""

import copy
from typing import Any

import torch
from torch import Tensor

from ..errors import UnsupportedModelError
from .interpreter import Interpreter
from .program import get_kind
from .recording import Recording
from .sample_graph import SampleGraph

TOLERANCE = 1e-3


def require_close(subject: str, actual: Tensor, expected: Tensor, min_norm: float = 1e-6) -> None:
    actual, expected = (tensor.detach().to_dense().flatten().double() for tensor in (actual, expected))
    if not expected.isfinite().all():
        raise UnsupportedModelError(
            f"in PyTorch, {subject} is not finite on a generated graph, which has isolated nodes, duplicate "
            "edges, self-loops and rows of example_data"
        )
    error = float(torch.dist(actual, expected)) / max(float(torch.linalg.vector_norm(expected)), min_norm)
    if not error <= TOLERANCE:
        raise UnsupportedModelError(
            f"{subject} of the captured program has a relative error of {error:.2g}, expected at most "
            f"{TOLERANCE}; the module may have a custom autograd.Function or a gradient hook, compute "
            "outside PyTorch, or depend on the graph's size or the order of its edges, as when it keeps "
            "one of a node's several self-loops"
        )


def compute_gradients(output: Tensor, direction: Tensor, tensors: list[Tensor]) -> tuple[Tensor, ...]:
    if not output.requires_grad:
        return tuple(map(torch.zeros_like, tensors))
    try:
        return torch.autograd.grad(output.flatten(), tensors, direction, materialize_grads=True)
    except RuntimeError as error:
        raise UnsupportedModelError(f"PyTorch cannot compute the module's gradients: {error}") from error


def verify_recording(recording: Recording) -> None:
    """Raises UnsupportedModelError unless the outputs, the updated buffers and the gradients agree."""
    program = recording.program
    tensors = [tensor.to(torch.get_default_dtype()).requires_grad_() for tensor in recording.initial_tensors]
    values = Interpreter(recording.graph, tensors, recording.dropout_masks).evaluate_values(program["values"])
    for (mode, name), output in recording.outputs.items():
        require_close(f"the tensor of {name} in {mode} mode", values[program[mode][name]], output)
    for entry, initial, final in zip(program["tensors"], tensors, recording.final_tensors, strict=True):
        if "alias_of" not in entry:
            actual = values[entry["update"]] if "update" in entry else initial
            require_close(f"{entry['key']} after a step", actual, final)

    names = ["losses"] if "losses" in program["training"] else list(recording.graph.list_score_domains())
    output = torch.cat([recording.outputs["training", name].flatten() for name in names])
    program_output = torch.cat([values[program["training"][name]].flatten() for name in names])
    if not output.requires_grad:
        raise UnsupportedModelError(f"the {names[-1]} depend on no trainable parameter")
    # By name, each trained tensor of the module and that of the program.
    trained = {
        entry["key"]: (final, initial)
        for entry, initial, final in zip(program["tensors"], tensors, recording.final_tensors, strict=True)
        if "trainable" in entry
    }
    for key, tensor in recording.graph.tensors.items():
        if get_kind(key) == "node_embeddings":
            trained[f"data.{key}"] = (tensor, tensor)
    direction = torch.randn(output.numel(), generator=torch.Generator().manual_seed(0))
    expected_gradients = compute_gradients(output, direction, [pair[0] for pair in trained.values()])
    gradients = compute_gradients(program_output, direction, [pair[1] for pair in trained.values()])
    # The gradient of a bias before a batch normalization consists of rounding errors.
    min_norm = 1e-3 * max(
        1e-6, *(float(torch.linalg.vector_norm(gradient.to_dense())) for gradient in expected_gradients)
    )
    for key, actual, expected in zip(trained, gradients, expected_gradients, strict=True):
        require_close(f"the gradient of {key}", actual, expected, min_norm)


def require_standard_gradients(recording: Recording) -> None:
    """A custom backward function may agree with the derivative only for the gradients that were compared."""
    pending, visited = [output.grad_fn for output in recording.outputs.values()], set()
    while pending:
        if (node := pending.pop()) is not None and node not in visited:
            visited.add(node)
            if isinstance(node, torch.autograd.function.BackwardCFunction):
                raise UnsupportedModelError(
                    f"cannot capture {node.name()}, the gradient of a custom autograd.Function"
                )
            pending += [function for function, _ in node.next_functions]


def verify_evaluation(module: torch.nn.Module, program: dict[str, Any], graph: SampleGraph) -> None:
    """Compares the scores on a graph that was not traced, unless they are random or not finite."""
    domains = graph.list_score_domains()
    entries = program["values"][: max(program["evaluation"][name] for name in domains) + 1]
    tensors = [tensor.to(torch.get_default_dtype()) for _, tensor in sorted(module.state_dict().items())]
    with torch.no_grad():
        output = module.eval()(**graph.select_arguments(module, copy.deepcopy(graph.tensors)))
        for name, domain in domains.items():
            expected = graph.select_scores(output, domain)
            if expected.isfinite().all() and all(entry[0] != "dropout" for entry in entries):
                labeled_graph = graph.replace_tensors(
                    dict.fromkeys(["y", "sample_weight"], torch.zeros(graph.node_count))
                )
                actual = Interpreter(labeled_graph, tensors, []).evaluate_values(entries)[
                    program["evaluation"][name]
                ]
                require_close(f"the tensor of {name} on example_data", actual, expected)
