"""Builds the values of a program. docs/reference/program-format.md defines them."""

import math
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

SOURCE, DESTINATION = 0, 1
# Values that only the capture has. They may select rows, but no operator of a program may read them.
GRAPH_STRUCTURE = {"endpoint", "node_index", "is_loop", "is_non_loop"}
# JSON has no infinity. This number rounds to it in fp32.
INFINITY = 1e39
# Above this, fp32 does not hold every integer.
MAX_EXACT_INTEGER = 1 << 24
MAX_ROW_WIDTH = 1 << 16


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

    def __init__(self) -> None:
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
        domains = [self.values[index].domain for index in inputs]
        domain = next((domain for domain in domains if domain != "global"), "global")
        return self.add_value(Value(operator, domain, self.values[inputs[0]].width, inputs, attributes))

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
        for dependency in self.list_dependencies([index], within_domain="edge"):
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
