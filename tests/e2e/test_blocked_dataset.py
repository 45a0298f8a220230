"""A dataset on a file system that never answers."""

import shutil

import pytest
from e2e_support import EndlessJob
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
