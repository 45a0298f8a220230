"""Decides whether a cell of the matrix passes. docs/guide/accuracy.md states the rule."""

import math
import statistics
from dataclasses import dataclass

from bench.accuracy.cells import Cell

MAX_GAP_POINTS = 1.0
MIN_PAIRED_SEED_COUNT = 10
# The 97.5% quantile of Student's t for that many seeds.
MAX_STANDARD_ERRORS = 2.26


@dataclass(frozen=True)
class Comparison:
    """One job against its reference. Gaps are in points, and negative is behind."""

    seed: int
    final_gaps: dict[str, float]  # by split
    # The minimum over the splits and the compared last steps.
    worst_gap: float
    worst_step: int
    worst_split: str
    synchronous_score: float
    fresh_share: float
    # For a miss, how far the reference moves with its worker count. A lower bound if it exceeds the limit.
    reference_spread: float


@dataclass(frozen=True)
class CellResult:
    cell: Cell
    comparisons: list[Comparison]

    def list_final_gaps(self) -> dict[str, list[float]]:
        """Returns the gaps of all seeds, by split."""
        splits = self.comparisons[0].final_gaps
        return {split: [comparison.final_gaps[split] for comparison in self.comparisons] for split in splits}

    def get_worst_gap(self) -> float:
        return min(comparison.worst_gap for comparison in self.comparisons)

    def get_fresh_share(self) -> float:
        return statistics.mean(comparison.fresh_share for comparison in self.comparisons)

    def list_misses(self) -> list[Comparison]:
        return [run for run in self.comparisons if self.cell.is_judged() and run.worst_gap < -MAX_GAP_POINTS]

    def is_significantly_behind(self) -> bool:
        return any(
            statistics.mean(gaps) < -MAX_STANDARD_ERRORS * statistics.stdev(gaps) / math.sqrt(len(gaps))
            for gaps in self.list_final_gaps().values()
        )

    def is_failure(self) -> bool:
        """A miss is tolerated only if its reference is as unstable, and enough seeds show no bias."""
        misses = self.list_misses()
        return bool(misses) and (
            any(miss.reference_spread <= MAX_GAP_POINTS for miss in misses)
            or len(self.comparisons) < MIN_PAIRED_SEED_COUNT
            or self.is_significantly_behind()
        )
