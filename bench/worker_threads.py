"""Compares workers of many threads with independent one-thread jobs, on the wide model. Needs root.

Run it from the repository's root as `python -m bench.worker_threads`. Two workers exchange rows over TLS.
"""

from __future__ import annotations

import argparse
import json
import os
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from bench.binary import add_binary_flag
from bench.local_jobs import Benchmark, Graph
from bench.main_job.cluster import start_cluster
from bench.main_job.namespaces import create_topology

FEATURE_COUNT = 256
JOB_FLAGS = ["--hidden", 256, "--dropout", 0.1, "--learning-rate", 0.001, "--steps", 24]
JOB_FLAGS += ["--exchange", "background", "--rebalance", "off"]


def time_copies(benchmark: Benchmark, graph: Graph, copy_count: int, scratch: Path) -> float:
    """Returns the nodes per second of all copies together."""
    dataset = benchmark.prepare_graph(graph) / "dataset"

    def time_copy(index: int) -> float:
        output = scratch / f"copy-{index}-of-{copy_count}"
        benchmark.run_command(
            "train", dataset, "--workers", 1, "--threads", 1, "--output", output, *JOB_FLAGS
        )
        return graph.node_count / float(
            json.loads((output / "summary.json").read_text())["step_seconds_median"]
        )

    with ThreadPoolExecutor(copy_count) as executor:
        return sum(executor.map(time_copy, range(copy_count)))


def prepare_small_peer(benchmark: Benchmark, directory: Path, part_count: int) -> Path:
    """Returns a dataset whose second partition has 1 / `part_count` of the nodes."""
    dataset = directory / f"small-peer-{part_count}"
    if not dataset.exists():
        flags = ["--workers", part_count, "--skip-timing", "--output-assignment", directory]
        benchmark.run_command("plan", directory / "dataset", *flags)
        assignment = directory / "partition.npy"
        np.save(assignment, (np.load(assignment) == 0).astype(np.int32))
        benchmark.run_command("prepare", directory / "graph", "--assignment", assignment, "--output", dataset)
    return dataset


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_binary_flag(parser)
    parser.add_argument(
        "--directory", type=Path, default=Path("build/bench"), help="keeps graphs between runs"
    )
    parser.add_argument("--nodes-per-core", type=int, default=125_000, help="size of the graphs")
    arguments = parser.parse_args()
    benchmark = Benchmark(arguments.binary.resolve(), arguments.directory.resolve())
    core_count = len(os.sched_getaffinity(0))
    node_count = arguments.nodes_per_core * core_count
    directory = benchmark.prepare_graph(Graph("road-sensor", node_count, FEATURE_COUNT))
    cases = [
        ("one worker", directory / "dataset", 1, core_count // 4),
        ("one worker", directory / "dataset", 1, core_count // 2),
        ("one worker", directory / "dataset", 1, core_count),
        ("one worker and a small peer", prepare_small_peer(benchmark, directory, core_count), 2, core_count),
        ("two equal workers", directory / "dataset", 2, core_count // 2),
    ]
    with tempfile.TemporaryDirectory(dir=benchmark.directory) as scratch, create_topology(2) as topology:
        small_graph = Graph("road-sensor", arguments.nodes_per_core, FEATURE_COUNT)
        for copy_count in (1, core_count):
            copy_rate = time_copies(benchmark, small_graph, copy_count, Path(scratch))
            print(f"{copy_count} independent jobs: {copy_rate / 1e6:.3f} million nodes/s")
        with start_cluster(
            benchmark.binary, topology, Path(scratch) / "cluster", directory, pins_workers=False
        ) as cluster:
            for index, (name, dataset, worker_count, thread_count) in enumerate(cases):
                flags = ["--workers", worker_count, "--threads", thread_count, *JOB_FLAGS]
                seconds = cluster.run_job(dataset, flags, Path(scratch) / f"run-{index}")[
                    "step_seconds_median"
                ]
                share = node_count / seconds / copy_rate
                print(f"{name}, {thread_count} threads: {1e3 * seconds:.0f} ms, {share:.1%} of that rate")


if __name__ == "__main__":
    main()
