"""Judges the approximate jobs of large graphs. Exits with status 1 if they do not pass.

It first runs the controls, on seeds of their own, and stores which cells are chaotic. A later call
continues from the records in --results.
"""

import argparse
import json
import re
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

from bench.accuracy.captured import CapturingRunner
from bench.accuracy.controls import (
    CHAOTIC_SEED_COUNT,
    CLASSIFICATION_SEED_COUNT,
    RESULT_STEP,
    find_chaotic_groups,
    list_failures,
)
from bench.accuracy.gate_cells import GATE_CELLS, GateCell
from bench.accuracy.gate_records import CONTROL_ROLES, RecordStore, RunRecord, format_summary
from bench.accuracy.options import make_parser
from bench.accuracy.runner import Job, Outcome, Runner, Settings

APPROXIMATE_SETTINGS: Settings = {"exchange": "corrected", "precision": "mixed"}
REFERENCE_SETTINGS: Settings = {"staleness": 0, "precision": "fp32"}
# The seeds that classify a cell start this far above those of its jobs.
CLASSIFICATION_SEED_OFFSET = 500
FIRST_COMPARED_STEP = 100

Metrics = dict[str, float]


@dataclass(frozen=True)
class Run:
    cell: GateCell
    seed: int
    role: str


def list_control_roles(cell: GateCell) -> tuple[str, ...]:
    return CONTROL_ROLES if cell.settings.get("dropout") else ("weights",)


def list_classification_seeds(first_seed: int) -> range:
    first_seed += CLASSIFICATION_SEED_OFFSET
    return range(first_seed, first_seed + CLASSIFICATION_SEED_COUNT)


def classify_cells(store: RecordStore, cells: list[GateCell], first_seed: int) -> None:
    """Classifies each cell whose controls have all finished."""
    for cell in cells:
        name = cell.describe_cell()
        gaps = [
            store.compute_gaps(name, seed, CONTROL_ROLES) for seed in list_classification_seeds(first_seed)
        ]
        if name not in store.chaotic_groups and all(
            len(runs) == len(list_control_roles(cell)) for runs in gaps
        ):
            store.set_chaotic_groups(name, find_chaotic_groups(gaps))


def list_exported_metrics(outcome: Outcome) -> dict[int, Metrics]:
    """By last step, those of the weights that a job exports if it ends there."""
    selection = outcome["selection"]
    sign = 1 if selection["is_higher_better"] else -1
    unaveraged_metrics = dict(outcome["unaveraged_metrics"])
    return {RESULT_STEP: outcome["metrics"]} | {
        row["step"]: max(
            (row["metrics"], unaveraged_metrics.get(row["step"], row["metrics"])),
            key=lambda metrics: sign * metrics[selection["metric"]],
        )
        for row in outcome["evaluations"]
        if FIRST_COMPARED_STEP <= row["step"] < len(outcome["losses"])
    }


class MemoryBudget:
    """Admits reservations in their order. One that exceeds the whole budget waits until it is alone."""

    def __init__(self, byte_count: float) -> None:
        self._total_bytes = self._free_bytes = byte_count
        self._admission_lock = threading.Lock()
        self._condition = threading.Condition()

    @contextmanager
    def reserve_bytes(self, byte_count: float) -> Iterator[None]:
        with self._admission_lock, self._condition:
            self._condition.wait_for(lambda: self._free_bytes >= min(byte_count, self._total_bytes))
            self._free_bytes -= byte_count
        try:
            yield
        finally:
            with self._condition:
                self._free_bytes += byte_count
                self._condition.notify()


@dataclass(frozen=True)
class Gate:
    runner: Runner
    store: RecordStore
    # It also selects the graphs.
    first_seed: int
    approximate_settings: Settings
    concurrent_job_count: int
    memory: MemoryBudget
    # Of each list of runs, this process runs those whose index has this remainder.
    shard_index: int = 0
    shard_count: int = 1

    def get_graph_name(self, cell: GateCell) -> str:
        return f"{cell.kind}:{cell.node_count}:{self.first_seed}"

    def make_job(self, run: Run) -> Job:
        settings = dict(self.approximate_settings if run.role == "job" else REFERENCE_SETTINGS)
        if not run.cell.supports_mixed_precision():
            settings["precision"] = "fp32"
        settings |= {**run.cell.settings, "seed": run.seed}
        control = run.role if run.role in CONTROL_ROLES else ""
        return Job(self.get_graph_name(run.cell), run.cell.block_count, settings, control=control)

    def measure_run(self, run: Run) -> None:
        """A job that fails has scores that are not finite."""
        name = run.cell.describe_cell()
        job = self.make_job(run)
        try:
            with self.memory.reserve_bytes(run.cell.estimate_memory_bytes()):
                outcome = self.runner.run_job(job)
        except subprocess.CalledProcessError as error:
            print(f"{name}: {run.role} {run.seed} exited with status {error.returncode}", file=sys.stderr)
            self.store.add_record(
                RunRecord(name, run.seed, run.role, [(RESULT_STEP, "validation", float("nan"))], 0, 0)
            )
            return
        if job.settings.get("exchange") == "corrected" and "corrections" not in outcome:
            raise ValueError(f"{name}: the job with seed {run.seed} has no corrected step")
        get_scores = self.runner.graphs[job.graph].get_scores

        def list_scores(metrics: dict[int, Metrics]) -> list[tuple[int, str, float]]:
            return [
                (step, *entry) for step, values in metrics.items() for entry in get_scores(values).items()
            ]

        candidates = {
            "last": dict(outcome["unaveraged_metrics"]),
            "averaged": {row["step"]: row["metrics"] for row in outcome["evaluations"]},
        }
        self.store.add_record(
            RunRecord(
                name,
                run.seed,
                run.role,
                list_scores(list_exported_metrics(outcome)),
                outcome["boundary_bytes"],
                outcome["step_cpu_seconds"],
                {kind: list_scores(metrics) for kind, metrics in candidates.items() if candidates["last"]},
            )
        )

    def list_judged_runs(self, cells: list[GateCell]) -> list[Run]:
        """Every cell's first seed precedes the second ones. Only a chaotic cell needs controls."""
        runs = []
        for cell in cells:
            is_chaotic = bool(self.store.chaotic_groups.get(cell.describe_cell()))
            roles = ("reference", "job", *(list_control_roles(cell) if is_chaotic else ()))
            seed_count = CHAOTIC_SEED_COUNT if is_chaotic else cell.seed_count
            runs += [
                Run(cell, self.first_seed + index, role) for index in range(seed_count) for role in roles
            ]
        return sorted(runs, key=lambda run: run.seed)

    def measure_runs(self, runs: list[Run]) -> None:
        runs = [
            run
            for run in runs[self.shard_index :: self.shard_count]
            if (run.cell.describe_cell(), run.seed, run.role) not in self.store.records
        ]
        with ThreadPoolExecutor(self.concurrent_job_count) as pool:
            names = list(dict.fromkeys(self.get_graph_name(run.cell) for run in runs))
            for name, is_present in zip(names, pool.map(self.runner.prepare_graph, names), strict=True):
                if not is_present:
                    raise FileNotFoundError(f"graph {name} is not in --graphs")
            list(pool.map(self.measure_run, runs))

    def measure_cells(self, cells: list[GateCell]) -> None:
        """No approximate job starts before all cells with controls are classified."""
        controlled_cells = [cell for cell in cells if cell.has_controls]
        self.measure_runs(
            [
                Run(cell, seed, role)
                for cell in controlled_cells
                for seed in list_classification_seeds(self.first_seed)
                for role in ("reference", *list_control_roles(cell))
            ]
        )
        classify_cells(self.store, cells, self.first_seed)
        if all(cell.describe_cell() in self.store.chaotic_groups for cell in controlled_cells):
            self.measure_runs(self.list_judged_runs(cells))


def parse_arguments() -> argparse.Namespace:
    parser = make_parser("bench/accuracy.sh", __doc__)
    parser.add_argument("--results", type=Path, default=Path("build/accuracy/gate"), help="keeps the scores")
    parser.add_argument("--graphs", type=Path, help="real graphs: NAME.npz with the NumPy layout's arrays")
    parser.add_argument("--first-seed", type=int, default=0, help="of the jobs; also selects the graphs")
    parser.add_argument("--seeds", type=int, help="replaces each cell's seed count")
    parser.add_argument("--controls", choices=("all", "none"), help="replaces each cell's choice")
    parser.add_argument("--scale", type=float, default=1, help="multiplies the node counts")
    parser.add_argument("--settings", type=json.loads, default={}, help="JSON that changes the judged jobs")
    parser.add_argument("--concurrent-jobs", type=int, default=2, help="each has one thread per block")
    parser.add_argument("--memory-gib", type=int, default=16, help="for all concurrent jobs")
    parser.add_argument(
        "--shard",
        type=int,
        nargs=2,
        default=(0, 1),
        metavar=("INDEX", "COUNT"),
        help="run a share of the controls and, given the concatenated files runs.jsonl, of the jobs",
    )
    parser.add_argument("--summary", action="store_true", help="only judge the stored scores")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    cells = [
        replace(
            cell,
            node_count=int(cell.node_count * arguments.scale),
            seed_count=arguments.seeds or cell.seed_count,
            has_controls=arguments.controls == "all" if arguments.controls else cell.has_controls,
        )
        for cell in GATE_CELLS
        if re.search(arguments.cells, cell.describe_cell())
    ]
    store = RecordStore(arguments.results)
    if not arguments.summary:
        runner = CapturingRunner(arguments.build, arguments.output, arguments.graphs)
        settings = APPROXIMATE_SETTINGS | arguments.settings
        memory = MemoryBudget(arguments.memory_gib * 2**30)
        gate = Gate(
            runner, store, arguments.first_seed, settings, arguments.concurrent_jobs, memory, *arguments.shard
        )
        gate.measure_cells(cells)
    classify_cells(store, cells, arguments.first_seed)
    results = [store.collect_cell(cell.describe_cell(), cell.seed_count) for cell in cells]
    failures = list_failures(results)
    print(
        format_summary(store, results),
        *failures,
        f"{len(failures)} failures in {len(cells)} cells.",
        sep="\n",
    )
    return 0 if cells and not failures else 1


if __name__ == "__main__":
    sys.exit(main())
