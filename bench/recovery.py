"""Times the recovery from a killed worker with a spare, up to the first step after the saved one. Needs root.

Run it from the repository's root as `python -m bench.recovery DATASET`. Every worker has its own network
namespace and core.
"""

import argparse
import json
import os
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.main_job.cluster import Cluster, start_cluster
from bench.main_job.namespaces import create_topology

POLL_SECONDS = 0.03


def wait_for_progress(cluster: Cluster, job_id: str, is_reached: Callable[[Any], object]) -> Any:
    while not is_reached(progress := json.loads(cluster.run_client("status", job_id, "--json"))):
        if progress["state"] in ("failed", "succeeded"):
            raise RuntimeError(f"job {job_id} has {progress['state']}: {progress['reason']}")
        time.sleep(POLL_SECONDS)
    return progress


def time_recovery(cluster: Cluster, job_id: str, partition: int) -> float:
    cluster.run_client("checkpoint", job_id)
    before = json.loads(cluster.run_client("status", job_id, "--json"))
    lock_file = cluster.cluster_file.parent / before["partitions"][partition]["worker"] / "lock"
    start_time = time.monotonic()
    os.kill(int(lock_file.read_text()), signal.SIGKILL)
    wait_for_progress(
        cluster,
        job_id,
        lambda progress: (
            progress["generation"] > before["generation"] and progress["step"] > before["saved_step"]
        ),
    )
    return time.monotonic() - start_time


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    add_binary_flag(parser)
    parser.add_argument("--workers", type=int, default=16, help="one-thread workers")
    parser.add_argument("--link-mbit", type=float, default=400, help="cap of each link")
    parser.add_argument("--repeats", type=int, default=3, help="recoveries, each with its own spare")
    arguments = parser.parse_args()
    dataset = arguments.dataset.resolve()
    with (
        tempfile.TemporaryDirectory() as directory,
        create_topology(arguments.workers + arguments.repeats) as topology,
        start_cluster(arguments.binary.resolve(), topology, Path(directory) / "cluster", dataset) as cluster,
    ):
        for index in range(len(topology.machines)):
            topology.set_link_rate(index, arguments.link_mbit)
        flags = ["--workers", arguments.workers, "--threads", 1, "--hidden", 32, "--dropout", 0.1]
        job_id = cluster.run_client(
            "submit", dataset, *flags, "--steps", 1000, "--checkpoint-interval", 1000
        ).strip()
        wait_for_progress(cluster, job_id, lambda progress: progress["step"] >= 30)
        for partition in range(1, arguments.repeats + 1):
            print(f"{time_recovery(cluster, job_id, partition):.2f} s to the next step", flush=True)


if __name__ == "__main__":
    main()
