"""A job continues without a silent worker before the failure timeout."""

import pytest
from e2e_support import EndlessJob


@pytest.mark.parametrize("spare_count", [0, 1])
def test_job_continues_once_the_peers_confirm_a_silence(spare_count, start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--failure-timeout", 20, machines=3 + spare_count, coordinators=1)
    job = EndlessJob(cluster, small_dataset, 3, "--guard", "off", "--hidden", 8, "--checkpoint-interval", 20)
    cluster.wait_for_saved_step(job.job_id, 20)
    worker = job.get_workers()[1]

    cluster.pause_process(worker)
    job.wait_for_fields(state="running", recovery_count=1, workers=2 + spare_count)
    cluster.resume_process(worker)

    (coordinator,) = cluster.get_process_names("coordinator")
    assert "also towards its peers" in cluster.get_log_path(coordinator).read_text()
    job.advance_steps(10)
    job.stop_and_export(tmp_path / "run")
