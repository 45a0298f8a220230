"""Compares a cell's jobs with their references, running only the jobs that the verdict needs."""

import sys
from dataclasses import replace

from bench.accuracy.cells import EXCHANGE_SETTINGS, Cell, Settings
from bench.accuracy.results import MAX_GAP_POINTS, MIN_PAIRED_SEED_COUNT, CellResult, Comparison
from bench.accuracy.runner import Job, Outcome, Runner, map_on_cores

EVALUATION_INTERVAL = 10
REFERENCE_WORKER_COUNTS = (1, 2, 4, 8, 16)
# By step and split.
Scores = dict[tuple[int, str], float]


def make_reference(job: Job) -> Job:
    shared = {name: value for name, value in job.settings.items() if name not in EXCHANGE_SETTINGS}
    return replace(job, settings={**shared, "staleness": 0, "precision": "fp32"})


def equals_reference(job: Job, outcome: Outcome) -> bool:
    """A default job that never ends its synchronous start has the bits of its reference.

    With one partition, no decision shows the end of that start.
    """
    return (
        job.worker_count > 1
        and EXCHANGE_SETTINGS.isdisjoint(job.settings)
        and outcome["fresh_step_count"] == len(outcome["losses"])
        and all(text.startswith("stays fresh") for _, text in outcome["guard_decisions"])
        and outcome["metrics"]["validation_loss"] == outcome["evaluations"][-1]["metrics"]["validation_loss"]
    )


def run_with_reference(runner: Runner, job: Job) -> tuple[Outcome, Outcome]:
    outcome = runner.run_job(job)
    return outcome, outcome if equals_reference(job, outcome) else runner.run_job(make_reference(job))


def measure_final_gaps(runner: Runner, job: Job) -> dict[str, float]:
    graph = runner.graphs[job.graph]
    scores, expected = (graph.get_scores(outcome["metrics"]) for outcome in run_with_reference(runner, job))
    return {split: scores[split] - expected[split] for split in scores}


def list_scores(runner: Runner, cell: Cell, outcome: Outcome) -> Scores:
    """Step 0 stands for the result, because early stopping ends runs at different steps."""
    metrics = {0: outcome["metrics"]}
    if cell.first_compared_step is not None:
        evaluations = outcome["evaluations"][:-1]
        metrics |= {
            row["step"]: row["metrics"] for row in evaluations if row["step"] >= cell.first_compared_step
        }
    get_scores = runner.graphs[cell.graph].get_scores
    return {(step, split): score for step in metrics for split, score in get_scores(metrics[step]).items()}


def measure_reference_spread(runner: Runner, cell: Cell, job: Job) -> float:
    jobs = (replace(make_reference(job), worker_count=count, moves=()) for count in REFERENCE_WORKER_COUNTS)
    runs: list[Scores] = []
    spread = 0.0
    for reference in jobs:
        scores = list_scores(runner, cell, runner.run_job(reference))
        spread = max([spread, *(abs(scores[key] - run[key]) for run in runs for key in run.keys() & scores)])
        if spread > MAX_GAP_POINTS:
            break
        runs.append(scores)
    return spread


def compare_job(runner: Runner, cell: Cell, seed: int, measures_spread: bool) -> Comparison:
    # The whitened optimizer's own interval is part of its early stopping.
    defaults: Settings = {} if "optimizer" in cell.settings else {"evaluation_interval": EVALUATION_INTERVAL}
    worker_count = cell.worker_count or runner.graphs[cell.graph].partition_count
    job = Job(cell.graph, worker_count, {**defaults, **cell.settings, "seed": seed}, cell.moves)
    outcome, reference = run_with_reference(runner, job)
    scores, expected = list_scores(runner, cell, outcome), list_scores(runner, cell, reference)
    gaps = {key: scores[key] - expected[key] for key in scores if key in expected}
    # An evaluation describes the weight average, but a job that ends at its step may return other weights.
    result_steps = {0}
    while True:
        step, split = min(gaps, key=gaps.__getitem__)
        is_miss = cell.is_judged() and gaps[step, split] < -MAX_GAP_POINTS
        if not is_miss or step in result_steps:
            break
        short_job = replace(job, settings={**job.settings, "steps": step})
        gaps |= {(step, name): gap for name, gap in measure_final_gaps(runner, short_job).items()}
        result_steps.add(step)
    return Comparison(
        seed=seed,
        final_gaps={name: gap for (gap_step, name), gap in gaps.items() if gap_step == 0},
        worst_gap=gaps[step, split],
        worst_step=step or len(outcome["losses"]),
        worst_split=split,
        synchronous_score=expected[0, "validation"],
        fresh_share=outcome["fresh_step_count"] / len(outcome["losses"]),
        reference_spread=measure_reference_spread(runner, cell, job) if is_miss and measures_spread else 0,
    )


def compare_cells(
    runner: Runner, cells: list[Cell], first_seed: int = 0, measures_spread: bool = True
) -> list[CellResult]:
    """Runs one job per core, and logs each comparison. The graphs must be prepared."""
    results = [CellResult(cell, []) for cell in cells]

    def run_task(task: tuple[CellResult, int]) -> Comparison:
        result, seed = task
        comparison = compare_job(runner, result.cell, seed, measures_spread)
        sys.stderr.write(f"{result.cell.describe_cell()}: {comparison}\n")
        return comparison

    def add_seeds(seed_counts: list[int]) -> None:
        tasks = [
            (result, first_seed + index)
            for index in range(max(seed_counts, default=0))
            for result, seed_count in zip(results, seed_counts, strict=True)
            if len(result.comparisons) <= index < seed_count
        ]
        for (result, _), comparison in zip(tasks, map_on_cores(run_task, tasks), strict=True):
            result.comparisons.append(comparison)

    add_seeds([cell.seed_count for cell in cells])
    add_seeds([MIN_PAIRED_SEED_COUNT if result.list_misses() else 0 for result in results])
    return results
