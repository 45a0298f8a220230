"""Shortens the `values` of a program whose steps repeat, such as those of a recurrent cell."""

import collections
from collections.abc import Sequence
from typing import Any

# The periods that are tried at a value are its distances to this many earlier values of its kind.
MAX_CANDIDATE_COUNT = 256


def compress_values(entries: Sequence[Sequence[Any]]) -> list[Sequence[Any]]:
    """Replaces each run of values that continue an arithmetic progression with ["repeat", period, count]."""
    kinds = [(entry[0], entry[1], *map(len, entry[3:])) for entry in entries]
    numbers = [[entry[2], *(float(number) for part in entry[3:] for number in part)] for entry in entries]

    def count_repeated_values(start: int, period: int) -> int:
        index = start
        while (
            index < len(entries)
            and kinds[index] == kinds[index - period] == kinds[index - 2 * period]
            and all(
                third == 2 * second - first
                for first, second, third in zip(
                    numbers[index - 2 * period], numbers[index - period], numbers[index], strict=True
                )
            )
        ):
            index += 1
        return index - start

    result: list[Sequence[Any]] = []
    indices_by_kind: dict[tuple[Any, ...], list[int]] = collections.defaultdict(list)
    start = 0
    while start < len(entries):
        periods = [start - index for index in indices_by_kind[kinds[start]][-MAX_CANDIDATE_COUNT:]]
        count, period = max(
            ((count_repeated_values(start, period), period) for period in periods if 2 * period <= start),
            default=(0, 0),
        )
        result.append(["repeat", period, count] if count > 1 else entries[start])
        for index in range(start, start + max(count, 1)):
            indices_by_kind[kinds[index]].append(index)
        start += max(count, 1)
    return result
