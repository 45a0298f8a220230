"""A job on all workers of a TLS cluster with default settings. HALOGRAPH_TEST_WORKER_COUNT sets its size."""

import os
import time

import pytest
from e2e_support import run_halograph, wait_until
from e2e_support.deployed_cluster import add_local_address, deploy_cluster

WORKER_COUNT = int(os.environ.get("HALOGRAPH_TEST_WORKER_COUNT", "12"))
HOST = "10.77.0.1"


def prepare_road_graph(directory, nodes_per_worker, feature_count):
    flags = ("--nodes", nodes_per_worker * WORKER_COUNT, "--features", feature_count)
    run_halograph("generate", "road-sensor", *flags, "--output", directory / "input")
    run_halograph("prepare", directory / "input", "--output", directory / "dataset")
    return directory / "dataset"


@pytest.mark.xfail(
    100 * len(os.sched_getaffinity(0)) < WORKER_COUNT,
    reason="with over 100 workers per core, other load may silence a healthy worker for the failure timeout",
    strict=False,
)
@pytest.mark.private_namespaces
def test_job_loses_no_healthy_worker_with_a_killed_leader_a_paused_leader_and_a_killed_worker(tmp_path):
    add_local_address(HOST)
    dataset = prepare_road_graph(tmp_path, nodes_per_worker=200, feature_count=16)
    with deploy_cluster(tmp_path / "lab", [HOST] * 3, dataset) as cluster:
        # With an equal share among hundreds of busy threads, etcd could not renew a lease.
        for index in range(WORKER_COUNT + 1):
            cluster.start_node(
                f"worker-{index}",
                "--listen",
                f"{HOST}:{10000 + index}",
                "--transfer-port",
                20000 + index,
                wrapper=["nice", "-n", "19"],
            )
        cluster.wait_for_workers(WORKER_COUNT + 1)
        start_time = time.monotonic()
        job_id = cluster.submit_job(dataset, WORKER_COUNT, "--steps", 1_000_000)

        def wait_for_steps(description):
            step = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "running")["step"]
            progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"] > step + 1)
            print(f"{time.monotonic() - start_time:.0f} s: step={progress['step']} after {description}")
            return progress

        def wait_for_another_leader(name):
            wait_until(lambda: cluster.get_leader_name() != name, "another leader")
            cluster.wait_for_workers(WORKER_COUNT + 1)

        wait_for_steps("the start")
        leader = cluster.get_leader_name()
        cluster.kill_process(leader)
        wait_for_another_leader(leader)
        promotion_count = len(cluster.search_coordinator_logs("caught up and votes"))
        cluster.restart_process(leader)
        wait_for_steps("a killed leader")
        wait_until(
            lambda: len(cluster.search_coordinator_logs("caught up and votes")) > promotion_count,
            "three voting etcd members",
        )

        leader = cluster.get_leader_name()
        cluster.pause_process(leader)
        wait_for_another_leader(leader)
        cluster.resume_process(leader)
        progress = wait_for_steps("a paused leader")
        assert progress["recovery_count"] == 0

        killed_worker = progress["partitions"][1]["worker"]
        cluster.kill_process(killed_worker)
        cluster.wait_for_progress(job_id, lambda progress: progress["recovery_count"] == 1)
        wait_for_steps("a killed worker")

        # No fixed step count would outlast the faults on every host and still end soon after them.
        cluster.run_command("cancel", job_id)
        saved_step = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "cancelled")[
            "saved_step"
        ]
        cluster.run_command("resume", job_id, "--steps", saved_step + 2)
        cluster.run_command("wait", job_id)
        assert [
            line
            for line, _ in cluster.search_coordinator_logs(" is lost: ")
            if f"worker {killed_worker} " not in line
        ] == []
        assert cluster.search_coordinator_logs(" is excluded: ") == []


@pytest.mark.skipif("HALOGRAPH_TEST_WORKER_COUNT" not in os.environ, reason="it needs hundreds of workers")
@pytest.mark.xfail(WORKER_COUNT >= 1000, raises=AssertionError, reason="docs/known-issues.md", strict=False)
def test_main_job_on_one_host_keeps_its_leader_and_saves_without_a_stall(start_cluster, tmp_path):
    dataset = prepare_road_graph(tmp_path, nodes_per_worker=20_000, feature_count=32)
    cluster = start_cluster(machines=WORKER_COUNT, coordinators=3)
    job_id = cluster.submit_job(dataset, WORKER_COUNT, "--threads", 1, "--hidden", 32, "--steps", 1_000_000)
    for step in range(10, 101, 10):
        cluster.wait_for_progress(job_id, lambda progress, step=step: progress["step"] >= step)
        cluster.run_command("checkpoint", job_id)

    logs = [cluster.get_log_path(name).read_text() for name in cluster.get_process_names("coordinator")]
    assert "".join(logs).count("leading term") == 1
    assert "stalled" not in cluster.run_command("logs", job_id).stdout
