"""Refuses the properties of a module that neither a trace nor a copy of it shows."""

import pickle
import random
from typing import Any

import numpy as np
import torch
from torch.utils._pytree import tree_leaves

from ..errors import UnsupportedModelError

# Above this, fp32 does not hold every integer.
MAX_INTEGER = 1 << 24


def require_plain_tensors(module: torch.nn.Module) -> None:
    entries_by_address: dict[int, tuple[str, torch.Tensor]] = {}
    for key, tensor in module.state_dict(keep_vars=True).items():
        if not isinstance(tensor, torch.Tensor) or tensor.numel() == 0 or tensor.layout != torch.strided:
            raise UnsupportedModelError(f"the state_dict entry {key} is not a dense tensor with elements")
        if tensor._backward_hooks or tensor._post_accumulate_grad_hooks:
            raise UnsupportedModelError(f"the parameter {key} has a gradient hook")
        if not tensor.is_floating_point() and tensor.double().abs().max() > MAX_INTEGER:
            raise UnsupportedModelError(f"{key} has an integer beyond {MAX_INTEGER}, which fp32 would round")
        other_key, other = entries_by_address.setdefault(tensor.data_ptr(), (key, tensor))
        if other is not tensor:
            raise UnsupportedModelError(f"{other_key} and {key} share memory; use one Parameter for both")


def read_random_state() -> bytes:
    """Returns that of the global generators outside PyTorch."""
    return pickle.dumps((random.getstate(), np.random.get_state()))


def list_scalar_attributes(module: torch.nn.Module) -> dict[str, Any]:
    return {
        f"{prefix}.{name}".lstrip("."): repr(numbers)
        for prefix, submodule in module.named_modules()
        for name, value in vars(submodule).items()
        if name != "training"
        and (numbers := [leaf for leaf in tree_leaves(value) if isinstance(leaf, int | float)])
    }


def require_equal_attributes(original: torch.nn.Module, traced: torch.nn.Module) -> None:
    if changes := list_scalar_attributes(traced).items() - list_scalar_attributes(original).items():
        raise UnsupportedModelError(
            f"forward changes the Python attribute {min(changes)[0]}; keep such state in a buffer"
        )
