"""Runs the main job on one host through a checkpoint and a killed worker, and reports each worker's peak.

Run it from the repository's root as `python -m bench.worker_memory DATASET`. It fails if a peak exceeds the
reservation. The job has no spare, so it continues on the remaining workers.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag

POLL_SECONDS = 1
STEPS_PER_PHASE = 10


def read_memory_field(path: str, name: str) -> int:
    """Returns bytes. The field is missing from the status of a process that has ended."""
    match = re.search(rf"{name}:\s*(\d+) kB", Path(path).read_text())
    return int(match[1]) << 10 if match else 0


class Measurement:
    def __init__(self, binary: Path, directory: Path, timeout_seconds: float) -> None:
        self.binary, self.directory = binary, directory
        self.start_time = time.monotonic()
        self.deadline = self.start_time + timeout_seconds
        self.initial_available_bytes = self.min_available_bytes = self.read_available_bytes()
        self.worker_pids: dict[str, int] = {}
        self.job_id = ""
        self.has_exceeded_reservation = False

    @staticmethod
    def read_available_bytes() -> int:
        return read_memory_field("/proc/meminfo", "MemAvailable")

    def run_command(self, *arguments: object) -> str:
        return subprocess.check_output([self.binary, *map(str, arguments)], text=True)

    def run_client(self, *arguments: object) -> str:
        return self.run_command(*arguments, "--cluster", self.directory / "cluster.json")

    def start_cluster(self, worker_count: int, *flags: str) -> None:
        self.run_command("cluster", "up", "--directory", self.directory, "--machines", worker_count, *flags)
        processes = json.loads((self.directory / "cluster.json").read_text())["processes"]
        self.worker_pids = {entry["name"]: entry["pid"] for entry in processes if entry["role"] == "worker"}

    def fetch_reserved_bytes(self) -> int:
        config = json.loads((self.directory / "cluster.json").read_text())
        headers = {"Authorization": f"Bearer {Path(config['token_file']).read_text().strip()}"}
        while time.monotonic() < self.deadline:
            for url in config["coordinator_urls"]:
                request = urllib.request.Request(f"{url}/v1/jobs/{self.job_id}", headers=headers)
                # Only the leader answers.
                with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=30) as response:
                    return int(json.load(response)["summary"]["estimated_worker_memory_bytes"])
            time.sleep(POLL_SECONDS)
        raise TimeoutError(f"no coordinator returned the summary of {self.job_id}")

    def wait_for_progress(self, is_reached: Callable[[Any], object]) -> Any:
        while not is_reached(progress := json.loads(self.run_client("status", self.job_id, "--json"))):
            if progress["state"] in ("failed", "cancelled") or time.monotonic() > self.deadline:
                events = self.run_client("logs", self.job_id)
                raise RuntimeError(
                    f"{events}step {progress['step']}, {progress['state']}: {progress['reason']}"
                )
            self.min_available_bytes = min(self.min_available_bytes, self.read_available_bytes())
            time.sleep(POLL_SECONDS)
        return progress

    def save_later_step(self, step: int) -> Any:
        self.wait_for_progress(lambda progress: progress["step"] >= step)
        self.run_client("checkpoint", self.job_id)
        return self.wait_for_progress(lambda progress: (progress["saved_step"] or 0) >= step)

    def report_peaks(self, phase: str, progress: Any) -> None:
        peaks = [read_memory_field(f"/proc/{pid}/status", "VmHWM") for pid in self.worker_pids.values()]
        reserved_bytes = self.fetch_reserved_bytes()
        self.has_exceeded_reservation |= max(peaks) > reserved_bytes
        print(
            f"{time.monotonic() - self.start_time:.0f} s, {phase}: step {progress['step']}, "
            f"{progress['workers']} workers, {progress['recovery_count']} recoveries; peaks in MiB: "
            f"median {statistics.median(peaks) / 2**20:.1f}, maximum {max(peaks) / 2**20:.1f}, "
            f"reserved {reserved_bytes / 2**20:.1f}; "
            f"host {(self.initial_available_bytes - self.min_available_bytes) / 2**30:.1f} GiB",
            flush=True,
        )

    def run_job(self, dataset: Path, first_saved_step: int) -> None:
        flags = ["--workers", len(self.worker_pids), "--threads", 1, "--hidden", 32, "--dropout", 0.1]
        self.job_id = self.run_client("submit", dataset, *flags, "--steps", 1_000_000).strip()
        progress = self.save_later_step(first_saved_step)
        self.report_peaks("first checkpoint", progress)
        os.kill(self.worker_pids.pop(progress["partitions"][1]["worker"]), signal.SIGKILL)
        generation = progress["generation"]
        progress = self.wait_for_progress(
            lambda progress: progress["generation"] > generation and progress["state"] == "running"
        )
        progress = self.save_later_step(progress["step"] + STEPS_PER_PHASE)
        self.report_peaks("checkpoint after the kill", progress)
        print(self.run_client("logs", self.job_id), end="")
        logs = "".join(path.read_text() for path in self.directory.glob("logs/coordinator-*.log"))
        print(f"{logs.count('leading term')} leader terms, {logs.count(' is lost: ')} lost workers")


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    add_binary_flag(parser)
    parser.add_argument("--workers", type=int, default=1000, help="one-thread workers")
    parser.add_argument("--steps", type=int, default=100, help="before the first checkpoint")
    parser.add_argument("--timeout", type=float, default=600, help="in seconds")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        measurement = Measurement(arguments.binary.resolve(), Path(directory, "cluster"), arguments.timeout)
        try:
            measurement.start_cluster(arguments.workers)
            measurement.run_job(arguments.dataset.resolve(), arguments.steps)
        finally:
            measurement.run_command("cluster", "down", "--directory", measurement.directory, "--timeout", 5)
    if measurement.has_exceeded_reservation:
        raise SystemExit("a worker's peak exceeds the reservation")


if __name__ == "__main__":
    main()
