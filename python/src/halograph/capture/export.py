"""Captures a module on two graphs, verifies the program and writes the model's directory."""

import contextlib
import inspect
import itertools
import json
import traceback
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch.nn.attention import SDPBackend, sdpa_kernel
from torch_geometric.data import HeteroData

from ..errors import InputError, UnsupportedModelError
from ..graph_schema import Target
from .label_checks import has_probability_scores, verify_missing_labels
from .module_checks import require_plain_tensors
from .prediction_columns import select_predictions
from .python_state import PythonState
from .recording import LossFunction, Recorder, Recording, Subject
from .repetition import compress_values
from .sample_graph import Example, SampleGraph, UnsupportedDataAttribute
from .size_branches import find_size_expressions, require_size_independence
from .source_location import describe_location
from .symbolic_sizes import SizeObserver
from .typed_graph import TypedExample
from .verification import (
    require_standard_gradients,
    verify_evaluation,
    verify_recording,
)

MAX_PROGRAM_BYTES = 128 << 10
# These bound the part of the example on which the program is verified, and all its values there.
MAX_EXAMPLE_ROW_COUNT = 20_000
MAX_EXAMPLE_ELEMENT_COUNT = 1 << 28


def initialize_lazy_tensors(module: torch.nn.Module, example: Example) -> None:
    if any(map(torch.nn.parameter.is_lazy, itertools.chain(module.parameters(), module.buffers()))):
        graph = example.select_subgraph(MAX_EXAMPLE_ROW_COUNT)
        modes = {submodule: submodule.training for submodule in module.modules()}
        with torch.no_grad():
            module.eval()(**graph.select_arguments(module, graph.tensors))
        for submodule, is_training in modes.items():
            submodule.training = is_training


def adapt_loss(loss: LossFunction, example: Example) -> LossFunction:
    """Returns a function of the scores, the labels and the sample weights, which `loss` need not accept."""
    signature = inspect.signature(loss.forward if isinstance(loss, torch.nn.Module) else loss)

    def accepts_arguments(count: int) -> bool:
        try:
            signature.bind(*range(count))
        except TypeError:
            return False
        return True

    # Another optional parameter, such as `weight` of cross_entropy, has another meaning.
    for name in signature.parameters.keys() & {"sample_weight", "sample_weights"}:
        if example.has_sample_weights() or not accepts_arguments(2):
            return lambda scores, labels, weights, name=name: loss(scores, labels, **{name: weights})
    if accepts_arguments(2):
        return lambda scores, labels, _: loss(scores, labels)
    if accepts_arguments(3):
        return loss
    raise UnsupportedModelError(
        f"loss has the parameters {signature}, expected scores, labels and optionally sample weights"
    )


def find_training_modes(module: torch.nn.Module, loss: LossFunction | None) -> dict[torch.nn.Module, bool]:
    """Maps the submodules of `module`, and of a loss that is a module, to their mode in a training step."""
    owner = getattr(loss, "func", loss)
    roots = [getattr(owner, "__self__", owner), module]
    # A submodule in evaluation mode is frozen, such as a batch normalization with fixed statistics.
    return {
        submodule: submodule.training or not root.training
        for root in roots
        if isinstance(root, torch.nn.Module)
        for submodule in root.modules()
    }


@torch.no_grad()
def perturb_parameters(module: torch.nn.Module) -> None:
    """A gate that starts near 0 would hide all that it multiplies. Other parameters keep their signs."""
    for parameter in module.parameters():
        if parameter.requires_grad and parameter.abs().max() < 0.01:
            parameter.data.uniform_(0.05, 0.2)
        elif parameter.requires_grad:
            parameter.data.mul_(torch.empty_like(parameter).uniform_(0.9, 1))


def record_on_graph(
    subject: Subject, graph: SampleGraph, size_observer: SizeObserver | None = None
) -> Recording:
    try:
        return Recorder(subject, graph, size_observer).record_program()
    except UnsupportedModelError:
        raise
    except Exception as error:
        location = describe_location(traceback.extract_tb(error.__traceback__))
        if UnsupportedDataAttribute.__name__ in str(error):
            raise UnsupportedModelError(
                f"forward reads one of the attributes {', '.join(sorted(graph.other_names))} of data, but a "
                f"job does not pass to it; make it columns of x or edge_attr:{location}"
            ) from error
        raise UnsupportedModelError(
            f"the module fails on a generated graph of {graph.node_count} nodes. It must "
            "run on any graph, so it can have neither a cached graph (cached=True) nor a parameter per node "
            "other than the input node_embeddings. "
            f"{type(error).__name__}: {error}{location}"
        ) from error


def require_equal_programs(first: dict[str, Any], second: dict[str, Any], node_count: int) -> None:
    if first != second:
        pairs = itertools.zip_longest(first["values"], second["values"])
        difference = next((f": {left} became {right}" for left, right in pairs if left != right), "")
        raise UnsupportedModelError(
            f"the module computes differently on a second graph, of {node_count} nodes, so its Python code "
            "depends on the graph's size, on random numbers or on state outside its "
            f"state_dict{difference:.300}"
        )


@contextlib.contextmanager
def use_default_dtype(dtype: torch.dtype) -> Iterator[None]:
    previous_dtype = torch.get_default_dtype()
    torch.set_default_dtype(dtype)
    try:
        yield
    finally:
        torch.set_default_dtype(previous_dtype)


@contextlib.contextmanager
def disable_fused_layers() -> Iterator[None]:
    """Otherwise an LSTM and an attention are each one operator, with a backward pass of its own."""
    backend: Any = torch.backends.mkldnn
    was_enabled, backend.enabled = backend.enabled, False
    try:
        with sdpa_kernel(SDPBackend.MATH):
            yield
    finally:
        backend.enabled = was_enabled


def record_repeatedly(subject: Subject, example: Example, widths: set[int]) -> Recording:
    """The second graph reveals what the module keeps from the first."""
    torch.default_generator.manual_seed(0)
    graphs = example.generate_graphs(widths, has_labels=subject.loss is not None)
    perturb_parameters(subject.module)
    first_graph = next(graphs)
    program = record_on_graph(subject, first_graph).program
    perturb_parameters(subject.module)
    graph = next(graphs)

    def trace_symbolically(observer: SizeObserver) -> dict[str, Any]:
        return record_on_graph(subject, graph, observer).program

    if record_on_graph(subject, graph).program != program:
        # The module may compute a number from the graph's size, which the program must then compute too.
        subject.size_expressions = find_size_expressions(trace_symbolically)
        program = record_on_graph(subject, first_graph).program if subject.size_expressions else program
        require_equal_programs(program, record_on_graph(subject, graph).program, graph.node_count)
    require_size_independence(program, trace_symbolically)
    return record_on_graph(subject, graph)


def verify_program(module: torch.nn.Module, example: Example, recording: Recording) -> None:
    verify_recording(recording)
    width = sum(entry[2] for entry in recording.program["values"] if entry[1] != "global")
    row_count = min(
        MAX_EXAMPLE_ROW_COUNT, max(MAX_EXAMPLE_ELEMENT_COUNT // width, recording.graph.node_count)
    )
    verify_evaluation(module, recording.program, example.select_subgraph(row_count))


def record_verified_program(subject: Subject, example: Example, widths: set[int]) -> Recording:
    with subject.state.isolate_changes():
        recording = record_repeatedly(subject, example, widths)
        try:
            verify_program(subject.module, example, recording)
        except UnsupportedModelError as error:
            if recording.has_float64_values:
                raise UnsupportedModelError(
                    f"the module computes in float64, but a program computes in float32: {error}"
                ) from None
            # A deep model can amplify rounding errors beyond any useful tolerance. This second check does not
            # replace the first, because a module may require float32, or derive constants from its type.
            with use_default_dtype(torch.float64), subject.state.isolate_changes():
                try:
                    verify_program(subject.module, example, record_repeatedly(subject, example, widths))
                except UnsupportedModelError:
                    raise error from None
        require_standard_gradients(recording)
        verify_missing_labels(recording)
    return recording


def format_program(program: dict[str, Any]) -> str:
    text = json.dumps(program, separators=(",", ":"))
    if len(text) > MAX_PROGRAM_BYTES:
        text = json.dumps(program | {"values": compress_values(program["values"])}, separators=(",", ":"))
    if len(text) > MAX_PROGRAM_BYTES:
        raise UnsupportedModelError(
            f"the program has {len(text)} bytes, expected at most {MAX_PROGRAM_BYTES}; use fewer layers"
        )
    return text


@torch.enable_grad()
@use_default_dtype(torch.float32)
def capture_model(
    module: torch.nn.Module,
    example_data: Any,
    loss: LossFunction | None,
    prediction_columns: Sequence[int] | None,
    target: Target | None = None,
) -> str:
    """Returns the text of the verified program."""
    if isinstance(example_data, HeteroData):
        example: Example = TypedExample(example_data, target)
    elif target is None:
        example = Example(example_data)
    else:
        raise UnsupportedModelError(f"target is {target!r}, but example_data is no HeteroData")
    example.require_inputs(has_labels=loss is not None)
    adapted_loss = None if loss is None else adapt_loss(loss, example)
    initialize_lazy_tensors(module, example)
    require_plain_tensors(module)
    widths = example.list_widths()
    widths.update(*(tensor.shape for tensor in module.state_dict().values()))
    subject = Subject(module, adapted_loss, find_training_modes(module, loss), PythonState(module, loss))
    with disable_fused_layers():
        recording = record_verified_program(subject, example, widths)
    recording.program = select_predictions(recording, prediction_columns)
    with use_default_dtype(torch.float64):
        if has_probability_scores(recording):
            recording.program["has_probability_scores"] = True
    return format_program(recording.program)


def write_model(program: str, module: torch.nn.Module, output_directory: Path) -> Path:
    tensors = {
        key: tensor.to("cpu", torch.float32, copy=True).contiguous()
        for key, tensor in module.state_dict().items()
    }
    try:
        output_directory.mkdir(parents=True, exist_ok=True)
        # An interrupted export must not pair the earlier program with the new weights.
        (output_directory / "program.json").unlink(missing_ok=True)
        (output_directory / "initial.safetensors").write_bytes(safetensors.torch.save(tensors))
        (output_directory / "program.json").write_text(program, encoding="ascii")
    except OSError as error:
        raise InputError(f"cannot write the model to {output_directory}: {error}") from error
    return output_directory.absolute()
