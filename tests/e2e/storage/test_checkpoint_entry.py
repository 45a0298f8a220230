"""RUN_DIR/checkpoint may be a result, an archive or the user's own directory."""

import json

from e2e_support import run_halograph, train_graph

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
