"""Writes one file per partition for gloo_trainer.py. This is untimed, like `halograph prepare`."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Indices = NDArray[np.integer]


def build_bags(name: str, rows: Indices, columns: Indices, row_count: int) -> dict[str, Indices]:
    """Returns a CSR matrix without values, as embedding_bag takes it."""
    offsets = np.concatenate([[0], np.cumsum(np.bincount(rows, minlength=row_count))])
    keys = np.sort(rows.astype(np.int64) << 32 | columns)
    return {
        f"{name}_offsets": offsets.astype(np.int32),
        f"{name}_indices": (keys & 0xFFFFFFFF).astype(np.int32),
    }


def split_graph(graph_directory: Path, assignment_directory: Path, output_directory: Path) -> None:
    """Uses the partitions and the node order of `halograph plan --output-assignment`."""
    partitions = np.load(assignment_directory / "partition.npy")
    order = np.load(assignment_directory / "order.npy")
    order = order[np.argsort(partitions[order], kind="stable")]
    bounds = np.concatenate([[0], np.cumsum(np.bincount(partitions))])
    partition_count = len(bounds) - 1
    sources, destinations = np.argsort(order).astype(np.int32)[np.load(graph_directory / "edge_index.npy")]
    features = np.load(graph_directory / "features.npy")
    labels = np.load(graph_directory / "labels.npy").astype(np.int64)
    splits = {name: np.load(graph_directory / f"{name}_index.npy") for name in ("train", "valid")}

    def build_partition(partition: int) -> tuple[dict[str, NDArray[np.generic]], dict[str, Indices]]:
        """Returns the arrays, and by prefix the halo of all rows and that of the training rows."""
        begin, end = bounds[partition : partition + 2]
        selected = (destinations >= begin) & (destinations < end)
        rows, columns = destinations[selected] - begin, sources[selected]
        nodes = order[begin:end]
        arrays: dict[str, Indices] = {
            name: np.flatnonzero(np.isin(nodes, index)) for name, index in splits.items()
        }
        train_positions = np.full(len(nodes), -1)
        train_positions[arrays["train"]] = np.arange(len(arrays["train"]))
        is_train = train_positions[rows] >= 0
        halos = {}
        for prefix, edge_rows, edge_sources, row_count in (
            ("", rows, columns, len(nodes)),
            ("train_", train_positions[rows[is_train]], columns[is_train], len(arrays["train"])),
        ):
            is_cut = (edge_sources < begin) | (edge_sources >= end)
            halos[prefix], halo_columns = np.unique(edge_sources[is_cut], return_inverse=True)
            edge_columns = edge_sources - begin
            edge_columns[is_cut] = len(nodes) + halo_columns
            arrays |= build_bags(f"{prefix}forward", edge_rows, edge_columns, row_count)
            arrays |= build_bags(
                f"{prefix}backward", edge_columns, edge_rows, len(nodes) + len(halos[prefix])
            )
            arrays[f"{prefix}receive_counts"] = np.diff(np.searchsorted(halos[prefix], bounds))
        return {
            **arrays,
            "features": features[nodes],
            "labels": labels[nodes],
            "global_counts": np.array([len(splits["train"]), len(splits["valid"]), labels.max() + 1]),
        }, halos

    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(build_partition, range(partition_count)))
    output_directory.mkdir(parents=True, exist_ok=True)
    for partition, (arrays, _) in enumerate(results):
        begin, end = bounds[partition : partition + 2]
        for prefix in ("", "train_"):
            halos = [reader_halos[prefix] for _, reader_halos in results]
            send_lists = [halo[(halo >= begin) & (halo < end)] - begin for halo in halos]
            send_rows = np.concatenate(send_lists)
            arrays |= build_bags(
                f"{prefix}returned", send_rows, np.arange(len(send_rows)), end - begin
            ).items()
            arrays[f"{prefix}send_rows"] = send_rows
            arrays[f"{prefix}send_counts"] = np.array([len(rows) for rows in send_lists])
        np.savez(output_directory / f"partition-{partition}.npz", allow_pickle=False, **arrays)
