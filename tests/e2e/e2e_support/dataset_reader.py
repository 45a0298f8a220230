"""Reads a prepared dataset as docs/reference/dataset-format.md specifies it, without the code under test."""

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
    # The input row of each global ID.
    input_rows: NDArray[Any]
    sample_weights: NDArray[Any] | None


@dataclass
class StoredPairs:
    """Nodes are input rows, and the per-pair arrays are in input order."""

    graph: StoredGraph
    index: NDArray[Any]
    labels: NDArray[Any]
    splits: NDArray[Any]
    features: NDArray[Any] | None
    sample_weights: NDArray[Any] | None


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
        input_rows,
        np.fromfile(directory / "sample_weights.bin", "<f4")[np.argsort(input_rows)]
        if manifest.get("has_sample_weights") and "pair_count" not in manifest
        else None,
    )


def read_pairs(directory: Path) -> StoredPairs:
    graph = read_dataset(directory)
    manifest = graph.manifest

    def read_rows(name: str, dtype: str) -> NDArray[Any]:
        return np.fromfile(directory / name, dtype).reshape(manifest["pair_count"], -1)

    pairs = read_rows("pairs.bin", "<u4")
    np.testing.assert_array_equal(np.lexsort(pairs[:, [2, 0, 1]].T), np.arange(len(pairs)))
    order = np.argsort(pairs[:, 2])
    pairs = pairs[order]
    np.testing.assert_array_equal(pairs[:, 2], np.arange(len(pairs)))
    np.testing.assert_array_equal(graph.input_rows[pairs[:, :2]], read_rows("pair_nodes.bin", "<u4"))
    return StoredPairs(
        graph,
        graph.input_rows[pairs[:, :2]].T,
        pairs[:, 4].view("<i4") if manifest["task"] == "multiclass" else pairs[:, 4:].view("<f4"),
        pairs[:, 3] >> 24,
        read_rows("pair_features.bin", "<f4")[order] if manifest["pair_feature_count"] else None,
        read_rows("sample_weights.bin", "<f4")[order, 0] if manifest.get("has_sample_weights") else None,
    )
