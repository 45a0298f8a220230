"""Decides whether a cell of the matrix is within the limit."""

import math
import statistics
from dataclasses import dataclass

from bench.accuracy.cells import Cell

MAX_GAP_POINTS = 1.0


@dataclass(frozen=True)
class Comparison:
    """One seed. The lists follow Cell.list_synchronous_settings."""

    gaps: list[float]  # in points; negative is behind
    synchronous_scores: list[float]
    fresh_share: float


@dataclass(frozen=True)
class CellResult:
    cell: Cell
    comparisons: list[Comparison]

    def list_gaps(self) -> list[tuple[float, ...]]:
        """Returns the gaps of all seeds for each kind of synchronous run."""
        return list(zip(*(comparison.gaps for comparison in self.comparisons), strict=True))

    def get_worst_gap(self) -> float:
        return min(min(gaps) for gaps in self.list_gaps())

    def get_mean_gap(self) -> float:
        """Returns the mean over the seeds, against the better kind of synchronous run."""
        return min(statistics.mean(gaps) for gaps in self.list_gaps())

    def get_fresh_share(self) -> float:
        return statistics.mean(comparison.fresh_share for comparison in self.comparisons)

    def get_synchronous_range(self) -> tuple[float, float]:
        scores = [score for comparison in self.comparisons for score in comparison.synchronous_scores]
        return min(scores), max(scores)

    def is_judged_by_run(self) -> bool:
        """Where synchronous runs differ by more than the limit, it applies to the mean instead."""
        lowest_score, highest_score = self.get_synchronous_range()
        return highest_score - lowest_score <= MAX_GAP_POINTS

    def get_judged_gap(self) -> float:
        return self.get_worst_gap() if self.is_judged_by_run() else self.get_mean_gap()

    def is_miss(self) -> bool:
        return self.cell.section != "ablations" and self.get_judged_gap() < -MAX_GAP_POINTS

    def needs_more_seeds(self) -> bool:
        """Whether the limit applies to a mean that is within two standard errors of it, on either side."""
        if self.cell.section == "ablations" or self.is_judged_by_run():
            return False
        return any(
            abs(statistics.mean(gaps) + MAX_GAP_POINTS) < 2 * statistics.stdev(gaps) / math.sqrt(len(gaps))
            for gaps in self.list_gaps()
        )
