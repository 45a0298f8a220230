"""Refuses the properties of a module's tensors that a trace does not show."""

import torch

from ..errors import UnsupportedModelError
from .program import MAX_EXACT_INTEGER


def require_plain_tensors(module: torch.nn.Module) -> None:
    entries_by_address: dict[int, tuple[str, torch.Tensor]] = {}
    for key, tensor in module.state_dict(keep_vars=True).items():
        if not isinstance(tensor, torch.Tensor) or tensor.numel() == 0 or tensor.layout != torch.strided:
            raise UnsupportedModelError(f"the state_dict entry {key} is not a dense tensor with elements")
        if tensor._backward_hooks or tensor._post_accumulate_grad_hooks:
            raise UnsupportedModelError(f"the parameter {key} has a gradient hook")
        if not tensor.is_floating_point() and tensor.double().abs().max() > MAX_EXACT_INTEGER:
            raise UnsupportedModelError(
                f"{key} has an integer beyond {MAX_EXACT_INTEGER}, which fp32 would round"
            )
        other_key, other = entries_by_address.setdefault(tensor.data_ptr(), (key, tensor))
        if other is not tensor:
            raise UnsupportedModelError(f"{other_key} and {key} share memory; use one Parameter for both")
