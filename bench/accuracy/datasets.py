"""Prepares the datasets of the matrix, and converts their metrics to points."""

import json
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench.accuracy.derived_graphs import TARGET_CHANGES
from bench.accuracy.feature_graphs import FEATURE_GENERATORS
from bench.accuracy.graphs import GENERATORS, write_graph
from bench.accuracy.held_out_graphs import HELD_OUT_GENERATORS
from bench.accuracy.raw_data_graphs import RAW_DATA_GENERATORS
from bench.accuracy.scalable_graphs import (
    ROAD_SENSOR_KINDS,
    SCALABLE_GENERATORS,
    write_generated_graph,
    write_real_graph,
)
from bench.accuracy.sensor_graphs import SENSOR_GENERATORS
from bench.accuracy.slow_graphs import SLOW_GENERATORS
from bench.accuracy.task_graphs import TASK_GENERATORS

ALL_GENERATORS = GENERATORS | SENSOR_GENERATORS | FEATURE_GENERATORS | TASK_GENERATORS | HELD_OUT_GENERATORS
ALL_GENERATORS |= RAW_DATA_GENERATORS | SLOW_GENERATORS
SPLIT_FILES = {"validation": "valid_index.npy", "test": "test_index.npy"}
# For a graph without its own assignment.
DEFAULT_PARTITION_COUNT = 16


@dataclass(frozen=True)
class PreparedGraph:
    dataset: Path
    partition_count: int
    # Of a regression's targets by split, or of all readings of a series. Empty for a classification.
    target_variances: dict[str, float]

    def get_score(self, metrics: dict[str, float], split: str = "validation") -> float:
        """Returns 100 times the accuracy, the micro F1 of a multilabel task or of links, or R squared."""
        if self.target_variances:
            return 100 * (1 - metrics[f"{split}_rmse"] ** 2 / self.target_variances[split])
        return 100 * metrics[f"{split}_f1" if f"{split}_macro_f1" in metrics else f"{split}_accuracy"]

    def get_scores(self, metrics: dict[str, float]) -> dict[str, float]:
        return {split: self.get_score(metrics, split) for split in SPLIT_FILES if f"{split}_loss" in metrics}


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), stdout=subprocess.PIPE, check=True, text=True).stdout


@dataclass(frozen=True)
class DatasetStore:
    program: Path
    directory: Path
    external_directory: Path | None
    # Whether half of the validation nodes become the test split of a graph that has none.
    adds_test_split: bool

    def load_graph(self, name: str) -> PreparedGraph | None:
        """Prepares the graph on its first use. Returns None if it is an external one that is absent."""
        description_path = self.directory / f"{name}.json"
        if not description_path.exists():
            self.directory.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=self.directory) as temporary_directory:
                path = Path(temporary_directory) / name
                if not self._write_input(name, path):
                    return None
                description_path.write_text(json.dumps(self._prepare_input(name, path)))
        return PreparedGraph(self.directory / name, *json.loads(description_path.read_text()))

    def _write_scalable_input(self, kind: str, node_count: int, seed: int, path: Path) -> bool:
        if kind in TARGET_CHANGES:
            base_kind, change_targets = TARGET_CHANGES[kind]
            self._write_scalable_input(base_kind, node_count, seed, path)
            change_targets(path)
        elif kind in ROAD_SENSOR_KINDS:
            flags = ("--nodes", node_count, "--seed", seed, *ROAD_SENSOR_KINDS[kind])
            run_command(self.program, "generate", "road-sensor", *flags, "--output", path)
        elif kind in SCALABLE_GENERATORS:
            write_generated_graph(kind, node_count, seed, path)
        elif self.external_directory is not None and (self.external_directory / f"{kind}.npz").exists():
            write_real_graph(self.external_directory / f"{kind}.npz", node_count, seed, path)
        return path.exists()

    def _write_input(self, name: str, path: Path) -> bool:
        if ":" in name:
            kind, node_count, seed = name.split(":")
            return self._write_scalable_input(kind, int(node_count), int(seed), path)
        if name in ALL_GENERATORS:
            write_graph(name, path, ALL_GENERATORS)
        elif self.external_directory is not None and (self.external_directory / name).is_dir():
            shutil.copytree(self.external_directory / name, path)
        else:
            return False
        if self.adds_test_split and not (path / SPLIT_FILES["test"]).exists():
            halves = np.array_split(np.load(path / SPLIT_FILES["validation"]), 2)
            for file_name, nodes in zip(SPLIT_FILES.values(), halves, strict=True):
                np.save(path / file_name, nodes)
        return True

    def _prepare_input(self, name: str, path: Path) -> tuple[int, dict[str, float]]:
        labels = next(map(np.load, path.glob("*labels.npy")), None)
        task = "link-prediction" if labels is None else "multilabel" if labels.ndim == 2 else "multiclass"
        variances = {}
        if labels is not None and labels.dtype.kind == "f":
            task = "regression"
            variances = {
                split: float(labels[np.load(path / file_name)].var())
                for split, file_name in SPLIT_FILES.items()
                if (path / file_name).exists()
            }
        # Some features of a plateau graph are bits of its label.
        flags: list[object] = ["--task", task, "--allow-label-copies"]
        if (series := path / "series.npy").exists():
            flags = []
            variances = dict.fromkeys(SPLIT_FILES, float(np.nanvar(np.load(series), dtype=np.float64)))
        partition_count = DEFAULT_PARTITION_COUNT
        if (assignment := path / "partition.npy").exists():
            flags += ["--assignment", assignment]
            partition_count = int(np.load(assignment).max()) + 1
        # An interrupted run may have left a dataset without its description.
        shutil.rmtree(self.directory / name, ignore_errors=True)
        run_command(self.program, "prepare", path, "--output", self.directory / name, *flags)
        return partition_count, variances
