"""Captures a module on two graphs, verifies the program and writes the model's directory."""

import copy
import inspect
import itertools
import json
import traceback
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

from ..errors import InputError, UnsupportedModelError
from .recording import LossFunction, Recorder, Recording, select_arguments
from .sample_graph import SampleGraph, generate_sample_graphs
from .tracer import describe_location
from .verification import verify_recording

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


def require_loss_signature(loss: LossFunction) -> None:
    try:
        inspect.signature(loss).bind("scores", "labels")
    except TypeError as error:
        raise UnsupportedModelError(
            f"loss must accept just scores and labels, because datasets have no sample weights: {error}"
        ) from None


def record_on_graph(module: torch.nn.Module, loss: LossFunction | None, graph: SampleGraph) -> Recording:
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


def capture_model(module: torch.nn.Module, example_data: Any, loss: LossFunction | None) -> str:
    """Returns the text of the verified program."""
    for name in ["x", "y"] if loss is not None else ["x"]:
        if getattr(example_data, name, None) is None:
            raise UnsupportedModelError(
                f"example_data has no attribute {name}, expected a Data object with it"
            )
    if loss is not None:
        require_loss_signature(loss)
    initialize_lazy_tensors(module, example_data)
    widths = set(example_data.x.shape[1:])
    for key, tensor in module.state_dict().items():
        if not isinstance(tensor, torch.Tensor) or tensor.numel() == 0:
            raise UnsupportedModelError(f"the state_dict entry {key} is not a tensor with elements")
        widths.update(tensor.shape)
    # One copy runs on both graphs, which reveals what it keeps from the first.
    traced_module = copy.deepcopy(module).cpu().float()
    with torch.random.fork_rng(devices=[]), torch.enable_grad():
        torch.default_generator.manual_seed(0)
        graphs = generate_sample_graphs(example_data, widths, has_labels=loss is not None)
        first, second = (record_on_graph(traced_module, loss, next(graphs)) for _ in range(2))
        require_equal_programs(first.program, second.program)
        verify_recording(second)
    text = json.dumps(second.program, separators=(",", ":"))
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
