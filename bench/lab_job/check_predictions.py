"""Compares a random sample of a GraphSAGE job's predictions with a float64 forward pass in SciPy.

It reads only the sample's receptive field from shard_server, and shares no code with the trainer.
"""

from __future__ import annotations

import argparse
import json
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

import numpy as np
import scipy.sparse
from numpy.typing import NDArray
from safetensors.numpy import load_file

Array = NDArray[Any]

RECORDS_PER_REQUEST = 50_000
CONNECTION_COUNT = 4
# Rounding in fp32 may choose any class whose score is this close to the highest.
SCORE_TOLERANCE = 1e-3
INPUT_ROW_COLUMN, LABEL_COLUMN, FIRST_FEATURE_COLUMN = 0, 2, 3


class RemoteDataset:
    """Nodes are global IDs."""

    def __init__(self, url: str) -> None:
        self.url = url
        table_bytes = self.read_file("shards.bin")
        table = np.frombuffer(table_bytes[len(table_bytes) % 32 :], "<i8").reshape(-1, 4)
        self.shard_offsets = np.concatenate([[0], np.cumsum(table[:, 0])])
        self.block_offsets = np.concatenate([[0], 4 * np.cumsum(table[:, 0] + table[:, 1])])

    def read_file(self, name: str, **request_options: Any) -> bytes:
        with urlopen(Request(f"{self.url}/{name}", **request_options)) as response:
            return bytes(response.read())

    def read_records(self, nodes: Array) -> Array:
        words = np.frombuffer(self.read_file("nodes.bin", data=nodes.astype("<u4").tobytes()), "<u4")
        return words.reshape(len(nodes), -1)

    def read_features(self, nodes: Array) -> Array:
        return self.read_records(nodes)[:, FIRST_FEATURE_COLUMN:].view("<f4").astype(np.float64)

    def read_sources(self, nodes: Array) -> list[Array]:
        """Returns the in-neighbors of each of `nodes`, which are ascending."""
        shards = np.searchsorted(self.shard_offsets, nodes, side="right") - 1
        unique_shards, first_indices = np.unique(shards, return_index=True)

        def read_shard(shard: int, shard_nodes: Array) -> list[Array]:
            byte_range = f"bytes={self.block_offsets[shard]}-{self.block_offsets[shard + 1] - 1}"
            block = np.frombuffer(self.read_file("edges.bin", headers={"Range": byte_range}), "<u4")
            first_node, end_node = self.shard_offsets[shard : shard + 2]
            offsets = np.cumsum(np.concatenate([[end_node - first_node], block[: end_node - first_node]]))
            return [block[offsets[row] : offsets[row + 1]].copy() for row in shard_nodes - first_node]

        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            lists = executor.map(read_shard, unique_shards, np.split(nodes, first_indices[1:]))
            return [sources for shard_lists in lists for sources in shard_lists]


def compute_layer(dataset: RemoteDataset, weights: dict[str, Array], layer: int, nodes: Array) -> Array:
    """Returns the output of `layer` before its ReLU for `nodes`, which are ascending."""
    source_lists = dataset.read_sources(nodes)
    degrees = np.array([len(sources) for sources in source_lists])
    inputs, columns = np.unique(np.concatenate([nodes, *source_lists]), return_inverse=True)
    rows = np.repeat(np.arange(len(nodes)), degrees)
    mean = scipy.sparse.csc_matrix(
        (1 / degrees[rows], (rows, columns[len(nodes) :])), (len(nodes), len(inputs))
    )
    if layer > 0:
        input_rows = compute_layer(dataset, weights, layer - 1, inputs).clip(min=0)
        own_rows, aggregate = input_rows[columns[: len(nodes)]], mean @ input_rows
    else:
        own_rows = np.concatenate([dataset.read_features(nodes[part]) for part in split_requests(len(nodes))])
        aggregate = np.zeros_like(own_rows)
        for part in split_requests(len(inputs)):
            block = mean[:, part].tocsr()
            readers = np.flatnonzero(np.diff(block.indptr))
            aggregate[readers] += block[readers] @ dataset.read_features(inputs[part])
    prefix = f"convs.{layer}."
    output: Array = aggregate @ weights[prefix + "lin_l.weight"].T + weights[prefix + "lin_l.bias"]
    output += own_rows @ weights[prefix + "lin_r.weight"].T
    return output


def split_requests(node_count: int) -> list[slice]:
    return [slice(begin, begin + RECORDS_PER_REQUEST) for begin in range(0, node_count, RECORDS_PER_REQUEST)]


def sample_nodes(dataset: RemoteDataset, sample_size: int, max_degree: int) -> Array:
    """Omits the nodes next to a hub, whose receptive field is a large part of the graph."""
    nodes = np.unique(np.random.default_rng(0).integers(dataset.shard_offsets[-1], size=sample_size))
    neighborhoods = list(map(np.append, dataset.read_sources(nodes), nodes))
    neighbors = np.unique(np.concatenate(neighborhoods))
    hubs = neighbors[[len(sources) > max_degree for sources in dataset.read_sources(neighbors)]]
    return nodes[[not np.isin(neighborhood, hubs).any() for neighborhood in neighborhoods]]


def check_predictions(url: str, run_directory: Path, sample_size: int, max_degree: int) -> dict[str, float]:
    dataset = RemoteDataset(url)
    weights = load_file(run_directory / "model.safetensors")
    nodes = sample_nodes(dataset, sample_size, max_degree)
    scores = compute_layer(dataset, weights, len(weights) // 3 - 1, nodes)
    records = dataset.read_records(nodes)
    predictions = np.load(run_directory / "predictions.npy", mmap_mode="r")[records[:, INPUT_ROW_COLUMN]]
    score_gaps = scores.max(axis=1) - scores[np.arange(len(nodes)), predictions]
    return {
        "checked_node_count": len(nodes),
        "mismatch_count": int(np.sum(~(score_gaps <= SCORE_TOLERANCE))),
        "max_score_gap": float(score_gaps.max()),
        "sample_accuracy": float(np.mean(scores.argmax(axis=1) == records[:, LABEL_COLUMN])),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("url", help="the URL that shard_server printed")
    parser.add_argument("run_directory", type=Path, help="the job's exported results")
    parser.add_argument("--sample-size", type=int, default=2000, help="nodes to draw")
    parser.add_argument("--max-degree", type=int, default=1000, help="omit nodes next to a higher in-degree")
    report = check_predictions(**vars(parser.parse_args()))
    print(json.dumps(report))
    sys.exit(report["mismatch_count"] > 0)


if __name__ == "__main__":
    main()
