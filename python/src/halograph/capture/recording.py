"""Traces a module and its loss on one graph, in evaluation mode and in training mode."""

import dataclasses
import math
from collections.abc import Callable
from typing import Any, TypeAlias

import sympy
import torch
from torch import Tensor

from ..errors import UnsupportedModelError
from ..input_hooks import format_class_name
from .interpreter import INPUT_NAMES
from .program import DESTINATION, SOURCE, Value
from .python_state import PythonState
from .sample_graph import SampleGraph
from .symbolic_sizes import SizeObserver
from .symbols import Symbol, SymbolicContext, make_references
from .tracer import FunctionMode, Tracer
from .typed_graph import replace_segment_products

FORMAT_VERSION = 2

LossFunction: TypeAlias = Callable[..., Tensor]


@dataclasses.dataclass
class Subject:
    """The user's own objects, and what all their traces share."""

    module: torch.nn.Module
    loss: LossFunction | None
    training_modes: dict[torch.nn.Module, bool]
    state: PythonState
    # By ID, the tensors that earlier passes computed.
    earlier_tensors: dict[int, Tensor] = dataclasses.field(default_factory=dict)
    # See SymbolicContext.
    size_expressions: list[sympy.Expr] = dataclasses.field(default_factory=list)

    def set_mode(self, is_training: bool) -> None:
        # An override of `train` may freeze further submodules, so parents come last.
        for submodule in reversed(self.training_modes):
            submodule.train(is_training)
        for submodule, is_trained in self.training_modes.items():
            submodule.training &= is_trained


@dataclasses.dataclass
class Recording:
    """A program, and what PyTorch computed while it was traced. The lists of tensors are in its order."""

    program: dict[str, Any]
    graph: SampleGraph
    dropout_masks: list[tuple[str, Tensor]]
    initial_tensors: list[Tensor]
    final_tensors: list[Tensor]
    # By the keys of the program, such as ("training", "scores").
    outputs: dict[tuple[str, str], Tensor]
    has_float64_values: bool


class Recorder:
    def __init__(self, subject: Subject, graph: SampleGraph, size_observer: SizeObserver | None) -> None:
        self._subject, self._module, self._loss, self._graph = subject, subject.module, subject.loss, graph
        self._context = SymbolicContext(graph, subject.size_expressions)
        self._builder = self._context.builder
        self._target_domain = graph.list_score_domains()["scores"]
        self._tracer = Tracer(self._context, subject.earlier_tensors)
        self._function_mode = FunctionMode(self._tracer, size_observer)
        self._outputs: dict[tuple[str, str], Tensor] = {}
        self._roots: dict[tuple[str, str], int] = {}
        self._tensor_values: dict[str, int] = {}
        self._has_float64_values = False

    def record_program(self) -> Recording:
        entries = self._bind_tensors()
        initial_tensors = [tensor.detach().clone() for tensor in self._get_tensors().values()]
        self._trace_module("evaluation")
        if updates := self._find_updates():
            raise UnsupportedModelError(f"forward changes {', '.join(updates)} in evaluation mode")
        self._find_embeddings()
        self._trace_module("training")
        updates = self._find_updates()

        values, positions = self._builder.format_values([*self._roots.values(), *updates.values()])
        for entry in entries:
            if entry["key"] in updates and "alias_of" not in entry:
                if "trainable" in entry:
                    raise UnsupportedModelError(f"forward changes the parameter {entry['key']}")
                entry["update"] = positions[updates[entry["key"]]]
        program: dict[str, Any] = {"version": FORMAT_VERSION, "class": format_class_name(self._module)}
        for (mode, name), index in self._roots.items():
            program.setdefault(mode, {})[name] = positions[index]
        program |= self._graph.describe_types() | {"tensors": entries, "values": values}
        final_tensors = list(self._get_tensors().values())
        return Recording(
            program,
            self._graph,
            self._context.dropout_masks,
            initial_tensors,
            final_tensors,
            self._outputs,
            self._has_float64_values,
        )

    def _get_tensors(self) -> dict[str, Tensor]:
        return dict(sorted(self._module.state_dict(keep_vars=True).items()))

    def _bind_tensors(self) -> list[dict[str, Any]]:
        entries = []
        first_indices: dict[int, int] = {}
        for index, (key, tensor) in enumerate(self._get_tensors().items()):
            entry: dict[str, Any] = {"key": key, "shape": list(tensor.shape)}
            first_index = first_indices.setdefault(id(tensor), index)
            if first_index != index:
                entry["alias_of"] = first_index
            elif tensor.requires_grad:
                entry["trainable"] = True
            entries.append(entry)
            value = self._builder.add_value(Value("tensor", "global", tensor.numel(), (), (first_index,)))
            self._tensor_values[key] = value
            self._tracer.bind_symbol(tensor, Symbol(make_references(value, tensor.shape)))
        return entries

    def _bind_inputs(self) -> dict[str, Tensor]:
        """Returns copies, because the module may change them in place."""
        inputs = {name: tensor.clone() for name, tensor in self._graph.tensors.items()}
        operators = {name: operator for operator, name in INPUT_NAMES.items()}
        locations = {key: self._graph.locate_tensor(key) for key in inputs}
        for key in sorted(inputs, key=lambda key: [*operators, "edge_index"].index(locations[key][0])):
            name, domain = locations[key]
            if name == "edge_index":
                values = [Value("endpoint", domain, 1, (), (endpoint,)) for endpoint in (SOURCE, DESTINATION)]
                references = torch.stack(
                    [make_references(self._builder.add_value(value), [1]) for value in values]
                )
                self._tracer.bind_symbol(inputs[key], Symbol(references, 1, (domain,)))
                continue
            row_axis, shape = (None, inputs[key].shape) if domain == "global" else (0, inputs[key][:1].shape)
            value = self._builder.add_value(Value(operators[name], domain, shape.numel()))
            self._tracer.bind_symbol(inputs[key], Symbol(make_references(value, shape), row_axis, (domain,)))
        return inputs

    def _trace_module(self, mode: str) -> None:
        self._subject.set_mode(mode == "training")
        inputs = self._bind_inputs()
        self._context.is_window_of_batch = mode == "training" and "series" in inputs
        targets = [inputs.pop(name) for name in ("y", "sample_weight") if name in inputs]
        arguments = self._graph.select_arguments(self._module, inputs, self._tracer)
        with replace_segment_products(), self._function_mode, self._tracer:
            output = self._module(**arguments)
        for name, domain in self._graph.list_score_domains().items():
            scores = self._graph.select_scores(output, domain, self._tracer)
            self._add_output(mode, name, scores, domain)
        if self._loss is not None:
            self._trace_loss(mode, self._loss, scores, targets)
        self._has_float64_values |= self._tracer.has_float64_values()
        self._tracer.finish_pass(self._get_tensors().values())
        self._subject.state.check_pass(mode)

    def _trace_loss(self, mode: str, loss: LossFunction, scores: Tensor, targets: list[Tensor]) -> None:
        symbol, scores = self._tracer.get_symbol(scores), scores.clone()
        if mode == "training":
            # This discards the gradient of other nodes, which is NaN where they have no label.
            mask = self._builder.add_value(Value("training_shares", self._target_domain, 1))
            mask_symbol = Symbol(make_references(mask, [1] * symbol.rank), 0, (self._target_domain,))
            symbol = self._context.apply_operator("select", mask_symbol, symbol, 0)
        self._tracer.bind_symbol(scores, symbol)
        self._builder.forbids_row_sums = True
        self._context.checked_nodes = self._find_labeled_nodes(targets[0])
        with self._function_mode, self._tracer:
            losses = loss(scores, *targets)
        self._builder.forbids_row_sums = False
        self._context.checked_nodes = None
        self._add_output(mode, "losses", losses, self._target_domain)

    def _find_labeled_nodes(self, labels: Tensor) -> int:
        """A job has NaN for a missing value, and -1 for a missing class."""
        builder = self._builder
        value = self._context.build_rows(self._tracer.get_symbol(labels))
        width = builder.values[value].width
        lower_bound = -math.inf if labels.is_floating_point() or width > 1 else -1
        is_labeled = builder.apply_operator("greater", value, builder.add_constant([lower_bound], width))
        return builder.add_value(Value("sum_columns", self._target_domain, 1, (is_labeled,), (0, width, 0)))

    def _add_output(self, mode: str, name: str, output: object, domain: str) -> None:
        node_count = self._context.row_counts[domain]
        if (
            not isinstance(output, Tensor)
            or output.dim() == 0
            or len(output) != node_count
            or (name == "losses" and output.numel() != node_count)
        ):
            actual = (
                f"the shape {list(output.shape)}" if isinstance(output, Tensor) else type(output).__name__
            )
            raise UnsupportedModelError(
                f"forward returns {actual} for {node_count} nodes, expected one tensor with a row per node"
                if name == "scores"
                else f"loss returns {actual} for {node_count} rows, expected one value per row, "
                "as with reduction='none'"
            )
        self._outputs[mode, name] = output
        self._roots[mode, name] = self._context.build_rows(self._tracer.get_symbol(output))

    def _find_embeddings(self) -> None:
        """They are the input of the last linear map of the nodes, unless that skips layers of another."""
        builder = self._builder
        # By value, whether it reads the nodes' inputs, and a bit for each tensor that it reads.
        reads_nodes: list[bool] = []
        tensor_bits: list[int] = []
        for operator, _, _, indices, attributes in builder.values:
            reads_nodes.append(
                operator in ("features", "node_embeddings", "series")
                or any(reads_nodes[index] for index in indices)
            )
            tensor_bits.append(1 << int(attributes[0]) if operator == "tensor" else 0)
            for index in indices:
                tensor_bits[-1] |= tensor_bits[index]

        def rank_input(index: int) -> tuple[bool, int]:
            return reads_nodes[index], tensor_bits[index].bit_count()

        used_indices = builder.list_dependencies([self._roots["evaluation", "scores"]])
        inputs = [
            builder.values[index].inputs[0]
            for index in used_indices
            if index in self._context.node_maps and builder.values[index].domain == self._target_domain
        ]
        if inputs:
            self._roots["evaluation", "embeddings"] = max(reversed(inputs), key=rank_input)

    def _find_updates(self) -> dict[str, int]:
        values = {
            key: self._context.build_value(self._tracer.get_symbol(tensor).references)
            for key, tensor in self._get_tensors().items()
        }
        return {key: value for key, value in values.items() if value != self._tensor_values.get(key)}
