"""Reads what `train` and `export` write."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray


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
