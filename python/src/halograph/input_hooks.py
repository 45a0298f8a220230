"""The hooks with which `load_model` converts a model's inputs and outputs.

A transform is a functools.partial of one argument and a function that TorchScript can compile.
"""

import copy
import functools
import inspect
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

# The attribute of a model that lists the IDs of these hooks, in the order of their registration.
HOOK_IDS_NAME = "halograph_hook_ids"
HOOK_COUNT_SUFFIX = "_with_hooks_"


def transform_arguments(
    transforms: Mapping[str, Callable[[Tensor], Tensor]],
    parameter_names: Sequence[str],
    _model: torch.nn.Module,
    arguments: tuple[Any, ...],
    options: dict[str, Any],
) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A forward pre-hook. It maps the named arguments, or those attributes of `data`."""

    def transform_value(name: str, value: Any) -> Any:
        if name == "data" and value is not None:
            value = copy.copy(value)
            for key in transforms:
                if key in value:
                    value[key] = transform_value(key, value[key])
        return transforms[name](value) if name in transforms and isinstance(value, Tensor) else value

    named_count = min(len(parameter_names), len(arguments))
    named_arguments = [
        transform_value(parameter_names[index], arguments[index]) for index in range(named_count)
    ]
    return (
        (*named_arguments, *arguments[named_count:]),
        {name: transform_value(name, value) for name, value in options.items()},
    )


def register_input_transforms(
    model: torch.nn.Module, transforms: Mapping[str, Callable[[Tensor], Tensor]]
) -> None:
    """They precede those that `model` already has."""
    if transforms:
        names = [
            name
            for name, parameter in inspect.signature(model.forward).parameters.items()
            if parameter.kind in (parameter.POSITIONAL_ONLY, parameter.POSITIONAL_OR_KEYWORD)
        ]
        hook = functools.partial(transform_arguments, transforms, names)
        handle = model.register_forward_pre_hook(hook, prepend=True, with_kwargs=True)
        vars(model).setdefault(HOOK_IDS_NAME, []).append(handle.id)


def transform_output(
    transform: Callable[[Tensor], Tensor], _model: torch.nn.Module, _arguments: Any, scores: Tensor
) -> Tensor:
    """A forward hook."""
    return transform(scores)


def register_output_transform(model: torch.nn.Module, transform: Callable[[Tensor], Tensor]) -> None:
    handle = model.register_forward_hook(functools.partial(transform_output, transform))
    vars(model).setdefault(HOOK_IDS_NAME, []).append(handle.id)


def format_class_name(model: torch.nn.Module) -> str:
    """A captured program includes the hooks of a loaded model, so its class name has their number."""
    hook_count = len(getattr(model, HOOK_IDS_NAME, ()))
    return type(model).__name__ + (f"{HOOK_COUNT_SUFFIX}{hook_count}" if hook_count else "")


def remove_uncaptured_hooks(model: torch.nn.Module, class_name: str) -> None:
    """Keeps only the hooks that the model had when format_class_name returned `class_name`."""
    match = re.search(rf"{HOOK_COUNT_SUFFIX}(\d+)$", class_name)
    captured_count = int(match[1]) if match else 0
    hook_ids = getattr(model, HOOK_IDS_NAME, [])
    if len(hook_ids) < captured_count:
        raise ValueError(
            "the run captured a model that load_model had returned, with its conversions of inputs and "
            "outputs; load that model again and pass it as encoder"
        )
    while len(hook_ids) > captured_count:
        hook_id = hook_ids.pop()
        for hooks in (model._forward_pre_hooks, model._forward_pre_hooks_with_kwargs, model._forward_hooks):
            hooks.pop(hook_id, None)
