"""Measures the step time and memory of a job with a target on every edge, alternately with PyTorch Geometric.

Usage: PYTHONPATH=python/src python -m bench.models.pair_speed [--nodes N] [--threads T] [FLAG ...]

The flags are those of `halograph train`. The peer gets a CSR adjacency, and needs libjemalloc2.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import timeit
import warnings
from pathlib import Path

import numpy as np
import torch

from bench.binary import add_binary_flag
from bench.models.captured_speed import generate_graph, read_peak_bytes
from bench.models.pair_peer import PairPeer
from bench.peers import ALLOCATOR_ENVIRONMENT


def write_graph(directory: Path, node_count: int, degree: int) -> None:
    """60% of the edges train."""
    data = generate_graph(node_count, degree)
    sources, destinations = data.edge_index
    fifths = torch.randint(5, sources.shape)
    directory.mkdir()
    for name, values in {
        "features": data.x,
        "edge_index": data.edge_index,
        "edge_features": data.edge_attr,
        "edge_label_index": data.edge_index,
        "edge_labels": data.x[sources, 0] * data.x[destinations, 1] + data.edge_attr[:, 0],
        "train_index": (fifths < 3).nonzero()[:, 0],
        "valid_index": (fifths == 3).nonzero()[:, 0],
        "test_index": (fifths == 4).nonzero()[:, 0],
    }.items():
        np.save(directory / f"{name}.npy", values.numpy())


def measure_peer(directory: Path) -> None:
    warnings.simplefilter("ignore")
    peer = PairPeer(directory / "graph", directory / "run", uses_csr=True)
    seconds = statistics.median(timeit.repeat(peer.run_step, repeat=3, number=1)[1:])
    print(f"peer {seconds:.3f} s per step in {read_peak_bytes() / 1e9:.2f} GB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    for name, default in {"nodes": 500_000, "degree": 10, "threads": 1, "rounds": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--peer-directory", type=Path, help=argparse.SUPPRESS)
    add_binary_flag(parser)
    options, flags = parser.parse_known_args()
    torch.set_num_threads(options.threads)
    if options.peer_directory:
        measure_peer(options.peer_directory)
        return
    with tempfile.TemporaryDirectory() as directory:
        graph, dataset, run = (Path(directory) / name for name in ("graph", "dataset", "run"))
        write_graph(graph, options.nodes, options.degree)
        subprocess.run(
            [options.binary, "prepare", graph, "--output", dataset], check=True, stdout=subprocess.DEVNULL
        )
        command = [
            options.binary,
            "train",
            dataset,
            "--output",
            run,
            "--overwrite",
            "--workers=1",
            "--steps=6",
        ]
        peer_command = [sys.executable, "-m", "bench.models.pair_speed", "--peer-directory", directory]
        threads = f"--threads={options.threads}"
        for _ in range(options.rounds):
            subprocess.run([*command, threads, *flags], check=True, stdout=subprocess.DEVNULL)
            summary = json.loads((run / "summary.json").read_text())
            gigabytes = summary["peak_worker_memory_bytes"] / 1e9
            print(
                f"halograph {summary['step_seconds_median']:.3f} s per step in {gigabytes:.2f} GB", flush=True
            )
            subprocess.run([*peer_command, threads], check=True, env=os.environ | ALLOCATOR_ENVIRONMENT)


if __name__ == "__main__":
    main()
