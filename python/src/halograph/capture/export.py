"""Captures a module on two graphs, verifies the program and writes the model's directory."""

import contextlib
import copy
import inspect
import itertools
import json
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch.utils._pytree import tree_leaves

from ..errors import InputError, UnsupportedModelError
from .module_checks import read_random_state, require_equal_attributes, require_plain_tensors
from .recording import LossFunction, Recorder, Recording, select_arguments
from .sample_graph import SampleGraph, generate_sample_graphs, select_example_subgraph
from .tracer import describe_location
from .verification import verify_evaluation, verify_recording

MAX_PROGRAM_BYTES = 128 << 10


def initialize_lazy_tensors(module: torch.nn.Module, example_data: Any) -> None:
    if any(map(torch.nn.parameter.is_lazy, itertools.chain(module.parameters(), module.buffers()))):
        names = ("x", "edge_index", "edge_weight", "edge_attr")
        inputs = {name: tensor for name in names if (tensor := getattr(example_data, name, None)) is not None}
        modes = {submodule: submodule.training for submodule in module.modules()}
        with torch.no_grad():
            module.eval()(**select_arguments(module, inputs))
        for submodule, is_training in modes.items():
            submodule.training = is_training


def adapt_loss(loss: LossFunction, example_data: Any) -> LossFunction:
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
        if getattr(example_data, "sample_weight", None) is not None or not accepts_arguments(2):
            return lambda scores, labels, weights, name=name: loss(scores, labels, **{name: weights})
    if accepts_arguments(2):
        return lambda scores, labels, _: loss(scores, labels)
    if accepts_arguments(3):
        return loss
    raise UnsupportedModelError(
        f"loss has the parameters {signature}, expected scores, labels and optionally sample weights"
    )


@torch.no_grad()
def perturb_parameters(module: torch.nn.Module) -> None:
    """A gate that starts near 0 would hide all that it multiplies. Other parameters keep their signs."""
    for parameter in module.parameters():
        if parameter.requires_grad and parameter.abs().max() < 0.01:
            parameter.uniform_(0.05, 0.2)
        elif parameter.requires_grad:
            parameter.mul_(torch.empty_like(parameter).uniform_(0.9, 1))


def record_on_graph(module: torch.nn.Module, loss: LossFunction | None, graph: SampleGraph) -> Recording:
    perturb_parameters(module)
    try:
        return Recorder(module, loss, graph).record_program()
    except UnsupportedModelError:
        raise
    except Exception as error:
        raise UnsupportedModelError(
            f"the module fails on a generated graph of {graph.node_count} nodes. It must run on any graph, "
            "so it can have neither a cached graph (cached=True) nor a parameter per node. "
            f"{type(error).__name__}: {error}{describe_location(traceback.extract_tb(error.__traceback__))}"
        ) from error


def require_equal_programs(first: dict[str, Any], second: dict[str, Any]) -> None:
    if first != second:
        pairs = itertools.zip_longest(first["values"], second["values"])
        difference = next((f": {left} became {right}" for left, right in pairs if left != right), "")
        raise UnsupportedModelError(
            "the module computes differently on a second graph, so its Python code depends on the graph's "
            f"size, on random numbers or on state outside its state_dict{difference:.300}"
        )


@contextlib.contextmanager
def use_default_dtype(dtype: torch.dtype) -> Iterator[None]:
    previous_dtype = torch.get_default_dtype()
    torch.set_default_dtype(dtype)
    try:
        yield
    finally:
        torch.set_default_dtype(previous_dtype)


def copy_module(module: torch.nn.Module) -> torch.nn.Module:
    """deepcopy alone refuses the computed tensors that a module keeps, such as a pruned weight."""
    attributes = tree_leaves([vars(submodule) for submodule in module.modules()])
    copies = {
        id(value): value.detach().clone()
        for value in attributes
        if isinstance(value, torch.Tensor) and not value.is_leaf
    }
    return copy.deepcopy(module, copies).to("cpu", torch.get_default_dtype())


def record_twice(
    module: torch.nn.Module, example_data: Any, loss: LossFunction | None, widths: set[int]
) -> Recording:
    """One copy of `module` runs on two graphs, which reveals what it keeps from the first."""
    traced_module, random_state = copy_module(module), read_random_state()
    with torch.random.fork_rng(devices=[]):
        torch.default_generator.manual_seed(0)
        graphs = generate_sample_graphs(example_data, widths, has_labels=loss is not None)
        first, second = (record_on_graph(traced_module, loss, next(graphs)) for _ in range(2))
    if read_random_state() != random_state:
        raise UnsupportedModelError(
            "forward draws from random or numpy.random, but only dropout may be random"
        )
    require_equal_attributes(module, traced_module)
    require_equal_programs(first.program, second.program)
    return second


def verify_program(module: torch.nn.Module, example_data: Any, recording: Recording) -> None:
    verify_recording(recording)
    verify_evaluation(copy_module(module), recording.program, select_example_subgraph(example_data))


@torch.enable_grad()
@use_default_dtype(torch.float32)
def capture_model(module: torch.nn.Module, example_data: Any, loss: LossFunction | None) -> str:
    """Returns the text of the verified program."""
    for name in ["x", "edge_index", *([] if loss is None else ["y"])]:
        if getattr(example_data, name, None) is None:
            raise UnsupportedModelError(
                f"example_data has no attribute {name}, expected a Data object with it"
            )
    if loss is not None:
        loss = adapt_loss(loss, example_data)
    initialize_lazy_tensors(module, example_data)
    require_plain_tensors(module)
    widths = set(example_data.x.shape[1:]).union(*(tensor.shape for tensor in module.state_dict().values()))
    recording = record_twice(module, example_data, loss, widths)
    try:
        verify_program(module, example_data, recording)
    except UnsupportedModelError as error:
        # A deep model can amplify rounding errors beyond any useful tolerance. This second check does not
        # replace the first, because a module may require float32, or derive constants from its type.
        with use_default_dtype(torch.float64):
            try:
                verify_program(module, example_data, record_twice(module, example_data, loss, widths))
            except UnsupportedModelError:
                raise error from None
    text = json.dumps(recording.program, separators=(",", ":"))
    if len(text) > MAX_PROGRAM_BYTES:
        raise UnsupportedModelError(
            f"the program has {len(text)} bytes, expected at most {MAX_PROGRAM_BYTES}; use fewer layers"
        )
    return text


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
