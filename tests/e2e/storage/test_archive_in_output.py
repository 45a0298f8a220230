"""RUN_DIR/checkpoint may be a result, an archive or the user's directory. Only a result is replaced."""

import json

from e2e_support import run_halograph, train_graph


def test_train_refuses_an_archive_in_an_earlier_exported_checkpoint(small_dataset, tmp_path):
    train_graph(small_dataset, tmp_path, 1, "--steps", 3, "--checkpoint")
    flags = ("--steps", 3, "--overwrite", "--archive-directory", tmp_path / "checkpoint")

    result = run_halograph(
        "train", small_dataset, "--workers", 1, "--output", tmp_path, *flags, exit_status=1
    )

    assert "would replace --archive-directory" in result.stderr


def test_export_keeps_the_archive_of_its_job(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(
        small_dataset, 2, "--steps", 3, "--archive-directory", tmp_path / "checkpoint"
    )
    shared_cluster.run_command("wait", job_id)

    shared_cluster.run_command(
        "export", job_id, "--output", tmp_path, "--checkpoint", "--overwrite", exit_status=1
    )

    assert list(tmp_path.glob("checkpoint/*/step-*"))


def test_export_keeps_an_archive_in_an_earlier_exported_checkpoint(shared_cluster, small_dataset, tmp_path):
    shared_cluster.finish_job(
        shared_cluster.submit_job(small_dataset, 2, "--steps", 3), tmp_path, "--checkpoint"
    )
    job_id = shared_cluster.submit_job(
        small_dataset, 2, "--steps", 3, "--archive-directory", tmp_path / "checkpoint"
    )
    shared_cluster.run_command("wait", job_id)

    shared_cluster.run_command("export", job_id, "--output", tmp_path, "--overwrite", exit_status=1)

    assert list(tmp_path.glob("checkpoint/*/step-*"))


JOB = ("--steps", 3, "--hidden", 8)


def test_the_archive_directory_may_be_named_checkpoint(small_dataset, tmp_path):
    flags = (*JOB, "--archive-directory", tmp_path / "checkpoint")
    result = run_halograph(
        "train", small_dataset, "--workers", 1, "--output", tmp_path, *flags, "--checkpoint", exit_status=1
    )
    assert "would replace --archive-directory" in result.stderr

    run = train_graph(small_dataset, tmp_path, 1, *flags)
    assert "checkpoint" not in run.read_summary()["files"]
    assert list(tmp_path.glob("checkpoint/*/step-*"))


def test_overwrite_keeps_another_checkpoint_directory_beside_a_summary_without_files(small_dataset, tmp_path):
    summary = train_graph(small_dataset, tmp_path, 1, *JOB).read_summary()
    summary.pop("files", None)
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    path = tmp_path / "checkpoint/epoch-1.pt"
    path.parent.mkdir()
    path.write_text("of the user")

    train_graph(small_dataset, tmp_path, 1, *JOB, "--overwrite")
    assert path.read_text() == "of the user"
