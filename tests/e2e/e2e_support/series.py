"""Series for tests, and what the documents say about them, written without the code under test."""

import json
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from .binary import run_halograph

SPLITS = ("train", "validation", "test")
CYCLE_SECONDS = {"hour": 3600, "day": 86400, "week": 7 * 86400, "year": 31556952}


@dataclass(frozen=True)
class SensorGraph:
    node_count: int
    edge_index: NDArray[Any]
    features: NDArray[Any] | None
    series: NDArray[Any]  # [time, sensor, channel]
    sensor_nodes: NDArray[Any]
    timestamps: NDArray[Any]

    def select_times(self, rows: Any) -> "SensorGraph":
        return replace(self, series=self.series[rows], timestamps=self.timestamps[rows])

    def write_layout(self, directory: Path) -> Path:
        directory.mkdir(parents=True)
        arrays = {
            "edge_index": self.edge_index,
            "features": self.features,
            "series": self.series,
            "series_node_index": self.sensor_nodes,
            "timestamps": self.timestamps,
        }
        for name, array in arrays.items():
            if array is not None:
                np.save(directory / f"{name}.npy", array)
        return directory

    def prepare_dataset(self, directory: Path, *flags: object) -> Path:
        run_halograph(
            "prepare", self.write_layout(directory / "input"), "--output", directory / "dataset", *flags
        )
        return directory / "dataset"


def make_sensor_graph(
    seed: int = 0,
    node_count: int = 40,
    sensor_count: int = 25,
    time_count: int = 120,
    channel_count: int = 1,
    feature_count: int = 0,
    missing_share: float = 0.1,
) -> SensorGraph:
    """A ring with chords, whose readings are daily waves with noise. Each channel has other units."""
    generator = np.random.default_rng(seed)
    nodes = np.arange(node_count)
    ring = np.stack([nodes, (nodes + 1) % node_count])
    edges = np.hstack([ring, ring[::-1], generator.integers(node_count, size=(2, node_count))])
    shape = (time_count, sensor_count, channel_count)
    waves = np.sin(np.arange(time_count)[:, None, None] * 2 * np.pi / 24 + generator.uniform(0, 6, shape[1:]))
    series = (5 + waves + 0.2 * generator.normal(size=shape)) * 10.0 ** np.arange(1, channel_count + 1)
    series[generator.random(shape) < missing_share] = np.nan
    return SensorGraph(
        node_count,
        np.unique(edges, axis=1),
        generator.normal(size=(node_count, feature_count)).astype(np.float32) if feature_count else None,
        series.astype(np.float32),
        generator.permutation(node_count)[:sensor_count],
        np.datetime64("2024-02-27T05:00:00") + np.arange(time_count) * np.timedelta64(1, "h"),
    )


def read_manifest(dataset: Path) -> Any:
    return json.loads((dataset / "dataset.json").read_text())


def read_series(dataset: Path) -> tuple[NDArray[Any], NDArray[Any]]:
    """Returns [time, sensor, channel] and the sensors' nodes, as dataset-format.md specifies them."""
    manifest = read_manifest(dataset)
    info, storage = manifest["series"], manifest["series_storage"]
    sensors = np.fromfile(dataset / "sensors.bin", "<u4").reshape(-1, 2)
    block_sizes = np.fromfile(dataset / "sensor_blocks.bin", "<u8")[::2].astype(np.int64)
    chunks = []
    for index, file_step_count in enumerate(storage["file_step_counts"]):
        words, offset = np.fromfile(dataset / f"series_{index}.bin", "<f4"), 0
        for first_step in range(0, file_step_count, storage["chunk_step_count"]):
            shape = (min(storage["chunk_step_count"], file_step_count - first_step), info["channel_count"])
            blocks = []
            for sensor_count in block_sizes[block_sizes > 0]:
                blocks.append(words[offset : offset + sensor_count * np.prod(shape)].reshape(-1, *shape))
                offset += blocks[-1].size + 2
            chunks.append(np.concatenate(blocks).swapaxes(0, 1))
        assert offset == len(words)
    order = np.argsort(sensors[:, 1])
    np.testing.assert_array_equal(sensors[order, 0], np.fromfile(dataset / "sensor_nodes.bin", "<u4"))
    return np.concatenate(chunks)[:, order], sensors[order, 0]


def hash_keys(seed: int, *keys: int) -> int:
    """src/common/random.h"""

    def mix_bits(value: int) -> int:
        value %= 2**64
        value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
        return value ^ value >> 31

    state = mix_bits(seed + 0x9E3779B97F4A7C15)
    for key in keys:
        state = mix_bits(state + 0x9E3779B97F4A7C15 * (key + 1))
    return state


class Windows:
    """The inputs and targets of a job on `graph` with the default time split. Rows are nodes."""

    def __init__(self, graph: SensorGraph, window: int, horizon: int, cycles: tuple[str, ...] = ()) -> None:
        self.graph, self.window, self.horizon, self.cycles = graph, window, horizon, cycles
        time_count, _, channel_count = graph.series.shape
        self.bounds = [0, time_count * 7 // 10, time_count * 8 // 10, time_count]
        training = graph.series[: self.bounds[1]].astype(np.float64)
        self.mean, self.deviation = np.nanmean(training, (0, 1)), np.nanstd(training, (0, 1))
        self.readings = np.full((graph.node_count, time_count, channel_count), np.nan)
        self.readings[graph.sensor_nodes] = graph.series.swapaxes(0, 1)

    def list_times(self, split: str) -> range:
        index = SPLITS.index(split)
        return range(max(self.bounds[index], self.window), self.bounds[index + 1] - self.horizon + 1)

    def select_batch(self, seed: int, step: int, batch_size: int) -> list[int]:
        times = self.list_times("train")
        draws = [
            hash_keys(seed, int.from_bytes(b"window", "big"), step, index) for index in range(batch_size)
        ]
        return [times[(draw >> 32) * len(times) >> 32] for draw in draws]

    def get_inputs(self, time: int) -> tuple[NDArray[Any], NDArray[Any], NDArray[Any]]:
        """Returns the series and its mask as [node, step, channel], and [step, time feature]."""
        values = (self.readings[:, time - self.window : time] - self.mean) / self.deviation
        # 5 January 1970 was a Monday.
        seconds = self.graph.timestamps[time - self.window : time].astype("datetime64[s]").astype(np.int64)
        angles = [
            2 * np.pi * (seconds - (cycle == "week") * 4 * 86400) / CYCLE_SECONDS[cycle]
            for cycle in self.cycles
        ]
        waves = [function(angle) for angle in angles for function in (np.sin, np.cos)]
        return np.nan_to_num(values), 1.0 - np.isnan(values), np.reshape(waves, (len(waves), self.window)).T

    def get_targets(self, time: int) -> NDArray[Any]:
        """In the input's units."""
        return self.readings[:, time : time + self.horizon]

    def repeat_last_values(self, time: int) -> NDArray[Any]:
        last_values = np.broadcast_to(self.mean, self.readings[:, 0].shape)
        for step in range(time - self.window, time):
            last_values = np.where(np.isnan(self.readings[:, step]), last_values, self.readings[:, step])
        return np.repeat(last_values[:, None], self.horizon, axis=1)


def compute_errors(forecasts: NDArray[Any], targets: NDArray[Any]) -> dict[str, float]:
    errors = np.abs(forecasts - targets)
    return {
        "mae": float(np.nanmean(errors)),
        "rmse": float(np.sqrt(np.nanmean(errors**2))),
        "mape": float(np.nanmean(errors[targets != 0] / np.abs(targets[targets != 0]))),
    }
