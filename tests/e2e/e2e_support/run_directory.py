"""Reads what `train` and `export` write."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .binary import run_halograph


@dataclass(frozen=True)
class RunDirectory:
    path: Path

    def read_summary(self) -> Any:
        return json.loads((self.path / "summary.json").read_text())

    def read_history(self) -> list[Any]:
        return [json.loads(line) for line in (self.path / "history.jsonl").read_text().splitlines()]

    def read_losses(self) -> list[float]:
        return [record["loss"] for record in self.read_history()]

    def read_digest(self) -> str:
        return str(self.read_summary()["weights_digest"])

    def read_array(self, name: str = "predictions") -> NDArray[Any]:
        return np.asarray(np.load(self.path / f"{name}.npy"))


def train_graph(graph: object, output_directory: Path, workers: int, *flags: object) -> RunDirectory:
    """Runs `train` on an input or a dataset, with one thread per worker."""
    run_halograph("train", graph, "--output", output_directory, "--workers", workers, "--threads", 1, *flags)
    return RunDirectory(output_directory)
