"""Moves the hooks of `load_model` into `forward`, because TorchScript cannot compile them."""

import copy
import functools
import inspect
import linecache
import types
import uuid
from typing import Any

import torch

from .input_hooks import HOOK_IDS_NAME, remove_uncaptured_hooks

PREPARATION_NAME = "__prepare_scriptable__"


def copy_without_hooks(model: torch.nn.Module) -> torch.nn.Module:
    """The copy shares the submodules and the tensors."""
    result = copy.copy(model)
    for name, value in vars(model).items():
        if name == HOOK_IDS_NAME or (name.startswith("_forward") and isinstance(value, dict)):
            vars(result)[name] = copy.copy(value)
    remove_uncaptured_hooks(result, class_name="")
    del vars(result)[HOOK_IDS_NAME], vars(result)[PREPARATION_NAME]
    return result


def compile_forward(lines: list[str], variables: dict[str, Any]) -> Any:
    """TorchScript reads a function's source from `linecache`."""
    source, file_name = "".join(f"{line}\n" for line in lines), f"<halograph forward {uuid.uuid4()}>"
    linecache.cache[file_name] = (len(source), None, source.splitlines(keepends=True), file_name)
    namespace = {"Tensor": torch.Tensor, "__name__": __name__, **variables}
    exec(compile(source, file_name, "exec"), namespace)
    return namespace["forward"]


def rename_function(function: Any, name: str) -> Any:
    result = types.FunctionType(
        function.__code__, function.__globals__, name, function.__defaults__, function.__closure__
    )
    return functools.update_wrapper(result, function, assigned=("__module__", "__annotations__"))


def restore_model(model: torch.nn.Module, is_training: bool) -> torch.nn.Module:
    """Returns a shallow copy of `model` in the mode of the module that replaced it."""
    result = copy.copy(model)
    result.training = is_training
    enable_scripting(result)
    return result


def inline_hooks(model: torch.nn.Module) -> torch.nn.Module:
    """Returns a model of a subclass whose `forward` calls the transforms of the hooks.

    The result replaces `model` in a parent even if compilation fails, so it must be equivalent in eager mode.
    """
    result = copy_without_hooks(model)
    if result._forward_pre_hooks or result._forward_hooks:
        raise RuntimeError(
            "cannot script a loaded model that has forward hooks besides its conversions, because their "
            "order would change; use torch.export"
        )
    # PyTorch Geometric's Sequential has its own forward method as an attribute.
    forward = vars(result).pop("forward", model.forward).__func__
    parameters = list(inspect.signature(forward, eval_str=True).parameters.values())[1:]
    for parameter in parameters:
        if parameter.name == "data" or parameter.kind is not parameter.POSITIONAL_OR_KEYWORD:
            raise RuntimeError(
                f"cannot script a loaded model whose forward has the parameter {parameter.name!r}; pass "
                "tensors as positional-or-keyword parameters, such as x and edge_index"
            )
    names = [parameter.name for parameter in parameters]
    variables: dict[str, Any] = {}

    def format_assignment(name: str, transform: functools.partial[torch.Tensor]) -> str:
        key = f"halograph_transform_{len(variables)}"
        variables[key], vars(result)[key] = transform.func, transform.args[0]
        return f"{name} = {key}(self.{key}, {name})"

    declarations = []
    for parameter in parameters:
        name, has_default = parameter.name, parameter.default is not parameter.empty
        is_annotated = parameter.annotation is not parameter.empty
        variables |= {f"type_of_{name}": parameter.annotation, f"default_of_{name}": parameter.default}
        declarations.append(name + f": type_of_{name}" * is_annotated + f" = default_of_{name}" * has_default)
    lines = [f"def forward(self, {', '.join(declarations)}):"]
    hook_ids = getattr(model, HOOK_IDS_NAME)
    pre_hooks: list[Any] = [hook for key, hook in model._forward_pre_hooks.items() if key in hook_ids]
    for name, transform in (item for hook in pre_hooks for item in hook.args[0].items()):
        if name in names:
            lines += [f"    if isinstance({name}, Tensor):", f"        {format_assignment(name, transform)}"]
    lines.append(f"    halograph_scores = self.forward_without_hooks({', '.join(names)})")
    hooks: list[Any] = [hook for key, hook in model._forward_hooks.items() if key in hook_ids]
    lines += [f"    {format_assignment('halograph_scores', hook.args[0])}" for hook in hooks]
    lines.append("    return halograph_scores")
    methods = {
        "forward": compile_forward(lines, variables),
        "forward_without_hooks": rename_function(forward, "forward_without_hooks"),
        # Scripting a parent puts the result in the place of `model`, and pickle cannot name the subclass.
        "__reduce_ex__": lambda self, _: (restore_model, (model, self.training)),
    }
    result.__class__ = type(type(model).__name__, (type(model),), methods)
    return result


def enable_scripting(model: torch.nn.Module) -> None:
    """torch.jit.script compiles the result of this attribute in place of `model`."""
    vars(model).pop(PREPARATION_NAME, None)
    if getattr(model, HOOK_IDS_NAME, None):
        vars(model)[PREPARATION_NAME] = functools.partial(inline_hooks, model)
