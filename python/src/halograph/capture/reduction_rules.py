"""Rules for reductions along axes, normalizations and matrix products."""

import functools
import math
from collections.abc import Sequence
from typing import Any, TypeAlias

import torch

from .element_rules import FORMULAS, convert_sum, stop_gradient
from .integers import convert_type
from .program import UnsupportedOperationError, Value, get_kind
from .rules import Call, register_rule
from .shape_rules import select_index, stack_symbols, transpose_axes, unbind_axis
from .symbols import MAX_VIEW_RANK, Operand, Symbol, find_layout, join_domains, make_references

# That of the operator `normalize`.
NORMALIZATION_EPSILON = 1e-5
# Those of PyTorch's binary_cross_entropy.
MIN_LOG_PROBABILITY = -100
MIN_BERNOULLI_VARIANCE = 1e-12

# None and an empty list mean all axes.
Axes: TypeAlias = int | Sequence[int] | None


def list_axes(symbol: Symbol, axes: Axes) -> list[int]:
    selected = [axes] if isinstance(axes, int) else axes or range(symbol.rank)
    return sorted(axis % symbol.rank for axis in selected) if symbol.rank else []


def sum_rows(call: Call, symbol: Symbol) -> Symbol:
    """The result is global, and keeps one row's entries of the row axis."""
    builder = call.context.builder
    total = builder.add_constant([0])
    for part in symbol.split_domains():
        part_sum = builder.change_domain("sum_rows", call.context.build_rows(part), "global")
        total = builder.apply_operator("add", total, part_sum)
    return Symbol(make_references(total, part.references.shape))


def is_stack_of_relations(call: Call, symbol: Symbol, axes: Sequence[int]) -> bool:
    """Whether `axes` is one axis of separate node values, which HeteroConv stacks only to sum them."""
    return (
        call.context.builder.is_typed
        and len(axes) == 1
        and symbol.row_axis is not None
        and 1 < symbol.references.shape[axes[0]] == len(call.context.list_values(symbol))
    )


def reduce_axes(call: Call, operator: str, symbol: Symbol, axes: Axes, keeps_axes: bool) -> Symbol:
    """`operator` is sum_columns or max_columns."""
    context, axes = call.context, list_axes(symbol, axes)
    if symbol.row_axis in axes:
        if context.has_graph_structure(symbol):
            raise UnsupportedOperationError(
                "it derives a number from node indices; pass dim_size=x.size(0) or num_nodes=x.size(0)"
            )
        if operator != "sum_columns":
            raise UnsupportedOperationError("it takes an extremum over all nodes or edges")
        symbol = sum_rows(call, symbol)
    if operator == "sum_columns" and is_stack_of_relations(call, symbol, axes):
        total = functools.reduce(
            functools.partial(context.apply_operator, "add"), unbind_axis(call, symbol, axes[0])
        )
        return total.insert_axis(axes[0]) if keeps_axes else total
    parts = []
    for part in symbol.split_domains():
        input_shape = part.references.shape
        shape = [1 if axis in axes else size for axis, size in enumerate(input_shape)]
        index = context.build_value(part.references)
        if shape != list(input_shape):
            layout = find_layout(make_references(0, shape).expand(input_shape).flatten())
            if layout is None:
                raise UnsupportedOperationError(f"its input has more than {MAX_VIEW_RANK} axes")
            domain = context.builder.values[index].domain
            index = context.builder.add_value(Value(operator, domain, math.prod(shape), (index,), layout))
        parts.append(part.replace_references(make_references(index, shape)))
    result = join_domains(parts)
    for axis in [] if keeps_axes else axes[::-1]:
        result = select_index(call, result, axis, 0)
    return result


def count_elements(call: Call, symbol: Symbol, axes: Axes) -> Operand:
    axes = list_axes(symbol, axes)
    count = math.prod(symbol.split_domains()[0].references.shape[axis] for axis in axes)
    if symbol.row_axis not in axes:
        return count
    return call.context.apply_operator("multiply", call.context.make_row_count(symbol.domains), count)


@register_rule("sum")
def compute_sum(call: Call, symbol: Symbol, axes: Axes = None, keeps_axes: bool = False, **_: Any) -> Symbol:
    if call.name == "sum":
        symbol = convert_type(call.context, symbol, call.result.dtype)
    total = reduce_axes(call, "sum_columns", symbol, axes, keeps_axes)
    return convert_sum(call, total) if call.name == "sum" else total


@register_rule("mean")
def compute_mean(call: Call, symbol: Symbol, axes: Axes = None, keeps_axes: bool = False, **_: Any) -> Symbol:
    total = compute_sum(call, symbol, axes, keeps_axes)
    return call.context.apply_operator("divide", total, count_elements(call, symbol, axes))


@register_rule("var")
def compute_variance(
    call: Call, symbol: Symbol, axes: Axes = None, correction: float | None = None, keepdim: bool = False
) -> Symbol:
    apply = call.context.apply_operator
    centered = apply("subtract", symbol, compute_mean(call, symbol, axes, keeps_axes=True))
    count = apply("subtract", count_elements(call, symbol, axes), 1 if correction is None else correction)
    return apply("divide", compute_sum(call, apply("multiply", centered, centered), axes, keepdim), count)


def compute_root(call: Call, squares: Symbol) -> Symbol:
    """As in PyTorch's norms, the derivative at 0 is 0."""
    apply = call.context.apply_operator
    return apply("select", squares, apply("sqrt", apply("select", squares, squares, 1)), 0)


@register_rule("std")
def compute_deviation(call: Call, *arguments: Any, **options: Any) -> Symbol:
    return compute_root(call, compute_variance(call, *arguments, **options))


@register_rule("linalg_vector_norm")
def compute_norm(
    call: Call, symbol: Symbol, order: float = 2, axes: Axes = None, keeps_axes: bool = False, **_: Any
) -> Symbol:
    apply = call.context.apply_operator
    if order == 1:
        return compute_sum(call, FORMULAS["abs"](apply, symbol), axes, keeps_axes)
    if order != 2:
        raise UnsupportedOperationError(f"its order is {order}, expected 1 or 2")
    return compute_root(call, compute_sum(call, apply("multiply", symbol, symbol), axes, keeps_axes))


@register_rule("amax", "amin", "max", "min")
def compute_extremum(
    call: Call, symbol: Symbol, axes: Axes = None, keeps_axes: bool = False
) -> Symbol | tuple[Symbol, None]:
    apply, sign = call.context.apply_operator, 1 if call.name.endswith("max") else -1
    candidates = apply("multiply", symbol, sign)
    if not isinstance(axes, int):
        return apply("multiply", reduce_axes(call, "max_columns", candidates, axes, keeps_axes), sign)
    # With indices, only the first of equal elements gets the gradient.
    is_extremum = apply(
        "equal", candidates, reduce_axes(call, "max_columns", candidates, axes, keeps_axes=True)
    )
    priorities = torch.arange(symbol.references.shape[axes], 0, -1).view(
        -1, *[1] * (symbol.rank - 1 - axes % symbol.rank)
    )
    ranks = apply("multiply", is_extremum, call.context.make_constant(priorities))
    is_first = apply("equal", ranks, reduce_axes(call, "max_columns", ranks, axes, keeps_axes=True))
    return compute_sum(call, apply("select", is_first, symbol, 0), axes, keeps_axes), None


@register_rule("_safe_softmax")
def compute_attention_weights(call: Call, logits: Symbol, axis: int, *_: Any, **__: Any) -> Symbol:
    """A query whose keys are all masked has weights of 0. PyTorch's decomposition gives it NaN gradients."""
    apply = call.context.apply_operator
    maximum = reduce_axes(call, "max_columns", stop_gradient(call, logits), axis, keeps_axes=True)
    is_masked = apply("equal", maximum, -math.inf)
    powers = apply("exp", apply("subtract", logits, apply("select", is_masked, 0, maximum)))
    return apply("divide", powers, apply("add", compute_sum(call, powers, axis, keeps_axes=True), is_masked))


def standardize_elements(
    call: Call, symbol: Symbol, mean: Symbol, variance: Symbol, epsilon: float
) -> Symbol:
    apply = call.context.apply_operator
    scale = apply("divide", 1, apply("sqrt", apply("add", variance, epsilon)))
    return apply("multiply", apply("subtract", symbol, mean), scale)


def apply_affine_map(call: Call, symbol: Symbol, weight: Symbol | None, bias: Symbol | None) -> Symbol:
    apply = call.context.apply_operator
    return apply("add", apply("multiply", symbol, weight or 1), bias or 0)


@register_rule("native_layer_norm")
def apply_layer_norm(
    call: Call, symbol: Symbol, shape: list[int], weight: Symbol | None, bias: Symbol | None, epsilon: float
) -> tuple[Symbol, None, None]:
    axes = list(range(symbol.rank - len(shape), symbol.rank))
    is_whole_row = math.prod(shape) == symbol.split_domains()[0].references.numel()
    if is_whole_row and symbol.row_axis not in axes and epsilon == NORMALIZATION_EPSILON:
        normalized = call.context.map_rows("normalize", symbol)
    else:
        mean = compute_mean(call, symbol, axes, keeps_axes=True)
        variance = compute_variance(call, symbol, axes, correction=0, keepdim=True)
        normalized = standardize_elements(call, symbol, mean, variance, epsilon)
    return apply_affine_map(call, normalized, weight, bias), None, None


def sum_batch(call: Call, operand: Operand) -> Operand:
    """Sums one window's statistic over the windows of a forecast's batch."""
    if not call.context.spans_batch:
        return operand
    if isinstance(operand, Symbol) and operand.row_axis is not None:
        raise UnsupportedOperationError("its channels are nodes or edges")
    return call.context.apply_operator("sum_windows", operand)


@register_rule("native_batch_norm")
def apply_batch_norm(call: Call, symbol: Symbol, *arguments: Any) -> tuple[Symbol, None, None]:
    apply = call.context.apply_operator
    channel_shape = [-1 if axis == 1 else 1 for axis in range(symbol.rank)]
    weight, bias, running_mean, running_variance = (
        vector and Symbol(vector.references.view(channel_shape)) for vector in arguments[:4]
    )
    is_training, momentum, epsilon = arguments[4:]
    mean, variance = running_mean, running_variance
    if is_training:
        axes = [axis for axis in range(symbol.rank) if axis != 1]
        count = sum_batch(call, count_elements(call, symbol, axes))
        mean = apply("divide", sum_batch(call, compute_sum(call, symbol, axes, keeps_axes=True)), count)
        centered = apply("subtract", symbol, mean)
        squares = sum_batch(
            call, compute_sum(call, apply("multiply", centered, centered), axes, keeps_axes=True)
        )
        variance = apply("divide", squares, count)
        sample_variance = apply("divide", squares, apply("subtract", count, 1))
        for running, current in [(running_mean, mean), (running_variance, sample_variance)]:
            if running is not None:
                average = apply(
                    "add", apply("multiply", running, 1 - momentum), apply("multiply", current, momentum)
                )
                if symbol.row_axis is not None and "node" not in map(get_kind, symbol.domains):
                    # PyTorch keeps the statistics if there are no such edges.
                    average = apply("select", count, average, running)
                running.references.copy_(average.references)
    normalized = standardize_elements(call, symbol, mean, variance, epsilon)
    return apply_affine_map(call, normalized, weight, bias), None, None


@register_rule("binary_cross_entropy")
def compute_binary_cross_entropy(
    call: Call, probability: Symbol, label: Symbol, weight: Symbol | None = None, reduction: int = 1
) -> Symbol:
    """PyTorch bounds the logarithms and the derivative separately, so both are finite at 0 and 1."""
    apply = call.context.apply_operator
    constant = stop_gradient(call, probability)
    complement = apply("subtract", 1, constant)
    log_probability = apply("maximum", apply("log", constant), MIN_LOG_PROBABILITY)
    log_complement = apply(
        "maximum", FORMULAS["log1p"](apply, apply("multiply", constant, -1)), MIN_LOG_PROBABILITY
    )
    losses = apply(
        "subtract",
        apply("multiply", apply("subtract", label, 1), log_complement),
        apply("multiply", label, log_probability),
    )
    variance = apply("maximum", apply("multiply", constant, complement), MIN_BERNOULLI_VARIANCE)
    derivative = apply("divide", apply("subtract", constant, label), variance)
    losses = apply("add", losses, apply("multiply", apply("subtract", probability, constant), derivative))
    losses = apply("multiply", losses, weight or 1)
    return losses if reduction == 0 else (compute_mean if reduction == 1 else compute_sum)(call, losses)


def sum_products(call: Call, left: Symbol, right: Symbol) -> Symbol:
    """A matrix product without a global factor."""
    return compute_sum(
        call, call.context.apply_operator("multiply", left.insert_axis(-1), right.insert_axis(-3)), -2
    )


def sum_outer_products(call: Call, left: Symbol, right: Symbol) -> Symbol:
    """As left.t() @ right, for matrices with the same rows of nodes or edges."""
    context, shape = call.context, [left.references.shape[1], right.references.shape[1]]
    total = context.builder.add_constant([0])
    for parts in zip(left.split_domains(), right.split_domains(), strict=True):
        for rows in zip(*(torch.split(part.references, 1) for part in parts), strict=True):
            inputs = tuple(context.build_rows(parts[0].replace_references(row)) for row in rows)
            product = context.builder.add_value(
                Value("sum_outer_products", "global", math.prod(shape), inputs)
            )
            total = context.builder.apply_operator("add", total, product)
    return Symbol(make_references(total, shape))


@register_rule("mm")
def multiply_matrices(call: Call, left: Symbol, right: Symbol) -> Symbol:
    if left.row_axis is None and right.row_axis == 1:
        return transpose_axes(
            call, multiply_matrices(call, transpose_axes(call, right), transpose_axes(call, left))
        )
    if (left.row_axis, right.row_axis) == (1, 0) and left.domains == right.domains:
        return sum_outer_products(call, transpose_axes(call, left), right)
    if left.row_axis == 1 or right.row_axis is not None:
        return sum_products(call, left, right)
    context, width = call.context, right.references.shape[1]
    weight = context.build_value(right.references.t())
    inputs = [context.build_value(references) for references in left.references]
    values = [context.builder.values[rows] for rows in inputs]
    gathered_inputs = [value.inputs[0] for value in values if value.operator == "gather"]
    products = []
    for rows, value in zip(inputs, values, strict=True):
        if context.builder.is_typed and context.builder.is_constant(rows, 0):
            index = context.builder.add_constant([0], width)  # No edge of the relation leads to this type.
        else:
            index = context.builder.add_value(Value("linear", value.domain, width, (rows, weight)))
        if get_kind(value.domain) == "node" and (
            set(map(get_kind, left.domains)) == {"node"} or rows in gathered_inputs
        ):
            context.node_maps.add(index)
        products.append(make_references(index, [width]))
    return left.replace_references(torch.stack(products))


@register_rule("addmm")
def add_product(
    call: Call, bias: Symbol, left: Symbol, right: Symbol, beta: float = 1, alpha: float = 1
) -> Symbol:
    apply = call.context.apply_operator
    return apply(
        "add", apply("multiply", multiply_matrices(call, left, right), alpha), apply("multiply", bias, beta)
    )


@register_rule("mv")
def multiply_vector(call: Call, matrix: Symbol, vector: Symbol) -> Symbol:
    return select_index(call, multiply_matrices(call, matrix, vector.insert_axis(1)), 1, 0)


@register_rule("bmm")
def multiply_batches(call: Call, left: Symbol, right: Symbol) -> Symbol:
    if 0 in (left.row_axis, right.row_axis):
        return sum_products(call, left, right)
    pairs = zip(unbind_axis(call, left), unbind_axis(call, right), strict=True)
    return stack_symbols(call, [multiply_matrices(call, *pair) for pair in pairs])
