"""Builds the values of a program. docs/reference/program-format.md defines them."""

import math
from collections.abc import Callable, Iterable, Sequence
from operator import add, eq, gt, mul
from typing import Any, NamedTuple

SOURCE, DESTINATION = 0, 1
# Values that only the capture has. They may select rows, but no operator of a program may read them.
GRAPH_STRUCTURE = {"endpoint", "node_index", "is_loop", "is_non_loop"}
# The last attribute of an endpoint or node_index that counts the nodes of all types, as to_homogeneous does.
JOINED_INDEX = -1
# JSON has no infinity. This number rounds to it in fp32.
INFINITY = 1e39
# Above this, fp32 does not hold every integer.
MAX_EXACT_INTEGER = 1 << 24
MAX_ROW_WIDTH = 1 << 16


# The operators whose result a typed program needs as a constant, as in `edge_type == 3`.
FOLDED_FUNCTIONS: dict[str, Callable[..., float]] = {
    "add": add,
    "multiply": mul,
    "equal": eq,
    "greater": gt,
    "divide": lambda left, right: left / right if right else math.nan,
}


def get_kind(domain: str) -> str:
    """In a typed program, a domain such as "edge:2" has the index of its node type or relation."""
    return domain.partition(":")[0]


def replace_kind(domain: str, kind: str) -> str:
    return kind + domain.removeprefix(get_kind(domain))


class UnsupportedOperationError(Exception):
    """The message says why an operation has no equivalent in a program."""


class Value(NamedTuple):
    operator: str
    domain: str
    width: int
    inputs: tuple[int, ...] = ()
    attributes: tuple[float, ...] = ()


class ProgramBuilder:
    """Values are identified by their index, and equal values have one index."""

    def __init__(self, is_typed: bool = False) -> None:
        self.is_typed = is_typed
        self.values: list[Value] = []
        self._indices: dict[Value, int] = {}
        # Set while a loss is traced, whose sums would include the labels of other splits.
        self.forbids_row_sums = False

    def add_value(self, value: Value) -> int:
        if any(self.values[index].operator in GRAPH_STRUCTURE for index in value.inputs):
            raise UnsupportedOperationError(
                "it computes with node indices, which may only gather, scatter and select self-loops"
            )
        if value.operator in ("sum_rows", "sum_outer_products") and self.forbids_row_sums:
            raise UnsupportedOperationError(
                "a loss must compute each row by itself, as with reduction='none'"
            )
        if value.domain != "global" and value.width > MAX_ROW_WIDTH:
            raise UnsupportedOperationError(
                f"it has {value.width} values per node or edge, expected at most {MAX_ROW_WIDTH}"
            )
        if value not in self._indices:
            self._indices[value] = len(self.values)
            self.values.append(value)
        return self._indices[value]

    def add_constant(self, numbers: Sequence[float], width: int = 1) -> int:
        """`numbers` has one element, or `width`."""
        if any(map(math.isnan, numbers)):
            raise UnsupportedOperationError("it has the constant NaN")
        attributes = tuple(max(-INFINITY, min(float(number), INFINITY)) for number in numbers)
        is_uniform = len(set(attributes)) == 1
        return self.add_value(
            Value("constant", "global", width, (), attributes[:1] if is_uniform else attributes)
        )

    def is_constant(self, index: int, number: float) -> bool:
        return self.values[index].operator == "constant" and self.values[index].attributes == (number,)

    def apply_operator(self, operator: str, *inputs: int, attributes: tuple[float, ...] = ()) -> int:
        """Adds an operator whose result has the width of its inputs."""
        neutral = {"add": 0, "subtract": 0, "multiply": 1, "divide": 1}.get(operator)
        if neutral is not None and self.is_constant(inputs[1], neutral):
            return inputs[0]
        if neutral is not None and operator in ("add", "multiply") and self.is_constant(inputs[0], neutral):
            return inputs[1]
        if self.is_typed and (result := self._fold_constants(operator, inputs)) is not None:
            return result
        domains = [self.values[index].domain for index in inputs]
        domain = next((domain for domain in domains if domain != "global"), "global")
        return self.add_value(Value(operator, domain, self.values[inputs[0]].width, inputs, attributes))

    def _fold_constants(self, name: str, inputs: Sequence[int]) -> int | None:
        """Each node type and relation then keeps only its own branch of a computation on all of them."""
        values = [self.values[index] for index in inputs]
        numbers = [
            value.attributes[0]
            for value in values
            if value.operator == "constant"
            and len(value.attributes) == 1
            and abs(value.attributes[0]) < INFINITY
        ]
        if name == "select" and values[0].operator == "constant" and len(values[0].attributes) == 1:
            return inputs[1] if values[0].attributes[0] else inputs[2]
        if name in FOLDED_FUNCTIONS and len(numbers) == len(inputs):
            number = FOLDED_FUNCTIONS[name](*numbers)
            return None if math.isnan(number) else self.add_constant([number], values[0].width)
        return None

    def change_domain(
        self, operator: str, index: int, domain: str, attributes: tuple[float, ...] = ()
    ) -> int:
        return self.add_value(Value(operator, domain, self.values[index].width, (index,), attributes))

    def broadcast_value(self, index: int, domain: str) -> int:
        return (
            index if self.values[index].domain == domain else self.change_domain("broadcast", index, domain)
        )

    def restrict_edges(self, index: int, domain: str) -> int:
        """Returns the same function of the edges as value `index`, on their subset `domain`."""
        restricted: dict[int, int] = {}
        for dependency in self.list_dependencies([index], within_domain=replace_kind(domain, "edge")):
            value = self.values[dependency]
            inputs = tuple(restricted.get(input_index, input_index) for input_index in value.inputs)
            restricted[dependency] = self.add_value(value._replace(domain=domain, inputs=inputs))
        return restricted.get(index, index)

    def list_dependencies(self, roots: Iterable[int], within_domain: str | None = None) -> list[int]:
        """Returns the ascending indices of `roots` and of the values on which they depend."""
        found: set[int] = set()
        pending = list(roots)
        while pending:
            index = pending.pop()
            if index not in found and within_domain in (None, self.values[index].domain):
                found.add(index)
                pending += self.values[index].inputs
        return sorted(found)

    def format_values(self, roots: Iterable[int]) -> tuple[list[list[Any]], dict[int, int]]:
        """Returns the JSON of the dependencies of `roots`, and the position of each in it."""
        positions = {index: position for position, index in enumerate(self.list_dependencies(roots))}
        entries = []
        for index in positions:
            operator, domain, width, inputs, attributes = self.values[index]
            entry = [operator, domain, width, [positions[input_index] for input_index in inputs]]
            entries.append([*entry, list(attributes)] if attributes else entry)
        return entries, positions
