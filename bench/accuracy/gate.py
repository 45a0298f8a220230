"""Judges the corrected exchange. Exits with status 1 if it does not pass.

It first runs the controls of every selected cell, on seeds of their own, and stores which last steps are
chaotic in OUTPUT/chaotic_steps.json. A later call keeps those entries.
"""

import json
import statistics
import sys
from dataclasses import replace
from pathlib import Path

from bench.accuracy.__main__ import make_parser, select_cells
from bench.accuracy.captured import CapturingRunner
from bench.accuracy.cells import (
    EXTERNAL_GRAPHS,
    MAIN_JOB,
    STALE_GRAPH,
    STAND_IN,
    WIDE_STAND_IN,
    Cell,
    Settings,
)
from bench.accuracy.comparison import list_metrics, make_job, make_reference
from bench.accuracy.controls import (
    CHAOTIC_SEED_COUNT,
    CLASSIFICATION_SEED_COUNT,
    RESULT_STEP,
    CellGaps,
    Gaps,
    SeedGaps,
    find_chaotic_steps,
    list_failures,
    list_misses,
    list_worst_gaps,
)
from bench.accuracy.derived_graphs import DERIVED_GRAPHS
from bench.accuracy.large_graphs import LARGE_GENERATORS
from bench.accuracy.runner import Job, Runner, map_on_cores

FIRST_CLASSIFICATION_SEED = 900_000
MODEL_VARIANTS: list[Settings] = [
    {"hidden": 32},
    MAIN_JOB,
    {"hidden": 32, "dropout": 0.5},
    {"hidden": 32, "model": "gin"},
    {"hidden": 32, "model": "gat", "heads": 2},
    {"hidden": 64, "layers": 5, "residual": True, "layer_norm": True, "dropout": 0.1},
    {"hidden": 32, "layers": 16, "model": "gcn", "pre_norm": True},
    {"hidden": 32, "optimizer": "whitened"},
    {"hidden": 32, "early_stopping_evaluations": 4},
    {"layer": "gatv2"},
    {"layer": "sage_max"},
]


def list_gate_cells() -> list[Cell]:
    graphs = ("road-sensor-200k", *LARGE_GENERATORS, *EXTERNAL_GRAPHS)
    variants = [(graph, variant) for variant in MODEL_VARIANTS for graph in graphs]
    variants += [(graph, {"hidden": 32}) for graph in DERIVED_GRAPHS]
    variants += [
        (STALE_GRAPH, MAIN_JOB),
        (STAND_IN, MAIN_JOB),
        (WIDE_STAND_IN, {"hidden": 256, "dropout": 0.1}),
    ]
    return [Cell("corrected", graph, {**variant, "exchange": "corrected"}) for graph, variant in variants]


def list_controls(job: Job) -> list[Job]:
    """Without dropout or drawn negative pairs, other masks give the reference again."""
    reference = make_reference(job)
    has_masks = bool(job.settings.get("dropout")) or "layer" in job.settings or job.graph.endswith("links")
    return [replace(reference, control=control) for control in ("weights", "masks")[: 1 + has_masks]]


def measure_gaps(runner: Runner, cell: Cell, job: Job) -> Gaps:
    metrics, expected = (list_metrics(cell, runner.run_job(run)) for run in (job, make_reference(job)))
    get_scores = runner.graphs[job.graph].get_scores
    return {
        (step, split): score - get_scores(expected[step])[split]
        for step in metrics.keys() & expected.keys()
        for split, score in get_scores(metrics[step]).items()
    }


def measure_control_gaps(runner: Runner, cell: Cell, seed: int) -> list[Gaps]:
    return [measure_gaps(runner, cell, control) for control in list_controls(make_job(runner, cell, seed))]


def classify_cells(runner: Runner, cells: list[Cell], path: Path) -> dict[str, list[int]]:
    """Returns the chaotic last steps by cell. No approximate job runs."""
    chaotic_steps: dict[str, list[int]] = json.loads(path.read_text()) if path.exists() else {}
    cells = [cell for cell in cells if cell.describe_cell() not in chaotic_steps]
    seeds = range(FIRST_CLASSIFICATION_SEED, FIRST_CLASSIFICATION_SEED + CLASSIFICATION_SEED_COUNT)
    tasks = [(cell, seed) for cell in cells for seed in seeds]
    controls = map_on_cores(lambda task: measure_control_gaps(runner, *task), tasks)
    for cell in cells:
        chaotic_steps[cell.describe_cell()] = find_chaotic_steps([next(controls) for _ in seeds])
        path.write_text(json.dumps(chaotic_steps, indent=1))
    return chaotic_steps


def measure_cells(
    runner: Runner, cells: list[Cell], chaotic_steps: dict[str, list[int]], first_seed: int
) -> list[CellGaps]:
    results = [
        CellGaps(cell.describe_cell(), frozenset(chaotic_steps[cell.describe_cell()]), []) for cell in cells
    ]
    tasks = [
        (cell, result, first_seed + index)
        for cell, result in zip(cells, results, strict=True)
        for index in range(CHAOTIC_SEED_COUNT if RESULT_STEP in result.chaotic_steps else cell.seed_count)
    ]

    def measure_seed(task: tuple[Cell, CellGaps, int]) -> SeedGaps:
        cell, _, seed = task
        job = make_job(runner, cell, seed)
        if runner.run_job(job)["fresh_step_count"] > 0:
            print(f"{cell.describe_cell()}: seed {seed} has exact steps", file=sys.stderr)
        return SeedGaps(seed, measure_gaps(runner, cell, job), measure_control_gaps(runner, cell, seed))

    for (_, result, _), gaps in zip(tasks, map_on_cores(measure_seed, tasks), strict=True):
        result.seeds.append(gaps)
    return results


def format_cell(cell: CellGaps) -> str:
    def format_runs(runs: list[Gaps]) -> str:
        final_gaps = [list_worst_gaps(gaps)[RESULT_STEP] for gaps in runs]
        misses = [list_misses(gaps) for gaps in runs]
        return (
            f"{statistics.mean(final_gaps):+.2f} | {min(final_gaps):+.2f} | "
            f"{sum(RESULT_STEP in steps for steps in misses)}, {sum(map(bool, misses))} of {len(runs)}"
        )

    kind = "chaotic" if RESULT_STEP in cell.chaotic_steps else f"{len(cell.chaotic_steps)} chaotic steps"
    controls = [gaps for run in cell.seeds for gaps in run.controls]
    return (
        f"| {cell.name} | {kind} | {format_runs([run.job for run in cell.seeds])} | {format_runs(controls)} |"
    )


def main() -> int:
    parser = make_parser("python -m bench.accuracy.gate", __doc__)
    parser.add_argument("--first-seed", type=int, default=0, help="a cell's jobs have consecutive seeds")
    arguments = parser.parse_args()
    runner = CapturingRunner(arguments.build, arguments.output, arguments.graphs)
    cells = select_cells(runner, list_gate_cells(), arguments.cells)
    chaotic_steps = classify_cells(runner, cells, arguments.output / "chaotic_steps.json")
    results = measure_cells(runner, cells, chaotic_steps, arguments.first_seed)
    columns = "mean gap | worst | misses at the result, at any step"
    print(f"| Cell | Kind | Jobs: {columns} | Controls: {columns} |\n|{'---|' * 8}")
    failures = list_failures(results)
    print(*map(format_cell, results), *failures, f"{len(failures)} failures in {len(cells)} cells.", sep="\n")
    return 0 if cells and not failures else 1


if __name__ == "__main__":
    sys.exit(main())
