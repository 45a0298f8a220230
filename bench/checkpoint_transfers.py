"""Times the save, the restore and the last checkpoint of a job with large caches. Needs root.

Run it from the repository's root as `python -m bench.checkpoint_transfers`. The graph's edges are random, so
its caches are large although its steps are short. Every worker has its own network namespace.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from bench.binary import add_binary_flag
from bench.main_job.cluster import Cluster, start_cluster
from bench.main_job.namespaces import create_topology
from bench.recovery import wait_for_progress

JOB_FLAGS = ["--threads", 1, "--layers", 4, "--hidden", 256, "--exchange", "background", "--rebalance", "off"]
PRECISION_FLAGS = ["--precision", "auto", "--wire-bits", 8]
CHECKPOINT_STEP = 12


def prepare_random_graph(binary: Path, node_count: int, directory: Path) -> Path:
    generator = np.random.default_rng(0)
    arrays = directory / "arrays"
    arrays.mkdir()
    np.save(arrays / "edge_index.npy", generator.integers(node_count, size=(2, 10 * node_count)))
    np.save(arrays / "features.npy", generator.random((node_count, 16), dtype=np.float32))
    np.save(arrays / "labels.npy", generator.integers(4, size=node_count))
    subprocess.run(
        [binary, "prepare", arrays, "--output", directory / "dataset"], check=True, capture_output=True
    )
    return directory / "dataset"


def measure_interval(
    cluster: Cluster, job_id: str, has_begun: Callable[[Any], object], has_ended: Callable[[Any], object]
) -> float:
    wait_for_progress(cluster, job_id, has_begun)
    start_time = time.monotonic()
    wait_for_progress(cluster, job_id, has_ended)
    return round(time.monotonic() - start_time, 1)


def measure_transfers(cluster: Cluster, dataset: Path, worker_count: int) -> dict[str, float]:
    flags = [dataset, "--workers", worker_count, *JOB_FLAGS, *PRECISION_FLAGS, "--checkpoint-interval", 1000]
    job_id = cluster.run_client("submit", *flags, "--steps", 1000).strip()
    wait_for_progress(cluster, job_id, lambda progress: progress["step"] >= CHECKPOINT_STEP)
    start_time = time.monotonic()
    cluster.run_client("checkpoint", job_id)
    result = {"save_seconds": round(time.monotonic() - start_time, 1)}

    saved = wait_for_progress(cluster, job_id, bool)
    worker_directory = cluster.cluster_file.parent / saved["partitions"][1]["worker"]
    cache_files = worker_directory.glob(f"jobs/{job_id}/cache-1[.-]*.piece")
    result["cache_megabytes"] = round(sum(path.stat().st_size for path in cache_files) / 1e6)
    os.kill(int((worker_directory / "lock").read_text()), signal.SIGKILL)
    result["recovery_seconds"] = measure_interval(
        cluster,
        job_id,
        lambda progress: progress["generation"] > saved["generation"],
        lambda progress: progress["step"] > saved["saved_step"],
    )
    cluster.run_client("cancel", job_id, "--no-save")
    cluster.run_client("delete", job_id)

    job_id = cluster.run_client("submit", *flags, "--steps", 2).strip()
    result["end_seconds"] = measure_interval(
        cluster,
        job_id,
        lambda progress: progress["step"] == 2,
        lambda progress: progress["state"] == "succeeded",
    )
    return result


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_flag(parser)
    parser.add_argument("--nodes", type=int, default=120_000)
    parser.add_argument("--workers", type=int, default=6, help="one-thread workers, besides one spare")
    parser.add_argument("--link-mbit", type=float, default=400, help="cap of each link")
    parser.add_argument(
        "--pair-mbit", type=float, help="cap from the first worker to the second and to the spare"
    )
    arguments = parser.parse_args()
    binary = arguments.binary.resolve()
    with tempfile.TemporaryDirectory() as directory, create_topology(arguments.workers + 1) as topology:
        dataset = prepare_random_graph(binary, arguments.nodes, Path(directory))
        for index in range(len(topology.machines)):
            topology.set_link_rate(index, arguments.link_mbit)
        if arguments.pair_mbit:
            topology.set_pair_rates(0, [1, arguments.workers], arguments.pair_mbit, arguments.link_mbit)
        with start_cluster(binary, topology, Path(directory) / "cluster", dataset) as cluster:
            print(json.dumps(measure_transfers(cluster, dataset, arguments.workers)))


if __name__ == "__main__":
    main()
