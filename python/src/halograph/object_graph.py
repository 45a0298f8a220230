"""Finds the Python objects that a module or a loss can reach, also through closures and global variables."""

import argparse
import collections
import contextlib
import copy
import dataclasses
import dis
import functools
import sys
import types
from collections.abc import Container, Iterator, Mapping, Sequence
from typing import Any

import torch

LIBRARY_NAMES = sys.stdlib_module_names | {"halograph", "numpy", "torch", "torch_geometric"}
# The other instances of a library's classes, such as loggers, have only caches that do not affect a result.
ATTRIBUTE_HOLDERS = (torch.nn.Module, types.SimpleNamespace, argparse.Namespace)
# A larger container holds data, such as a map of node IDs, so a walk does not visit its entries.
MAX_VISITED_ENTRY_COUNT = 4096
CONTAINER_TYPES = (dict, list, tuple, set, frozenset, collections.deque)


def is_large_container(value: Any) -> bool:
    return isinstance(value, CONTAINER_TYPES) and len(value) > MAX_VISITED_ENTRY_COUNT


def is_user_defined(definition: Any) -> bool:
    """`definition` is a class or a function."""
    return str(definition.__module__).partition(".")[0] not in LIBRARY_NAMES


def has_user_attributes(value: Any) -> bool:
    return isinstance(value, ATTRIBUTE_HOLDERS) or is_user_defined(
        value if isinstance(value, type) else type(value)
    )


@functools.lru_cache(maxsize=4096)
def list_names(code: types.CodeType) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Returns the global names and the attribute names that `code` and its nested functions use."""
    # Only a tool that rewrites code adds other names than identifiers, as pytest does for an assertion.
    global_names = [
        item.argval
        for item in dis.get_instructions(code)
        if item.opname.endswith("_GLOBAL") and item.argval.isidentifier()
    ]
    attribute_names = list(code.co_names)
    for item in code.co_consts:
        if isinstance(item, types.CodeType):
            global_names += list_names(item)[0]
            attribute_names += list_names(item)[1]
    return tuple(global_names), tuple(attribute_names)


@dataclasses.dataclass
class Namespace:
    """The variables `names` of a Python module, which may not exist yet."""

    variables: dict[str, Any]
    names: Sequence[str]
    # Those that may be read from an imported module among them.
    attribute_names: Sequence[str] = ()


def list_members(value: Any) -> dict[Any, Any]:
    """Returns the mutable bindings of `value`: its items, variables or attributes."""
    if isinstance(value, Namespace):
        return {name: value.variables[name] for name in value.names if name in value.variables}
    if isinstance(value, types.CellType):
        with contextlib.suppress(ValueError):  # The variable is unbound.
            return {"": value.cell_contents}
        return {}
    if isinstance(value, dict):
        return dict(dict.items(value))
    if isinstance(value, list | set | collections.deque):
        return dict(enumerate(value))
    if not has_user_attributes(value) and not isinstance(value, types.FunctionType):
        return {}
    attributes = dict(getattr(value, "__dict__", {}))
    for base in type(value).__mro__ if hasattr(type(value), "__slots__") else ():
        for name, slot in vars(base).items():
            if isinstance(slot, types.MemberDescriptorType) and hasattr(value, name):
                attributes[name] = getattr(value, name)
    return attributes


def list_references(value: Any) -> dict[Any, Any]:
    """Returns the objects that `value` refers to besides its members."""
    if isinstance(value, tuple | frozenset):
        return dict(enumerate(value))
    if isinstance(value, Namespace):
        modules = {
            name: item for name, item in list_members(value).items() if isinstance(item, types.ModuleType)
        }
        # Importing a module is no reference to all of its variables.
        return {
            name: Namespace(vars(module), value.attribute_names)
            for name, module in modules.items()
            if module.__name__.partition(".")[0] not in LIBRARY_NAMES
        }
    if isinstance(value, types.FunctionType):
        references: dict[Any, Any] = dict(
            zip(value.__code__.co_freevars, value.__closure__ or (), strict=True)
        )
        references |= {"__defaults__": value.__defaults__, "__kwdefaults__": value.__kwdefaults__}
        if is_user_defined(value):
            references["__globals__"] = Namespace(value.__globals__, *list_names(value.__code__))
        return references
    if isinstance(value, types.GeneratorType):
        return dict(value.gi_frame.f_locals) if value.gi_frame else {}
    for kind, names in [
        (types.MethodType | staticmethod | classmethod, ["__func__", "__self__"]),
        (types.BuiltinMethodType | types.MethodWrapperType, ["__self__"]),
        (functools.partial, ["func", "args", "keywords"]),
        (property, ["fget"]),
    ]:
        if isinstance(value, kind):
            return {name: getattr(value, name, None) for name in names}
    return {base.__name__: base for base in type(value).__mro__ if is_user_defined(base)}


def walk_objects(
    roots: Mapping[str, Any], skipped_names: Sequence[str] = (), leaf_types: tuple[type, ...] = ()
) -> Iterator[tuple[str, Any]]:
    """Yields each reference with its shortest path. The members of an object follow only the first."""
    pending = collections.deque(roots.items())
    visited: dict[int, Any] = {}
    while pending:
        path, value = pending.popleft()
        yield path, value
        is_leaf = isinstance(
            value, (int, float, str, bytes, torch.Tensor, *leaf_types)
        ) or is_large_container(value)
        if id(value) not in visited and not is_leaf:
            visited[id(value)] = value
            for name, item in [*list_members(value).items(), *list_references(value).items()]:
                if not (isinstance(name, str) and name in skipped_names):
                    pending.append((path if name in ("", "_modules") else f"{path}.{name}", item))


def is_stateless_activation(module: torch.nn.Module) -> bool:
    """Such a module has no weights, and computes the same in both modes."""
    is_activation = type(module).__module__ == torch.nn.ReLU.__module__ or type(module) is torch.nn.Identity
    return is_activation and not module.state_dict() and not isinstance(module, torch.nn.RReLU)


def refers_to_any(value: Any, object_ids: Container[int]) -> bool:
    """Ignores global variables, which no copy can replace."""
    return any(id(item) in object_ids for _, item in walk_objects({"": value}, skipped_names=["__globals__"]))


def duplicate_objects(module: torch.nn.Module, original_ids: set[int], memo: dict[int, Any]) -> None:
    """Completes deepcopy's `memo`, which initially maps the objects that stay shared to themselves."""
    shared_ids = set(memo)
    # The mutable objects that deepcopy duplicates.
    copied_ids = original_ids | {
        id(value)
        for _, value in walk_objects({"module": module}, leaf_types=(types.FunctionType, type))
        if isinstance(value, dict | list | set | collections.deque | torch.Tensor)
        or (has_user_attributes(value) and not isinstance(value, type))
    }
    copied_ids -= shared_ids
    functions: list[types.FunctionType] = []
    pending: dict[int, types.FunctionType] = {}
    for _, value in walk_objects({"module": module}):
        if isinstance(value, torch.Tensor) and not value.is_leaf:
            memo.setdefault(id(value), value.detach().clone())
        elif isinstance(value, types.FunctionType) and id(value) not in shared_ids:
            pending[id(value)] = value
    # Any other function keeps its identity, on which comparisons depend, and pickle unless it is local.
    while selected := [
        function
        for function in pending.values()
        if refers_to_any(function, copied_ids if "<" in function.__qualname__ else original_ids)
        or any(memo.get(id(cell), cell) is not cell for cell in function.__closure__ or ())
    ]:
        for function in selected:
            functions.append(pending.pop(id(function)))
            copied_ids.add(id(function))
            # Clones share a variable wherever their originals do.
            closure = tuple(
                memo.setdefault(id(cell), types.CellType()) for cell in function.__closure__ or ()
            )
            memo[id(function)] = types.FunctionType(function.__code__, function.__globals__, closure=closure)
    copy.deepcopy(module, memo)

    def copy_variable(value: Any) -> Any:
        is_bound = isinstance(value, types.MethodType | functools.partial | list | tuple | dict)
        is_copied = is_bound and refers_to_any(value, copied_ids)
        return copy.deepcopy(value, memo) if is_copied else memo.get(id(value), value)

    for function in functions:
        clone = memo[id(function)]
        functools.update_wrapper(clone, function)
        clone.__dict__ = {name: copy_variable(value) for name, value in vars(function).items()}
        clone.__defaults__ = copy_variable(function.__defaults__)
        clone.__kwdefaults__ = copy_variable(function.__kwdefaults__)
        for cell in function.__closure__ or ():
            for value in list_members(cell).values() if id(cell) not in shared_ids else ():
                memo[id(cell)].cell_contents = copy_variable(value)


def copy_module(module: torch.nn.Module) -> torch.nn.Module:
    """deepcopy alone shares functions, so a lambda that refers to `self` would use the original module.

    The copy never reaches both an object and its duplicate, because it could write one and read the other. An
    object that it would reach in the original, as by a global name, is therefore shared instead.
    """
    submodules = [submodule for submodule in module.modules() if not is_stateless_activation(submodule)]
    original_ids = {id(value) for value in [*submodules, *module.parameters(), *module.buffers()]}
    shared_objects: dict[int, Any] = {}
    while True:
        memo = dict(shared_objects)
        duplicate_objects(module, original_ids, memo)
        result: torch.nn.Module = memo[id(module)]
        shared_count = len(shared_objects)
        # The copy runs no constructor, whose default arguments and global variables may be submodules.
        for path, value in walk_objects({"encoder": result}, skipped_names=["__init__"]):
            if id(value) in original_ids:
                raise ValueError(
                    f"{path} refers to the original module, so a copy would use its weights; use self"
                )
            if memo.get(id(value), value) is not value:
                shared_objects[id(value)] = value
        if len(shared_objects) == shared_count:
            return result
