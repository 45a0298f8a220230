"""Compares the whitened optimizer's defaults with Adam's, and with its own synchronous runs.

Run it from the repository's root as `python -m bench.accuracy.optimizers`. Exits with status 1 if a cell
misses a limit.
"""

import math
import re
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

from bench.accuracy.datasets import PreparedGraph
from bench.accuracy.optimizer_cells import Cell, list_optimizer_cells
from bench.accuracy.options import make_parser
from bench.accuracy.runner import Job, Outcome, Runner, map_on_cores

MAX_GAP_TO_ADAM = 0.5
MAX_GAP_TO_SYNCHRONOUS = 1.0
# Adam's best model is chosen at its default interval, and its steps are counted at a finer one.
ADAM_SELECTION_INTERVAL = 25
ADAM_EVALUATION_INTERVAL = 5


@dataclass(frozen=True)
class Comparison:
    adam_score: float
    gap_to_adam: float
    gap_to_synchronous: float
    # The steps after which each optimizer is within MAX_GAP_TO_ADAM of adam_score.
    adam_step_count: float
    synchronous_step_count: float
    step_count: float


def select_cells(runner: Runner, pattern: str) -> list[Cell]:
    """Prepares the graphs of the cells that match `pattern`, and returns the cells whose graph exists."""
    cells = [cell for cell in list_optimizer_cells() if re.search(pattern, cell.describe_cell())]
    for name in dict.fromkeys(cell.graph for cell in cells):
        if not runner.prepare_graph(name):
            print(f"Skipping graph {name}, which is not in --graphs.", file=sys.stderr)
    return [cell for cell in cells if cell.graph in runner.graphs]


def list_jobs(runner: Runner, cell: Cell, seed: int) -> list[Job]:
    """Returns synchronous Adam, the synchronous whitened job, and the cell's own whitened job."""
    settings = {**cell.settings, "seed": seed}
    synchronous = {**settings, "staleness": 0}
    worker_count = cell.worker_count or runner.graphs[cell.graph].partition_count
    return [
        Job(cell.graph, 1, {**synchronous, "evaluation_interval": ADAM_EVALUATION_INTERVAL}),
        Job(cell.graph, 1, {**synchronous, "optimizer": "whitened"}),
        Job(cell.graph, worker_count, {**settings, "optimizer": "whitened"}),
    ]


def list_scores_by_step(graph: PreparedGraph, outcome: Outcome) -> dict[int, float]:
    return {entry["step"]: graph.get_score(entry["metrics"]) for entry in outcome["evaluations"]}


def compare_optimizers(runner: Runner, cell: Cell, seed: int) -> Comparison:
    graph = runner.graphs[cell.graph]
    outcomes = [runner.run_job(job) for job in list_jobs(runner, cell, seed)]
    curves = [list_scores_by_step(graph, outcome) for outcome in outcomes]
    adam_score = max(score for step, score in curves[0].items() if step % ADAM_SELECTION_INTERVAL == 0)
    synchronous_score, own_score = (graph.get_score(outcome["metrics"]) for outcome in outcomes[1:])
    step_counts = [
        min(
            (step for step, score in curve.items() if score >= adam_score - MAX_GAP_TO_ADAM), default=math.inf
        )
        for curve in curves
    ]
    return Comparison(adam_score, own_score - adam_score, own_score - synchronous_score, *step_counts)


def report_cell(cell: Cell, runs: list[Comparison]) -> bool:
    """Prints the cell's row, and returns whether every run meets both limits."""
    gap_to_adam = min(run.gap_to_adam for run in runs)
    gap_to_synchronous = min(run.gap_to_synchronous for run in runs)
    meets_limits = gap_to_adam >= -MAX_GAP_TO_ADAM and gap_to_synchronous >= -MAX_GAP_TO_SYNCHRONOUS
    print(
        f"| {cell.describe_cell()}",
        f"{statistics.mean(run.adam_score for run in runs):.1f}",
        f"{statistics.mean(run.gap_to_adam for run in runs):+.1f}",
        f"{gap_to_adam:+.1f} | {gap_to_synchronous:+.1f}",
        f"{statistics.median(run.adam_step_count for run in runs):.0f}",
        f"{statistics.median(run.step_count for run in runs):.0f} | {'' if meets_limits else 'miss'} |",
        sep=" | ",
    )
    return meets_limits


def main() -> int:
    parser = make_parser("python -m bench.accuracy.optimizers", __doc__)
    parser.add_argument(
        "--graphs", type=Path, help="external graphs: NAME/ in the NumPy layout, with partition.npy"
    )
    parser.add_argument("--seeds", type=int, default=3, help="runs of each cell")
    arguments = parser.parse_args()
    runner = Runner(arguments.build, arguments.output, arguments.graphs, adds_test_split=True)
    cells = select_cells(runner, arguments.cells)
    seeds = range(arguments.seeds)
    results = list(
        map_on_cores(lambda cell: [compare_optimizers(runner, cell, seed) for seed in seeds], cells)
    )
    print("| Cell | Adam | Mean gap | Worst gap | Worst gap to synchronous | Adam's steps | Steps | |")
    print("|---" * 8 + "|")
    miss_count = sum(not report_cell(cell, runs) for cell, runs in zip(cells, results, strict=True))
    runs = [run for result in results for run in result]
    gain = statistics.median(run.adam_step_count / run.step_count for run in runs)
    synchronous_gain = statistics.median(run.adam_step_count / run.synchronous_step_count for run in runs)
    print(f"{miss_count} of {len(cells)} cells miss a limit.")
    print(f"The median gain in steps is {gain:.1f}, and {synchronous_gain:.1f} for synchronous jobs.")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
