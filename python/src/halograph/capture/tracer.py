"""Runs a module in PyTorch, and follows each ATen operator with its rule."""

import dataclasses
import traceback
from collections.abc import Iterable
from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch._decomp import decomposition_table
from torch.nn import functional
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode, _disable_current_modes
from torch.utils._pytree import tree_leaves, tree_map_only

from ..errors import UnsupportedModelError
from . import convolution_rules, index_rules  # noqa: F401 (They and their imports register the rules.)
from .element_rules import stop_gradient
from .integers import check_operands, limit_result
from .program import UnsupportedOperationError
from .rules import RULES, Call
from .source_location import describe_location
from .symbolic_sizes import SizeObserver, SymbolicSize, is_algebraic
from .symbols import Symbol, SymbolicContext

TENSOR_PROPERTIES = vars(torch._C.TensorBase)
SHAPE_FUNCTIONS = (Tensor.size, TENSOR_PROPERTIES["shape"].__get__, Tensor.__len__, Tensor.stride)
# Their results are proportional to the number of rows.
VOLUME_FUNCTIONS = (Tensor.numel, Tensor.nelement, torch.numel, TENSOR_PROPERTIES["nbytes"].__get__)
# The backward hooks of modules use grad_fn.
HOOK_FUNCTIONS = (Tensor.register_hook, TENSOR_PROPERTIES["grad_fn"].__get__)


class Tracer(TorchDispatchMode):  # type: ignore[no-untyped-call]
    def __init__(self, context: SymbolicContext, earlier_tensors: dict[int, Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.context = context
        # By the ID of a tensor, which the entry keeps alive. None marks a result that no rule computes.
        self._entries: dict[int, tuple[Tensor, Symbol | None]] = {}
        self._earlier_tensors = earlier_tensors
        self._is_decomposing = False
        # By address, the references of detached tensors, which do not alias those of their originals.
        self._detached_references: dict[int, Tensor] = {}

    def bind_symbol(self, tensor: Tensor, symbol: Symbol | None) -> None:
        self._entries[id(tensor)] = (tensor, symbol and dataclasses.replace(symbol, dtype=tensor.dtype))

    def get_symbol(self, tensor: Tensor) -> Symbol:
        if id(tensor) not in self._entries:
            if id(tensor) in self._earlier_tensors:
                raise UnsupportedOperationError(
                    "it reads a tensor that an earlier pass computed; keep such state in a buffer of the "
                    "module or, if it is a cached graph, pass cached=False"
                )
            if tensor.requires_grad:
                raise UnsupportedOperationError(
                    "it reads a trainable tensor that is not in the module's state_dict"
                )
            self.bind_symbol(tensor, self.context.make_constant(tensor))
        symbol = self._entries[id(tensor)][1]
        if symbol is None:
            raise UnsupportedOperationError("it reads a secondary result, such as the indices of a maximum")
        return symbol

    def is_constant(self, tensor: Tensor) -> bool:
        if id(tensor) not in self._entries:
            return id(tensor) not in self._earlier_tensors
        # The operators on the symbol's references are not the module's.
        with _disable_current_modes():
            return self._is_global_constant(self.get_symbol(tensor))

    def check_index(self, index: Tensor, entry_count: int) -> Tensor:
        """Returns a copy of `index`, for which a job fails unless it is from 0 to `entry_count` - 1."""
        result = index.clone()
        if not self.is_constant(result):
            with _disable_current_modes():
                symbol = self.context.apply_check("check_index", self.get_symbol(result), (0, entry_count))
            self.bind_symbol(result, symbol)
        return result

    def has_float64_values(self) -> bool:
        """Whether a tensor of the current pass has that dtype, and is no constant."""
        return any(
            tensor.dtype == torch.float64 and symbol and not self._is_global_constant(symbol)
            for tensor, symbol in self._entries.values()
        )

    def find_row_symbol(self, tensor: Tensor) -> Symbol | None:
        symbol = self._entries.get(id(tensor), (tensor, None))[1]
        return symbol if symbol and symbol.row_axis is not None else None

    def finish_pass(self, state_tensors: Iterable[Tensor]) -> None:
        """A program carries only `state_tensors` from one pass to the next."""
        for key in self._entries.keys() - set(map(id, state_tensors)):
            tensor, symbol = self._entries.pop(key)
            if symbol is None or not self._is_global_constant(symbol):
                self._earlier_tensors[key] = tensor

    def __torch_dispatch__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_nested = self._is_decomposing
        try:
            return self._trace_operator(func, args, kwargs or {})
        except UnsupportedOperationError as error:
            if is_nested:
                raise
            location = describe_location(traceback.extract_stack())
            raise UnsupportedModelError(
                f"cannot capture {func.overloadpacket}, because {error}:{location}"
            ) from None
        finally:
            self._is_decomposing = is_nested

    def _trace_operator(self, function: Any, arguments: Any, options: Any) -> Any:
        name = function.overloadpacket.__name__.removesuffix("_")
        if self._is_decomposing:
            # Outside a decomposition, autograd has already expanded a composite operator.
            with self:
                result = function.decompose(*arguments, **options)
            if result is not NotImplemented:
                return result
        if "out" in options:
            raise UnsupportedOperationError("it has the argument out")
        symbols, option_symbols = tree_map_only(Tensor, self.get_symbol, (arguments, options))
        if name not in RULES:
            return self._trace_without_rule(function, arguments, options)
        call = Call(self.context, name, function, function(*arguments, **options))
        try:
            operands = check_operands(call, symbols, option_symbols.get("alpha", 1))
            results = limit_result(call, RULES[name](call, *operands, **option_symbols))
        except (TypeError, ValueError, RuntimeError) as error:
            raise UnsupportedOperationError(f"its rule does not support these arguments ({error})") from error
        if name == "detach" and (arguments[0].requires_grad or self._is_decomposing):
            self._detached_references[results.references.untyped_storage().data_ptr()] = results.references
        elif name == "detach":
            results = symbols[0]
        if not torch.is_grad_enabled() and not function.is_view:
            results = tree_map_only(Symbol, lambda symbol: stop_gradient(call, symbol), results)
        if function.overloadpacket.__name__ != name and torch.Tag.inplace_view not in function.tags:
            if symbols[0].references.untyped_storage().data_ptr() in self._detached_references:
                raise UnsupportedOperationError("it changes a tensor with a gradient through .data or detach")
            if not torch.is_grad_enabled() and arguments[0].requires_grad:
                # Autograd does not see the update, so the tensor keeps its earlier derivative.
                apply = self.context.apply_operator
                results = apply(
                    "add", results, apply("subtract", symbols[0], stop_gradient(call, symbols[0]))
                )
            symbols[0].references.copy_(self.context.align_operands(symbols[0], results)[1].references)
        else:
            for tensor, symbol in zip(tree_leaves(call.result), tree_leaves(results), strict=True):
                self.bind_symbol(tensor, symbol)
        return call.result

    def _trace_without_rule(self, function: Any, arguments: Any, options: Any) -> Any:
        if torch.Tag.nondeterministic_seeded in function.tags and "attention" not in function.name():
            raise UnsupportedOperationError("it draws random numbers, which only dropout may do")
        symbols = [
            self.get_symbol(leaf) for leaf in tree_leaves((arguments, options)) if isinstance(leaf, Tensor)
        ]
        if not function._schema.is_mutable and all(map(self._is_global_constant, symbols)):
            return function(*arguments, **options)
        if torch.Tag.data_dependent_output in function.tags:
            raise UnsupportedOperationError(
                "it converts a tensor to a Python value, as a branch on its values does; use torch.where"
            )
        if function in decomposition_table:
            self._is_decomposing = True
            with self:
                result = decomposition_table[function](*arguments, **options)
            if result is not NotImplemented:
                return result
        raise UnsupportedOperationError("programs have no such operator")

    def _is_global_constant(self, symbol: Symbol) -> bool:
        values = self.context.list_values(symbol)
        return symbol.row_axis is None and all(value.operator == "constant" for value in values)


def read_symbolic_size(
    observer: SizeObserver, function: Any, tensor: Tensor, symbol: Symbol, axis: int | None
) -> Any:
    shape: list[Any] = list(tensor.shape)
    row_count = shape[symbol.row_axis or 0]
    size = shape[symbol.row_axis or 0] = observer.make_size(row_count, symbol.domains)
    if function in VOLUME_FUNCTIONS:
        return size * (function(tensor) // row_count)
    if function is Tensor.stride:
        strides = tuple(
            stride if stride % row_count else size * (stride // row_count) for stride in tensor.stride()
        )
        return strides if axis is None else strides[axis]
    return torch.Size(shape) if axis is None else shape[axis]


def resolve_sizes(observer: SizeObserver, value: Any, sizes: list[SymbolicSize]) -> Any:
    """Returns an argument of PyTorch with plain numbers, and appends its symbolic sizes to `sizes`."""
    if type(value) in (list, tuple, torch.Size):
        return type(value)([resolve_sizes(observer, item, sizes) for item in value])
    if isinstance(value, slice):
        return slice(*resolve_sizes(observer, (value.start, value.stop, value.step), sizes))
    if isinstance(value, SymbolicSize):
        sizes.append(value)
        observer.arguments.add(value.expression)
        return value.value
    if isinstance(value, int | float | np.number):
        observer.accept_argument(float(value))
    return value


class FunctionMode(TorchFunctionMode):
    """Handles the functions whose ATen operators do not show what they do.

    With `size_observer`, the Python code gets the numbers of nodes and edges as symbolic sizes.
    """

    def __init__(self, tracer: Tracer, size_observer: SizeObserver | None) -> None:
        super().__init__()
        self._tracer, self._size_observer = tracer, size_observer

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if (observer := self._size_observer) is None:
            return self._call_function(func, args, kwargs or {})
        if func in SHAPE_FUNCTIONS + VOLUME_FUNCTIONS and (symbol := self._tracer.find_row_symbol(args[0])):
            axis = 0 if func is Tensor.__len__ else [*args[1:], *(kwargs or {}).values(), None][0]
            return read_symbolic_size(observer, func, args[0], symbol, axis)
        sizes: list[SymbolicSize] = []
        args = resolve_sizes(observer, args, sizes)
        kwargs = {name: resolve_sizes(observer, value, sizes) for name, value in (kwargs or {}).items()}
        result = self._call_function(func, args, kwargs)
        # Python code may read the values of a constant tensor.
        is_constant = bool(sizes) and isinstance(result, Tensor) and self._tracer.is_constant(result)
        if is_constant or not all(is_algebraic(size.expression) for size in sizes):
            raise UnsupportedModelError(
                f"cannot capture {func.__name__}, because a constant depends on the graph's size:"
                f"{describe_location(traceback.extract_stack())}"
            )
        return result

    def _call_function(self, func: Any, args: Any, kwargs: Any) -> Any:
        if func in HOOK_FUNCTIONS:
            raise UnsupportedModelError(
                f"cannot capture a gradient hook or another use of grad_fn:"
                f"{describe_location(traceback.extract_stack())}"
            )
        if func is functional.dropout and kwargs["training"] and kwargs["p"] > 0:
            result = torch.native_dropout(args[0], kwargs["p"], True)[0]
            return args[0].copy_(result) if kwargs["inplace"] else result
        if func is functional.one_hot and (class_count := [*args[1:], *kwargs.values(), -1][0]) > 0:
            index = self._tracer.check_index(args[0], class_count)
            return (index.unsqueeze(-1) == torch.arange(class_count)).long()
        if func in (functional.batch_norm, torch.batch_norm):
            # An instance normalization has the same ATen operator, but the statistics of one window.
            context = self._tracer.context
            context.spans_batch = context.is_window_of_batch
            try:
                return func(*args, **kwargs)
            finally:
                context.spans_batch = False
        is_conversion = func in (Tensor.numpy, Tensor.tolist, Tensor.__array__)
        if func == TENSOR_PROPERTIES["data"].__set__ or (
            is_conversion and not self._tracer.is_constant(args[0])
        ):
            operation = f"Tensor.{func.__name__}" if is_conversion else "an assignment to Tensor.data"
            raise UnsupportedModelError(
                f"cannot capture {operation}, because it bypasses PyTorch's operators:"
                f"{describe_location(traceback.extract_stack())}"
            )
        return func(*args, **kwargs)
