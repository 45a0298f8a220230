"""SIGTERM with the default --shutdown-timeout."""

import os
import re
import signal
import time

from e2e_support import is_process_running, wait_until

# A full-size checkpoint takes 84 to 110 s.
REPLICATION_DELAY_SECONDS = 30


def start_unsaved_job(cluster, dataset):
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 1_000_000, "--threads", 1)
    job_id = cluster.submit_job(dataset, 1, *flags)
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"])
    return job_id, progress["step"], progress["partitions"][0]["worker"]


def test_sigterm_saves_a_slow_checkpoint_by_default(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2 * REPLICATION_DELAY_SECONDS)
    job_id, step, worker = start_unsaved_job(cluster, small_dataset)
    (replica_target,) = set(cluster.get_process_names("worker")) - {worker}
    (coordinator,) = cluster.get_process_names("coordinator")
    pids = [cluster.processes[name]["pid"] for name in (worker, coordinator)]
    cluster.pause_process(replica_target)
    os.kill(pids[0], signal.SIGTERM)
    wait_until(
        lambda: cluster.get_json("/v1/health")["is_shutdown_checkpoint_pending"], "the shutdown to begin"
    )
    os.kill(pids[1], signal.SIGTERM)
    time.sleep(REPLICATION_DELAY_SECONDS)
    cluster.resume_process(replica_target)
    wait_until(lambda: not any(map(is_process_running, pids)), f"{worker} and {coordinator} to end")
    cluster.restart_process(coordinator)
    assert (cluster.get_progress(job_id)["saved_step"] or 0) >= step


def test_sigterm_ends_a_worker_whose_leader_is_silent(start_cluster, small_dataset):
    cluster = start_cluster()
    _, _, worker = start_unsaved_job(cluster, small_dataset)
    (coordinator,) = cluster.get_process_names("coordinator")
    pid = cluster.processes[worker]["pid"]
    cluster.pause_process(coordinator)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid), f"{worker} to end", 120)
    cluster.resume_process(coordinator)
    assert "exiting" in cluster.get_log_path(worker).read_text()
    assert re.search(r"warning .* steps 1 to \d+ are not saved", cluster.get_log_path(worker).read_text())


def test_sigterm_ends_a_worker_whose_leader_waits_for_other_machines(start_cluster, small_dataset):
    cluster = start_cluster(machines=3)
    cluster.run_command("wait", cluster.submit_job(small_dataset, 3, "--steps", 1, "--threads", 1))
    (coordinator,) = cluster.get_process_names("coordinator")
    worker, *other_workers = cluster.get_process_names("worker")
    for name in [coordinator, *other_workers]:
        cluster.kill_process(name)

    def count_connections():
        return cluster.get_log_path(worker).read_text().count("following the leader")

    connection_count = count_connections()
    cluster.restart_process(coordinator)
    wait_until(lambda: count_connections() > connection_count, f"{worker} to reconnect")
    pid = cluster.processes[worker]["pid"]
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_process_running(pid), f"{worker} to end", 120)
