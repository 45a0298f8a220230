"""Restores and compares the state of a module and its loss, because the capture runs the originals."""

import collections
import contextlib
import functools
import numbers
import operator
import pickle
import random
import types
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np
import torch

from ..errors import UnsupportedModelError
from ..object_graph import CONTAINER_TYPES, Namespace, is_large_container, list_members, walk_objects
from .symbols import MAX_CONSTANT_SIZE


def assign_members(target: Any, members: dict[Any, Any]) -> None:
    """Makes `members` the result of list_members again."""
    current = list_members(target)
    if list(current) == list(members) and all(map(operator.is_, current.values(), members.values())):
        return
    if isinstance(target, dict):
        target.clear()
        for key, value in members.items():
            target[key] = value
    elif isinstance(target, list | set | collections.deque):
        target.clear()
        (target.update if isinstance(target, set) else target.extend)(members.values())
    else:
        # These bypass Module.__setattr__, which would register parameters and submodules.
        base: Any = type if isinstance(target, type) else object
        assign, delete = (
            functools.partial(method, target) for method in (base.__setattr__, base.__delattr__)
        )
        if isinstance(target, Namespace):
            assign, delete = (
                functools.partial(target.variables.__setitem__),
                functools.partial(target.variables.pop),
            )
        for name in current.keys() - members.keys():
            delete(name or "cell_contents")
        for name, value in members.items():
            if name not in current or current[name] is not value:
                assign(name or "cell_contents", value)


def access_opaque_state(value: Any) -> tuple[Any, Callable[[Any], object]] | None:
    """Returns the state of a random generator or a small array, and the function that sets it."""
    if isinstance(value, random.Random) and not isinstance(value, random.SystemRandom):
        return value.getstate(), value.setstate
    if isinstance(value, np.random.RandomState):
        return value.get_state(legacy=False), value.set_state
    if isinstance(value, np.random.Generator):
        return value.bit_generator.state, functools.partial(setattr, value.bit_generator, "state")
    if (
        isinstance(value, np.ndarray)
        and value.size <= MAX_CONSTANT_SIZE
        and value.flags.writeable
        and not value.dtype.hasobject
    ):
        return value.copy(), functools.partial(np.copyto, value)
    return None


class AppendOnlyList:
    """Replaces a list that grows in every pass. A pass may read only its own entries, from the end."""

    def __init__(self, path: str) -> None:
        self._path = path
        self.entries: list[Any] = []
        self.append, self.extend = self.entries.append, self.entries.extend

    def __iadd__(self, entries: Iterable[Any]) -> "AppendOnlyList":
        self.extend(entries)
        return self

    def __getitem__(self, index: object) -> Any:
        if isinstance(index, int) and -len(self.entries) <= index < 0:
            return self.entries[index]
        raise make_state_error(self._path)

    def __len__(self) -> int:
        raise make_state_error(self._path)

    def __eq__(self, other: object) -> bool:
        raise make_state_error(self._path)


def make_state_error(path: str) -> UnsupportedModelError:
    return UnsupportedModelError(
        f"forward or the loss changes the Python attribute {path.removeprefix('module.')}; "
        "keep a counter in a buffer, and draw random numbers only by dropout"
    )


class PythonState:
    """A program is the same in every step, so no pass may leave Python state that a later one could read."""

    def __init__(self, module: torch.nn.Module, loss: object) -> None:
        self._module = module
        # The two functions are methods of the global generators.
        self._roots = {"module": module, "loss": loss, "random": random.random, "np.random": np.random.rand}
        self._initial_values = self._read_values()
        self._values_by_mode: dict[str, dict[str, object]] = {}

    @contextlib.contextmanager
    def isolate_changes(self) -> Iterator[None]:
        """Meanwhile, the module's tensors are copies on the CPU, of the default dtype."""
        # TorchScript keeps a submodule's tensors and mode where walk_objects does not find them.
        own_tensors = [*self._module.parameters(), *self._module.buffers()]
        own_ids = set(map(id, own_tensors))
        objects = [*own_tensors, *(value for _, value in walk_objects(self._roots))]
        with contextlib.ExitStack() as stack:
            stack.enter_context(torch.random.fork_rng(devices=[]))
            for submodule in self._module.modules():
                stack.callback(setattr, submodule, "training", submodule.training)
            for value in {id(value): value for value in objects}.values():
                if isinstance(value, torch.Tensor):
                    if value.is_leaf and not value.is_inference():
                        stack.callback(setattr, value, "requires_grad", value.requires_grad)
                    # The tracer refuses to change a larger tensor that is not the module's.
                    if id(value) in own_ids or is_small_constant(value):
                        stack.callback(setattr, value, "data", value.data)
                        is_converted = id(value) in own_ids and value.is_floating_point()
                        device = "cpu" if id(value) in own_ids else value.device
                        value.data = value.data.to(
                            device, torch.get_default_dtype() if is_converted else value.dtype, copy=True
                        )
                elif opaque := access_opaque_state(value):
                    stack.callback(opaque[1], opaque[0])
                elif not isinstance(value, int | float | str):
                    stack.callback(assign_members, value, list_members(value))
            yield

    def check_pass(self, mode: str) -> None:
        """Call after each pass. The first of each `mode` may create attributes, or make them tensors."""
        self._replace_growing_lists(self._values_by_mode.get(mode, {}))
        values = self._read_values()
        earlier_values = self._values_by_mode.setdefault(mode, values)
        for path, value in values.items():
            initial = self._initial_values.get(path)
            is_replaced = isinstance(value, bytes) and isinstance(initial, bytes) and value != initial
            if is_replaced or earlier_values.get(path) != value:
                raise make_state_error(path)

    def _replace_growing_lists(self, earlier_values: dict[str, object]) -> None:
        """A list that keeps another reference, as from a tuple, stays visible to _read_values."""
        objects = list(walk_objects(self._roots))
        replacements: dict[int, AppendOnlyList] = {}
        for path, value in objects:
            earlier_length = earlier_values.get(f"{path}.__len__")
            if type(value) is list and isinstance(earlier_length, int) and len(value) > earlier_length:
                replacements.setdefault(id(value), AppendOnlyList(path))
            elif isinstance(value, AppendOnlyList):
                value.entries.clear()
        for _, owner in objects if replacements else []:
            members = list_members(owner)
            assign_members(owner, {name: replacements.get(id(item), item) for name, item in members.items()})

    def _read_values(self) -> dict[str, object]:
        """By path. A number or a generator's state is bytes, and no pass may change it."""
        values: dict[str, object] = {}
        for path, value in walk_objects(self._roots):
            if isinstance(value, bool) and path.endswith(".training"):
                continue
            if isinstance(value, numbers.Number | np.generic):
                values[path] = repr(value).encode()
            elif opaque := access_opaque_state(value):
                values[path] = pickle.dumps(opaque[0])
            elif isinstance(value, Iterator) and not isinstance(value, types.GeneratorType):
                values[path] = f"{value!r} {operator.length_hint(value)}".encode()
            elif isinstance(value, str):
                values[path] = value
            elif isinstance(value, CONTAINER_TYPES):
                values[f"{path}.__len__"] = len(value)
                if is_large_container(value):
                    values[path] = hash(tuple(map(id, value.values() if isinstance(value, dict) else value)))
        return values


def is_small_constant(tensor: torch.Tensor) -> bool:
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout == torch.strided
    return is_plain and tensor.is_leaf and tensor.numel() <= MAX_CONSTANT_SIZE
