"""Compares a cell's jobs with their references, running only the jobs that the verdict needs."""

import sys
from dataclasses import replace

from bench.accuracy.cells import EXCHANGE_SETTINGS, Cell, Settings
from bench.accuracy.results import MAX_GAP_POINTS, CellResult, Comparison
from bench.accuracy.runner import Job, Outcome, Runner, map_on_cores

EVALUATION_INTERVAL = 10
REFERENCE_WORKER_COUNTS = (1, 2, 4, 8, 16)
Metrics = dict[str, float]


def make_reference(job: Job) -> Job:
    shared = {name: value for name, value in job.settings.items() if name not in EXCHANGE_SETTINGS}
    return replace(job, settings={**shared, "staleness": 0, "precision": "fp32"}, control="")


def make_guarded_reference(job: Job) -> Job:
    """With a bound of 1, every row is fresh, and the guard still damps and averages."""
    reference = make_reference(job)
    start = {name: value for name, value in job.settings.items() if name == "synchronous_steps"}
    return replace(reference, settings={**reference.settings, **start, "staleness": 1})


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


def run_references(runner: Runner, job: Job) -> list[Outcome]:
    """Damping and averaging can gain accuracy, which must not mask what stale rows lose."""
    outcome = runner.run_job(job)
    if equals_reference(job, outcome):
        return [outcome]
    is_stale = outcome["fresh_step_count"] < len(outcome["losses"])
    has_guarded_reference = is_stale and job.settings.get("guard", True)
    references = [make_reference(job), *([make_guarded_reference(job)] if has_guarded_reference else [])]
    return [runner.run_job(reference) for reference in references]


def compute_gaps(runner: Runner, job: Job, metrics: Metrics, references: list[Metrics]) -> dict[str, float]:
    """By split. After a rollback, a job is its first reference, and no effect of stale rows is left."""
    references = references[:1] if metrics == references[0] else references
    scores, *expected = map(runner.graphs[job.graph].get_scores, (metrics, *references))
    return {split: scores[split] - max(run[split] for run in expected) for split in scores}


def measure_final_gaps(runner: Runner, job: Job) -> dict[str, float]:
    references = [outcome["metrics"] for outcome in run_references(runner, job)]
    return compute_gaps(runner, job, runner.run_job(job)["metrics"], references)


def list_metrics(cell: Cell, outcome: Outcome) -> dict[int, Metrics]:
    """Step 0 stands for the result, because early stopping ends runs at different steps."""
    metrics = {0: outcome["metrics"]}
    if cell.first_compared_step is not None:
        evaluations = outcome["evaluations"][:-1]
        metrics |= {
            row["step"]: row["metrics"] for row in evaluations if row["step"] >= cell.first_compared_step
        }
    return metrics


def measure_reference_spread(runner: Runner, cell: Cell, job: Job, step: int, split: str) -> float:
    jobs = (replace(make_reference(job), worker_count=count, moves=()) for count in REFERENCE_WORKER_COUNTS)
    runs = (list_metrics(cell, runner.run_job(reference)) for reference in jobs)
    scores = [runner.graphs[job.graph].get_score(run[step], split) for run in runs if step in run]
    return max(scores) - min(scores)


def make_job(runner: Runner, cell: Cell, seed: int) -> Job:
    # The whitened optimizer's own interval is part of its early stopping.
    defaults: Settings = {} if "optimizer" in cell.settings else {"evaluation_interval": EVALUATION_INTERVAL}
    worker_count = cell.worker_count or runner.graphs[cell.graph].partition_count
    return Job(cell.graph, worker_count, {**defaults, **cell.settings, "seed": seed}, cell.moves)


def compare_job(runner: Runner, cell: Cell, seed: int) -> Comparison:
    job = make_job(runner, cell, seed)
    outcome = runner.run_job(job)
    metrics, *expected = (list_metrics(cell, run) for run in (outcome, *run_references(runner, job)))
    gaps = {
        (step, split): gap
        for step in metrics
        if step in expected[0]
        for split, gap in compute_gaps(
            runner, job, metrics[step], [run[step] for run in expected if step in run]
        ).items()
    }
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
        synchronous_score=runner.graphs[job.graph].get_score(expected[0][0]),
        fresh_share=outcome["fresh_step_count"] / len(outcome["losses"]),
        reference_spread=measure_reference_spread(runner, cell, job, step, split) if is_miss else 0,
    )


def compare_cells(runner: Runner, cells: list[Cell], first_seed: int = 0) -> list[CellResult]:
    """Runs one job per core, and logs each comparison. The graphs must be prepared."""
    results = [CellResult(cell, []) for cell in cells]
    tasks = [(result, first_seed + index) for result in results for index in range(result.cell.seed_count)]

    def run_task(task: tuple[CellResult, int]) -> Comparison:
        result, seed = task
        comparison = compare_job(runner, result.cell, seed)
        sys.stderr.write(f"{result.cell.describe_cell()}: {comparison}\n")
        return comparison

    for (result, _), comparison in zip(tasks, map_on_cores(run_task, tasks), strict=True):
        result.comparisons.append(comparison)
    return results
