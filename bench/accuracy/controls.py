"""Judges approximate jobs against their references and controls. docs/guide/accuracy.md states the rule."""

import math
import statistics
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import scipy.stats

MAX_GAP_POINTS = 1.0
CLASSIFICATION_SEED_COUNT = 10
MIN_CHAOTIC_SEED_COUNT = 2
CHAOTIC_SEED_COUNT = 20
SIGNIFICANCE_LEVEL = 0.05
# It stands for a job's result, because early stopping ends runs at different steps.
RESULT_STEP = 0

# One run's score minus its reference's, in points, by last step and split.
Gaps = dict[tuple[int, str], float]


@dataclass(frozen=True)
class SeedGaps:
    seed: int
    job: Gaps
    controls: list[Gaps]


@dataclass(frozen=True)
class CellGaps:
    name: str
    is_chaotic: bool
    seeds: list[SeedGaps]


def is_cell_chaotic(controls_by_seed: Sequence[Sequence[Gaps]]) -> bool:
    """Whether, in enough seeds, a control is over a point from its reference at any last step."""
    if len(controls_by_seed) > CLASSIFICATION_SEED_COUNT:
        raise ValueError(f"got {len(controls_by_seed)} seeds, expected at most {CLASSIFICATION_SEED_COUNT}")
    deviating_seed_count = sum(
        any(abs(gap) > MAX_GAP_POINTS for gaps in controls for gap in gaps.values())
        for controls in controls_by_seed
    )
    return deviating_seed_count >= MIN_CHAOTIC_SEED_COUNT


def list_worst_gaps(gaps: Gaps) -> dict[int, float]:
    """By last step, the minimum over the splits."""
    worst_gaps: dict[int, float] = {}
    for (step, _), gap in gaps.items():
        worst_gaps[step] = min(gap, worst_gaps.get(step, gap))
    return worst_gaps


def list_misses(gaps: Gaps) -> dict[int, float]:
    return {step: gap for step, gap in list_worst_gaps(gaps).items() if gap < -MAX_GAP_POINTS}


def is_significantly_negative(gaps: Sequence[float]) -> bool:
    """By a one-sided t-test."""
    critical_value = float(scipy.stats.t.ppf(1 - SIGNIFICANCE_LEVEL, len(gaps) - 1))
    return bool(statistics.mean(gaps) < -critical_value * statistics.stdev(gaps) / len(gaps) ** 0.5)


def select_steps(gaps: Gaps, judges_results: bool) -> set[int]:
    return {step for step, _ in gaps if (step == RESULT_STEP) == judges_results}


def list_mean_failures(cell: CellGaps) -> list[str]:
    """Tests the result, and each seed's mean over the earlier steps."""
    failures = []
    for judges_results, name in ((True, "its result"), (False, "its earlier steps")):
        for split in sorted({split for _, split in cell.seeds[0].job}):
            runs = (
                [
                    run.job[step, split]
                    for step in select_steps(run.job, judges_results)
                    if (step, split) in run.job
                ]
                for run in cell.seeds
            )
            gaps = [statistics.mean(run) for run in runs if run]
            if len(gaps) > 1 and is_significantly_negative(gaps):
                failures.append(f"{cell.name}: the mean {split} gap is {statistics.mean(gaps):.2f} at {name}")
    return failures


def list_cell_failures(cell: CellGaps) -> list[str]:
    if not cell.seeds:
        return [f"{cell.name}: has no seeds"]
    if not all(math.isfinite(gap) for run in cell.seeds for gap in run.job.values()):
        return [f"{cell.name}: a score is not finite"]
    if not cell.is_chaotic:
        return [
            f"{cell.name}: seed {run.seed} has gap {gap:.2f} at {f'step {step}' if step else 'its result'}"
            for run in cell.seeds
            for step, gap in sorted(list_misses(run.job).items())
        ]
    if len(cell.seeds) < CHAOTIC_SEED_COUNT:
        return [f"{cell.name}: has {len(cell.seeds)} seeds, expected {CHAOTIC_SEED_COUNT}"]
    return list_mean_failures(cell)


def measure_miss_shares(cells: Iterable[CellGaps], judges_results: bool) -> tuple[float, float]:
    """Of the jobs and of the controls, at the results or at the earlier steps of the chaotic cells.

    A seed's controls together have the weight of its job, so both shares have the same mixture of cells.
    """
    job_misses: list[float] = []
    control_misses: list[float] = []
    for cell in cells:
        for run in cell.seeds if cell.is_chaotic else ():
            for step in select_steps(run.job, judges_results):
                job_misses.append(step in list_misses(run.job))
                misses = [step in list_misses(gaps) for gaps in run.controls]
                control_misses.append(statistics.fmean(misses or [0]))
    return statistics.fmean(job_misses or [0]), statistics.fmean(control_misses or [0])


def list_failures(cells: Sequence[CellGaps]) -> list[str]:
    failures = [failure for cell in cells for failure in list_cell_failures(cell)]
    for judges_results, name in ((True, "results"), (False, "earlier steps")):
        job_share, control_share = measure_miss_shares(cells, judges_results)
        if job_share > control_share:
            failures.append(
                f"chaotic {name}: {job_share:.1%} of jobs miss, and {control_share:.1%} of controls"
            )
    return failures
