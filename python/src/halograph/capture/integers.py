"""Computes PyTorch's integers in fp32, and fails the job where that would give another result.

An integer whose magnitude is below MAX_EXACT_INTEGER is exact. A larger one may be rounded, as a count of
nodes is, so each operator that could turn its error into a small integer checks its operands.
"""

import dataclasses
from collections.abc import Sequence
from typing import Any

import torch

from .program import MAX_EXACT_INTEGER, UnsupportedOperationError
from .rules import Call
from .symbols import Operand, Symbol, SymbolicContext

# Below this, the rounded quotient of two integers has the integer part of the exact one.
MAX_DIVIDEND = MAX_EXACT_INTEGER // 2
# Adding such a constant to a rounded integer leaves it above MAX_DIVIDEND.
MAX_SMALL_CONSTANT = 1 << 20

DIFFERENCES = {"add", "sub", "rsub"}
COMPARISONS = {"eq", "ne", "lt", "le", "gt", "ge"}
PRODUCTS = {"mul", "pow", "mm", "addmm", "mv", "bmm", "convolution"}
SUMS = {"sum", "scatter_add", "index_add", "scatter_reduce", "index_reduce", "index_put"}


def is_integer(dtype: torch.dtype) -> bool:
    return not dtype.is_floating_point and not dtype.is_complex and dtype != torch.bool


def check_magnitude(context: SymbolicContext, operand: Operand, limit: int) -> Symbol:
    return context.apply_check("check_integer", operand, (limit,))


def round_down(context: SymbolicContext, operand: Operand) -> Symbol:
    truncated = context.apply_operator("truncate", operand)
    return context.apply_operator(
        "subtract", truncated, context.apply_operator("greater", truncated, operand)
    )


def divide_integers(
    context: SymbolicContext, dividend: Operand, divisor: Operand, rounding_mode: str
) -> Symbol:
    # A divisor of 0 gives an infinite quotient, which fails the job. The NaN of 0 / 0 would pass that check.
    dividend = context.apply_operator("select", divisor, check_magnitude(context, dividend, MAX_DIVIDEND), 1)
    quotient = check_magnitude(context, context.apply_operator("divide", dividend, divisor), MAX_DIVIDEND)
    return (
        round_down(context, quotient)
        if rounding_mode == "floor"
        else context.apply_operator("truncate", quotient)
    )


def apply_overflow(context: SymbolicContext, symbol: Symbol, dtype: torch.dtype) -> Symbol:
    """A narrow type wraps around. The overflow of a wide one would need more digits than fp32 has."""
    limits = torch.iinfo(dtype)
    if limits.max > MAX_DIVIDEND:
        return check_magnitude(context, symbol, limits.max + 1)
    apply, modulus = context.apply_operator, 1 << limits.bits
    period_count = divide_integers(context, apply("subtract", symbol, limits.min), modulus, "floor")
    return apply("subtract", symbol, apply("multiply", period_count, modulus))


def convert_type(context: SymbolicContext, symbol: Symbol, dtype: torch.dtype) -> Symbol:
    """As Tensor.to. The result may share its references with `symbol`."""
    if dtype == torch.bool and symbol.dtype != torch.bool:
        return context.apply_operator("select", symbol, 1, 0)
    if dtype == symbol.dtype or symbol.dtype == torch.bool or context.has_graph_structure(symbol):
        return symbol
    if not is_integer(dtype):
        if dtype not in (torch.float32, torch.float64):
            raise UnsupportedOperationError(f"it rounds to {dtype}, but a program computes in float32")
        return symbol
    if (numbers := context.read_constant(symbol)) is not None:
        converted = context.make_constant(numbers.to(symbol.dtype).to(dtype))
        return symbol.replace_references(converted.references)
    if torch.promote_types(symbol.dtype, dtype) == dtype:
        return symbol
    result = context.apply_operator("truncate", symbol) if symbol.dtype.is_floating_point else symbol
    return result if dtype == torch.int64 else apply_overflow(context, result, dtype)


def is_small_constant(context: SymbolicContext, operand: Operand) -> bool:
    if not isinstance(operand, Symbol):
        return abs(operand) <= MAX_SMALL_CONSTANT and not context.is_row_count(operand)
    return operand.dtype == torch.bool or all(
        value.operator == "constant" and max(map(abs, value.attributes)) <= MAX_SMALL_CONSTANT
        for value in context.list_values(operand)
    )


def check_operands(call: Call, operands: Sequence[Any], alpha: int = 1) -> list[Any]:
    """Returns the arguments of a rule. A rounded integer among them fails the job if its error matters."""
    context, apply = call.context, call.context.apply_operator
    if call.name not in DIFFERENCES | COMPARISONS:
        return list(operands)
    left, right, *rest = operands
    if (
        not isinstance(left, Symbol)
        or not is_integer(left.dtype)
        or (right.dtype.is_floating_point if isinstance(right, Symbol) else isinstance(right, float))
        or any(map(context.has_graph_structure, (left, right)))
    ):
        return list(operands)
    limits = torch.iinfo(left.dtype)
    if call.name in COMPARISONS and isinstance(right, int) and not limits.min <= right <= limits.max:
        raise UnsupportedOperationError(f"it compares {left.dtype} with {right}, which is outside that type")
    if is_small_constant(context, left) or is_small_constant(context, right):
        return list(operands)
    if call.name in COMPARISONS:
        is_affected = apply("equal", left, right)
    else:
        first, second = (right, left) if call.name == "rsub" else (left, right)
        result = apply("add" if call.name == "add" else "subtract", first, apply("multiply", second, alpha))
        is_affected = apply("greater", MAX_EXACT_INTEGER**2, apply("multiply", result, result))
    checked = [
        apply(
            "select",
            is_affected,
            check_magnitude(context, apply("select", is_affected, operand, 0), MAX_EXACT_INTEGER),
            operand,
        )
        for operand in (left, right)
    ]
    return [*(dataclasses.replace(symbol, dtype=left.dtype) for symbol in checked), *rest]


def limit_result(call: Call, result: Any) -> Any:
    """Applies the overflow of the operator's dtype to what its rule returned."""
    if not isinstance(result, Symbol) or not is_integer(call.result.dtype):
        return result
    may_overflow = call.name in PRODUCTS or (
        call.result.dtype != torch.int64 and call.name in DIFFERENCES | SUMS | {"neg", "abs"}
    )
    if not may_overflow or call.context.has_graph_structure(result):
        return result
    return apply_overflow(call.context, result, call.result.dtype)
