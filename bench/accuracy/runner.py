"""Prepares graphs and trains jobs, keeping every outcome so that an interrupted matrix continues."""

import hashlib
import json
import math
import statistics
import subprocess
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy.cells import ROAD_SENSOR_FLAGS, Cell
from bench.accuracy.graphs import GENERATORS, write_graph

Outcome = dict[str, Any]
SMALL_GRAPH_NODES = 20_000
MAX_GAP_POINTS = 1.0
SEED_COUNTS = (3, 10, 30)


@dataclass(frozen=True)
class PreparedGraph:
    dataset: Path
    node_count: int
    partition_count: int
    # Of the validation targets of a regression; None for a classification.
    target_variance: float | None

    def get_score(self, outcome: Outcome) -> float:
        """Returns validation accuracy in percent, or 100 times R squared for a regression."""
        metrics: dict[str, float] = outcome["metrics"]
        if self.target_variance is None:
            return 100 * metrics["validation_accuracy"]
        return 100 * (1 - metrics["validation_rmse"] ** 2 / self.target_variance)

    def get_seed_counts(self) -> tuple[int, ...]:
        return SEED_COUNTS[1:] if self.node_count < SMALL_GRAPH_NODES else SEED_COUNTS


def compute_standard_error(values: list[float]) -> float:
    return statistics.stdev(values) / math.sqrt(len(values))


def needs_more_seeds(gaps: list[float]) -> bool:
    """Whether the mean is too imprecise to compare with the limit, on either side of it."""
    mean, standard_error = statistics.mean(gaps), compute_standard_error(gaps)
    if len(gaps) == SEED_COUNTS[0] and abs(mean + MAX_GAP_POINTS) < 2 * standard_error:
        return True
    return standard_error > max(MAX_GAP_POINTS, abs(mean) / 3)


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
        if name not in ROAD_SENSOR_FLAGS and name not in GENERATORS:
            exists = self._graph_directory is not None and (self._graph_directory / name).is_dir()
            return self._graph_directory / name if self._graph_directory and exists else None
        if path.exists():
            return path
        if name in ROAD_SENSOR_FLAGS:
            path.parent.mkdir(exist_ok=True)
            program = self._build_directory / "halograph"
            run_command(program, "generate", "road-sensor", *ROAD_SENSOR_FLAGS[name], "--output", path)
        else:
            write_graph(name, path)
        return path

    def prepare_graph(self, name: str) -> bool:
        """Adds the graph to `graphs`. Returns False if it is an external one that is absent."""
        path = self._find_input(name)
        if path is None:
            return False
        labels = np.load(path / "labels.npy")
        is_regression = labels.dtype.kind == "f"
        variance = float(labels[np.load(path / "valid_index.npy")].var()) if is_regression else None
        flags: list[object] = ["--task", "regression" if is_regression else "multiclass"]
        partition_count = 0
        if (assignment := path / "partition.npy").exists():
            flags += ["--assignment", assignment]
            partition_count = int(np.load(assignment).max()) + 1
        dataset = self._output_directory / "datasets" / name
        if not dataset.exists():
            dataset.parent.mkdir(exist_ok=True)
            run_command(self._build_directory / "halograph", "prepare", path, "--output", dataset, *flags)
        self.graphs[name] = PreparedGraph(dataset, len(labels), partition_count, variance)
        return True

    def _format_job_pair(self, cell: Cell, seed: int) -> tuple[str, str]:
        """Cells that differ in their partition count share a twin, on which that count has no effect."""
        partition_count = self.graphs[cell.graph].partition_count
        job = [cell.graph, cell.worker_count or partition_count, {**cell.settings, "seed": seed}]
        twin_settings = {**cell.get_synchronous_settings(), "seed": seed}
        twin = [cell.graph, partition_count or cell.worker_count, twin_settings]
        return json.dumps(job, sort_keys=True), json.dumps(twin, sort_keys=True)

    def list_job_pairs(self, cell: Cell) -> list[tuple[str, str]]:
        """Returns the cell's job and its synchronous twin for each seed.

        Once they have run, a cell that must meet the limit can get more seeds; see needs_more_seeds.
        """
        for seed_count in self.graphs[cell.graph].get_seed_counts():
            pairs = [self._format_job_pair(cell, seed) for seed in range(seed_count)]
            gaps = self.compute_gaps(cell, pairs)
            if gaps is None or cell.section == "ablations" or not needs_more_seeds(gaps):
                break
        return pairs

    def compute_gaps(self, cell: Cell, pairs: list[tuple[str, str]]) -> list[float] | None:
        """Returns each job's score minus its twin's, or None unless all of them have run."""
        if any(self.get_outcome(job) is None for pair in pairs for job in pair):
            return None
        get_score = self.graphs[cell.graph].get_score
        return [get_score(self.run_job(job)) - get_score(self.run_job(twin)) for job, twin in pairs]

    def list_pending_jobs(self, cells: list[Cell]) -> list[str]:
        """Running these jobs can add others; see list_job_pairs."""
        jobs = dict.fromkeys(job for cell in cells for pair in self.list_job_pairs(cell) for job in pair)
        return [job for job in jobs if self.get_outcome(job) is None]

    def get_outcome(self, job: str) -> Outcome | None:
        with self._lock:
            return self._outcomes.get(job)

    def run_job(self, job: str) -> Outcome:
        if (saved_outcome := self.get_outcome(job)) is not None:
            return saved_outcome
        name, worker_count, settings = json.loads(job)
        flags = ["--workers", worker_count, "--config", json.dumps(settings)]
        output = run_command(self._build_directory / "training_accuracy", self.graphs[name].dataset, *flags)
        outcome: Outcome = {"job": job, **json.loads(output)}
        with self._lock, self._outcomes_path.open("a") as outcomes_file:
            print(json.dumps(outcome), file=outcomes_file)
            self._outcomes[job] = outcome
        return outcome
