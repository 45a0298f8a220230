"""A dataset on a file system that never answers."""

import shutil

import pytest
from e2e_support import EndlessJob, start_halograph, wait_until
from e2e_support.blocked_mount import block_directory


@pytest.mark.private_namespaces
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


@pytest.mark.private_namespaces
def test_submit_names_a_dataset_that_blocks_the_client(start_cluster, small_dataset, tmp_path):
    dataset, log_path = shutil.copytree(small_dataset, tmp_path / "blocked"), tmp_path / "log"
    arguments = ("submit", dataset, "--workers", 1, "--cluster", start_cluster().cluster_file)
    with block_directory(dataset), start_halograph(*arguments, log_path=log_path) as process:
        wait_until(lambda: f"still reading dataset {dataset}" in log_path.read_text(), "the warning")
        process.terminate()
        wait_until(process.poll, "the end of submit")
