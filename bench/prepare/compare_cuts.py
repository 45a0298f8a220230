"""Compares the cut of Halograph's partition maps with METIS's on the whole graph.

Each input is a directory in the NumPy layout. METIS gets the node weights that Halograph balances, 24 plus
the in-degree, and its default 3% tolerance; it does not balance halo rows.
"""

import argparse
import ctypes
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import scipy.sparse

from bench.binary import add_binary_flag

NODE_LOAD = 24


def partition_with_metis(edges: npt.NDArray[Any], node_count: int, part_count: int) -> npt.NDArray[np.int32]:
    source, destination = edges[:, edges[0] != edges[1]]
    directed = scipy.sparse.csr_matrix(
        (np.ones(source.size, np.int32), (source, destination)), (node_count,) * 2
    )
    adjacency = (directed + directed.T).tocsr()
    node_weights = NODE_LOAD + np.bincount(edges[1], minlength=node_count)
    inputs = (
        [node_count],
        [1],
        adjacency.indptr,
        adjacency.indices,
        node_weights,
        None,
        adjacency.data,
        [part_count],
    )
    arrays = [None if values is None else np.ascontiguousarray(values, np.int32) for values in inputs]
    parts = np.empty(node_count, np.int32)
    arrays += [None, None, None, np.empty(1, np.int32), parts]
    pointers = [None if array is None else ctypes.c_void_p(array.ctypes.data) for array in arrays]
    if ctypes.CDLL("libmetis.so").METIS_PartGraphKway(*pointers) != 1:
        raise RuntimeError(f"METIS failed with part_count={part_count}")
    return parts


def compute_metis_cut_share(input_directory: Path, part_count: int) -> float:
    edges = np.load(input_directory / "edge_index.npy")
    node_count = len(np.load(input_directory / "features.npy", mmap_mode="r"))
    parts = partition_with_metis(edges, node_count, part_count)
    return float(np.mean(parts[edges[0]] != parts[edges[1]]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("inputs", nargs="+", type=Path)
    parser.add_argument("--workers", nargs="+", type=int, default=[4, 16, 48, 64])
    add_binary_flag(parser)
    arguments = parser.parse_args()
    print("| Graph | Workers | Cut | METIS cut | Ratio | Load imbalance |\n|---|---|---|---|---|---|")
    for input_directory in arguments.inputs:
        with tempfile.TemporaryDirectory() as scratch_directory:
            dataset = Path(scratch_directory) / "dataset"
            subprocess.run(
                [arguments.binary, "prepare", input_directory, "--output", dataset],
                check=True,
                capture_output=True,
            )
            for worker_count in arguments.workers:
                command = [arguments.binary, "plan", dataset, "--workers", str(worker_count), "--json"]
                plan = json.loads(subprocess.check_output(command))
                cut_share, metis_share = (
                    plan["cut_edge_share"],
                    compute_metis_cut_share(input_directory, worker_count),
                )
                print(
                    f"| {input_directory.name} | {worker_count} | {cut_share:.2%} | {metis_share:.2%} "
                    f"| {cut_share / metis_share:.3f} | {plan['load_imbalance']:.3f} |",
                    flush=True,
                )


if __name__ == "__main__":
    main()
