"""Reads the directory that train, export or predict wrote."""

import json
import re
from pathlib import Path
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from .errors import InputError
from .graph_schema import list_node_ranges
from .options import ModelChoice, StrPath, require_local_path

if TYPE_CHECKING:
    import torch

NODE_EMBEDDING_FILE_NAMES = {"final": "node_embeddings.npy", "best": "best_node_embeddings.npy"}


class Results:
    """Arrays are read-only memory maps, with rows in the order of read_node_ids or of read_pair_ids."""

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
        """Returns each node's or pair's class index, labels or values.

        Forecasts are [sensor, time, horizon, channel]; see read_sensor_ids and read_forecast_times.
        """
        return self._map_array("predictions.npy", "the job had not finished when it was exported")

    def read_predictions_by_id(self) -> dict[str, Any]:
        """Returns each node's class name or index, labels or values, under its exact ID."""
        if self.has_pairs():
            raise InputError(
                f"{self.directory} has predictions of pairs, which may repeat; use read_pair_ids"
            )
        predictions = self.read_predictions()
        if predictions.dtype == np.int32 and self._has_file("label_names.txt"):
            predictions = np.array(self.read_label_names(), dtype=object)[predictions]
        ids = self.read_sensor_ids() if self.has_forecasts() else self.read_node_ids()
        return dict(zip(ids, predictions.tolist(), strict=True))

    def read_scores(self) -> NDArray[np.float32]:
        """Returns the output layer, before softmax or sigmoid."""
        return self._map_array("scores.npy", "train, export or predict with scores=True")

    def read_embeddings(self) -> NDArray[np.float32]:
        """Returns the last hidden layer."""
        return self._map_array("embeddings.npy", "train, export or predict with embeddings=True")

    def read_node_embeddings(
        self, weights: ModelChoice = "final", node_type: str | None = None
    ) -> NDArray[np.float32]:
        """Returns the trained columns of each row of read_node_ids, for the same `weights` of load_model."""
        if weights not in NODE_EMBEDDING_FILE_NAMES:
            raise InputError(f"weights is {weights!r}, expected 'final' or 'best'")
        return self._map_array(
            NODE_EMBEDDING_FILE_NAMES[weights], f"expected a job with node_embeddings and {weights} weights"
        )[self._select_node_rows(node_type)]

    def read_node_ids(self, node_type: str | None = None) -> list[str]:
        """Returns the user's ID of each row, or of each node of `node_type`. Integer IDs are in decimal."""
        # A dataset stores no IDs if they equal the row indices. An export that could not read stored IDs
        # has neither of these files.
        has_row_ids = (
            self._has_file("predictions.csv") or self._read_description().get("has_node_ids") is False
        )
        if has_row_ids and not self._has_file("node_ids.txt"):
            return [str(row) for row in range(self._read_description()["node_count"])][
                self._select_node_rows(node_type)
            ]
        ids = self._read_lines("node_ids.txt", "export the finished job where its dataset can be read")
        return ids[self._select_node_rows(node_type)]

    def read_node_types(self) -> list[str]:
        """Returns the node type of each row of read_node_ids, for a typed graph."""
        if not (ranges := self._list_node_ranges()):
            raise InputError(f"{self.directory} has the results of a graph without node types")
        return [name for name, rows in ranges.items() for _ in rows][self._select_node_rows()]

    def has_pairs(self) -> bool:
        """Returns whether the predictions and scores belong to node pairs. Embeddings never do."""
        return "pair_count" in self._read_description()

    def read_pair_index(self) -> NDArray[np.int32]:
        """Returns the source and destination of each pair in the shape [2, K], as rows of read_node_ids."""
        return self._map_array("pair_index.npy", "export a job on node pairs where its dataset can be read")

    def read_pair_ids(self) -> list[tuple[str, str]]:
        """Returns the user's IDs of the source and destination of each pair."""
        pairs, ids = self.read_pair_index(), self.read_node_ids()
        return [(ids[source], ids[destination]) for source, destination in pairs.T.tolist()]

    def has_forecasts(self) -> bool:
        """Returns whether the predictions are forecasts of a series."""
        return self._has_file("forecast_times.npy")

    def read_sensor_ids(self) -> list[str]:
        """Returns the user's node ID of each row of the forecasts."""
        ids = self.read_node_ids()
        return [ids[node] for node in self._read_sensor_index().tolist()]

    def read_forecast_times(self) -> NDArray[np.datetime64]:
        """Returns the time of the first step of each forecast. It is in UTC if the input's times were."""
        return self._map_array("forecast_times.npy", "only a finished forecasting job has it")

    def read_horizon_metrics(self) -> dict[str, list[float | None]]:
        """Returns metrics such as test_mae and last_value_test_mae for each step of the horizon."""
        values = {}
        for key, value in self.read_summary().items():
            if match := re.fullmatch(r"(.*_(?:mae|rmse|mape))_at_(\d+)", key):
                values[match[1], int(match[2])] = value
        steps = range(1, max((step for _, step in values), default=0) + 1)
        return {name: [values.get((name, step)) for step in steps] for name, _ in values}

    def write_parquet(self, path: StrPath, *, text_ids: bool = False) -> None:
        """Writes the columns of predictions.csv, and any scores and embeddings. Needs the extra `parquet`.

        The IDs are integers if all are, unless `text_ids` is true.
        """
        require_local_path("path", path)
        from .result_tables import read_id_array, write_forecast_table, write_result_table

        arrays = {"prediction": self.read_predictions()}
        if self._has_file("scores.npy"):
            arrays["score"] = self.read_scores()
        if self._has_file("embeddings.npy") and not self.has_pairs():
            arrays["embedding"] = self.read_embeddings()
        self._find_file("predictions.csv", "export the finished job where its dataset can be read")
        id_path = self.directory / "node_ids.txt"
        node_ids = read_id_array(id_path, text_ids) if self._has_file(id_path.name) else None
        node_ids = node_ids if node_ids is None else node_ids[self._select_node_rows()]
        label_names = self.read_label_names() if self._has_file("label_names.txt") else []
        if self.has_forecasts():
            series = self._read_description()["series"]
            steps = np.arange(arrays["prediction"].shape[2]) * np.timedelta64(
                series["interval_microseconds"], "us"
            )
            times = self.read_forecast_times()[:, None] + steps
            time_zone = None if series["time_notation"] == "local" else "UTC"
            write_forecast_table(
                Path(path),
                arrays["prediction"],
                node_ids,
                self._read_sensor_index(),
                times,
                time_zone,
                label_names,
                text_ids,
                self._list_target_types(),
            )
        else:
            pair_index = self.read_pair_index() if self.has_pairs() else None
            write_result_table(
                Path(path), arrays, node_ids, pair_index, label_names, text_ids, self._list_target_types()
            )

    def read_label_names(self) -> list[str]:
        """Returns the name of each class or output column."""
        return self._read_lines("label_names.txt", "the input had no label names")

    def load_model(
        self, weights: ModelChoice = "final", encoder: "torch.nn.Module | None" = None
    ) -> "torch.nn.Module":
        """Returns the PyTorch Geometric model, in evaluation mode. Needs the extra `torch`.

        A captured model needs `encoder`, an instance of its class, which stays unchanged.
        """
        from .torch_models import WEIGHT_FILE_NAMES, load_model

        self._find_file("model.json", "only train and export write it")
        if weights in WEIGHT_FILE_NAMES:
            self._refuse_foreign_file(WEIGHT_FILE_NAMES[weights], f"the job has no {weights} weights")
        return load_model(self.directory, weights, encoder)

    def _list_node_ranges(self) -> dict[str, range]:
        schema = self._read_description().get("schema")
        return list_node_ranges(schema) if schema else {}

    def _list_target_types(self) -> list[str]:
        """Returns the type of the predicted nodes, or those of the pairs' endpoints, in a typed graph."""
        schema = self._read_description().get("schema")
        return schema["target"].split("__")[::2] if schema else []

    def _select_node_rows(self, node_type: str | None = None) -> slice:
        """The results of a typed node task have only these lines of node_ids.txt."""
        if node_type is None:
            types = self._list_target_types()
            if len(types) != 1 or self.has_forecasts():
                return slice(None)
            node_type = types[0]
        if node_type not in (ranges := self._list_node_ranges()):
            raise InputError(f"node_type is {node_type!r}, expected one of {list(ranges)}")
        return slice(ranges[node_type].start, ranges[node_type].stop)

    def _read_sensor_index(self) -> NDArray[np.int32]:
        return self._map_array("sensor_index.npy", "export a forecasting job where its dataset can be read")

    def _read_description(self) -> dict[str, Any]:
        """Returns the part of the summary that has the dataset's counts."""
        summary = self.read_summary()
        return dict(summary.get("dataset_info", summary))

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
