"""A node that still runs, but is partly stuck, stops the cluster no more than its loss would.

The fault lasts until the test ends. HALOGRAPH_TEST_ALL_STUCK_NODES=1 selects every role and fault.
"""

import contextlib
import os
import random

import pytest
from e2e_support import (
    RunDirectory,
    freeze_file_system,
    make_community_graph,
    prepare_graph,
    run_halograph,
    wait_until,
)
from e2e_support.namespaces import enter_private_namespaces
from promise_checker.local.cluster import Cluster, Layout
from promise_checker.local.network import can_create_namespaces
from promise_checker.local.thread_suspension import suspend_thread

# A thread is named with its index among those of its name.
HTTP_SERVER_THREAD = "halograph:2"
COMMON_THREADS = ["control:0", "halograph:0", "halograph:1", "network:0", "network:1", "registry:0"]
COORDINATOR_THREADS = [
    *COMMON_THREADS,
    "etcd-election:0",
    "etcd-supervisor:0",
    HTTP_SERVER_THREAD,
    "holder-list:0",
    "http-handler:0",
    "reachability:0",
    "store-mirror:0",
    "watchdog:0",
    "watchdog:1",
]
WORKER_THREADS = [
    *COMMON_THREADS,
    "archive:0",
    "blocking-io:0",
    "checkpoint:0",
    "metadata:0",
    "metadata:1",
    "replica-repair:0",
    "replica-server:0",
    "storage-probe:0",
    "training:0",
]
THREADS = {
    "leader": COORDINATOR_THREADS,
    "follower": COORDINATOR_THREADS,
    "member": [*WORKER_THREADS, "mesh:0"],
    "spare": WORKER_THREADS,
}
MACHINE_FAULTS = ["frozen disk", "low MTU"]
JOB_FLAGS = ["--threads", 1, "--synchronous-steps", 0, "--checkpoint-interval", 20]


def select_cases():
    if os.environ.get("HALOGRAPH_TEST_ALL_STUCK_NODES"):
        return [(role, fault) for role, threads in THREADS.items() for fault in (*MACHINE_FAULTS, *threads)]
    generator = random.Random(1)
    return [("leader", HTTP_SERVER_THREAD)] + [
        (role, fault)
        for role, threads in THREADS.items()
        for fault in (*MACHINE_FAULTS, generator.choice(threads))
    ]


@pytest.fixture
def cluster(tmp_path):
    if not can_create_namespaces():
        pytest.skip("needs the privilege to create network and mount namespaces, and ip, tc and nft")
    with enter_private_namespaces(), contextlib.ExitStack() as stack:
        cluster = Cluster(tmp_path / "cluster", Layout(5, has_disk_images=True), 5, True, stack)
        wait_until(lambda: cluster.get_live_worker_count() == 5, "five workers")
        wait_until(lambda: cluster.count_voters() == 3, "three voters")
        yield cluster


@contextlib.contextmanager
def inject_fault(cluster, node, fault):
    if fault == "frozen disk":
        if not node.has_disk_image:
            pytest.skip("needs loop devices")
        with freeze_file_system(node.directory.parent):
            yield
    elif fault == "low MTU":
        others = [machine for machine in cluster.machines if machine != node.machine]
        with (
            cluster.network.drop_packets([node.machine], others, "meta length > 600"),
            cluster.network.drop_packets(others, [node.machine], "meta length > 600"),
        ):
            yield
    else:
        name, _, index = fault.partition(":")
        with suspend_thread(node.get_pids()[0], name, int(index)):
            yield


def run_command(cluster, *arguments):
    return run_halograph(*arguments, "--cluster", cluster.access.cluster_file).stdout.strip()


def wait_for_new_saved_step(cluster, job_id):
    """Returns the job's workers once it has saved a step that it had not reached before the call."""

    def get_progress():
        return cluster.client.retry_request("GET", f"/v1/jobs/{job_id}/progress", timeout=120).body

    step = get_progress()["step"] + 40
    wait_until(lambda: (get_progress()["saved_step"] or 0) > step, f"a saved step above {step}")
    names = wait_until(lambda: [entry["worker"] for entry in get_progress()["partitions"]], "the partitions")
    return [node for node in cluster.workers if node.name in names]


@pytest.mark.parametrize(("role", "fault"), select_cases())
def test_jobs_run_beside_a_stuck_node(cluster, role, fault, tmp_path):
    dataset = prepare_graph(make_community_graph(), tmp_path)
    job_id = run_command(cluster, "submit", dataset, "--workers", 3, "--steps", 1_000_000, *JOB_FLAGS)
    members = wait_for_new_saved_step(cluster, job_id)
    leader = cluster.find_leader()
    stuck_node = {
        "leader": leader,
        "follower": next(node for node in cluster.coordinators if node is not leader),
        "member": next(node for node in members if node.machine != leader.machine),
        "spare": next(node for node in cluster.workers[::-1] if node not in members),
    }[role]

    with inject_fault(cluster, stuck_node, fault):
        members = wait_for_new_saved_step(cluster, job_id)
        crashed_node = next(node for node in members if node.machine != stuck_node.machine)
        cluster.stop_nodes([crashed_node])
        cluster.start_nodes([crashed_node])
        wait_for_new_saved_step(cluster, job_id)

        run_command(cluster, "cancel", job_id)
        run_command(cluster, "export", job_id, "--checkpoint", "--output", tmp_path / "backup")
        saved_step = cluster.client.retry_request("GET", f"/v1/jobs/{job_id}/progress").body["saved_step"]
        flags = ["--workers", 4, "--resume-from", tmp_path / "backup", "--steps", saved_step + 10]
        job_id = run_command(cluster, "submit", dataset, *flags)
        run_command(cluster, "wait", job_id)
        run_command(cluster, "export", job_id, "--output", tmp_path / "run")

    history = RunDirectory(tmp_path / "run").read_history()
    assert [record["step"] for record in history] == list(range(1, saved_step + 11))
