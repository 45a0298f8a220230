"""The rule for convolutions along axes of columns, such as time. Each output position is a linear map."""

import functools
from collections.abc import Sequence

import torch
from torch import Tensor

from .program import UnsupportedOperationError
from .reduction_rules import multiply_matrices
from .rules import Call, register_rule
from .shape_rules import pad_axes
from .symbols import Symbol


def extract_patches(
    references: Tensor, kernel_shape: Sequence[int], strides: Sequence[int], dilations: Sequence[int]
) -> Tensor:
    """Turns [batch, channel, *positions] into [batch, *output positions, kernel element, channel]."""
    for axis, (size, stride, dilation) in enumerate(zip(kernel_shape, strides, dilations, strict=True), 2):
        references = references.unfold(axis, dilation * (size - 1) + 1, stride)[..., ::dilation]
    return references.flatten(-len(kernel_shape)).movedim(1, -1)


@register_rule("convolution")
def apply_convolution(
    call: Call,
    symbol: Symbol,
    weight: Symbol,
    bias: Symbol | None,
    strides: list[int],
    paddings: list[int],
    dilations: list[int],
    is_transposed: bool,
    _output_paddings: list[int],
    group_count: int,
) -> Symbol:
    apply, kernel_shape = call.context.apply_operator, weight.references.shape[2:]
    if is_transposed or weight.row_axis is not None:
        raise UnsupportedOperationError("it is transposed, or its weight has rows of nodes or edges")
    strides, paddings, dilations = (
        numbers * (len(kernel_shape) // len(numbers)) for numbers in (strides, paddings, dilations)
    )
    if symbol.row_axis and (
        symbol.row_axis == 1 or kernel_shape[symbol.row_axis - 2] * strides[symbol.row_axis - 2] > 1
    ):
        raise UnsupportedOperationError("it depends on the order of the nodes or edges")
    padded = pad_axes(call, symbol, [count for padding in reversed(paddings) for count in (padding, padding)])
    patches = extract_patches(padded.references, kernel_shape, strides, dilations)
    # [output channel, kernel element, input channel of its group]
    kernels = weight.references.flatten(2).transpose(1, 2)
    if group_count > 1 and kernels.shape[2] == 1:
        channels = patches.repeat_interleave(len(kernels) // group_count, dim=-1).movedim(-1, 1)
        channel_shape = [-1, *[1] * len(kernel_shape)]
        terms = [
            apply("multiply", symbol.replace_references(inputs), Symbol(factors.reshape(channel_shape)))
            for inputs, factors in zip(channels.unbind(-1), kernels.unbind(1), strict=True)
        ]
        result = functools.reduce(functools.partial(apply, "add"), terms)
    else:
        groups = [
            multiply_matrices(
                call,
                Symbol(inputs.flatten(-2).flatten(0, -2), 0, symbol.domains),
                Symbol(factors.flatten(1).t()),
            ).references
            for inputs, factors in zip(
                patches.chunk(group_count, -1), kernels.chunk(group_count), strict=True
            )
        ]
        references = torch.cat(groups, dim=1).reshape(*patches.shape[:-2], -1).movedim(-1, 1)
        result = symbol.replace_references(references)
    return apply("add", result, Symbol(bias.references.view(-1, *[1] * len(kernel_shape))) if bias else 0)
