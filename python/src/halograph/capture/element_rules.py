"""Rules for the operators that compute each element by itself."""

import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from .integers import convert_type, divide_integers, is_integer, round_down
from .program import JOINED_INDEX, UnsupportedOperationError, Value, get_kind
from .rules import Call, register_rule
from .symbols import Operand, Symbol, join_domains, make_references

MAX_DROPOUT_PROBABILITY = 0.95
# Here, rounding 1 + x and truncating a series after x ** 3 both give a relative error of about 3e-6.
MAX_SERIES_ARGUMENT = 0.02


def apply_near_zero(
    apply: Callable[..., Symbol], x: Operand, coefficients: tuple[float, ...], other_result: Symbol
) -> Symbol:
    """The power series with `coefficients`, from that of x, where `other_result` would lose its digits."""
    is_small = apply("greater", MAX_SERIES_ARGUMENT**2, apply("multiply", x, x))
    # An overflow in the discarded branch would give a NaN gradient.
    small = apply("select", is_small, x, 0)
    series: Operand = 0
    for coefficient in reversed(coefficients):
        series = apply("multiply", apply("add", series, coefficient), small)
    return apply("select", is_small, series, other_result)


# The first argument of each formula is SymbolicContext.apply_operator.
FORMULAS: dict[str, Callable[..., Symbol]] = {
    "add": lambda apply, x, y, alpha=1: apply("add", x, apply("multiply", y, alpha)),
    "sub": lambda apply, x, y, alpha=1: apply("subtract", x, apply("multiply", y, alpha)),
    "rsub": lambda apply, x, y, alpha=1: apply("subtract", y, apply("multiply", x, alpha)),
    "mul": lambda apply, x, y: apply("multiply", x, y),
    "neg": lambda apply, x: apply("multiply", x, -1),
    "reciprocal": lambda apply, x: apply("divide", 1, x),
    "sqrt": lambda apply, x: apply("sqrt", x),
    "rsqrt": lambda apply, x: apply("divide", 1, apply("sqrt", x)),
    "exp": lambda apply, x: apply("exp", x),
    "expm1": lambda apply, x: apply_near_zero(
        apply, x, (1, 1 / 2, 1 / 6), apply("subtract", apply("exp", x), 1)
    ),
    "log": lambda apply, x: apply("log", x),
    "log1p": lambda apply, x: apply_near_zero(apply, x, (1, -1 / 2, 1 / 3), apply("log", apply("add", x, 1))),
    "log2": lambda apply, x: apply("divide", apply("log", x), math.log(2)),
    "log10": lambda apply, x: apply("divide", apply("log", x), math.log(10)),
    "xlogy": lambda apply, x, y: apply("multiply", x, apply("log", apply("select", x, y, 1))),
    "sin": lambda apply, x: apply("sin", x),
    "cos": lambda apply, x: apply("cos", x),
    "sigmoid": lambda apply, x: apply("sigmoid", x),
    "tanh": lambda apply, x: apply("tanh", x),
    "relu": lambda apply, x: apply("leaky_relu", x, attributes=(0,)),
    "leaky_relu": lambda apply, x, slope=0.01: apply("leaky_relu", x, attributes=(slope,)),
    "silu": lambda apply, x: apply("multiply", x, apply("sigmoid", x)),
    "sign": lambda apply, x: apply("subtract", apply("greater", x, 0), apply("greater", 0, x)),
    "abs": lambda apply, x: apply("multiply", x, FORMULAS["sign"](apply, x)),
    "maximum": lambda apply, x, y: apply("maximum", x, y),
    "minimum": lambda apply, x, y: apply(
        "multiply", apply("maximum", apply("multiply", x, -1), apply("multiply", y, -1)), -1
    ),
    "gt": lambda apply, x, y: apply("greater", x, y),
    "lt": lambda apply, x, y: apply("greater", y, x),
    "ge": lambda apply, x, y: apply("add", apply("greater", x, y), apply("equal", x, y)),
    "le": lambda apply, x, y: FORMULAS["ge"](apply, y, x),
    "isnan": lambda apply, x: apply("subtract", 1, apply("equal", x, x)),
    "logical_and": lambda apply, x, y: apply("select", x, apply("select", y, 1, 0), 0),
    "logical_or": lambda apply, x, y: apply("select", x, 1, apply("select", y, 1, 0)),
    "where": lambda apply, condition, x, y: apply("select", condition, x, y),
    "trunc": lambda apply, x: apply("truncate", x),
}


def convert_sum(call: Call, total: Symbol) -> Symbol:
    """A sum whose dtype is bool is a logical OR."""
    return call.context.apply_operator("select", total, 1, 0) if call.result.dtype == torch.bool else total


@register_rule(*FORMULAS)
def apply_formula(call: Call, *operands: Operand, **options: float) -> Symbol:
    result = FORMULAS[call.name](call.context.apply_operator, *operands, **options)
    return convert_sum(call, result) if call.name == "add" else result


@register_rule("masked_fill")
def fill_masked_elements(call: Call, symbol: Symbol, mask: Symbol, content: Operand) -> Symbol:
    if isinstance(content, Symbol):
        content = convert_type(call.context, content, call.result.dtype)
    elif not call.result.dtype.is_floating_point:
        content = torch.tensor(content).to(call.result.dtype).item()
    return call.context.apply_operator("select", mask, content, symbol)


@register_rule("floor", "ceil")
def round_elements(call: Call, symbol: Symbol) -> Symbol:
    apply, sign = call.context.apply_operator, 1 if call.name == "floor" else -1
    return apply("multiply", round_down(call.context, apply("multiply", symbol, sign)), sign)


@register_rule("detach")
def stop_gradient(call: Call, symbol: Symbol) -> Symbol:
    context = call.context
    is_constant = all(value.operator == "constant" for value in context.list_values(symbol))
    if is_constant or context.has_graph_structure(symbol):
        return symbol.replace_references(symbol.references)
    return context.apply_operator("stop_gradient", symbol)


@register_rule("div")
def divide_elements(call: Call, left: Operand, right: Operand, rounding_mode: str | None = None) -> Symbol:
    if rounding_mode is None:
        return call.context.apply_operator("divide", left, right)
    if not is_integer(call.result.dtype):
        raise UnsupportedOperationError("it rounds a quotient of floats; convert them to integers first")
    return divide_integers(call.context, left, right, rounding_mode)


@register_rule("floor_divide")
def divide_rounding_down(call: Call, left: Operand, right: Operand) -> Symbol:
    return divide_elements(call, left, right, "floor")


@register_rule("remainder", "fmod")
def compute_remainder(call: Call, left: Operand, right: Operand) -> Symbol:
    apply = call.context.apply_operator
    quotient = divide_elements(call, left, right, "floor" if call.name == "remainder" else "trunc")
    return apply("subtract", left, apply("multiply", quotient, right))


@register_rule("pow")
def raise_to_power(call: Call, base: Operand, exponent: Operand) -> Symbol:
    apply = call.context.apply_operator
    if isinstance(exponent, Symbol) and exponent.rank == 0:
        value = call.context.builder.values[call.context.build_value(exponent.references)]
        exponent = value.attributes[0] if value.operator == "constant" else exponent
    if isinstance(exponent, Symbol):
        if is_integer(call.result.dtype):
            raise UnsupportedOperationError("its result is an integer, and its exponent is no constant")
        power = apply("exp", apply("multiply", apply("log", apply("select", base, base, 1)), exponent))
        return apply("select", base, power, apply("equal", exponent, 0))
    if exponent == 0:
        return apply("select", base, 1, 1)
    if exponent in (1, 2, 3):
        return apply("multiply", base, raise_to_power(call, base, exponent - 1) if exponent > 1 else 1)
    if name := {0.5: "sqrt", -0.5: "rsqrt", -1: "reciprocal"}.get(exponent):
        return FORMULAS[name](apply, base)
    return apply("power", base, attributes=(exponent,))


@register_rule("clamp", "clamp_min")
def clamp_elements(
    call: Call, symbol: Symbol, minimum: Operand | None = None, maximum: Operand | None = None
) -> Symbol:
    apply = call.context.apply_operator
    if minimum is not None:
        symbol = apply("select", apply("greater", minimum, symbol), minimum, symbol)
    if maximum is not None:
        symbol = apply("select", apply("greater", symbol, maximum), maximum, symbol)
    return symbol


@register_rule("clamp_max")
def limit_elements(call: Call, symbol: Symbol, maximum: Operand) -> Symbol:
    return clamp_elements(call, symbol, None, maximum)


@register_rule("gelu")
def apply_gelu(call: Call, symbol: Symbol, approximate: str = "none") -> Symbol:
    apply = call.context.apply_operator
    if approximate == "none":
        return apply("gelu", symbol)
    cubic = apply("add", symbol, apply("multiply", raise_to_power(call, symbol, 3), 0.044715))
    return apply("multiply", symbol, apply("sigmoid", apply("multiply", cubic, math.sqrt(8 / math.pi))))


# PyTorch's decompositions of the next two overflow in their discarded branch, which gives NaN gradients.
@register_rule("elu")
def apply_elu(
    call: Call, symbol: Symbol, alpha: float = 1, scale: float = 1, input_scale: float = 1
) -> Symbol:
    apply = call.context.apply_operator
    # An activation needs no more than an absolute precision, so it omits the series of expm1.
    decay = apply(
        "subtract", apply("exp", apply("multiply", limit_elements(call, symbol, 0), input_scale)), 1
    )
    result = apply("select", apply("greater", symbol, 0), symbol, apply("multiply", decay, alpha))
    return apply("multiply", result, scale)


@register_rule("softplus")
def apply_softplus(call: Call, symbol: Symbol, beta: float = 1, threshold: float = 20) -> Symbol:
    apply = call.context.apply_operator
    scaled = apply("multiply", symbol, beta)
    power = apply("exp", limit_elements(call, scaled, threshold))
    result = apply("divide", FORMULAS["log1p"](apply, power), beta)
    return apply("select", apply("greater", scaled, threshold), symbol, result)


@register_rule("celu")
def apply_celu(call: Call, symbol: Symbol, alpha: float = 1) -> Symbol:
    return apply_elu(call, symbol, alpha, input_scale=1 / alpha)


def compare_endpoints(call: Call, left: Symbol, right: Symbol) -> Symbol:
    """For symbols of one domain."""
    context, domain = call.context, left.domains[0]
    values = [*context.list_values(left), *context.list_values(right)]
    if len(values) != 2 or any(value.operator not in ("endpoint", "node_index") for value in values):
        raise UnsupportedOperationError("it compares a node index with something other than an endpoint")
    if values[0] != values[1] and len(set(context.graph.get_endpoint_domains(domain))) > 1:
        if any(JOINED_INDEX not in value.attributes for value in values):
            raise UnsupportedOperationError(
                "it compares the indices of two node types; between those, pass add_self_loops=False"
            )
        index = context.builder.add_constant([0])
    elif values[0] != values[1] and get_kind(domain) == "edge":
        index = context.builder.add_value(Value("is_loop", domain, 1))
    else:
        index = context.builder.add_constant([values[0] == values[1] or get_kind(domain) == "loop"])
    return left.replace_references(make_references(index, ()).expand(left.references.shape))


@register_rule("eq")
def compare_equal(call: Call, left: Operand, right: Operand) -> Symbol:
    context = call.context
    if not context.has_graph_structure(left) and not context.has_graph_structure(right):
        return context.apply_operator("equal", left, right)
    pairs = zip(*(symbol.split_domains() for symbol in context.align_operands(left, right)), strict=True)
    return join_domains([compare_endpoints(call, *pair) for pair in pairs])


@register_rule("logical_not")
def negate_mask(call: Call, mask: Symbol) -> Symbol:
    builder = call.context.builder

    def negate_value(index: int) -> int:
        value = builder.values[index]
        if opposite := {"is_loop": "is_non_loop", "is_non_loop": "is_loop"}.get(value.operator):
            return builder.add_value(value._replace(operator=opposite))
        if value.operator == "constant":
            return builder.add_constant([number == 0 for number in value.attributes], value.width)
        return builder.apply_operator("equal", index, builder.add_constant([0], value.width))

    return call.context.map_elements(negate_value, mask)


@register_rule("ne")
def compare_unequal(call: Call, left: Operand, right: Operand) -> Symbol:
    return negate_mask(call, compare_equal(call, left, right))


@register_rule("bitwise_not", "bitwise_and", "bitwise_or")
def combine_masks(call: Call, *masks: Symbol) -> Symbol:
    if call.result.dtype != torch.bool:
        raise UnsupportedOperationError("its operands are integers, expected masks")
    if call.name == "bitwise_not":
        return negate_mask(call, *masks)
    return FORMULAS[call.name.replace("bitwise", "logical")](call.context.apply_operator, *masks)


def drop_elements(call: Call, symbol: Symbol, probability: float, is_kept: Tensor) -> Symbol:
    """`is_kept` is the mask that PyTorch drew."""
    context, axis = call.context, symbol.row_axis
    if axis is None or probability > MAX_DROPOUT_PROBABILITY:
        raise UnsupportedOperationError(
            f"dropout needs rows of nodes or edges, and a probability of at most {MAX_DROPOUT_PROBABILITY}"
        )
    entry_count = symbol.references.shape[axis] // len(symbol.domains)
    all_masks = torch.unflatten(is_kept, axis, (-1, entry_count)).movedim(axis, 0).flatten(1)
    masks = torch.split(all_masks, [context.row_counts[domain] for domain in symbol.domains])
    results = []
    for part, mask in zip(symbol.split_domains(), masks, strict=True):
        attributes = (probability, len(context.dropout_masks))
        context.dropout_masks.append((part.domains[0], mask))
        index = context.builder.apply_operator("dropout", context.build_rows(part), attributes=attributes)
        results.append(part.replace_references(make_references(index, part.references.shape)))
    return join_domains(results)


@register_rule("native_dropout")
def apply_dropout(call: Call, symbol: Symbol, probability: float, _: bool) -> tuple[Symbol, None]:
    return drop_elements(call, symbol, probability, call.result[1]), None


@register_rule("bernoulli")
def draw_mask(call: Call, symbol: Symbol, probability: Operand | None = None, **_: Any) -> Symbol:
    """The dropout within nn.GRU and attention draws its mask so."""
    if not isinstance(probability, float) or not 0 < probability < 1:
        raise UnsupportedOperationError("it draws random numbers, which only dropout may do")
    ones = symbol.replace_references(call.context.convert_operand(1).references.expand_as(symbol.references))
    return call.context.apply_operator(
        "greater", drop_elements(call, ones, 1 - probability, call.result != 0), 0
    )
