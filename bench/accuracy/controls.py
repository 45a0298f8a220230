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
# A cell's last steps are classified and judged in these groups.
STEP_GROUPS = RESULT, EARLIER_STEPS = "result", "earlier steps"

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
    chaotic_groups: frozenset[str]
    seeds: list[SeedGaps]
    expected_seed_count: int


def get_step_group(step: int) -> str:
    return RESULT if step == RESULT_STEP else EARLIER_STEPS


def find_chaotic_groups(controls_by_seed: Sequence[Sequence[Gaps]]) -> list[str]:
    """The STEP_GROUPS in which a control is over a point from its reference in enough seeds."""
    if len(controls_by_seed) > CLASSIFICATION_SEED_COUNT:
        raise ValueError(f"got {len(controls_by_seed)} seeds, expected at most {CLASSIFICATION_SEED_COUNT}")
    deviating_groups = [
        {
            get_step_group(step)
            for gaps in controls
            for (step, _), gap in gaps.items()
            if abs(gap) > MAX_GAP_POINTS
        }
        for controls in controls_by_seed
    ]
    return [
        group
        for group in STEP_GROUPS
        if sum(group in groups for groups in deviating_groups) >= MIN_CHAOTIC_SEED_COUNT
    ]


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


def select_gaps(gaps: Gaps, group: str) -> Gaps:
    return {key: gap for key, gap in gaps.items() if get_step_group(key[0]) == group}


def list_mean_failures(cell: CellGaps, group: str) -> list[str]:
    """Tests each seed's mean over the steps of `group`."""
    failures = []
    runs = [select_gaps(run.job, group) for run in cell.seeds]
    for split in sorted({split for gaps in runs for _, split in gaps}):
        split_runs = ([gap for (_, name), gap in gaps.items() if name == split] for gaps in runs)
        means = [statistics.mean(run) for run in split_runs if run]
        if len(means) > 1 and is_significantly_negative(means):
            failures.append(
                f"{cell.name}: the mean {split} gap is {statistics.mean(means):.2f} at its {group}"
            )
    return failures


def list_cell_failures(cell: CellGaps) -> list[str]:
    seed_count = CHAOTIC_SEED_COUNT if cell.chaotic_groups else cell.expected_seed_count
    if len(cell.seeds) < seed_count:
        return [f"{cell.name}: has {len(cell.seeds)} seeds, expected {seed_count}"]
    runs = [gaps for run in cell.seeds for gaps in (run.job, *run.controls)]
    if not all(math.isfinite(gap) for gaps in runs for gap in gaps.values()):
        return [f"{cell.name}: a score is not finite"]
    if cell.chaotic_groups and not all(run.controls for run in cell.seeds):
        return [f"{cell.name}: a seed has no control"]
    return [
        f"{cell.name}: seed {run.seed} has gap {gap:.2f} at {f'step {step}' if step else 'its result'}"
        for run in cell.seeds
        for step, gap in sorted(list_misses(run.job).items())
        if get_step_group(step) not in cell.chaotic_groups
    ] + [failure for group in sorted(cell.chaotic_groups) for failure in list_mean_failures(cell, group)]


def measure_miss_shares(cells: Iterable[CellGaps], group: str) -> tuple[float, float]:
    """Of the jobs and of the controls, at the steps of `group` in the cells where it is chaotic.

    A seed's controls together have the weight of its job, so both shares have the same mixture of cells.
    """
    job_misses: list[float] = []
    control_misses: list[float] = []
    for cell in cells:
        for run in cell.seeds if group in cell.chaotic_groups else ():
            for step in list_worst_gaps(select_gaps(run.job, group)):
                job_misses.append(step in list_misses(run.job))
                misses = [step in list_misses(gaps) for gaps in run.controls]
                control_misses.append(statistics.fmean(misses or [0]))
    return statistics.fmean(job_misses or [0]), statistics.fmean(control_misses or [0])


def list_failures(cells: Sequence[CellGaps]) -> list[str]:
    failures = [failure for cell in cells for failure in list_cell_failures(cell)]
    for group in STEP_GROUPS:
        job_share, control_share = measure_miss_shares(cells, group)
        if job_share > control_share:
            failures.append(
                f"chaotic {group}: {job_share:.1%} of jobs miss, and {control_share:.1%} of controls"
            )
    return failures
