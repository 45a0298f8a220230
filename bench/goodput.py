"""Measures a job's rate of new steps under repeated faults, relative to its rate before them.

Run it from the repository's root as `PYTHONPATH=tests/e2e python -m bench.goodput DATASET`. Each case has its
own cluster on one core, which hides the capacity that a shrunken job loses. Cases run side by side.
"""

import argparse
import itertools
import os
import random
import shlex
import signal
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from e2e_support import LocalCluster
from e2e_support.processes import is_process_running

POLL_SECONDS = 0.2
CALIBRATION_SECONDS = 15
DOWNTIME_SECONDS = {"crash": 25, "silence": 25, "restart": 5}
SPARE_COUNT = 3


@dataclass(frozen=True)
class Case:
    fault: str  # a key of DOWNTIME_SECONDS, or "none"
    interval_seconds: int
    has_spares: bool

    def __str__(self) -> str:
        return f"{self.fault}-{self.interval_seconds}" + ("-spares" if self.has_spares else "")


CASES = [Case("none", 30, False)] + [
    Case(fault, interval_seconds, has_spares)
    for (fault, interval_seconds), has_spares in itertools.product(
        [("crash", 30), ("crash", 10), ("silence", 30), ("silence", 10), ("restart", 6)], [True, False]
    )
]


def wait_for_next_step(cluster: LocalCluster, job_id: str, step: int) -> tuple[int, float]:
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"] > step)
    return progress["step"], time.monotonic()


def inject_fault(cluster: LocalCluster, fault: str, worker: str) -> None:
    if fault == "silence":
        cluster.pause_process(worker)
    else:
        os.kill(cluster.processes[worker]["pid"], signal.SIGKILL if fault == "crash" else signal.SIGTERM)


def end_process(cluster: LocalCluster, worker: str) -> None:
    if is_process_running(cluster.processes[worker]["pid"]):
        cluster.kill_process(worker)


def run_faults(cluster: LocalCluster, job_id: str, case: Case, duration_seconds: float) -> int:
    """Returns the highest step."""
    generator = random.Random(0)
    start_time = next_fault_time = time.monotonic()
    return_times: dict[str, float] = {}
    members: list[str] = []
    highest_step = 0
    while (now := time.monotonic()) < start_time + duration_seconds:
        progress = cluster.get_progress(job_id)
        highest_step = max(highest_step, progress["step"])
        members = [partition["worker"] for partition in progress["partitions"]] or members
        if case.fault != "none" and now >= next_fault_time:
            worker = generator.choice([name for name in members if name not in return_times])
            inject_fault(cluster, case.fault, worker)
            return_times[worker] = now + DOWNTIME_SECONDS[case.fault]
            next_fault_time += case.interval_seconds
        for worker in [name for name, return_time in return_times.items() if return_time <= now]:
            end_process(cluster, worker)
            cluster.restart_process(worker)
            del return_times[worker]
        time.sleep(POLL_SECONDS)
    for worker in return_times:
        end_process(cluster, worker)
    return highest_step


def measure_case(case: Case, core: int, arguments: Any) -> str:
    os.sched_setaffinity(0, {core})
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(Path(directory), machines=arguments.workers + SPARE_COUNT * case.has_spares)
        try:
            cluster.start_cluster()
            flags = ["--threads", 1, "--steps", 1_000_000, *shlex.split(arguments.job_flags)]
            job_id = cluster.submit_job(arguments.dataset.resolve(), arguments.workers, *flags)
            first_step, first_time = wait_for_next_step(cluster, job_id, 8)
            time.sleep(CALIBRATION_SECONDS)
            start_step, start_time = wait_for_next_step(cluster, job_id, cluster.get_progress(job_id)["step"])
            step_seconds = (start_time - first_time) / (start_step - first_step)
            step_count = run_faults(cluster, job_id, case, arguments.seconds) - start_step
            if arguments.events:
                print(cluster.run_command("logs", job_id).stdout)
            return f"{case} {step_count * step_seconds / arguments.seconds:.0%} ({step_seconds * 1e3:.0f} ms)"
        finally:
            cluster.stop_cluster("--timeout", 1)


def main() -> None:
    names = list(map(str, CASES))
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    parser.add_argument("--cases", nargs="+", choices=names, default=names, help="fault and interval in s")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--seconds", type=float, default=60, help="the duration of the faults")
    parser.add_argument("--job-flags", default="", help="further flags of `submit`")
    parser.add_argument("--events", action="store_true", help="print each job's log")
    arguments = parser.parse_args()
    cases = [case for case in CASES if str(case) in arguments.cases]
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < len(cases):
        parser.error(f"{len(cases)} cases need as many cores, but {len(cores)} are usable")
    with ProcessPoolExecutor(len(cases)) as executor:
        print("; ".join(executor.map(measure_case, cases, cores, itertools.repeat(arguments))))


if __name__ == "__main__":
    main()
