"""Whole runs on this host. Each leaves records/ and the nodes' logs in its output directory."""

import contextlib
import random
import threading
from pathlib import Path
from typing import Any

from e2e_support import BINARY, make_community_graph, prepare_graph, wait_until

from ..recorder import JobRecorder, RecorderOptions, Workload, start_thread
from .cluster import MACHINES, Cluster
from .driver import FaultDriver
from .faults import FAULTS, REPEATED_JOB_FAULTS, Targets
from .resource_sampler import record_resources

MODELS = ("sage", "gcn", "gat", "gin")
# With a cosine schedule the last step's accuracy is stable, so one run on each side can be compared.
COMMON_CONFIG = {"hidden": 32, "threads": 1, "learning_rate_schedule": "cosine"}
# These restart every coordinator, which would hide a leak.
SOAK_EXCLUSIONS = ("kill_everything", "roll_back_quorum", "roll_back_all_coordinators")


def make_workloads(dataset: Path, seed: int, step_counts: list[int]) -> list[Workload]:
    """One job whose digest must hold, and one that may switch modes and move. Two seeds cover every model."""
    generator = random.Random(seed)

    def draw_config(model_index: int) -> dict[str, Any]:
        return COMMON_CONFIG | {
            "model": MODELS[model_index % len(MODELS)],
            "seed": seed,
            "steps": generator.choice(step_counts),
            "staleness": generator.choice([8, 8, 4, 12]),
            "dropout": generator.choice([0, 0.2]),
            "checkpoint_interval": generator.choice([23, 40]),
            "trace_rows": True,
        }

    return [
        Workload("fixed", str(dataset), 3, draw_config(seed) | {"rebalance": False, "guard": seed % 3 == 2}),
        Workload("elastic", str(dataset), 3, draw_config(seed + 2)),
    ]


def start_cluster(directory: Path, name: str, has_namespaces: bool, stack: contextlib.ExitStack) -> Cluster:
    cluster = Cluster(directory / name, directory / "records", has_namespaces, stack)
    wait_until(lambda: cluster.get_live_worker_count() == len(cluster.workers), "all workers to join")
    return cluster


def run_faults(directory: Path, seed: int, duration: float, names: list[str], has_namespaces: bool) -> None:
    dataset = prepare_graph(make_community_graph(node_count=12_000, seed=seed), directory)
    with contextlib.ExitStack() as stack:
        cluster = start_cluster(directory, "cluster", has_namespaces, stack)
        cluster.start_auditors()
        recorders = [
            JobRecorder(cluster.access, directory / "records", workload, RecorderOptions(BINARY))
            for workload in make_workloads(dataset, seed, [400, 2000, 4000] if duration else [400])
        ]
        for role in ("undisturbed", "synchronous"):
            for thread in [start_thread(recorder.record_job, role) for recorder in recorders]:
                thread.join()
        stop_request = threading.Event()
        threads = [start_thread(recorder.repeat_job, stop_request) for recorder in recorders]
        targets = Targets(cluster, random.Random(seed), protected_machines=[])
        FaultDriver(targets, recorders, names or REPEATED_JOB_FAULTS, overlap_probability=0.4).inject_faults(
            duration
        )
        stop_request.set()
        for thread in threads:
            thread.join()


def run_soak(directory: Path, seed: int, duration: float, names: list[str], has_namespaces: bool) -> None:
    """The undisturbed run has its own cluster. Without `names`, one machine's nodes never restart."""
    dataset = prepare_graph(make_community_graph(node_count=40_000, seed=seed), directory)
    config = {"steps": 1_000_000, "hidden": 32, "threads": 1, "dropout": 0.2, "seed": seed}
    workload = Workload("soak", str(dataset), 4, config | {"checkpoint_interval": 50, "rebalance": False})
    options = RecorderOptions(BINARY, poll_interval=0.5)
    protected_machines = [] if names else MACHINES[:1]
    names = names or [
        name for name, fault in FAULTS.items() if not fault.may_lose_cache and name not in SOAK_EXCLUSIONS
    ]
    with contextlib.ExitStack() as stack:
        cluster = start_cluster(directory, "cluster", has_namespaces, stack)
        cluster.start_auditors()
        reference_cluster = start_cluster(directory, "reference-cluster", False, stack)
        recorder = JobRecorder(cluster.access, directory / "records", workload, options)
        reference = JobRecorder(reference_cluster.access, directory / "records", workload, options)
        reference_thread = start_thread(reference.record_job, "undisturbed")
        thread = start_thread(recorder.record_job, "disturbed")
        start_thread(record_resources, cluster, recorder, recorder.cancel_request)
        targets = Targets(cluster, random.Random(seed), protected_machines)
        FaultDriver(targets, [recorder], names, overlap_probability=0).inject_faults(duration)
        recorder.cancel_request.set()
        thread.join()
        wait_until(
            lambda: (reference.latest_progress["saved_step"] or 0) >= recorder.latest_progress["step"] + 1000,
            "the undisturbed run to overtake the disturbed one",
            timeout=max(duration, 300),
        )
        reference.cancel_request.set()
        reference_thread.join()
