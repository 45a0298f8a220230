"""Times a job with slow workers or a slow link, with and without rebalancing. Needs root.

Run it from the repository's root as `python -m bench.rebalance DATASET`. Every worker has its own network
namespace and core. A slow worker is stopped and continued many times per step.
"""

from __future__ import annotations

import argparse
import json
import math
import os
import random
import signal
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.binary import add_binary_flag
from bench.main_job.cluster import Cluster, start_cluster
from bench.main_job.namespaces import Topology, create_topology
from bench.slowdown import stop_periodically

SLOWDOWN_STEP = 50
# Each poll starts a client on the workers' cores, so it is frequent only while steps are counted.
FAST_POLL_SECONDS = 0.1
SLOW_POLL_SECONDS = 0.5
FAST_POLL_STEPS = range(SLOWDOWN_STEP - 10, SLOWDOWN_STEP + 20)


@dataclass(frozen=True)
class Scenario:
    slow_worker_count: int = 0
    has_slow_link: bool = False
    rebalance: bool = True
    # The slowdown ends after this share of the steps.
    end_share: float = 1
    # Other workers become the slow ones at this interval.
    rotation_seconds: float = math.inf


SCENARIOS = {
    "undisturbed": Scenario(),
    "slow": Scenario(slow_worker_count=1),
    "slow-off": Scenario(slow_worker_count=1, rebalance=False),
    "rotating": Scenario(slow_worker_count=2, rotation_seconds=2),
    "changing": Scenario(slow_worker_count=1, rotation_seconds=5),
    "bursts": Scenario(slow_worker_count=2, rotation_seconds=SLOW_POLL_SECONDS),
    "three-slow": Scenario(slow_worker_count=3),
    "slow-ends": Scenario(slow_worker_count=1, end_share=0.4),
    "link": Scenario(has_slow_link=True),
    "link-off": Scenario(has_slow_link=True, rebalance=False),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    add_binary_flag(parser)
    parser.add_argument("--workers", type=int, default=16, help="one-thread workers")
    parser.add_argument("--steps", type=int, default=400, help="steps per job")
    parser.add_argument("--slowdown", type=float, default=3, help="of a slow worker")
    parser.add_argument("--link-mbit", type=float, default=400, help="cap of a healthy link")
    parser.add_argument("--slow-link-mbit", type=float, default=40, help="cap of the slow link")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each scenario")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), help="to run")
    parser.add_argument("--job-flags", default="", help="further flags of each job, such as '--blocks 128'")
    parser.add_argument("--verbose", action="store_true", help="print each job's events")
    return parser.parse_args()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, cluster: Cluster, topology: Topology) -> None:
        self.arguments, self.cluster, self.topology = arguments, cluster, topology

    def impose_slowdown(self, scenario: Scenario, stack: ExitStack, rotation_index: int) -> None:
        directory = self.cluster.cluster_file.parent
        indices = list(range(self.arguments.workers))
        if rotation_index > 0:
            random.Random(rotation_index).shuffle(indices)
        pids = [
            int((directory / f"worker-{index}/lock").read_text())
            for index in indices[: scenario.slow_worker_count]
        ]
        if pids:
            stack.enter_context(stop_periodically(pids, self.arguments.slowdown))
        if scenario.has_slow_link:
            self.topology.set_link_rate(0, self.arguments.slow_link_mbit)
            stack.callback(self.topology.set_link_rate, 0, self.arguments.link_mbit)

    def get_progress(self, job_id: str) -> Any:
        return json.loads(self.cluster.run_client("status", job_id, "--json"))

    def follow_job(self, job_id: str, scenario: Scenario) -> dict[str, float]:
        """Returns the steps until worker-0 was named, the last quarter's step time and the final shares."""
        onset_step = None
        rotation_index, rotation_time = 0, math.inf
        naming_steps = float("nan")
        late_step_seconds = []
        with ExitStack() as stack:
            while (progress := self.get_progress(job_id))["state"] != "succeeded":
                if progress["state"] in ("failed", "cancelled"):
                    raise RuntimeError(f"job {job_id} is {progress['state']}: {progress['reason']}")
                step = progress["step"]
                if onset_step is None and step >= SLOWDOWN_STEP:
                    onset_step = step
                    rotation_time = time.monotonic()
                if time.monotonic() >= rotation_time:
                    stack.close()
                    self.impose_slowdown(scenario, stack, rotation_index)
                    rotation_index += 1
                    rotation_time += scenario.rotation_seconds
                if step >= scenario.end_share * self.arguments.steps:
                    stack.close()
                partitions = progress["partitions"]
                is_named = any(item["straggler"] and item["worker"] == "worker-0" for item in partitions)
                if onset_step is not None and is_named and math.isnan(naming_steps):
                    naming_steps = step - onset_step
                if step >= 0.75 * self.arguments.steps:
                    late_step_seconds += [item["busy_seconds"] + item["wait_seconds"] for item in partitions]
                time.sleep(FAST_POLL_SECONDS if step in FAST_POLL_STEPS else SLOW_POLL_SECONDS)
        return {
            "naming_steps": naming_steps,
            "late_step_seconds": statistics.median(late_step_seconds),
            "work_shares": sum(item["work_share"] for item in progress["partitions"]),
        }

    def run_scenario(self, scenario: Scenario, output_directory: Path) -> dict[str, Any]:
        flags = ["--workers", self.arguments.workers, "--threads", 1, "--steps", self.arguments.steps]
        flags += ["--hidden", 32, "--dropout", 0.1, "--checkpoint-interval", 100]
        flags += ["--rebalance", "on" if scenario.rebalance else "off", *self.arguments.job_flags.split()]
        job_id = self.cluster.run_client("submit", self.arguments.dataset.resolve(), *flags).strip()
        observations = self.follow_job(job_id, scenario)
        if self.arguments.verbose:
            print(self.cluster.run_client("logs", job_id), file=sys.stderr)
        self.cluster.run_client("export", job_id, "--output", output_directory)
        self.cluster.run_client("delete", job_id)
        return {**json.loads((output_directory / "summary.json").read_text()), **observations}


def format_row(name: str, runs: list[dict[str, Any]]) -> str:
    seconds = [run["job_seconds"] for run in runs]
    return (
        f"{name:18}{statistics.median(seconds):8.1f}{f'{min(seconds):.1f}-{max(seconds):.1f}':>15}"
        f"{1e3 * statistics.median(run['late_step_seconds'] for run in runs):14.1f}"
        f"{max(run['naming_steps'] for run in runs):13.0f}{max(run['rebalance_count'] for run in runs):7}"
        f"{max(run.get('moved_block_count', 0) for run in runs):8}"
        f"{min(run['work_shares'] for run in runs):8.2f}"
        f"{min(run['validation_accuracy'] for run in runs):10.4f}  "
    ) + " ".join(sorted({run["weights_digest"][:6] for run in runs}))


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    arguments = parse_arguments()
    results: dict[str, list[dict[str, Any]]] = {name: [] for name in arguments.scenarios}
    with (
        tempfile.TemporaryDirectory() as scratch,
        create_topology(arguments.workers) as topology,
        start_cluster(
            arguments.binary.resolve(), topology, Path(scratch) / "cluster", arguments.dataset.resolve()
        ) as cluster,
    ):
        for index in range(arguments.workers):
            topology.set_link_rate(index, arguments.link_mbit)
        benchmark = Benchmark(arguments, cluster, topology)
        for repeat in range(arguments.repeats):
            for name, runs in results.items():
                runs.append(benchmark.run_scenario(SCENARIOS[name], Path(scratch) / f"{name}-{repeat}"))
                print(format_row(name, runs[-1:]), f"(load {os.getloadavg()[0]:.0f})", file=sys.stderr)
    print(
        "scenario             job s          range  late step ms  named after  moves  blocks  shares"
        "  accuracy  digests"
    )
    for name, runs in results.items():
        print(format_row(name, runs))


if __name__ == "__main__":
    main()
