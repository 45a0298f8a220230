"""Reads the directory that train, export or predict wrote."""

import json
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from .errors import InputError
from .options import ModelChoice, StrPath

if TYPE_CHECKING:
    import torch


class Results:
    """Per-node arrays are read-only memory maps, with rows in the order of read_node_ids or of the input."""

    def __init__(self, directory: StrPath) -> None:
        self.directory = Path(directory).absolute()
        self._find_file("summary.json", "expected the output of train, export or predict")

    def __fspath__(self) -> str:
        return str(self.directory)

    def __repr__(self) -> str:
        return f"Results({str(self.directory)!r})"

    def read_summary(self) -> dict[str, Any]:
        return dict(json.loads((self.directory / "summary.json").read_bytes()))

    def read_history(self) -> list[dict[str, Any]]:
        """Returns one record per applied step."""
        with self._find_file("history.jsonl", "only train and export write it").open("rb") as file:
            return [json.loads(line) for line in file]

    def write_tensorboard(self, log_directory: StrPath) -> None:
        """Writes the history as TensorBoard events. Needs the extra `tensorboard`."""
        from .tensorboard_events import write_events

        write_events(self.read_history(), log_directory)

    def read_predictions(self) -> NDArray[Any]:
        """Returns each node's class index, labels or values."""
        return self._map_array("predictions.npy", "the job had not finished when it was exported")

    def read_predictions_by_id(self) -> dict[str, Any]:
        """Returns each node's class name or index, labels or values, under its exact ID."""
        predictions = self.read_predictions()
        if predictions.dtype == np.int32 and self._has_file("label_names.txt"):
            predictions = np.array(self.read_label_names(), dtype=object)[predictions]
        return dict(zip(self.read_node_ids(), predictions.tolist(), strict=True))

    def read_scores(self) -> NDArray[np.float32]:
        """Returns the output layer, before softmax or sigmoid."""
        return self._map_array("scores.npy", "train, export or predict with scores=True")

    def read_embeddings(self) -> NDArray[np.float32]:
        """Returns the last hidden layer."""
        return self._map_array("embeddings.npy", "train, export or predict with embeddings=True")

    def read_node_ids(self) -> list[str]:
        """Returns the user's ID of each row. Integer IDs are in decimal."""
        # A dataset stores no IDs if they equal the row indices. An export that could not read stored IDs
        # has neither of these files.
        if self._has_file("predictions.csv") and not self._has_file("node_ids.txt"):
            return [str(row) for row in range(len(self.read_predictions()))]
        return self._read_lines("node_ids.txt", "export the finished job where its dataset can be read")

    def read_label_names(self) -> list[str]:
        """Returns the name of each class or output column."""
        return self._read_lines("label_names.txt", "the input had no label names")

    def load_model(self, weights: ModelChoice = "final") -> "torch.nn.Module":
        """Returns the PyTorch Geometric model, in evaluation mode. Needs the extra `torch`."""
        from .torch_models import WEIGHT_FILE_NAMES, load_model

        self._find_file("model.json", "only train and export write it")
        if weights in WEIGHT_FILE_NAMES:
            self._refuse_foreign_file(WEIGHT_FILE_NAMES[weights], f"the job has no {weights} weights")
        return load_model(self.directory, weights)

    def _has_file(self, name: str) -> bool:
        """A summary of release 0.2.0 or earlier has no key `files`, and stands for every file."""
        return (self.directory / name).is_file() and name in self.read_summary().get("files", [name])

    def _refuse_foreign_file(self, name: str, remedy: str) -> None:
        if (self.directory / name).is_file() and not self._has_file(name):
            raise InputError(
                f"{self.directory / name} is not among the files that summary.json lists; {remedy}"
            )

    def _find_file(self, name: str, remedy: str) -> Path:
        self._refuse_foreign_file(name, remedy)
        if not (self.directory / name).is_file():
            raise InputError(f"{self.directory} has no {name}; {remedy}")
        return self.directory / name

    def _map_array(self, name: str, remedy: str) -> NDArray[Any]:
        array: NDArray[Any] = np.load(self._find_file(name, remedy), mmap_mode="r")
        return array

    def _read_lines(self, name: str, remedy: str) -> list[str]:
        with self._find_file(name, remedy).open(encoding="utf-8", newline="\n") as file:
            return [line.removesuffix("\n") for line in file]
