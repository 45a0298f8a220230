"""Whole runs on this host. Each leaves records/ and the nodes' logs in its output directory."""

import contextlib
import random
import threading
from dataclasses import replace
from pathlib import Path
from typing import Any

from e2e_support import BINARY, make_community_graph, prepare_graph, wait_until
from e2e_support.series import SensorGraph

from ..administrator import record_administration
from ..recorder import JobRecorder, RecorderOptions, Workload, start_thread
from .cluster import LAYOUTS, Cluster, Layout
from .driver import FaultDriver
from .fault_catalog import FAULTS, REPEATED_JOB_FAULTS, STORE_LOSS_FAULTS
from .faults import Targets, slow_worker
from .resource_sampler import record_resources
from .workloads import SHAPES, make_workloads

# The first uses no resource that block_leader_ports does not. The others restart every coordinator, which
# would hide a leak.
SOAK_EXCLUSIONS = ("block_leader_http_port", "kill_everything", "roll_back_quorum", *STORE_LOSS_FAULTS)


def start_cluster(
    directory: Path, layout: Layout, worker_count: int, has_namespaces: bool, stack: contextlib.ExitStack
) -> Cluster:
    cluster = Cluster(directory, layout, worker_count, has_namespaces, stack)
    wait_until(lambda: cluster.get_live_worker_count() == len(cluster.workers), "all workers to join")
    return cluster


def slow_down_workers(cluster: Cluster, indexes: tuple[int, ...], stack: contextlib.ExitStack) -> None:
    for index in indexes:
        stack.enter_context(contextlib.contextmanager(slow_worker)(cluster.workers[index]))


def run_faults(
    directory: Path,
    seed: int,
    duration: float,
    names: list[str],
    has_namespaces: bool,
    shape_name: str,
    config: dict[str, Any],
    replays_all: bool,
    layout_name: str,
    has_administrator: bool,
) -> None:
    shape = replace(SHAPES[shape_name], config=SHAPES[shape_name].config | config)
    graph = shape.make_graph(seed)
    dataset = (
        graph.prepare_dataset(directory)
        if isinstance(graph, SensorGraph)
        else prepare_graph(graph, directory)
    )
    with contextlib.ExitStack() as stack:
        layout = LAYOUTS[layout_name]
        worker_count = max(sum(shape.worker_counts) + 1, layout.machine_count)
        cluster = start_cluster(directory / "cluster", layout, worker_count, has_namespaces, stack)
        cluster.start_auditors()
        options = RecorderOptions(BINARY, replays_all=replays_all)
        recorders = [
            JobRecorder(cluster.access, directory / "records", workload, options)
            for workload in make_workloads(shape, dataset, cluster.archive_directory, seed, duration > 0)
        ]
        stop_request = threading.Event()
        # Without its lists of workers, the final replicas of the references would be undecided.
        administration = (record_administration, cluster.access, directory / "records", stop_request)
        threads = [start_thread(*administration)] if has_administrator else []
        for role in ("undisturbed", "synchronous"):
            for thread in [start_thread(recorder.record_job, role) for recorder in recorders]:
                thread.join()
        slow_down_workers(cluster, shape.slow_worker_indexes, stack)
        threads += [start_thread(recorder.repeat_job, stop_request) for recorder in recorders]
        targets = Targets(cluster, dataset, random.Random(seed), protected_machines=[])
        FaultDriver(targets, recorders, names or REPEATED_JOB_FAULTS, overlap_probability=0.4).inject_faults(
            duration
        )
        stop_request.set()
        for thread in threads:
            thread.join()
    for recorder in recorders:
        recorder.wait_for_replays()


def run_soak(
    directory: Path,
    seed: int,
    duration: float,
    names: list[str],
    has_namespaces: bool,
    overrides: dict[str, Any],
) -> None:
    """The undisturbed run has its own cluster. Without `names`, one machine's nodes never restart."""
    dataset = prepare_graph(make_community_graph(node_count=40_000, seed=seed), directory)
    config = {"steps": 1_000_000, "hidden": 32, "threads": 1, "dropout": 0.2, "seed": seed}
    config |= {"checkpoint_interval": 50, "rebalance": False} | overrides
    options = RecorderOptions(BINARY, poll_interval=0.5)
    layout = LAYOUTS["machines"]
    worker_count = len(layout.worker_machines)
    protected_machines = [] if names else layout.machines[:1]
    names = names or [
        name for name, fault in FAULTS.items() if not fault.may_lose_cache and name not in SOAK_EXCLUSIONS
    ]
    with contextlib.ExitStack() as stack:
        cluster = start_cluster(directory / "cluster", layout, worker_count, has_namespaces, stack)
        cluster.start_auditors()
        reference_cluster = start_cluster(directory / "reference-cluster", layout, worker_count, False, stack)
        workload = Workload(
            "soak", str(dataset), 4, config | {"archive_directory": str(cluster.archive_directory)}
        )
        recorder = JobRecorder(cluster.access, directory / "records", workload, options)
        reference = JobRecorder(reference_cluster.access, directory / "records", workload, options)
        reference_thread = start_thread(reference.record_job, "undisturbed")

        def finish_reference(step: int) -> None:
            wait_until(
                lambda: (reference.latest_progress.get("saved_step") or 0) >= step + 1000,
                f"the undisturbed run to pass step {step}",
                timeout=max(duration, 300),
            )
            reference.cancel_request.set()
            reference_thread.join()

        thread = start_thread(recorder.record_job, "disturbed")
        start_thread(record_resources, cluster, recorder, recorder.cancel_request)
        targets = Targets(cluster, dataset, random.Random(seed), protected_machines)
        FaultDriver(targets, [recorder], names, overlap_probability=0).inject_faults(duration)
        recorder.cancel_request.set()
        thread.join()
        finish_reference(recorder.latest_progress["step"])
    recorder.wait_for_replays()
