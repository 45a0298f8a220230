"""Describes each tensor of a module by the columns of program values that it holds.

A symbol has an integer tensor of references, one for each element of one row. A view or an in-place update
of a tensor applies to its references too, so it needs no operator until a computation reads it.
"""

import dataclasses
import functools
import math
from collections.abc import Callable, Sequence
from typing import TypeAlias

import numpy as np
import sympy
import torch
from torch import Tensor

from .program import GRAPH_STRUCTURE, ProgramBuilder, UnsupportedOperationError, Value, get_kind
from .sample_graph import SampleGraph

# A reference is the value's index times this, plus the column.
COLUMN_LIMIT = 1 << 32
MAX_VIEW_RANK = 6
MAX_INPUT_COUNT = 256
MAX_PART_COUNT = 4096
# Narrower slices of an element-wise operator's operands are concatenated, because each would be padded.
MIN_SLICE_WIDTH = 16
MAX_CONSTANT_SIZE = 4096


@dataclasses.dataclass
class Symbol:
    """Along `row_axis`, the tensor has the rows of each of `domains`, such as the edges and then a self-loop
    per node, or the nodes once for each time step. There, `references` has one row's entries per domain.
    A global tensor has no `row_axis`."""

    references: Tensor
    row_axis: int | None = None
    domains: tuple[str, ...] = ("global",)
    dtype: torch.dtype = torch.float32

    @property
    def rank(self) -> int:
        return self.references.dim()

    def is_row_axis(self, axis: int) -> bool:
        return self.row_axis is not None and axis % self.rank == self.row_axis

    def replace_references(self, references: Tensor) -> "Symbol":
        return dataclasses.replace(self, references=references)

    def insert_axis(self, axis: int) -> "Symbol":
        row_axis = self.row_axis
        if row_axis is not None and axis % (self.rank + 1) <= row_axis:
            row_axis += 1
        return Symbol(self.references.unsqueeze(axis), row_axis, self.domains)

    def split_domains(self) -> list["Symbol"]:
        if self.row_axis is None:
            return [self]
        chunks = self.references.chunk(len(self.domains), self.row_axis)
        return [
            Symbol(chunk, self.row_axis, (domain,))
            for chunk, domain in zip(chunks, self.domains, strict=True)
        ]


Operand: TypeAlias = Symbol | float


def join_domains(parts: Sequence[Symbol]) -> Symbol:
    """Concatenates symbols along their row axis."""
    row_axis = parts[0].row_axis
    if row_axis is None:
        return parts[0]
    domains = tuple(domain for part in parts for domain in part.domains)
    return Symbol(torch.cat([part.references for part in parts], row_axis), row_axis, domains)


def make_references(index: int, shape: Sequence[int]) -> Tensor:
    """Refers to the columns of value `index` in row-major order."""
    return (index * COLUMN_LIMIT + torch.arange(torch.Size(shape).numel())).reshape(tuple(shape))


def find_layout(columns: Tensor) -> tuple[int, ...] | None:
    """Returns the offset, sizes and strides of the view that has `columns`, if there is one."""
    dimensions: list[int] = []
    while len(columns) > 1:
        steps = columns.diff()
        changes = (steps != steps[0]).nonzero()
        size = int(changes[0]) + 1 if len(changes) else len(columns)
        if steps[0] < 0 or len(columns) % size or (columns.reshape(-1, size).diff() != steps[0]).any():
            return None
        dimensions = [size, int(steps[0]), *dimensions]
        columns = columns[::size]
    return (int(columns[0]), *(dimensions or [1, 1])) if len(dimensions) <= 2 * MAX_VIEW_RANK else None


def group_elements(operands: Sequence[Tensor]) -> list[Tensor]:
    """Groups the positions of equally long references, so that each operand is one value in each group.

    A group follows the columns of the first operand that repeats none, which then needs no copy.
    """
    columns = next((columns for columns in operands if len(torch.unique(columns)) == len(columns)), None)
    keys = torch.stack(list(operands)) // COLUMN_LIMIT
    order = torch.arange(keys.shape[1]) if columns is None else columns.argsort()
    if (keys == keys[:, :1]).all():
        return [order]
    for row in keys.flip(0):
        order = order[row[order].argsort(stable=True)]
    groups = order.tensor_split(keys[:, order].diff().any(dim=0).nonzero().flatten() + 1)
    return list(groups) if len(groups) * MIN_SLICE_WIDTH <= len(order) else [torch.arange(len(order))]


class SymbolicContext:
    """Turns symbols into values. `graph` is the one that is traced.

    A number that equals one of `size_expressions` on that graph stands for it. Their symbols name domains.
    """

    def __init__(self, graph: SampleGraph, size_expressions: Sequence[sympy.Expr]) -> None:
        row_counts = graph.count_rows()
        sizes = {sympy.Symbol(domain): count for domain, count in row_counts.items()}
        self._size_expressions = [
            (float(expression.subs(sizes)), expression) for expression in size_expressions
        ]
        self.builder = ProgramBuilder(is_typed="node" not in row_counts)
        self.graph = graph
        self.row_counts = row_counts
        # The mask of each dropout, with its domain and one row per node or edge.
        self.dropout_masks: list[tuple[str, Tensor]] = []
        # The linear maps of the nodes' own rows. Other messages of appended self-loops have that domain too.
        self.node_maps: set[int] = set()
        # While a loss is traced, the value that is 0 for the nodes without labels, which are not checked.
        self.checked_nodes: int | None = None
        # Whether the traced pass is one window of a forecast's batch, and whether the current operator's
        # statistics span that batch.
        self.is_window_of_batch = False
        self.spans_batch = False
        self._domains_by_size: dict[float, tuple[str, ...]] = {}
        for domains in graph.list_row_axes():
            self.register_domains(domains)

    def count_rows(self, domains: Sequence[str]) -> int:
        return sum(self.row_counts[domain] for domain in domains)

    def register_domains(self, domains: tuple[str, ...]) -> None:
        """From now on, a new axis or a number of this size means the rows of `domains`."""
        self._domains_by_size[self.count_rows(domains)] = domains

    def is_row_count(self, number: float) -> bool:
        return number in self._domains_by_size

    def expand_symbol(self, symbol: Symbol, shape: Sequence[int]) -> Symbol:
        """Broadcasts to the shape of a tensor."""
        sizes = list(shape)
        row_axis = None if symbol.row_axis is None else symbol.row_axis + len(shape) - symbol.rank
        domains = symbol.domains
        for axis, size in enumerate(shape):
            if axis == row_axis:
                sizes[axis] = -1
            elif size in self._domains_by_size:
                if row_axis is not None:
                    raise UnsupportedOperationError("its result has two axes of nodes or edges")
                row_axis, domains = axis, self._domains_by_size[size]
                sizes[axis] = len(domains)
        return Symbol(symbol.references.expand(sizes), row_axis, domains)

    def make_constant(self, tensor: Tensor) -> Symbol:
        if any(size in self._domains_by_size for size in tensor.shape):
            raise UnsupportedOperationError("it needs a constant with one entry per node or edge")
        if tensor.numel() > MAX_CONSTANT_SIZE:
            raise UnsupportedOperationError(
                f"it reads a tensor of {tensor.numel()} elements that is not in the state_dict, expected at "
                f"most {MAX_CONSTANT_SIZE}; register it as a buffer or, if it is a cached graph, pass "
                "cached=False"
            )
        index = self.builder.add_constant(tensor.flatten().tolist(), tensor.numel())
        return Symbol(make_references(index, tensor.shape), dtype=tensor.dtype)

    def make_row_count(self, domains: Sequence[str]) -> Symbol:
        builder = self.builder
        total = builder.add_constant([0])
        for domain in domains:
            ones = builder.broadcast_value(builder.add_constant([1]), domain)
            total = builder.apply_operator("add", total, builder.change_domain("sum_rows", ones, "global"))
        return Symbol(make_references(total, ()))

    def convert_operand(self, operand: Operand) -> Symbol:
        if isinstance(operand, Symbol):
            return operand
        if operand in self._domains_by_size:
            return self.make_row_count(self._domains_by_size[operand])
        for number, expression in self._size_expressions:
            if math.isclose(operand, number, rel_tol=1e-12):
                return self._build_expression(expression)
        return Symbol(make_references(self.builder.add_constant([operand]), ()))

    def list_values(self, symbol: Symbol) -> list[Value]:
        indices = torch.unique(symbol.references // COLUMN_LIMIT)
        return [self.builder.values[index] for index in indices.tolist()]

    def read_constant(self, symbol: Symbol) -> Tensor | None:
        """Returns the numbers of the symbol's references in float64, if all are constants."""
        if any(value.operator != "constant" for value in self.list_values(symbol)):
            return None
        numbers = [
            (attributes := self.builder.values[reference // COLUMN_LIMIT].attributes)[
                reference % COLUMN_LIMIT % len(attributes)
            ]
            for reference in symbol.references.flatten().tolist()
        ]
        return torch.tensor(numbers, dtype=torch.float64).reshape(symbol.references.shape)

    def has_graph_structure(self, operand: Operand) -> bool:
        return isinstance(operand, Symbol) and any(
            value.operator in GRAPH_STRUCTURE for value in self.list_values(operand)
        )

    def build_rows(self, part: Symbol) -> int:
        """Returns the value of a symbol of one domain, in that domain."""
        return self.builder.broadcast_value(self.build_value(part.references), part.domains[0])

    def build_value(self, references: Tensor) -> int:
        """Returns a value with these columns in row-major order. It is global if all of them are."""
        references = references.flatten()
        if len(references) == 0:
            raise UnsupportedOperationError("it reads an empty tensor")
        indices, columns = references // COLUMN_LIMIT, references % COLUMN_LIMIT
        if (indices == indices[0]).all():
            return self._select_columns(int(indices[0]), columns)
        order = indices.argsort(stable=True)
        groups = order.tensor_split(indices[order].diff().nonzero().flatten() + 1)
        positions = sorted(groups, key=lambda group: int(group[0]))
        joined = self._concatenate_values([self.build_value(references[group]) for group in positions])
        return self._select_columns(joined, torch.cat(positions).argsort())

    def restrict_edges(self, part: Symbol, domain: str) -> Symbol:
        """Returns the rows of the subset `domain` of a symbol of all edges."""
        indices = part.references // COLUMN_LIMIT
        references = part.references.clone()
        for index in torch.unique(indices).tolist():
            references[indices == index] += (
                self.builder.restrict_edges(index, domain) - index
            ) * COLUMN_LIMIT
        return Symbol(references, part.row_axis, (domain,))

    def map_elements(self, build_result: Callable[..., int], *operands: Operand) -> Symbol:
        """Broadcasts the operands, and calls `build_result` with their values in each domain."""
        results = []
        for parts in zip(*(symbol.split_domains() for symbol in self.align_operands(*operands)), strict=True):
            columns = [part.references.flatten() for part in parts]
            result = torch.empty_like(columns[0])
            for group in [slice(None)] if parts[0].row_axis is None else group_elements(columns):
                index = build_result(*(self.build_value(references[group]) for references in columns))
                result[group] = make_references(index, [self.builder.values[index].width])
            results.append(parts[0].replace_references(result.view(parts[0].references.shape)))
        return join_domains(results)

    def apply_operator(self, operator: str, *operands: Operand, attributes: tuple[float, ...] = ()) -> Symbol:
        return self.map_elements(
            lambda *inputs: self.builder.apply_operator(operator, *inputs, attributes=attributes), *operands
        )

    def map_rows(self, operator: str, symbol: Symbol) -> Symbol:
        """Applies an operator that keeps the width, but reads whole rows."""
        results = []
        for part in symbol.split_domains():
            index = self.builder.apply_operator(operator, self.build_value(part.references))
            results.append(part.replace_references(make_references(index, part.references.shape)))
        return join_domains(results)

    def apply_check(self, operator: str, operand: Operand, attributes: tuple[float, ...]) -> Symbol:
        """`operator` is check_index or check_integer."""
        symbol = self.convert_operand(operand)
        if self.checked_nodes is not None and list(map(get_kind, symbol.domains)) == ["node"]:
            mask = symbol.replace_references(make_references(self.checked_nodes, [1] * symbol.rank))
            symbol = self.apply_operator("select", mask, symbol, 0)
        return self.apply_operator(operator, symbol, attributes=attributes)

    def align_operands(self, *operands: Operand) -> list[Symbol]:
        symbols = [self.convert_operand(operand) for operand in operands]
        rank = max(symbol.rank for symbol in symbols)
        layouts = {
            (symbol.row_axis + rank - symbol.rank, symbol.domains)
            for symbol in symbols
            if symbol.row_axis is not None
        }
        if len(layouts) > 1:
            raise UnsupportedOperationError("it combines rows of different nodes or edges")
        row_axis, domains = layouts.pop() if layouts else (None, ("global",))
        shape = np.broadcast_shapes(*(symbol.references.shape for symbol in symbols))
        return [Symbol(symbol.references.expand(shape), row_axis, domains) for symbol in symbols]

    def _build_expression(self, expression: sympy.Expr) -> Symbol:
        if expression.is_number:
            return Symbol(make_references(self.builder.add_constant([float(expression)]), ()))
        if expression.is_Symbol:
            return self.make_row_count([expression.name])
        if expression.is_Pow:
            return self.apply_operator(
                "power", self._build_expression(expression.base), attributes=(float(expression.exp),)
            )
        combine = functools.partial(self.apply_operator, "add" if expression.is_Add else "multiply")
        return functools.reduce(combine, map(self._build_expression, expression.args))

    def _select_columns(self, index: int, columns: Tensor) -> int:
        value = self.builder.values[index]
        if value.operator == "constant":
            numbers = [value.attributes[column % len(value.attributes)] for column in columns.tolist()]
            return self.builder.add_constant(numbers, len(numbers))
        layout = find_layout(columns)
        if layout == (0, value.width, 1):
            return index
        if layout is None:
            runs = columns.tensor_split((columns.diff() != 1).nonzero().flatten() + 1)
            return self._concatenate_values([self._select_columns(index, run) for run in runs])
        return self.builder.add_value(Value("view", value.domain, len(columns), (index,), layout))

    def _concatenate_values(self, indices: list[int]) -> int:
        if len(indices) > MAX_PART_COUNT:
            raise UnsupportedOperationError(
                f"its input consists of {len(indices)} slices, expected at most {MAX_PART_COUNT}"
            )
        if len(indices) > MAX_INPUT_COUNT:
            starts = range(0, len(indices), MAX_INPUT_COUNT)
            indices = [self._concatenate_values(indices[start : start + MAX_INPUT_COUNT]) for start in starts]
        values = [self.builder.values[index] for index in indices]
        domain = next((value.domain for value in values if value.domain != "global"), "global")
        inputs = tuple(self.builder.broadcast_value(index, domain) for index in indices)
        return self.builder.add_value(
            Value("concatenate", domain, sum(value.width for value in values), inputs)
        )
