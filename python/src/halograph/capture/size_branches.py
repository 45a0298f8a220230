"""Traces a module with each result of each comparison of a number of nodes or edges."""

import contextlib
import dis
import traceback
from collections.abc import Callable
from typing import Any, TypeAlias

import sympy

from ..errors import UnsupportedModelError
from ..object_graph import LIBRARY_NAMES
from .source_location import describe_location
from .symbolic_sizes import SizeObserver, replace_builtin

MAX_TRACE_COUNT = 32

Program: TypeAlias = dict[str, Any]


def is_raised_by_user(error: BaseException) -> bool:
    """An `assert` or `raise` in the user's code excludes a graph, so no program can be wrong for it."""
    frame, _ = list(traceback.walk_tb(error.__traceback__))[-1]
    is_library = str(frame.f_globals.get("__name__")).partition(".")[0] in LIBRARY_NAMES
    return not is_library and dis.opname[frame.f_code.co_code[frame.f_lasti]] == "RAISE_VARARGS"


def make_conversion_error(details: str) -> UnsupportedModelError:
    return UnsupportedModelError(
        "the module uses a number of nodes or edges outside PyTorch, so it possibly depends on the graph's "
        f"size; pass the number itself to PyTorch:{details}"
    )


def trace_symbolically(
    trace: Callable[[SizeObserver], Program], forced_results: dict[Any, bool], stack: contextlib.ExitStack
) -> tuple[Program | UnsupportedModelError, SizeObserver]:
    """Repeats `trace` until no size becomes a plain number. `stack` restores the built-in functions."""
    while True:
        observer = SizeObserver(forced_results)
        result: Program | UnsupportedModelError
        try:
            result = trace(observer)
        except UnsupportedModelError as error:
            result = error
        if not observer.conversions:
            return result, observer
        conversion = observer.conversions[0]
        if conversion.builtin_name in conversion.frame.f_globals:
            raise make_conversion_error(conversion.location)
        stack.enter_context(replace_builtin(conversion))


def find_size_expressions(trace: Callable[[SizeObserver], Program]) -> list[sympy.Expr]:
    """Returns the functions of the numbers of rows that the module passes to PyTorch."""
    with contextlib.ExitStack() as stack, contextlib.suppress(UnsupportedModelError):
        return trace_symbolically(trace, {}, stack)[1].list_arguments()
    return []


def require_size_independence(program: Program, trace: Callable[[SizeObserver], Program]) -> None:
    """Raises UnsupportedModelError unless `trace` returns `program` for every size of the graph."""
    # The forced results of a trace, and the location of the last decision that they invert.
    pending: list[tuple[dict[Any, bool], str]] = [({}, "")]
    with contextlib.ExitStack() as stack:
        for _ in range(MAX_TRACE_COUNT):
            forced_results, location = pending.pop()
            result, observer = trace_symbolically(trace, forced_results, stack)
            cause = result.__cause__ if isinstance(result, UnsupportedModelError) else None
            if cause and not forced_results:
                location = describe_location(traceback.extract_tb(cause.__traceback__))
                raise make_conversion_error(f" {type(cause).__name__}: {cause}{location}") from cause
            if isinstance(result, UnsupportedModelError) and not forced_results:
                raise result
            if result != program and not (cause and is_raised_by_user(cause)):
                raise UnsupportedModelError(
                    "the module has a branch that depends on the graph's size; make the choice a setting of "
                    f"the module:{location}"
                )
            for condition, (is_true, location) in observer.decisions.items():
                if condition not in forced_results:
                    pending.append((forced_results | {condition: not is_true}, location))
                    forced_results = forced_results | {condition: is_true}
            if not pending:
                return
    raise UnsupportedModelError(
        f"the module has more branches on the graph's size than {MAX_TRACE_COUNT} traces cover:"
        f"{pending[-1][1]}"
    )
