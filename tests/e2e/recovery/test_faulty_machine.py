"""Machines that lack the dataset."""

import re
import subprocess

import pytest
from e2e_support.store_faults import kill_processes, restart_processes

pytestmark = pytest.mark.private_namespaces

JOB_FLAGS = ("--steps", 1_000_000, "--checkpoint-interval", 20, "--hidden", 8, "--threads", 1)


def restart_without_dataset(cluster, workers, dataset):
    kill_processes(cluster, workers)
    script = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
    for name in workers:
        cluster.processes[name]["command"][:0] = ["unshare", "--mount", "sh", "-c", script, dataset]
    restart_processes(cluster, workers)


def test_job_leaves_a_machine_whose_many_workers_lack_the_dataset(start_cluster, small_dataset):
    timeout_seconds = 2
    workers_per_machine = 4
    cluster = start_cluster(
        "--failure-timeout", timeout_seconds, machines=3, workers_per_machine=workers_per_machine
    )
    job_id = cluster.submit_job(small_dataset, 3 * workers_per_machine, *JOB_FLAGS)
    cluster.wait_for_saved_step(job_id)
    workers = cluster.get_process_names("worker", "machine-2")
    restart_without_dataset(cluster, workers, small_dataset)

    cluster.wait_for_progress(
        job_id,
        lambda progress: progress["state"] == "running" and progress["workers"] <= 2 * workers_per_machine,
        30 * timeout_seconds,
    )


def test_spare_takes_the_partition_after_the_dataset_returns_only_to_spares(start_cluster, small_dataset):
    timeout_seconds = 2
    cluster = start_cluster("--failure-timeout", timeout_seconds, machines=3)
    restart_without_dataset(cluster, cluster.get_process_names("worker"), small_dataset)
    job_id = cluster.submit_job(small_dataset, 1, *JOB_FLAGS)
    progress = cluster.wait_for_progress(
        job_id, lambda progress: "cannot open the dataset" in progress["reason"]
    )
    faulty_worker = re.search(r"worker-\d", progress["reason"])[0]
    for name in set(cluster.get_process_names("worker")) - {faulty_worker}:
        pid = str(cluster.processes[name]["pid"])
        subprocess.run(["nsenter", "--mount", "--target", pid, "umount", small_dataset], check=True)

    cluster.wait_for_progress(job_id, lambda progress: progress["saved_step"], 20 * timeout_seconds)
