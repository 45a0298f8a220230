"""Tests whether cells miss more often than with another build. docs/guide/accuracy.md states the rule."""

import math
import statistics
from dataclasses import dataclass, replace

from bench.accuracy.cells import Cell
from bench.accuracy.comparison import compare_cells
from bench.accuracy.report import format_table
from bench.accuracy.results import CellResult
from bench.accuracy.runner import Runner

SEED_COUNT = 20
MIN_POOLED_P_VALUE = 0.1
MIN_CELL_P_VALUE = 0.01
COLUMNS = [
    "Cell",
    "Misses: this build, baseline",
    "Worst gap: this build, baseline",
    "Mean final test gap: this build, baseline",
    "p",
]


@dataclass(frozen=True)
class PairedResult:
    """One cell with the same seeds in both builds."""

    candidate: CellResult
    baseline: CellResult


def compare_with_baseline(
    runner: Runner, baseline_runner: Runner, cells: list[Cell], first_seed: int
) -> list[PairedResult]:
    """The seeds from `first_seed` must have played no part in selecting `cells`."""
    cells = [replace(cell, seed_count=SEED_COUNT) for cell in cells]
    candidates, baselines = (
        compare_cells(build_runner, cells, first_seed, measures_spread=False)
        for build_runner in (runner, baseline_runner)
    )
    return [PairedResult(*pair) for pair in zip(candidates, baselines, strict=True)]


def compute_p_value(pairs: list[PairedResult]) -> float:
    """A one-sided sign test on the seeds in which only one build misses. Small if the candidate is worse."""
    candidate_count = total_count = 0
    for pair in pairs:
        candidate_seeds, baseline_seeds = (
            {miss.seed for miss in result.list_misses()} for result in (pair.candidate, pair.baseline)
        )
        candidate_count += len(candidate_seeds - baseline_seeds)
        total_count += len(candidate_seeds ^ baseline_seeds)
    outcome_count = sum(math.comb(total_count, count) for count in range(candidate_count, total_count + 1))
    return outcome_count / (1 << total_count)


def has_more_frequent_misses(pairs: list[PairedResult]) -> bool:
    return compute_p_value(pairs) < MIN_POOLED_P_VALUE or any(
        compute_p_value([pair]) < MIN_CELL_P_VALUE for pair in pairs
    )


def format_row(title: str, pairs: list[PairedResult]) -> list[str]:
    def format_values(results: list[CellResult]) -> list[str]:
        return [
            str(sum(len(result.list_misses()) for result in results)),
            f"{min(result.get_worst_gap() for result in results):+.2f}",
            f"{statistics.mean(gap for result in results for gap in result.list_final_gaps()['test']):+.2f}",
        ]

    candidate_values = format_values([pair.candidate for pair in pairs])
    baseline_values = format_values([pair.baseline for pair in pairs])
    return [
        title,
        *map(", ".join, zip(candidate_values, baseline_values, strict=True)),
        f"{compute_p_value(pairs):.3f}",
    ]


def format_baseline_report(pairs: list[PairedResult]) -> str:
    rows = [format_row(pair.candidate.cell.describe_cell(), [pair]) for pair in pairs]
    return f"## baseline\n\n{format_table(COLUMNS, [*rows, format_row('all', pairs)])}"
