"""Writes results as Parquet, in batches of rows."""

import math
import tempfile
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from numpy.typing import NDArray

ROW_GROUP_VALUE_COUNT = 1 << 22


def read_id_array(path: Path, text_ids: bool) -> Any:
    """Returns the lines of node_ids.txt, as integers if that loses nothing and `text_ids` is false."""
    text = pa.array([path.read_bytes().removesuffix(b"\n")], pa.large_binary())
    ids = pc.split_pattern(text, b"\n").flatten().cast(pa.large_string())
    for integer_type in [] if text_ids else [pa.int64(), pa.uint64()]:
        try:
            ids[:1].cast(integer_type)  # Arrow formats an error for every invalid value.
            integers = ids.cast(integer_type)
        except pa.ArrowInvalid:
            continue
        if integers.cast(ids.type).equals(ids):
            return integers
    return ids


def list_value_columns(name: str, values: NDArray[Any], label_names: Sequence[str]) -> list[tuple[str, Any]]:
    matrix = values.reshape(len(values), -1)
    if name != "prediction":
        elements = pa.array(matrix.ravel())
        return [
            (
                name,
                elements
                if matrix.shape[1] == 1
                else pa.FixedSizeListArray.from_arrays(elements, matrix.shape[1]),
            )
        ]
    if values.dtype == np.int32:
        return [(name, pa.array(label_names).take(values) if label_names else pa.array(values))]
    default_names = (
        [name] if matrix.shape[1] == 1 else [f"{name}_{index}" for index in range(matrix.shape[1])]
    )
    return list(zip(label_names or default_names, map(pa.array, matrix.T), strict=True))


def convert_to_ids(nodes: NDArray[Any], node_ids: Any | None, text_ids: bool) -> Any:
    """Without `node_ids`, a node's ID is its row."""
    return (
        pa.array(nodes).cast(pa.string() if text_ids else pa.int64())
        if node_ids is None
        else node_ids.take(nodes)
    )


def add_type_columns(id_columns: Mapping[str, Any], node_types: Sequence[str]) -> dict[str, Any]:
    """`node_types` is empty, or has the type of each column's nodes."""
    columns = {}
    for index, (name, ids) in enumerate(id_columns.items()):
        if node_types:
            columns[f"{name.removesuffix('_id')}_type"] = pa.repeat(node_types[index], len(ids))
        columns[name] = ids
    return columns


def write_batches(
    path: Path,
    arrays: Mapping[str, NDArray[Any]],
    label_names: Sequence[str],
    make_key_columns: Callable[[int, int], dict[str, Any]],
) -> None:
    """Replaces `path` only with a complete file. `make_key_columns(start, end)` identifies those rows."""
    row_count = len(arrays["prediction"])
    batch_size = (
        ROW_GROUP_VALUE_COUNT // (2 + sum(math.prod(array.shape[1:]) for array in arrays.values())) + 1
    )

    def make_batch(start: int) -> Any:
        end = min(start + batch_size, row_count)
        columns = make_key_columns(start, end)
        for array_name, array in arrays.items():
            for name, column in list_value_columns(array_name, array[start:end], label_names):
                # A label may have the name of another column.
                unique_name = name
                while unique_name in columns:
                    unique_name += "_"
                columns[unique_name] = column
        return pa.table(columns)

    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent, prefix=".") as directory:
        temporary_path = Path(directory, path.name)
        first_batch = make_batch(0)
        with pq.ParquetWriter(temporary_path, first_batch.schema, use_dictionary=["prediction"]) as writer:
            for start in range(0, row_count, batch_size):
                writer.write_table(make_batch(start) if start > 0 else first_batch)
        temporary_path.replace(path)


def write_result_table(
    path: Path,
    arrays: Mapping[str, NDArray[Any]],
    node_ids: Any | None,
    pair_index: NDArray[Any] | None,
    label_names: Sequence[str],
    text_ids: bool,
    node_types: Sequence[str] = (),
) -> None:
    def make_id_columns(start: int, end: int) -> dict[str, Any]:
        nodes = (
            {"node_id": np.arange(start, end)}
            if pair_index is None
            else {"source": pair_index[0, start:end], "destination": pair_index[1, start:end]}
        )
        return add_type_columns(
            {name: convert_to_ids(rows, node_ids, text_ids) for name, rows in nodes.items()}, node_types
        )

    write_batches(path, arrays, label_names, make_id_columns)


def write_forecast_table(
    path: Path,
    forecasts: NDArray[Any],
    node_ids: Any | None,
    sensor_index: NDArray[Any],
    times: NDArray[Any],
    time_zone: str | None,
    channel_names: Sequence[str],
    text_ids: bool,
    node_types: Sequence[str] = (),
) -> None:
    """`times` has the predicted times in the shape [time, horizon]."""

    def make_key_columns(start: int, end: int) -> dict[str, Any]:
        sensors, time_indices, steps = np.unravel_index(np.arange(start, end), forecasts.shape[:3])
        return add_type_columns(
            {"node_id": convert_to_ids(sensor_index[sensors], node_ids, text_ids)}, node_types
        ) | {
            "time": pa.array(times[time_indices, steps], pa.timestamp("us", time_zone)),
            "horizon": pa.array(steps + 1),
        }

    write_batches(
        path, {"prediction": forecasts.reshape(-1, forecasts.shape[3])}, channel_names, make_key_columns
    )
