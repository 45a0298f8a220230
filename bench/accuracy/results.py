"""Decides whether a cell of the matrix passes. docs/guide/accuracy.md states the rule."""

import statistics
from dataclasses import dataclass

from bench.accuracy.cells import Cell

MAX_GAP_POINTS = 1.0


@dataclass(frozen=True)
class Comparison:
    """One job against the better of its references. Gaps are in points, and negative is behind."""

    seed: int
    final_gaps: dict[str, float]  # by split
    # The minimum over the splits and the compared last steps.
    worst_gap: float
    worst_step: int
    worst_split: str
    synchronous_score: float
    fresh_share: float
    # For a miss, how far the reference moves with its worker count, at worst_step and on worst_split.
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

    def count_stale_jobs(self) -> int:
        return sum(comparison.fresh_share < 1 for comparison in self.comparisons)

    def is_failure(self) -> bool:
        lacks_stale_rows = self.count_stale_jobs() < self.cell.min_stale_job_share * len(self.comparisons)
        return lacks_stale_rows or bool(self.list_misses())
