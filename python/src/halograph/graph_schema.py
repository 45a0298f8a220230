"""The node types and relations of a typed graph. docs/guide/typed-graphs.md describes them."""

import re
from collections.abc import Mapping
from typing import Any, TypeAlias

from .errors import InputError

EdgeType: TypeAlias = tuple[str, str, str]
# A node type, or a relation as a tuple or as its key.
Target: TypeAlias = str | EdgeType

NAME_PATTERN = re.compile(r"[A-Za-z0-9]+(_[A-Za-z0-9]+)*")
MAX_NAME_LENGTH = 64


def format_key(target: Target) -> str:
    """Returns TYPE or SOURCE__RELATION__DESTINATION."""
    names = target.split("__") if isinstance(target, str) else target
    if (
        not isinstance(names, list | tuple)
        or len(names) not in (1, 3)
        or not all(
            isinstance(name, str) and NAME_PATTERN.fullmatch(name) and len(name) <= MAX_NAME_LENGTH
            for name in names
        )
    ):
        raise InputError(
            f"{target!r} is neither a node type nor (source, relation, destination); expected names of "
            f"at most {MAX_NAME_LENGTH} ASCII letters and digits, with single underscores between them"
        )
    return "__".join(names)


def list_node_ranges(schema: Mapping[str, Any]) -> dict[str, range]:
    """Returns each type's rows among all nodes, for the `schema` of a dataset."""
    ranges, first_row = {}, 0
    for entry in schema["node_types"]:
        ranges[entry["name"]] = range(first_row, first_row := first_row + entry["node_count"])
    return ranges
