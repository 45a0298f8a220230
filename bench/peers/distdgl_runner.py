"""Runs distdgl_trainer.py with one server and one trainer per network namespace, on that machine's core."""

from __future__ import annotations

import bisect
import json
import math
import os
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from bench.main_job.cluster import get_pinning_prefix, start_process
from bench.main_job.namespaces import INTERFACE, SUBNET, Topology
from bench.peers import DGL_ENVIRONMENT

MODULE = "bench.peers.distdgl_trainer"
TIMEOUT_SECONDS = 600


def write_partitions(python: Path, graph: Path, assignment: Path) -> Path:
    """Returns their description, and writes them on first use."""
    directory = assignment / "distdgl"
    if not (directory / "graph.json").exists():
        command = [python, "-m", MODULE, "partition", graph, assignment, directory]
        subprocess.run(
            list(map(str, command)), check=True, stdout=sys.stderr, env=os.environ | {"DGLBACKEND": "pytorch"}
        )
    return directory / "graph.json"


def run_distdgl(
    python: Path, topology: Topology, partitions: Path, flags: Sequence[object], output_directory: Path
) -> dict[str, Any]:
    """Returns the first trainer's summary."""
    addresses = output_directory / "addresses.txt"
    addresses.write_text("".join(f"{machine.address}\n" for machine in topology.machines))
    machine_count = len(topology.machines)
    environment = (
        os.environ
        | DGL_ENVIRONMENT
        | {
            "OMP_NUM_THREADS": "1",
            "GLOO_SOCKET_IFNAME": INTERFACE,
            "DGL_DIST_MODE": "distributed",
            "DGL_GRAPH_FORMAT": "csc",
            "DGL_NUM_SERVER": "1",
            "DGL_NUM_CLIENT": str(machine_count),
            "DGL_CONF_PATH": str(partitions),
            "DGL_IP_CONFIG": str(addresses),
        }
    )
    log_path = output_directory / "trainers.log"
    with ExitStack() as stack:
        log_file = stack.enter_context(log_path.open("a"))
        processes = []
        for rank, machine in enumerate(topology.machines):
            machine.run_command(f"ip route replace {SUBNET} dev {INTERFACE} congctl cubic")
            # Every server shares its partition with its trainer under the same names in /dev/shm.
            holder = stack.enter_context(
                start_process(
                    ["unshare", "--mount", "sh", "-c", "mount -t tmpfs shm /dev/shm && echo && exec cat"],
                    stdin=subprocess.PIPE,
                    stdout=subprocess.PIPE,
                )
            )
            assert holder.stdout is not None
            holder.stdout.readline()
            command = [
                "nsenter",
                "--mount",
                "--wd",
                "--target",
                holder.pid,
                *get_pinning_prefix(rank, machine_count),
            ]
            command += [python, "-m", MODULE, "train", addresses, output_directory, "--rank", rank, *flags]
            for role in ("server", "client"):
                variables = environment | {"DGL_ROLE": role, "DGL_SERVER_ID": str(rank)}
                processes.append(
                    stack.enter_context(
                        start_process(machine.wrap_command(command), env=variables, stdout=log_file)
                    )
                )
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (
            lines := [line for line in log_path.read_text().split("\n")[:-1] if '"snapshots"' in line]
        ):
            exit_codes = [process.poll() for process in processes]
            if any(exit_codes) or time.monotonic() > deadline:
                raise RuntimeError(f"DistDGL has no result, and its processes have exit_codes={exit_codes}")
            time.sleep(0.5)
    summary: dict[str, Any] = json.loads(lines[0])
    return summary


def find_first_success(
    summary: dict[str, Any], compute_accuracy: Callable[[str], float], target: float
) -> dict[str, Any]:
    """Bisects each running average's snapshots for one that reaches `target`, and returns the earliest."""
    best = {"job_seconds": math.inf, "steps": 0, "validation_accuracy": math.nan}
    for snapshots in summary["snapshots"]:
        candidates = [snapshot for snapshot in snapshots if snapshot["seconds"] < best["job_seconds"]]
        index = bisect.bisect_left(
            candidates, True, key=lambda item: compute_accuracy(item["file"]) >= target
        )
        if index < len(candidates):
            snapshot = candidates[index]
            best = {
                "job_seconds": snapshot["seconds"],
                "steps": snapshot["steps"],
                "validation_accuracy": compute_accuracy(snapshot["file"]),
            }
    return best | {"phase_seconds": {"untimed_setup": summary["setup_seconds"]}}
