"""Rules for the operators that create, copy or rearrange elements."""

from collections.abc import Sequence
from typing import Any

import torch

from .integers import convert_type
from .program import JOINED_INDEX, UnsupportedOperationError, Value
from .rules import Call, register_rule
from .symbols import Operand, Symbol, join_domains, make_references

# PyTorch represents an omitted end of a slice by a number near the maximum of int64.
MIN_OPEN_SLICE_END = 2**62


def require_column_axes(symbol: Symbol, *axes: int) -> None:
    if any(map(symbol.is_row_axis, axes)):
        raise UnsupportedOperationError("it depends on the order of the nodes or edges")


@register_rule("alias", "lift_fresh")
def keep_symbol(_: Call, symbol: Symbol) -> Symbol:
    return symbol.replace_references(symbol.references)


@register_rule("clone", "_to_copy", "lift_fresh_copy")
def copy_symbol(call: Call, symbol: Symbol, **_: Any) -> Symbol:
    result = convert_type(call.context, symbol, call.result.dtype)
    return result.replace_references(result.references.clone())


@register_rule("copy", "fill", "full_like")
def fill_symbol(call: Call, _: object, content: Operand, *__: Any, **___: Any) -> Symbol:
    if isinstance(content, Symbol):
        content = copy_symbol(call, content) if call.name in ("copy", "fill") else content
    elif not call.result.dtype.is_floating_point:
        content = torch.tensor(content).to(call.result.dtype).item()
    expanded = call.context.expand_symbol(call.context.convert_operand(content), call.result.shape)
    return expanded.replace_references(expanded.references.clone(memory_format=torch.contiguous_format))


@register_rule("zero", "zeros", "zeros_like", "new_zeros", "empty", "empty_like", "new_empty")
def make_zeros(call: Call, *_: Any, **__: Any) -> Symbol:
    return fill_symbol(call, None, 0)


@register_rule("ones", "ones_like", "new_ones")
def make_ones(call: Call, *_: Any, **__: Any) -> Symbol:
    return fill_symbol(call, None, 1)


@register_rule("full", "new_full", "scalar_tensor")
def make_full(call: Call, *arguments: Any, **_: Any) -> Symbol:
    return fill_symbol(call, None, arguments[-1])


@register_rule("arange")
def make_range(call: Call, *_: Any, **__: Any) -> Symbol:
    context, all_domains = call.context, call.context.graph.list_node_domains()
    for domains in [*((domain,) for domain in all_domains), all_domains]:
        if call.result.tolist() == list(range(context.count_rows(domains))):
            attributes = (JOINED_INDEX,) if len(domains) > 1 else ()
            indices = [
                context.builder.add_value(Value("node_index", domain, 1, (), attributes))
                for domain in domains
            ]
            return Symbol(torch.cat([make_references(index, [1]) for index in indices]), 0, domains)
    return context.make_constant(call.result)


def find_period(domains: tuple[str, ...]) -> tuple[str, ...]:
    """Returns the shortest prefix whose repetitions give `domains`."""
    prefixes = (domains[:length] for length in range(1, len(domains) + 1))
    return next(prefix for prefix in prefixes if prefix * (len(domains) // len(prefix)) == domains)


@register_rule("view", "_unsafe_view", "squeeze", "unsqueeze")
def reshape_symbol(call: Call, symbol: Symbol, *_: Any) -> Symbol:
    shape = list(call.result.shape)
    if symbol.row_axis is None:
        return Symbol(symbol.references.reshape(shape))
    # The axes before that of the rows may merge with it, which repeats its domains, or separate again.
    period = find_period(symbol.domains)
    row_count = call.context.count_rows(period)
    outer_size = symbol.references.shape[: symbol.row_axis].numel() * len(symbol.domains) // len(period)
    for axis, size in enumerate(shape):
        repetition_count, remainder = divmod(outer_size, call.result.shape[:axis].numel())
        if remainder == 0 and size % (repetition_count * row_count) == 0:
            shape[axis] = size // row_count * len(period)
            call.context.register_domains(period * repetition_count)
            return Symbol(symbol.references.reshape(shape), axis, period * repetition_count)
    raise UnsupportedOperationError("it splits the axis of the nodes or edges")


@register_rule("expand")
def expand_symbol(call: Call, symbol: Symbol, *_: Any, **__: Any) -> Symbol:
    return call.context.expand_symbol(symbol, call.result.shape)


@register_rule("permute")
def permute_axes(_: Call, symbol: Symbol, axes: Sequence[int]) -> Symbol:
    row_axis = next((position for position, axis in enumerate(axes) if symbol.is_row_axis(axis)), None)
    return Symbol(symbol.references.permute(tuple(axes)), row_axis, symbol.domains)


@register_rule("t", "transpose")
def transpose_axes(call: Call, symbol: Symbol, first: int = 0, second: int = -1) -> Symbol:
    axes = list(range(symbol.rank))
    if axes:
        axes[first], axes[second] = axes[second], axes[first]
    return permute_axes(call, symbol, axes)


@register_rule("select")
def select_index(_: Call, symbol: Symbol, axis: int, index: int) -> Symbol:
    require_column_axes(symbol, axis)
    row_axis = symbol.row_axis
    if row_axis is not None and axis % symbol.rank < row_axis:
        row_axis -= 1
    return Symbol(symbol.references.select(axis, index), row_axis, symbol.domains)


@register_rule("unbind")
def unbind_axis(call: Call, symbol: Symbol, axis: int = 0) -> list[Symbol]:
    return [select_index(call, symbol, axis, index) for index in range(symbol.references.shape[axis])]


@register_rule("slice")
def slice_axis(call: Call, symbol: Symbol, axis: int = 0, *bounds: int | None) -> Symbol:
    if not symbol.is_row_axis(axis):
        return symbol.replace_references(call.function(symbol.references, axis, *bounds))
    entry_count = symbol.references.shape[axis] // len(symbol.domains)
    size = entry_count * call.context.count_rows(symbol.domains)
    start, end, *_ = *bounds, None, None
    # Any other bound selects all rows only up to some size of the graph.
    is_unbounded = start in (None, 0, -size) and (end in (None, size) or (end or 0) >= MIN_OPEN_SLICE_END)
    if call.result.shape[axis] != size or not is_unbounded:
        require_column_axes(symbol, axis)
    return keep_symbol(call, symbol)


@register_rule("split", "unsafe_split", "split_with_sizes", "unsafe_split_with_sizes")
def split_axis(call: Call, symbol: Symbol, sizes: Any, axis: int = 0) -> list[Symbol]:
    require_column_axes(symbol, axis)
    return [symbol.replace_references(chunk) for chunk in call.function(symbol.references, sizes, axis)]


@register_rule("unfold")
def unfold_axis(_: Call, symbol: Symbol, axis: int, size: int, step: int) -> Symbol:
    require_column_axes(symbol, axis)
    return symbol.replace_references(symbol.references.unfold(axis, size, step))


@register_rule("flip")
def flip_axes(_: Call, symbol: Symbol, axes: list[int]) -> Symbol:
    require_column_axes(symbol, *axes)
    return symbol.replace_references(symbol.references.flip(axes))


def list_padded_axes(counts: list[int]) -> list[int]:
    return [-1 - position // 2 for position, count in enumerate(counts) if count]


@register_rule(*(f"{mode}_pad{rank}d" for mode in ("reflection", "replication") for rank in (1, 2, 3)))
def pad_with_elements(call: Call, symbol: Symbol, counts: list[int]) -> Symbol:
    require_column_axes(symbol, *list_padded_axes(counts))
    return symbol.replace_references(call.function(symbol.references, counts))


@register_rule("constant_pad_nd")
def pad_axes(call: Call, symbol: Symbol, counts: list[int], number: float = 0) -> Symbol:
    require_column_axes(symbol, *list_padded_axes(counts))
    reference = int(call.context.convert_operand(number).references)
    return symbol.replace_references(torch.constant_pad_nd(symbol.references, counts, reference))


@register_rule("repeat")
def repeat_symbol(call: Call, symbol: Symbol, counts: list[int]) -> Symbol:
    while symbol.rank < len(counts):
        symbol = symbol.insert_axis(0)
    for axis, count in enumerate(counts):
        if symbol.is_row_axis(axis) or symbol.references.shape[axis] > 1:
            symbol = concatenate_symbols(call, [symbol] * count, axis)
    return fill_symbol(call, None, symbol)


@register_rule("cat")
def concatenate_symbols(call: Call, symbols: Sequence[Symbol], axis: int = 0) -> Symbol:
    symbols = [symbol for symbol in symbols if symbol.references.numel() > 0]
    joins_rows = symbols[0].is_row_axis(axis)
    layouts = {
        (symbol.row_axis, symbol.split_domains()[0].references.shape if joins_rows else symbol.domains)
        for symbol in symbols
    }
    if len(layouts) > 1:
        raise UnsupportedOperationError("it appends rows that are neither the graph's nodes nor its edges")
    if not joins_rows:
        return symbols[0].replace_references(torch.cat([symbol.references for symbol in symbols], axis))
    joined = join_domains(symbols)
    call.context.register_domains(joined.domains)
    return joined


@register_rule("stack")
def stack_symbols(call: Call, symbols: Sequence[Symbol], axis: int = 0) -> Symbol:
    return concatenate_symbols(call, [symbol.insert_axis(axis) for symbol in symbols], axis)
