"""The step history and the archive of a job that outlasts many checkpoints."""

import shutil
import tempfile
from pathlib import Path

import pytest
from e2e_support import EndlessJob, make_community_graph, prepare_graph, wait_until
from e2e_support.store_faults import get_directory, kill_processes, restart_processes

# WorkerOptions::history_piece_record_count
PIECE_RECORD_COUNT = 8192
JOB_FLAGS = ["--hidden", 4, "--layers", 2, "--guard", "off", "--rebalance", "off"]


@pytest.fixture(scope="module")
def tiny_dataset(tmp_path_factory):
    return prepare_graph(make_community_graph(node_count=200), tmp_path_factory.mktemp("tiny"))


def get_checkpoint(job):
    return job.cluster.get_json(f"/v1/jobs/{job.job_id}/checkpoint")


def wait_for_history_piece(job):
    for step in range(1000, PIECE_RECORD_COUNT + 2000, 1000):
        job.cluster.wait_for_saved_step(job.job_id, step)
    return get_checkpoint(job)["history_pieces"][0]


def list_piece_files(cluster, piece):
    paths = (
        Path(process["directory"]) / piece["replicas"][0]["path"] for process in cluster.processes.values()
    )
    return [path for path in paths if path.exists()]


def test_a_checkpoint_does_not_grow_and_the_history_stays_complete(start_cluster, tiny_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    flags = [*JOB_FLAGS, "--checkpoint-interval", 500, "--archive-directory", tmp_path / "archive"]
    job = EndlessJob(cluster, tiny_dataset, 2, *flags)
    piece = wait_for_history_piece(job)
    model = next(piece for piece in get_checkpoint(job)["pieces"] if piece["name"] == "model")
    assert model["byte_count"] < piece["byte_count"] * 1.1

    # Both of the piece's first holders lose their directories, one after the other.
    for name in job.get_workers():
        cluster.kill_process(name)
        shutil.rmtree(cluster.processes[name]["directory"])
        cluster.restart_process(name)
        job.save_checkpoint()
        wait_until(lambda: len(list_piece_files(cluster, piece)) >= 2, "the history piece to be copied")
    points = cluster.get_json(f"/v1/jobs/{job.job_id}/history")["history"]
    assert points[0]["step"] == 1
    run = job.stop_and_export(tmp_path / "run")
    history = run.read_history()
    assert run.read_summary()["fresh_step_count"] == sum(step["exchange_mode"] == "fresh" for step in history)

    other_cluster = start_cluster()
    flags = ["--resume-from", tmp_path / "archive", "--steps", len(history) + 3000]
    resumed_run = other_cluster.finish_job(
        other_cluster.submit_job(tiny_dataset, 2, *flags), tmp_path / "next"
    )
    resumed_history = resumed_run.read_history()
    assert [step["step"] for step in resumed_history] == list(range(1, len(history) + 3001))
    assert resumed_history[: len(history)] == history


def test_the_loss_of_a_history_piece_stops_neither_the_job_nor_its_export(
    start_cluster, tiny_dataset, tmp_path
):
    cluster = start_cluster()
    job = EndlessJob(cluster, tiny_dataset, 2, *JOB_FLAGS, "--checkpoint-interval", 500)
    piece = wait_for_history_piece(job)
    for path in list_piece_files(cluster, piece):
        path.unlink()
    wait_until(lambda: not get_checkpoint(job)["history_pieces"][0]["replicas"], "the loss to be noticed")
    job.save_checkpoint()
    cluster.run_command("cancel", job.job_id)
    failure = cluster.run_command("export", job.job_id, "--output", tmp_path / "run", exit_status=1)
    assert "is lost" in failure.stderr
    assert "--recent-history" in failure.stderr
    run = cluster.export_job(job.job_id, tmp_path / "run", "--recent-history")
    assert run.read_history()[-1]["step"] == run.read_summary()["steps"]


def test_a_repeated_export_keeps_the_last_copy_of_the_history(start_cluster, tiny_dataset, tmp_path):
    cluster = start_cluster()
    job = EndlessJob(cluster, tiny_dataset, 2, *JOB_FLAGS, "--checkpoint-interval", 500)
    piece = wait_for_history_piece(job)
    cluster.export_job(job.job_id, tmp_path / "backup", "--checkpoint", "--recent-history")
    cluster.export_job(job.job_id, tmp_path / "results")
    job.save_checkpoint()
    cluster.run_command("cancel", job.job_id)
    for path in list_piece_files(cluster, piece):
        path.unlink()

    for name, *flags in [
        ("backup", "--checkpoint"),
        ("backup", "--checkpoint", "--recent-history"),
        ("results", "--recent-history"),
    ]:
        run = cluster.export_job(job.job_id, tmp_path / name, *flags)
        steps = [record["step"] for record in run.read_history()]
        assert steps == list(range(1, run.read_summary()["steps"] + 1))
        assert list(tmp_path.glob("backup/checkpoint/history-1.*"))


def test_the_job_and_a_restore_report_an_archive_without_a_history_piece(
    start_cluster, tiny_dataset, tmp_path
):
    cluster = start_cluster()
    archive = tmp_path / "archive"
    flags = [*JOB_FLAGS, "--checkpoint-interval", 500, "--archive-directory", archive]
    job = EndlessJob(cluster, tiny_dataset, 2, *flags)
    piece = wait_for_history_piece(job)
    cluster.run_command("cancel", job.job_id)
    cluster.wait_for_progress(job.job_id, lambda progress: progress["state"] == "cancelled")
    complete_archive = (archive / job.job_id).rename(tmp_path / "complete")
    for path in list_piece_files(cluster, piece):
        path.unlink()

    cluster.run_command("resume", job.job_id)
    message = "is archived without piece history-1"
    cluster.wait_for_progress(job.job_id, lambda progress: message in progress["archive_error"], 40)
    cluster.run_command("cancel", job.job_id)
    progress = cluster.wait_for_progress(job.job_id, lambda progress: progress["state"] == "cancelled")
    assert message in progress["archive_error"]

    # A restored job would otherwise add its own subdirectory to `archive`.
    submit = ("submit", tiny_dataset, "--archive-directory", "", "--resume-from")
    assert "lacks the history" not in cluster.run_command(*submit, complete_archive).stderr
    assert f"lacks the history of {piece['step'] - 1} steps" in cluster.run_command(*submit, archive).stderr

    for entry in archive.glob(f"{job.job_id}/step-*"):
        shutil.copy(next(complete_archive.glob("step-*/history-1.*")), entry)
    assert "lacks the history" not in cluster.run_command(*submit, archive / job.job_id).stderr


def test_the_history_has_no_gap_after_the_holder_of_a_piece_returns(start_cluster, tiny_dataset):
    cluster = start_cluster()
    job = EndlessJob(cluster, tiny_dataset, 2, *JOB_FLAGS, "--checkpoint-interval", 500)
    piece = wait_for_history_piece(job)
    cluster.run_command("cancel", job.job_id)
    # The restart discards the points that the leader has from heartbeats.
    kill_processes(cluster, cluster.processes)
    (get_directory(cluster, "worker-0") / piece["replicas"][0]["path"]).unlink()
    restart_processes(cluster, cluster.processes.keys() - {"worker-1"})
    cluster.run_command("remove-machine", "machine-1")

    def get_first_step():
        points = cluster.get_json(f"/v1/jobs/{job.job_id}/history")["history"]
        return points and points[0]["step"]

    assert wait_until(get_first_step, "the latest steps") > 1
    cluster.restart_process("worker-1")
    wait_until(lambda: get_first_step() == 1, "the first steps", 20)


def replace_with_file(directory):
    """Unlike a change of permissions, this also stops root from writing below `directory`."""
    # A worker may still be deleting a replaced entry in it.
    directory.rename(tempfile.mkdtemp(dir=directory.parent))
    directory.touch()


def test_a_failed_archive_is_reported_and_retried(start_cluster, tiny_dataset, tmp_path):
    cluster = start_cluster("--failure-timeout", 3)
    job = EndlessJob(cluster, tiny_dataset, 2, *JOB_FLAGS, "--archive-directory", tmp_path)
    assert job.save_checkpoint()["archive_error"] == ""
    path = tmp_path / job.job_id
    replace_with_file(path)
    progress = job.save_checkpoint()
    assert f"archive step {progress['saved_step']}" in progress["archive_error"]
    assert str(path) in cluster.run_command("status", job.job_id).stdout

    path.unlink()
    assert job.wait_for_fields(archive_error="")["saved_step"] == progress["saved_step"]
    assert [int(entry.name.split("-")[1]) for entry in path.iterdir()] == [progress["saved_step"]]

    cluster.run_command("cancel", job.job_id)
    replace_with_file(path)
    cluster.run_command("resume", job.job_id, "--steps", cluster.get_progress(job.job_id)["step"] + 10)
    assert "not archived" in cluster.run_command("wait", job.job_id).stderr
    assert str(path) in cluster.export_job(job.job_id, tmp_path / "run").read_summary()["archive_error"]
