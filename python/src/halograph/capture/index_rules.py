"""Rules for the operators that gather or scatter by an index tensor.

A self-loop that the module appends has the node's own index at both ends. It is a row of the node domain, so
gathering and scattering leave it as it is, and a program needs no operator that changes the graph.
"""

import collections
import functools
import math
from collections.abc import Sequence
from typing import Any

import torch

from .element_rules import convert_sum, stop_gradient
from .integers import apply_overflow, divide_integers, is_integer
from .program import (
    DESTINATION,
    JOINED_INDEX,
    MAX_EXACT_INTEGER,
    UnsupportedOperationError,
    Value,
    get_kind,
    replace_kind,
)
from .reduction_rules import compute_sum, sum_rows
from .rules import Call, register_rule
from .shape_rules import require_column_axes
from .symbols import Symbol, join_domains, make_references


def read_constant_index(call: Call, index: Symbol) -> torch.Tensor:
    value = call.context.builder.values[call.context.build_value(index.references)]
    if value.operator != "constant" or index.row_axis is not None:
        raise UnsupportedOperationError("its index depends on the values of a tensor")
    return torch.tensor(value.attributes).expand(value.width).reshape(index.references.shape).to(index.dtype)


def read_row_index(call: Call, index: Symbol) -> Value:
    """Returns the endpoint or node_index to which all of `index`, a symbol of one domain, refers."""
    values = call.context.list_values(index)
    if len(values) != 1 or values[0].operator not in ("endpoint", "node_index"):
        raise UnsupportedOperationError(
            "its index is not a row of edge_index; if a layer caches the graph, pass cached=False"
        )
    return values[0]


def is_single_graph_index(call: Call, table: Symbol, axis: int, index: Symbol) -> bool:
    """Whether `index` is a `batch` vector of zeros, and `table` has one entry per graph along `axis`."""
    return (
        table.row_axis is None
        and index.row_axis is not None
        and table.references.shape[axis] == 1
        and all(value.operator == "constant" for value in call.context.list_values(index))
    )


def locate_nodes(call: Call, row_index: Value) -> tuple[str, tuple[str, ...]]:
    """Returns the domain of the nodes that an endpoint or node_index selects, and those that it counts."""
    graph, domain = call.context.graph, row_index.domain
    if row_index.operator == "endpoint":
        domain = graph.get_endpoint_domains(domain)[int(row_index.attributes[0])]
    return domain, graph.list_node_domains() if JOINED_INDEX in row_index.attributes else (domain,)


def require_node_axis(call: Call, symbol: Symbol, axis: int, index: Symbol) -> None:
    for part in index.split_domains():
        _, domains = locate_nodes(call, read_row_index(call, part))
        if (
            not symbol.is_row_axis(axis)
            or symbol.domains != domains
            or symbol.references.shape[axis] != len(domains)
        ):
            raise UnsupportedOperationError(
                "it applies node indices to an axis that is not that of the nodes"
            )


def gather_rows(call: Call, table: Symbol, axis: int, index: Symbol) -> Symbol:
    context, parts = call.context, []
    for part in index.split_domains():
        references = table.references
        if not is_single_graph_index(call, table, axis, index):
            row_index = read_row_index(call, part)
            require_node_axis(call, table, axis, part)
            nodes = table.split_domains()[table.domains.index(locate_nodes(call, row_index)[0])]
            references = nodes.references
            if row_index.operator == "endpoint":
                rows = context.builder.change_domain(
                    "gather", context.build_rows(nodes), row_index.domain, row_index.attributes[:1]
                )
                references = make_references(rows, references.shape)
        parts.append(Symbol(references, axis % table.rank, part.domains))
    return join_domains(parts)


def check_index(call: Call, index: Symbol, entry_count: int) -> Symbol:
    """Only Python's indexing counts a negative index from the end."""
    if entry_count > MAX_EXACT_INTEGER:
        raise UnsupportedOperationError(
            f"its table has {entry_count} entries, expected at most {MAX_EXACT_INTEGER}"
        )
    return call.context.apply_check(
        "check_index", index, (-entry_count if call.name == "index" else 0, entry_count)
    )


def look_up_entries(call: Call, table: Symbol, axis: int, index: Symbol) -> Symbol:
    """Replaces `axis` of a global table with the axes of `index`."""
    if index.dtype in (torch.bool, torch.uint8):
        raise UnsupportedOperationError(
            "it selects entries by a mask; multiply by the mask, or use torch.where"
        )
    context, entries = call.context, table.references.movedim(axis, 0)
    table_value, parts = context.build_value(entries), []
    for part in check_index(call, index, len(entries)).split_domains():
        index_value = context.build_value(part.references)
        shape = part.references.shape + entries.shape[1:]
        domain = context.builder.values[index_value].domain
        result = context.builder.add_value(
            Value("lookup", domain, math.prod(shape), (index_value, table_value))
        )
        index_axes = list(range(index.rank))
        references = make_references(result, shape).movedim(
            index_axes, [axis + other for other in index_axes]
        )
        parts.append(
            Symbol(references, None if part.row_axis is None else part.row_axis + axis, part.domains)
        )
    return join_domains(parts)


def choose_columns(call: Call, table: Symbol, axis: int, index: Symbol) -> Symbol:
    """As torch.gather along an axis of columns, for an index such as the labels."""
    require_column_axes(table, axis)
    apply, axis = call.context.apply_operator, axis % table.rank
    positions = torch.arange(table.references.shape[axis]).view(-1, *[1] * (table.rank - axis - 1))
    index = check_index(call, index, len(positions))
    is_chosen = apply("equal", index.insert_axis(axis + 1), call.context.make_constant(positions))
    return compute_sum(call, apply("select", is_chosen, table.insert_axis(axis), 0), axis + 1)


@register_rule("gather")
def gather_elements(call: Call, table: Symbol, axis: int, index: Symbol, **_: Any) -> Symbol:
    return (gather_rows if table.is_row_axis(axis) else choose_columns)(call, table, axis, index)


@register_rule("index_select")
def select_entries(call: Call, table: Symbol, axis: int, index: Symbol) -> Symbol:
    axis %= table.rank
    is_constant = all(value.operator == "constant" for value in call.context.list_values(index))
    if (
        table.row_axis is None
        and not (is_constant and index.row_axis is None)
        and not call.context.has_graph_structure(index)
        and not (index.rank == 1 and is_single_graph_index(call, table, axis, index))
    ):
        return look_up_entries(call, table, axis, index)
    if index.row_axis is None and not table.is_row_axis(axis):
        selection: Any = (*[slice(None)] * axis, read_constant_index(call, index))
        references = table.references[selection]
        if table.row_axis is None or table.row_axis < axis:
            return table.replace_references(references)
        return Symbol(references, table.row_axis + references.dim() - table.rank, table.domains)
    if index.rank != 1:
        raise UnsupportedOperationError(f"its index has {index.rank} axes, expected 1")
    return gather_rows(call, table, axis, index)


@register_rule("embedding")
def embed_indices(
    call: Call, table: Symbol, index: Symbol, padding_index: int = -1, scales_gradient: bool = False, *_: Any
) -> Symbol:
    if scales_gradient:
        raise UnsupportedOperationError("it has scale_grad_by_freq=True")
    apply, rows = call.context.apply_operator, select_entries(call, table, 0, index)
    if padding_index < 0:
        return rows
    # The index is a number here, even if it equals a count of nodes.
    is_padding = apply("equal", index, call.context.make_constant(torch.tensor(padding_index)))
    return apply("select", is_padding.insert_axis(-1), stop_gradient(call, rows), rows)


def filter_edges(call: Call, symbol: Symbol, mask: Symbol) -> Symbol:
    context, parts = call.context, []
    for part, mask_part in zip(symbol.split_domains(), mask.split_domains(), strict=True):
        condition = context.build_value(mask_part.references)
        if (operator := context.builder.values[condition].operator) in ("is_loop", "is_non_loop"):
            parts.append(
                context.restrict_edges(part, replace_kind(part.domains[0], operator.removeprefix("is_")))
            )
        elif context.builder.is_constant(condition, 1):
            parts.append(part)
        elif not context.builder.is_constant(condition, 0):
            raise UnsupportedOperationError(
                "it selects rows by their values; multiply by the mask, or use torch.where"
            )
    if not parts:
        raise UnsupportedOperationError("it selects no rows")
    result = join_domains(parts)
    context.register_domains(result.domains)
    return result


def find_index(indices: Sequence[Symbol | None]) -> tuple[int, Symbol]:
    entries = [(axis, index) for axis, index in enumerate(indices) if index is not None]
    if len(entries) != 1:
        raise UnsupportedOperationError(f"it has {len(entries)} index tensors, expected 1; use torch.gather")
    return entries[0]


@register_rule("index")
def index_symbol(call: Call, table: Symbol, indices: Sequence[Symbol | None]) -> Symbol:
    axis, index = find_index(indices)
    if index.dtype == torch.bool and table.is_row_axis(axis):
        return filter_edges(call, table, index)
    return select_entries(call, table, axis, index)


def reduce_rows(call: Call, rows: Symbol, index: Symbol, is_maximum: bool = False) -> Symbol:
    """Returns each node's sum or maximum of the `rows` whose `index` is that node."""
    context = call.context
    if rows.domains != index.domains:
        raise UnsupportedOperationError("its index does not have the rows of its source")
    results: dict[str, list[Symbol]] = collections.defaultdict(list)
    for part, index_part in zip(rows.split_domains(), index.split_domains(), strict=True):
        row_index, value = read_row_index(call, index_part), context.build_rows(part)
        domain, all_domains = locate_nodes(call, row_index)
        if row_index.operator == "endpoint":
            operator = "max_edges" if is_maximum else "sum_edges"
            value = context.builder.change_domain(operator, value, domain, row_index.attributes[:1])
        results[domain].append(
            Symbol(make_references(value, part.references.shape), part.row_axis, (domain,))
        )
    combine = functools.partial(context.apply_operator, "maximum" if is_maximum else "add")
    identity = context.convert_operand(-math.inf if is_maximum else 0).references.expand(
        part.references.shape
    )
    return join_domains(
        [
            functools.reduce(combine, results[domain] or [Symbol(identity, part.row_axis, (domain,))])
            for domain in all_domains
        ]
    )


def count_indexed_rows(call: Call, rows: Symbol, index: Symbol) -> Symbol:
    shape = [len(rows.domains) if rows.is_row_axis(axis) else 1 for axis in range(rows.rank)]
    ones = call.context.convert_operand(1).references.expand(shape)
    return reduce_rows(call, rows.replace_references(ones), index)


@register_rule("scatter_add", "index_add")
def add_rows(call: Call, target: Symbol, axis: int, index: Symbol, rows: Symbol, alpha: float = 1) -> Symbol:
    apply = call.context.apply_operator
    if is_single_graph_index(call, target, axis, index):
        sums = sum_rows(call, rows)
    else:
        require_node_axis(call, target, axis, index)
        sums = reduce_rows(call, rows, index)
    return convert_sum(call, apply("add", target, apply("multiply", sums, alpha)))


@register_rule("scatter_reduce", "index_reduce")
def scatter_rows(
    call: Call,
    target: Symbol,
    axis: int,
    index: Symbol,
    rows: Symbol,
    reduction: str,
    include_self: bool = True,
) -> Symbol:
    require_node_axis(call, target, axis, index)
    apply, count = call.context.apply_operator, count_indexed_rows(call, rows, index)
    if reduction in ("sum", "mean"):
        result = convert_sum(
            call, apply("add", reduce_rows(call, rows, index), target if include_self else 0)
        )
        if reduction == "mean":
            divisor = apply("add" if include_self else "maximum", count, 1)
            if is_integer(call.result.dtype):
                result = divide_integers(
                    call.context, apply_overflow(call.context, result, call.result.dtype), divisor, "floor"
                )
            else:
                result = apply("divide", result, divisor)
    elif reduction in ("amax", "amin"):
        sign = 1 if reduction == "amax" else -1
        result = reduce_rows(call, apply("multiply", rows, sign), index, is_maximum=True)
        if include_self:
            result = apply("maximum", result, apply("multiply", target, sign))
        result = apply("multiply", result, sign)
    else:
        raise UnsupportedOperationError(f"its reduction is {reduction!r}, expected sum, mean, amax or amin")
    return (
        result
        if include_self or "node" in map(get_kind, index.domains)
        else apply("select", count, result, target)
    )


def replace_domains(call: Call, target: Symbol, mask: Symbol, rows: Symbol) -> Symbol:
    """Assigns `rows` to the whole domains that `mask` selects, such as the appended self-loops."""
    context, parts, replacements = call.context, [], iter(rows.split_domains())
    for part, mask_part in zip(target.split_domains(), mask.split_domains(), strict=True):
        condition = context.build_value(mask_part.references)
        if context.builder.is_constant(condition, 1):
            parts.append(context.align_operands(part, next(replacements))[1])
        elif context.builder.is_constant(condition, 0):
            parts.append(part)
        else:
            raise UnsupportedOperationError("it assigns to some of the graph's own edges")
    return join_domains(parts)


@register_rule("index_put")
def assign_rows(
    call: Call, target: Symbol, indices: Sequence[Symbol | None], rows: Symbol, accumulates: bool = False
) -> Symbol:
    axis, index = find_index(indices)
    if (
        index.dtype == torch.bool
        and rows.row_axis is None
        and rows.references.numel() == 1
        and not accumulates
    ):
        while axis + index.rank < target.rank:
            index = index.insert_axis(-1)
        return call.context.apply_operator("select", index, rows, target)
    if accumulates:
        return add_rows(call, target, axis, index, rows)
    if index.dtype == torch.bool:
        return replace_domains(call, target, index, rows)
    if list(map(get_kind, index.domains)) != ["loop"] or len(target.domains) > 1:
        raise UnsupportedOperationError("it assigns by index, which only the weights of self-loops may do")
    require_node_axis(call, target, axis, index)
    context, count = call.context, count_indexed_rows(call, rows, index)
    value = context.builder.change_domain(
        "single_loop", context.build_rows(rows), target.domains[0], (DESTINATION,)
    )
    assigned = Symbol(make_references(value, rows.references.shape), rows.row_axis, target.domains)
    return context.apply_operator("select", count, assigned, target)
