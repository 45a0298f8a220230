"""Machines that lack the dataset, or whose file system never answers."""

import re
import shutil
import subprocess

import pytest
from e2e_support import EndlessJob, start_halograph, wait_until
from e2e_support.blocked_mount import block_directory
from e2e_support.store_faults import kill_processes, restart_processes

pytestmark = pytest.mark.private_namespaces


def test_blocked_dataset_delays_no_job_on_another(start_cluster, small_dataset, tmp_path):
    blocked_dataset = shutil.copytree(small_dataset, tmp_path / "blocked")
    cluster = start_cluster("--failure-timeout", 3)
    running_job = EndlessJob(cluster, small_dataset, 2)
    blocked_job = EndlessJob(cluster, blocked_dataset, 2)
    with block_directory(blocked_dataset):
        cluster.run_command("cancel", running_job.job_id, "--no-save")
        cluster.wait_for_progress(
            blocked_job.job_id,
            lambda _: any("blocked for more than" in event for event in blocked_job.get_events()),
        )
        cluster.run_command("cancel", blocked_job.job_id, "--no-save")

        cluster.run_command("wait", cluster.submit_job(small_dataset, 2, "--steps", 5), "--timeout", 60)


def test_submit_names_a_dataset_that_blocks_the_client(start_cluster, small_dataset, tmp_path):
    dataset, log_path = shutil.copytree(small_dataset, tmp_path / "blocked"), tmp_path / "log"
    arguments = ("submit", dataset, "--workers", 1, "--cluster", start_cluster().cluster_file)
    with block_directory(dataset), start_halograph(*arguments, log_path=log_path) as process:
        wait_until(lambda: f"still reading dataset {dataset}" in log_path.read_text(), "the warning")
        process.terminate()
        wait_until(process.poll, "the end of submit")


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
