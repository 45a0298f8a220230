"""Finds every decision of Python code that depends on a number of nodes or edges.

In place of such a number, the code gets a SymbolicSize. It notices each comparison whose result is not the
same on all graphs, and each conversion to a plain number, whose later uses would be invisible.
"""

import builtins
import contextlib
import dataclasses
import dis
import operator
import sys
import traceback
import types
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np
import sympy
import torch

from .program import get_kind
from .source_location import describe_location

NODE_COUNT, LOOP_COUNT, NON_LOOP_COUNT = sympy.symbols(
    "nodes loops non_loops", integer=True, nonnegative=True
)
# A graph has at least two nodes, and two edges that are not self-loops.
ROW_COUNTS = {
    "node": NODE_COUNT + 2,
    "loop": LOOP_COUNT,
    "non_loop": NON_LOOP_COUNT + 2,
    "edge": LOOP_COUNT + NON_LOOP_COUNT + 2,
}


def express_row_count(domain: str) -> sympy.Expr:
    """The counts of a typed graph's domains are independent of each other."""
    if domain in ROW_COUNTS:
        return ROW_COUNTS[domain]
    return sympy.Symbol(domain, integer=True, nonnegative=True) + (0 if get_kind(domain) == "loop" else 2)


def is_algebraic(expression: sympy.Expr) -> bool:
    """Any other expression, such as that of `size // 5000`, may be equal on most graphs but not all."""
    return all(
        part.is_Atom or part.is_Add or part.is_Mul or (part.is_Pow and part.exp.is_number)
        for part in sympy.preorder_traversal(expression)
    )


def contains_span(outer: dis.Positions | None, inner: dis.Positions | None) -> bool:
    """False if a span is unknown."""
    if outer is None or inner is None or None in (*outer, *inner):
        return False
    outer_span, inner_span = (
        ((span.lineno, span.col_offset), (span.end_lineno, span.end_col_offset)) for span in (outer, inner)
    )
    return outer_span[0] <= inner_span[0] and inner_span[1] <= outer_span[1]


def find_calling_frame() -> types.FrameType:
    """Returns the innermost frame outside PyTorch and this package."""
    frame = sys._getframe()
    while frame.f_back and str(frame.f_globals.get("__name__")).partition(".")[0] in ("torch", "halograph"):
        frame = frame.f_back
    return frame


@dataclasses.dataclass
class Conversion:
    """The running `frame` got the plain `number` at the instruction `offset`, as from `builtin_name`."""

    number: float
    builtin_name: str
    frame: types.FrameType
    offset: int
    location: str

    def is_argument_of_current_call(self) -> bool:
        """Whether the frame itself now calls PyTorch, and nothing else has consumed the number."""
        instructions = [
            item
            for item in dis.get_instructions(self.frame.f_code)
            if self.offset <= item.offset <= self.frame.f_lasti
        ]
        if self.frame is not find_calling_frame() or len(instructions) < 2:
            return False
        source, target = instructions[0].positions, instructions[-1].positions
        # An instruction consumes a value of an expression only if its span contains that expression.
        return contains_span(target, source) and not any(
            item.opname.startswith(("STORE", "COPY"))
            or (
                contains_span(item.positions, source)
                and item.positions not in (source, target)
                and item.opname not in ("BUILD_TUPLE", "BUILD_LIST")
            )
            for item in instructions
        )


class SizeObserver:
    """Serves one trace, in which the conditions of `forced_results` have those results."""

    def __init__(self, forced_results: dict[sympy.Basic, bool]) -> None:
        self._forced_results = forced_results
        # By condition in the order of their first use, the result and the source location.
        self.decisions: dict[sympy.Basic, tuple[bool, str]] = {}
        # Those whose number did not go straight to PyTorch.
        self.conversions: list[Conversion] = []
        # The expressions of the sizes that PyTorch got.
        self.arguments: set[sympy.Expr] = set()

    def make_size(self, size: int, domains: Sequence[str]) -> "SymbolicSize":
        return SymbolicSize(self, size, sum(map(express_row_count, domains)))

    def list_arguments(self) -> list[sympy.Expr]:
        """Returns the algebraic `arguments`, in symbols that name the domains whose rows they count."""
        node, loop, non_loop = sympy.symbols("node loop non_loop")
        counts = {NODE_COUNT: node - 2, LOOP_COUNT: loop, NON_LOOP_COUNT: non_loop - 2}
        for count in set().union(*(argument.free_symbols for argument in self.arguments)) - counts.keys():
            counts[count] = sympy.Symbol(count.name) + count - express_row_count(count.name)
        return sorted(
            (argument.subs(counts) for argument in self.arguments if is_algebraic(argument)), key=str
        )

    def decide_condition(self, condition: sympy.Basic, result: bool) -> bool:
        if not condition.free_symbols:
            return result
        if condition not in self.decisions:
            location = describe_location(traceback.extract_stack())
            self.decisions[condition] = (self._forced_results.get(condition, result), location)
        return self.decisions[condition][0]

    def add_conversion(self, number: float, builtin_name: str) -> None:
        frame = sys._getframe()
        while frame.f_back and frame.f_globals is globals():
            frame = frame.f_back
        # A size has its own remainder, so this operator formats a text.
        instructions = dis.get_instructions(frame.f_code)
        if any(item.offset == frame.f_lasti and item.argrepr == "%" for item in instructions):
            return
        location = describe_location(traceback.extract_stack())
        self.conversions.append(Conversion(number, builtin_name, frame, frame.f_lasti, location))

    def accept_argument(self, number: float) -> None:
        """Call with each plain number that PyTorch gets, such as the divisor of `x / np.float32(len(x))`."""
        for conversion in reversed(self.conversions):
            if conversion.number == number and conversion.is_argument_of_current_call():
                self.conversions.remove(conversion)
                return


class SymbolicSize(torch.SymInt):
    """PyTorch accepts a SymInt for any number. `value` is that of `expression` on the traced graph."""

    # torch.broadcast_shapes asks each SymInt for this.
    node = types.SimpleNamespace(is_nested_int=lambda: False)

    def __init__(self, observer: SizeObserver, value: float, expression: sympy.Expr) -> None:
        self.observer, self.value, self.expression = observer, value, expression

    @property  # type: ignore[misc]
    def __class__(self) -> type:
        return type(self.value)

    def __bool__(self) -> bool:
        return bool(self != 0)

    def __index__(self) -> int:
        self.observer.add_conversion(self.value, "len")
        return operator.index(self.value)  # type: ignore[arg-type]

    def __int__(self) -> int:
        self.observer.add_conversion(self.value, "int")
        return int(self.value)

    def __float__(self) -> float:
        self.observer.add_conversion(self.value, "float")
        return float(self.value)

    def __hash__(self) -> int:
        raise TypeError(
            "a number of nodes or edges cannot be a key, because that depends on the graph's size"
        )

    def __repr__(self) -> str:
        return repr(self.value)

    def __format__(self, specification: str) -> str:
        return format(self.value, specification)

    def __deepcopy__(self, _memo: object) -> "SymbolicSize":
        return self


def define_operator(name: str, function: Callable[..., Any], symbolic_function: Any = None) -> None:
    def apply_operator(*operands: Any) -> Any:
        if not all(isinstance(operand, int | float | np.number) for operand in operands):
            return NotImplemented
        observer = next(operand.observer for operand in operands if isinstance(operand, SymbolicSize))
        value = function(*(getattr(operand, "value", operand) for operand in operands))
        expression = (symbolic_function or function)(
            *(
                operand.expression if isinstance(operand, SymbolicSize) else sympy.sympify(operand + 0)
                for operand in operands
            )
        )
        if isinstance(expression, sympy.logic.boolalg.Boolean) and not isinstance(expression, sympy.Expr):
            return observer.decide_condition(expression, bool(value))
        return SymbolicSize(observer, value, expression) if expression.free_symbols else value

    setattr(SymbolicSize, f"__{name}__", apply_operator)
    setattr(SymbolicSize, f"__r{name}__", lambda size, other: apply_operator(other, size))


def define_operators() -> None:
    for name in ("add", "sub", "mul", "mod", "pow", "neg", "pos", "abs"):
        define_operator(name, getattr(operator, name))
    define_operator("truediv", operator.truediv, lambda left, right: sympy.cancel(left / right))
    define_operator(
        "floordiv", operator.floordiv, lambda left, right: sympy.floor(sympy.cancel(left / right))
    )
    for name in ("eq", "ne", "lt", "le", "gt", "ge"):
        relation = getattr(sympy, name.capitalize())
        define_operator(
            name, getattr(operator, name), lambda left, right, test=relation: test(left - right, 0)
        )


define_operators()


def read_length(value: Any) -> Any:
    return value.size(0) if isinstance(value, torch.Tensor) and value.dim() > 0 else len(value)


class NumberType(type):
    """The type of a replacement of `int` or `float` that keeps a size symbolic."""

    def __instancecheck__(cls, value: object) -> bool:
        return isinstance(value, cls.__mro__[1])

    def __call__(cls, *arguments: Any, **options: Any) -> Any:
        number_type = cls.__mro__[1]
        if not arguments or not isinstance(size := arguments[0], SymbolicSize):
            return number_type(*arguments, **options)
        expression = size.expression
        if number_type is int:
            expression = sympy.sign(expression) * sympy.floor(abs(expression))
        return SymbolicSize(size.observer, number_type(size.value), expression)


SYMBOLIC_BUILTINS = {
    "len": read_length,
    **{name: NumberType(name, (getattr(builtins, name),), {}) for name in ("int", "float")},
}


@contextlib.contextmanager
def replace_builtin(conversion: Conversion) -> Iterator[None]:
    """Meanwhile, the function of `conversion` returns a symbolic size in the source file that called it."""
    variables = conversion.frame.f_globals
    variables[conversion.builtin_name] = SYMBOLIC_BUILTINS[conversion.builtin_name]
    try:
        yield
    finally:
        variables.pop(conversion.builtin_name, None)
