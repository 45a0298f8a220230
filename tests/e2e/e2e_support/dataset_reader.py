"""Reads a prepared dataset as docs/dataset-format.md specifies it, without the code under test."""

import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray


@dataclass
class StoredGraph:
    """Nodes are input rows, and the per-node arrays are in input order."""

    manifest: dict[str, Any]
    edge_index: NDArray[Any]
    edge_weight: NDArray[Any] | None
    features: NDArray[Any]
    labels: NDArray[Any]
    splits: NDArray[Any]
    edge_features: NDArray[Any]


def read_dataset(directory: Path) -> StoredGraph:
    manifest = json.loads((directory / "dataset.json").read_text())
    table_bytes = (directory / "shards.bin").read_bytes()
    varint_size = next(index for index, byte in enumerate(table_bytes) if byte < 0x80) + 1
    shard_table = np.frombuffer(table_bytes[varint_size:], "<i8").reshape(-1, 4)

    def read_records(name: str) -> NDArray[Any]:
        return np.fromfile(directory / name, "<u4").reshape(manifest["node_count"], -1)

    nodes = read_records("nodes.bin")
    for index, file in enumerate(manifest.get("feature_files", [])):
        nodes = np.hstack([nodes, read_records(f"features_{index}.bin")[:, file["skipped_word_count"] :]])
    input_rows = nodes[:, 0].astype(np.int64)
    nodes = nodes[np.argsort(input_rows)]
    targets = nodes[:, 2 : -manifest["feature_count"]]

    weight_count = int(manifest["has_edge_weights"])
    edge_feature_count = manifest.get("edge_feature_count", 0)
    array_sizes = shard_table[:, [0, 1, 1, 1]] * [1, 1, weight_count, edge_feature_count]
    arrays = np.split(np.fromfile(directory / "edges.bin", "<u4"), np.cumsum(array_sizes)[:-1])
    degrees, sources, weights, edge_features = (np.concatenate(arrays[index::4]) for index in range(4))
    return StoredGraph(
        manifest,
        np.stack([input_rows[sources], np.repeat(input_rows, degrees)]),
        weights.view("<f4") if weight_count else None,
        nodes[:, -manifest["feature_count"] :].view("<f4"),
        targets[:, 0].view("<i4") if manifest["task"] == "multiclass" else targets.view("<f4"),
        nodes[:, 1],
        edge_features.view("<f4").reshape(len(sources), edge_feature_count),
    )
