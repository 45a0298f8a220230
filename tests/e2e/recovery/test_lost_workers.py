"""When a job continues without a lost worker, and from which step."""

import pytest
from e2e_support import EndlessJob, RunDirectory, run_halograph

ENDLESS_FLAGS = ["--steps", 1_000_000, "--checkpoint-interval", 1_000_000]
MODEL_FLAGS = ["--hidden", 16, "--guard", "off", "--threads", 1]


@pytest.mark.parametrize(("staleness", "spare_count"), [(0, 1), (8, 0)], ids=["no-caches", "new-map"])
def test_survivors_save_and_archive_their_step(
    start_cluster, small_dataset, tmp_path, staleness, spare_count
):
    cluster = start_cluster("--failure-timeout", 3, machines=4 + spare_count)
    flags = [*MODEL_FLAGS, "--staleness", staleness]
    archive_flags = ["--archive-directory", tmp_path / "archive", "--keep-checkpoints", 100]
    job_id = cluster.submit_job(small_dataset, 4, *flags, *ENDLESS_FLAGS, *archive_flags)
    before = cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 30)
    cluster.kill_process(before["partitions"][0]["worker"])
    cluster.wait_for_progress(
        job_id, lambda progress: progress["generation"] > 1 and progress["state"] == "running"
    )
    cluster.run_command("cancel", job_id)
    cluster.export_job(job_id, tmp_path / "run")
    history = RunDirectory(tmp_path / "run").read_history()
    survivor_step = sum(record["generation"] == 1 for record in history)
    assert survivor_step >= before["step"]
    assert history[survivor_step]["max_staleness"] == 0
    assert RunDirectory(tmp_path / "run").read_summary()["digest_comparable"] == (staleness == 0)

    (checkpoint,) = (tmp_path / "archive" / job_id).glob(f"step-{survivor_step:010}-*")
    assert {path.name.split(".")[0] for path in checkpoint.iterdir()} == {"manifest", "model"}
    flags += ["--workers", 3 + spare_count, "--steps", len(history), "--resume-from", checkpoint]
    run_halograph("train", small_dataset, "--output", tmp_path / "resumed", *flags)
    assert RunDirectory(tmp_path / "resumed").read_digest() == history[-1]["weights_digest"]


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
