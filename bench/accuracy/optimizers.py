"""Compares the whitened optimizer's defaults with Adam's, and with its own synchronous runs.

Run it from the repository's root as `python -m bench.accuracy.optimizers`. Exits with status 1 if a cell
misses a limit.
"""

import math
import statistics
import sys
from dataclasses import dataclass, replace

from bench.accuracy.__main__ import make_parser, select_cells
from bench.accuracy.cells import EXCHANGE_SETTINGS, Cell, Settings, list_cells
from bench.accuracy.datasets import PreparedGraph
from bench.accuracy.feature_graphs import FEATURE_GENERATORS
from bench.accuracy.held_out_graphs import HELD_OUT_GENERATORS
from bench.accuracy.runner import Job, Outcome, Runner, map_on_cores
from bench.accuracy.sensor_graphs import SENSOR_GENERATORS
from bench.accuracy.task_graphs import TASK_GENERATORS

MAX_GAP_TO_ADAM = 0.5
MAX_GAP_TO_SYNCHRONOUS = 1.0
# Adam's best model is chosen at its default interval, and its steps are counted at a finer one.
ADAM_SELECTION_INTERVAL = 25
ADAM_EVALUATION_INTERVAL = 5
OPTIMIZER_SETTINGS = frozenset({"optimizer", "learning_rate", "steps"})
HELD_OUT_MODELS: tuple[Settings, ...] = ({}, {"hidden": 32, "dropout": 0.3}, {"hidden": 32, "layers": 2})
MODEL_GRAPHS = ("road-small", "purchases", "supply-tiers", "cora", "sensors-alarms")
MODELS: tuple[Settings, ...] = (
    {"model": "gcn"},
    {"model": "gat", "heads": 4},
    {"model": "gin"},
    {"layers": 4, "layer_norm": True, "residual": True},
)


@dataclass(frozen=True)
class Comparison:
    adam_score: float
    gap_to_adam: float
    gap_to_synchronous: float
    # The steps after which each optimizer is within MAX_GAP_TO_ADAM of adam_score.
    adam_step_count: float
    synchronous_step_count: float
    step_count: float


def omit_settings(settings: Settings, names: frozenset[str]) -> Settings:
    return {name: value for name, value in settings.items() if name not in names}


def list_optimizer_cells() -> list[Cell]:
    cells = [Cell("held-out", graph, model) for model in HELD_OUT_MODELS for graph in HELD_OUT_GENERATORS]
    cells += [Cell("features", graph) for graph in SENSOR_GENERATORS | FEATURE_GENERATORS | TASK_GENERATORS]
    cells += [Cell("models", graph, {"hidden": 32, **model}) for model in MODELS for graph in MODEL_GRAPHS]
    for cell in list_cells():
        default_cell = replace(cell, settings=omit_settings(cell.settings, OPTIMIZER_SETTINGS))
        if cell.section in ("defaults", "axes", "combinations") and default_cell not in cells:
            cells.append(default_cell)
    return cells


def list_jobs(runner: Runner, cell: Cell, seed: int) -> list[Job]:
    """Returns synchronous Adam, the synchronous whitened job, and the cell's own whitened job."""
    settings = {**cell.settings, "seed": seed}
    synchronous = {**omit_settings(settings, EXCHANGE_SETTINGS), "staleness": 0}
    worker_count = cell.worker_count or runner.graphs[cell.graph].partition_count
    return [
        Job(cell.graph, 1, {**synchronous, "evaluation_interval": ADAM_EVALUATION_INTERVAL}),
        Job(cell.graph, 1, {**synchronous, "optimizer": "whitened"}),
        Job(cell.graph, worker_count, {**settings, "optimizer": "whitened"}, cell.moves),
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
    parser.add_argument("--seeds", type=int, default=3, help="runs of each cell")
    arguments = parser.parse_args()
    runner = Runner(arguments.build, arguments.output, arguments.graphs, adds_test_split=True)
    cells = select_cells(runner, list_optimizer_cells(), arguments.cells)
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
