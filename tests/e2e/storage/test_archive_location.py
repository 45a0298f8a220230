"""A job archives in the directory that its submission or resumption named, or reports archive_error."""

import pytest
from e2e_support import EndlessJob
from e2e_support.disks import hide_directory, run_in_mount_namespace, unshare_mounts


@pytest.fixture
def cluster(start_cluster):
    """Each worker has its own mounts."""
    cluster = start_cluster("--failure-timeout", 3, machines=2, coordinators=1)
    unshare_mounts(cluster, cluster.get_process_names("worker"))
    return cluster


def list_archived_steps(archive):
    return sorted(int(path.name.split("-")[1]) for path in archive.glob("job-*/step-*"))


@pytest.mark.private_namespaces
def test_a_job_whose_only_worker_lacks_the_mount_reports_it(cluster, small_dataset, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    for name in cluster.get_process_names("worker"):
        hide_directory(cluster, name, archive, "rw")

    job_id = cluster.submit_job(small_dataset, 1, "--steps", 5, "--archive-directory", archive)
    summary = cluster.finish_job(job_id, tmp_path / "run").read_summary()

    assert list_archived_steps(archive) == []
    assert "mount the shared file system" in summary["archive_error"]


@pytest.mark.private_namespaces
def test_a_mount_that_is_lost_during_a_job_is_reported_until_it_returns(cluster, small_dataset, tmp_path):
    archive = tmp_path / "archive"
    job = EndlessJob(
        cluster, small_dataset, 1, "--checkpoint-interval", 1_000_000, "--archive-directory", archive
    )
    assert job.save_checkpoint()["archive_error"] == ""
    (worker,) = job.get_workers()

    hide_directory(cluster, worker, archive, "rw")
    progress = job.save_checkpoint()
    assert f"worker {worker}" in progress["archive_error"]
    run_in_mount_namespace(cluster, worker, "test", "!", "-e", archive / job.job_id)

    run_in_mount_namespace(cluster, worker, "umount", "--lazy", archive)
    job.wait_for_fields(archive_error="")
    assert list_archived_steps(archive)[-1] >= progress["saved_step"]


def test_a_resumption_changes_the_archive(shared_cluster, small_dataset, tmp_path):
    flags = ("--checkpoint-interval", 1_000_000, "--archive-directory", tmp_path / "first")
    job = EndlessJob(shared_cluster, small_dataset, 2, *flags)
    job.advance_steps(1)
    shared_cluster.run_command("cancel", job.job_id)
    (tmp_path / "first").rename(tmp_path / "moved")

    for directory, lacks_saved_step in [("moved", False), ("empty", True), ("", False)]:
        shared_cluster.run_command("resume", job.job_id, "--archive-directory", directory, cwd=tmp_path)
        assert bool(job.advance_steps(1)["archive_error"]) == lacks_saved_step
        shared_cluster.run_command("cancel", job.job_id)
        progress = shared_cluster.get_progress(job.job_id)
        assert progress["archive_error"] == ""
        holders = [
            path.name for path in tmp_path.iterdir() if progress["saved_step"] in list_archived_steps(path)
        ]
        assert holders == ([directory] if directory else [])
