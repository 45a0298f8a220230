"""Prepares graphs and trains jobs, keeping every outcome so that an interrupted matrix continues."""

import hashlib
import json
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy.cells import ROAD_SENSOR_FLAGS, Cell
from bench.accuracy.feature_graphs import FEATURE_GENERATORS
from bench.accuracy.graphs import GENERATORS, write_graph
from bench.accuracy.held_out_graphs import HELD_OUT_GENERATORS
from bench.accuracy.raw_data_graphs import RAW_DATA_GENERATORS
from bench.accuracy.results import CellResult, Comparison
from bench.accuracy.sensor_graphs import SENSOR_GENERATORS
from bench.accuracy.task_graphs import TASK_GENERATORS

Outcome = dict[str, Any]
ALL_GENERATORS = GENERATORS | SENSOR_GENERATORS | FEATURE_GENERATORS | TASK_GENERATORS | HELD_OUT_GENERATORS
ALL_GENERATORS |= RAW_DATA_GENERATORS
MIN_SEED_COUNT = 3
MAX_SEED_COUNT = 10
# For a graph without its own assignment.
SYNCHRONOUS_PARTITION_COUNT = 16


@dataclass(frozen=True)
class PreparedGraph:
    dataset: Path
    partition_count: int
    # Of the validation targets of a regression; None for a classification.
    target_variance: float | None

    def get_score(self, metrics: dict[str, float]) -> float:
        """Returns 100 times the validation accuracy, the micro F1 of a multilabel task, or R squared."""
        if self.target_variance is None:
            return (
                100 * metrics["validation_f1" if "validation_macro_f1" in metrics else "validation_accuracy"]
            )
        return 100 * (1 - metrics["validation_rmse"] ** 2 / self.target_variance)

    def list_scores(self, outcome: Outcome, first_step: int) -> list[float]:
        """Returns the score of each evaluation from `first_step` on, or the final one if that is 0."""
        if first_step == 0:
            return [self.get_score(outcome["metrics"])]
        return [
            self.get_score(entry["metrics"])
            for entry in outcome["evaluations"]
            if entry["step"] >= first_step
        ]


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, check=True, text=True).stdout


class Runner:
    """Thread-safe, except for prepare_graph."""

    def __init__(self, build_directory: Path, output_directory: Path, graph_directory: Path | None) -> None:
        self._build_directory = build_directory
        self._output_directory = output_directory
        self._graph_directory = graph_directory
        self._lock = threading.Lock()
        self.graphs: dict[str, PreparedGraph] = {}
        output_directory.mkdir(parents=True, exist_ok=True)
        # Outcomes of another build do not count.
        program_hash = hashlib.sha256((build_directory / "training_accuracy").read_bytes()).hexdigest()
        self._outcomes_path = output_directory / f"outcomes-{program_hash[:12]}.jsonl"
        self._outcomes_path.touch()
        lines = self._outcomes_path.read_text().splitlines()
        self._outcomes: dict[str, Outcome] = {outcome["job"]: outcome for outcome in map(json.loads, lines)}

    def _find_input(self, name: str) -> Path | None:
        path = self._output_directory / "graphs" / name
        if name not in ROAD_SENSOR_FLAGS and name not in ALL_GENERATORS:
            exists = self._graph_directory is not None and (self._graph_directory / name).is_dir()
            return self._graph_directory / name if self._graph_directory and exists else None
        if path.exists():
            return path
        if name in ROAD_SENSOR_FLAGS:
            path.parent.mkdir(exist_ok=True)
            program = self._build_directory / "halograph"
            run_command(program, "generate", "road-sensor", *ROAD_SENSOR_FLAGS[name], "--output", path)
        else:
            write_graph(name, path, ALL_GENERATORS)
        return path

    def prepare_graph(self, name: str) -> bool:
        """Adds the graph to `graphs`. Returns False if it is an external one that is absent."""
        path = self._find_input(name)
        if path is None:
            return False
        labels = np.load(path / "labels.npy")
        is_regression = labels.dtype.kind == "f"
        variance = float(labels[np.load(path / "valid_index.npy")].var()) if is_regression else None
        classification_task = "multilabel" if labels.ndim == 2 else "multiclass"
        flags: list[object] = ["--task", "regression" if is_regression else classification_task]
        partition_count = 0
        if (assignment := path / "partition.npy").exists():
            flags += ["--assignment", assignment]
            partition_count = int(np.load(assignment).max()) + 1
        dataset = self._output_directory / "datasets" / name
        if not dataset.exists():
            dataset.parent.mkdir(exist_ok=True)
            run_command(self._build_directory / "halograph", "prepare", path, "--output", dataset, *flags)
        self.graphs[name] = PreparedGraph(dataset, partition_count, variance)
        return True

    def _list_jobs(self, cell: Cell, seed: int) -> list[str]:
        """Returns the cell's job, then its synchronous runs, which cells of any partition count share."""
        partition_count = self.graphs[cell.graph].partition_count or SYNCHRONOUS_PARTITION_COUNT
        jobs = [(cell.worker_count or partition_count, cell.settings, cell.moves)]
        jobs += [(partition_count, settings, ()) for settings in cell.list_synchronous_settings()]
        return [
            json.dumps([cell.graph, worker_count, {**settings, "seed": seed}, moves], sort_keys=True)
            for worker_count, settings, moves in jobs
        ]

    def _list_missing_jobs(self, cell: Cell, seed_count: int) -> list[str]:
        jobs = (job for seed in range(seed_count) for job in self._list_jobs(cell, seed))
        return [job for job in jobs if self.get_outcome(job) is None]

    def _compare_runs(self, cell: Cell, seed: int) -> Comparison:
        outcomes = [self.run_job(job) for job in self._list_jobs(cell, seed)]
        scores, *reference_scores = (
            self.graphs[cell.graph].list_scores(outcome, cell.first_compared_step) for outcome in outcomes
        )
        return Comparison(
            gaps=[
                min(a - b for a, b in zip(scores, reference, strict=True)) for reference in reference_scores
            ],
            synchronous_scores=[reference[-1] for reference in reference_scores],
            fresh_share=outcomes[0]["fresh_step_count"] / len(outcomes[0]["losses"]),
        )

    def _summarize_seeds(self, cell: Cell, seed_count: int) -> CellResult | None:
        if self._list_missing_jobs(cell, seed_count):
            return None
        return CellResult(cell, [self._compare_runs(cell, seed) for seed in range(seed_count)])

    def _get_seed_count(self, cell: Cell) -> int:
        """The cells of the last steps differ in their generator seed instead."""
        if cell.section == "last-steps":
            return 1
        result = self._summarize_seeds(cell, MIN_SEED_COUNT)
        return MAX_SEED_COUNT if result and result.needs_more_seeds() else MIN_SEED_COUNT

    def summarize_cell(self, cell: Cell) -> CellResult | None:
        """Returns None unless every job of the cell has run."""
        return self._summarize_seeds(cell, self._get_seed_count(cell))

    def list_pending_jobs(self, cells: list[Cell]) -> list[str]:
        """Running these jobs can add others, for further seeds."""
        return list(
            dict.fromkeys(
                job for cell in cells for job in self._list_missing_jobs(cell, self._get_seed_count(cell))
            )
        )

    def get_outcome(self, job: str) -> Outcome | None:
        with self._lock:
            return self._outcomes.get(job)

    def run_job(self, job: str) -> Outcome:
        if (saved_outcome := self.get_outcome(job)) is not None:
            return saved_outcome
        name, worker_count, settings, moves = json.loads(job)
        flags = ["--workers", worker_count, "--config", json.dumps(settings)]
        flags += [argument for move in moves for argument in ("--move", *move)]
        output = run_command(self._build_directory / "training_accuracy", self.graphs[name].dataset, *flags)
        outcome: Outcome = {"job": job, **json.loads(output)}
        with self._lock, self._outcomes_path.open("a") as outcomes_file:
            print(json.dumps(outcome), file=outcomes_file)
            self._outcomes[job] = outcome
        return outcome
