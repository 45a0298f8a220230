"""The table of ATen operators that have a rule of their own. The tracer decomposes the others."""

import dataclasses
from collections.abc import Callable
from typing import Any, TypeAlias, TypeVar

from .symbols import SymbolicContext


@dataclasses.dataclass
class Call:
    context: SymbolicContext
    name: str  # without the underscore of an in-place operator
    function: Callable[..., Any]
    result: Any  # what PyTorch computed


# Takes the call and the operator's arguments, with a symbol for each tensor. Returns one for each result.
Rule: TypeAlias = Callable[..., Any]
RuleType = TypeVar("RuleType", bound=Rule)

RULES: dict[str, Rule] = {}


def register_rule(*names: str) -> Callable[[RuleType], RuleType]:
    def register(rule: RuleType) -> RuleType:
        RULES.update(dict.fromkeys(names, rule))
        return rule

    return register
