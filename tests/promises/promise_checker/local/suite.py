"""The check of a release: one `run` per scenario, several at a time, and the sum of their reports."""

import json
import os
import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from ..checks.coverage import require_confirmations
from ..report import REPORT_FILE_NAME, Promise, Report
from .fault_catalog import STORE_LOSS_FAULTS
from .network import CHILD_PREFIX

CRASHES = ("kill_worker", "kill_leader", "kill_machine")
PREEMPTIONS = ("preempt_jobs", "preempt_and_kill_leader", "preempt_and_kill_worker")
MAP_CHANGES = (
    "kill_more_workers_than_spares",
    "drain_without_spare",
    "resize_job",
    "resize_job_and_kill_machine",
)
OUTDATED_DISKS = ("old_worker_directory", "empty_worker_directory")
EXPORTS = ("export_running_job", "export_running_job_and_kill_machine")


@dataclass(frozen=True)
class Scenario:
    # Empty for the default faults of `run`.
    faults: tuple[str, ...]
    # Keys of Report.feature_counts, each of which the run must reach.
    required_features: tuple[str, ...]
    # The run must confirm more cases of each than it leaves undecided.
    required_promises: tuple[Promise, ...] = ()
    workload: str = "small"
    layout: str = "machines"
    failure_timeout: int = 6
    config: dict[str, Any] = field(default_factory=lambda: {"steps": 600, "synchronous_steps": 128})


SCENARIOS = {
    "all-faults": Scenario(
        (), ("corrected steps", "restarts at a stale step", "comparable digests"), failure_timeout=3
    ),
    "background": Scenario(
        (*CRASHES, "silence_busy_worker", "lose_cache", "preempt_jobs", *EXPORTS),
        ("restarts at a stale step", "restarts at a fresh step"),
        (Promise.EARLY_EXPORT,),
        workload="background",
        config={"steps": 400, "synchronous_steps": 128},
    ),
    "replacements": Scenario(
        (*PREEMPTIONS, *MAP_CHANGES, "silence_busy_worker", "silence_busy_worker", "isolate_machine"),
        ("early replacements", "preemptions", "shrinks", "growths"),
        (Promise.NO_STEP_LOST, Promise.PREEMPTION, Promise.FIVE_REPLICAS),
        config={"steps": 2000, "synchronous_steps": 128},
    ),
    "planned-stops": Scenario(
        (
            *("shut_down_cluster", "shut_down_on_congested_link", "shut_down_on_congested_link"),
            *("restart_workers_in_turn", "drain_and_empty_machine", "cancel_and_resume_job"),
            *("reach_time_limit", "resize_job", "preempt_jobs"),
        ),
        ("restarts at a stale step", "preemptions"),
        (Promise.NO_STEP_LOST, Promise.SHUTDOWN_TIME),
        workload="heavy",
        config={"steps": 300, "synchronous_steps": 16},
    ),
    "racks": Scenario(
        ("cut_power", "cut_power_and_keep_rack_off", "lose_rack", "isolate_rack"),
        ("restarts at a stale step",),
        (Promise.TWO_RACKS, Promise.FIVE_REPLICAS),
        layout="racks",
        failure_timeout=10,
    ),
    "store-loss": Scenario(
        (*STORE_LOSS_FAULTS, "roll_back_quorum", "old_worker_directory", "empty_worker_directory"),
        ("restarts at a stale step",),
        config={"steps": 2000, "synchronous_steps": 128},
    ),
    "captured": Scenario(
        (*CRASHES, *PREEMPTIONS, *MAP_CHANGES, *EXPORTS, "silence_busy_worker"),
        ("stale steps", "recoveries"),
        (Promise.EARLY_EXPORT,),
        workload="captured",
        config={"steps": 250, "synchronous_steps": 64},
    ),
    "pairs": Scenario(
        (*CRASHES, *PREEMPTIONS, *MAP_CHANGES, *EXPORTS, "silence_busy_worker"),
        ("stale steps", "recoveries"),
        (Promise.EARLY_EXPORT,),
        workload="pairs",
        config={"steps": 300, "synchronous_steps": 64},
    ),
    "denoised": Scenario(
        (*CRASHES, *MAP_CHANGES, "lose_cache", "preempt_jobs", "silence_busy_worker"),
        ("restarts at a stale step", "cache rebuilds", "moves"),
        workload="denoised",
        config={},
    ),
    "main": Scenario(
        (*CRASHES, *PREEMPTIONS, *MAP_CHANGES, "lose_cache", "silence_busy_worker", "isolate_machine"),
        ("corrected steps", "restarts at a stale step", "comparable digests", "traced moves of blocks"),
        (Promise.ACCURACY,),
        workload="main",
        config={},
    ),
    "forecast": Scenario(
        (*CRASHES, *MAP_CHANGES, *OUTDATED_DISKS, "silence_busy_worker", "isolate_machine"),
        ("corrected steps", "recoveries", "comparable digests"),
        workload="forecast",
        config={},
    ),
    "embeddings": Scenario(
        (*CRASHES, *MAP_CHANGES, *OUTDATED_DISKS, "lose_cache", "flip_bits", "preempt_jobs"),
        ("restarts at a stale step", "shrinks", "comparable digests"),
        workload="embeddings",
        # A job of 120 steps ends before it shrinks.
        config={"steps": 500, "checkpoint_interval": 23},
    ),
    "batches": Scenario(
        (*CRASHES, *MAP_CHANGES, *OUTDATED_DISKS, "silence_busy_worker", "isolate_machine"),
        ("corrected steps", "recoveries", "comparable digests"),
        workload="batches",
        config={},
    ),
}


def run_scenario(name: str, directory: Path, seed: int, duration: float) -> Report:
    scenario = SCENARIOS[name]
    command = [*CHILD_PREFIX, sys.executable, Path(__file__).parents[2], "run", "--output", directory / name]
    command += ["--seed", seed, "--duration", duration, "--config", json.dumps(scenario.config)]
    command += ["--workload", scenario.workload, "--layout", scenario.layout, "--administrator"]
    command += ["--faults", *scenario.faults] if scenario.faults else []
    environment = os.environ | {"HALOGRAPH_PROMISES_FAILURE_TIMEOUT": str(scenario.failure_timeout)}
    log_path, report_path = directory / f"{name}.log", directory / name / REPORT_FILE_NAME
    with log_path.open("w") as log:
        # The kernel divides the cores among sessions, and each node has its own.
        subprocess.run(
            list(map(str, command)), env=environment, stdout=log, stderr=log, start_new_session=True
        )
    report: Report = pickle.loads(report_path.read_bytes()) if report_path.exists() else Report()
    for feature in ("jobs", *scenario.required_features):
        report.check_promise(Promise.COVERAGE, report.feature_counts[feature], log_path, "has no", feature)
    require_confirmations(scenario.required_promises, report)
    counts = ", ".join(f"{report.feature_counts[key]} {key}" for key in ("jobs", "recoveries", "moves"))
    verdict = " ".join(promise.name for promise in report.violations) or "passed"
    print(f"{name}, seed {seed}: {report.fault_counts.total()} faults, {counts}: {verdict}", flush=True)
    return report


def run_suite(
    directory: Path, names: list[str], first_seed: int, duration: float, process_count: int
) -> Report:
    """A scenario's seed does not depend on which others run."""
    seeds = {name: first_seed + index for index, name in enumerate(SCENARIOS)}
    directory.mkdir(parents=True)
    total_report = Report()
    with ThreadPoolExecutor(process_count) as executor:
        for report in executor.map(
            lambda name: run_scenario(name, directory, seeds[name], duration), names or SCENARIOS
        ):
            total_report.add_report(report)
    return total_report
