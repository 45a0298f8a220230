"""Trains jobs, and keeps every outcome so that an interrupted matrix continues."""

import fcntl
import hashlib
import json
import os
import random
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import astuple, dataclass
from pathlib import Path
from typing import Any, TypeVar

from bench.accuracy.datasets import DatasetStore, PreparedGraph, run_command

Settings = dict[str, int | float | bool | str]
# The output of training_accuracy.
Outcome = dict[str, Any]
Task = TypeVar("Task")
Result = TypeVar("Result")


@dataclass(frozen=True)
class Job:
    graph: str
    worker_count: int
    settings: Settings
    # "masks" or "weights" changes what should not matter: the dropout masks, or the initial weights by 0.1%.
    control: str = ""


class Runner:
    """Thread-safe. Several processes may share output_directory once its graphs are prepared."""

    def __init__(
        self,
        build_directory: Path,
        output_directory: Path,
        graph_directory: Path | None,
        adds_test_split: bool = False,
    ) -> None:
        self._program = build_directory / "training_accuracy"
        self._datasets = DatasetStore(
            build_directory / "halograph", output_directory / "datasets", graph_directory, adds_test_split
        )
        self.graphs: dict[str, PreparedGraph] = {}
        # Outcomes of another build do not count.
        program_hash = hashlib.sha256(self._program.read_bytes()).hexdigest()
        self._outcome_directory = output_directory / f"outcomes-{program_hash[:12]}"
        self._outcome_directory.mkdir(parents=True, exist_ok=True)

    def prepare_graph(self, name: str) -> bool:
        """Adds the graph to `graphs`. Returns False if it is an external one that is absent."""
        if graph := self._datasets.load_graph(name):
            self.graphs[name] = graph
        return graph is not None

    def make_flags(self, job: Job) -> list[object]:
        control = ["--control", job.control] if job.control else []
        return [
            "--workers",
            job.worker_count,
            "--config",
            json.dumps(job.settings),
            *control,
            "--evaluate-unaveraged",
        ]

    def run_job(self, job: Job) -> Outcome:
        key = json.dumps(astuple(job), sort_keys=True)
        path = self._outcome_directory / f"{hashlib.sha256(key.encode()).hexdigest()[:24]}.json"
        with path.open("a") as file:
            # Cells share their references, so another thread may be running this job.
            fcntl.flock(file, fcntl.LOCK_EX)
            if path.stat().st_size == 0:
                output = run_command(self._program, self.graphs[job.graph].dataset, *self.make_flags(job))
                file.write(json.dumps({"job": key, **json.loads(output)}))
        outcome: Outcome = json.loads(path.read_text())
        return outcome


def map_on_cores(run_task: Callable[[Task], Result], tasks: Iterable[Task]) -> Iterator[Result]:
    # A job's threads wake each other often, which is cheapest on one core. Children inherit the affinity.
    cores = list(os.sched_getaffinity(0))
    random.shuffle(cores)  # Concurrent callers with few tasks would otherwise share one core.
    with ThreadPoolExecutor(len(cores), initializer=lambda: os.sched_setaffinity(0, [cores.pop()])) as pool:
        yield from pool.map(run_task, tasks)
