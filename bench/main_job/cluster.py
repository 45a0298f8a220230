"""A Halograph cluster with one worker per network namespace."""

from __future__ import annotations

import json
import os
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.main_job.namespaces import Host, Topology

START_TIMEOUT_SECONDS = 120


def get_pinning_prefix(worker_index: int, worker_count: int) -> list[str]:
    """Gives each worker one core for all of its threads, if there are enough cores."""
    cores = sorted(os.sched_getaffinity(0))
    return ["taskset", "-c", str(cores[worker_index])] if worker_count <= len(cores) else []


@contextmanager
def start_process(command: Sequence[str], **options: Any) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@dataclass(frozen=True)
class Cluster:
    binary: Path
    cluster_file: Path
    client_host: Host

    def run_client(self, *arguments: object) -> str:
        command = self.client_host.wrap_command([self.binary, *arguments, "--cluster", self.cluster_file])
        return subprocess.check_output(command, text=True)

    def wait_for_workers(self, worker_count: int) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while len(json.loads(self.run_client("workers", "--json"))["workers"]) < worker_count:
            if time.monotonic() > deadline:
                raise TimeoutError(
                    f"fewer than {worker_count} workers registered in {START_TIMEOUT_SECONDS} s"
                )
            time.sleep(0.2)

    def run_job(self, dataset: Path, flags: Sequence[object], output_directory: Path) -> dict[str, Any]:
        """Runs and exports one job, and returns its summary."""
        job_id = self.run_client("submit", dataset, *flags).strip()
        self.run_client("wait", job_id)
        self.run_client("export", job_id, "--output", output_directory)
        self.run_client("delete", job_id)
        summary: dict[str, Any] = json.loads((output_directory / "summary.json").read_text())
        return summary


@contextmanager
def start_cluster(
    binary: Path, topology: Topology, directory: Path, dataset_root: Path | str, pins_workers: bool = True
) -> Iterator[Cluster]:
    cluster = Cluster(binary, directory / "cluster.json", topology.switch)
    init_flags = [
        "--directory",
        directory,
        "--coordinator",
        topology.switch.address,
        "--dataset-root",
        dataset_root,
    ]
    subprocess.run(
        topology.switch.wrap_command([binary, "cluster", "init", *init_flags]),
        check=True,
        stdout=subprocess.DEVNULL,
    )
    with ExitStack() as stack:

        def start_node(host: Host, prefix: list[str], role: str, name: str) -> None:
            flags = ["--cluster", cluster.cluster_file, "--name", name, "--machine", name]
            command = host.wrap_command([*prefix, binary, role, *flags, "--directory", directory / name])
            log_file = stack.enter_context((directory / f"{name}.log").open("w"))
            stack.enter_context(start_process(command, stderr=log_file))

        start_node(topology.switch, [], "coordinator", "coordinator-0")
        for index, machine in enumerate(topology.machines):
            start_node(
                machine,
                get_pinning_prefix(index, len(topology.machines)) if pins_workers else [],
                "worker",
                f"worker-{index}",
            )
        cluster.wait_for_workers(len(topology.machines))
        # A new cluster holds back its first change for 2.5 s, which would count toward the first job's time.
        cluster.run_client("user", "add", "benchmark")
        yield cluster
