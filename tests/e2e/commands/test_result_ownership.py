"""A command replaces or trusts only the files that it knows to be its job's."""

import json
import shutil

import halograph
import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.proxy import run_proxy
from e2e_support.tables import FEATURES, write_tables

JOB = ("--steps", 3, "--hidden", 8, "--threads", 1)


@pytest.fixture(scope="module")
def job_ids(shared_cluster, small_dataset):
    ids = [shared_cluster.submit_job(small_dataset, 2, *JOB, "--seed", seed) for seed in (1, 2)]
    for job_id in ids:
        shared_cluster.run_command("wait", job_id)
    return ids


@pytest.mark.parametrize("name", ["best_model.safetensors", "model.json", "history.jsonl"])
def test_a_file_of_the_user_is_replaced_only_with_overwrite(
    name, shared_cluster, job_ids, small_dataset, tmp_path
):
    (tmp_path / name).write_text("of the user")
    export = ("export", job_ids[0], "--cluster", shared_cluster.cluster_file)
    for command in (export, ("train", small_dataset, "--workers", 1, *JOB)):
        assert name in run_halograph(*command, "--output", tmp_path, exit_status=1).stderr
    assert (tmp_path / name).read_text() == "of the user"

    run_halograph(*export, "--output", tmp_path, "--overwrite")
    assert name in RunDirectory(tmp_path).read_summary()["files"]


def test_files_that_the_user_added_to_a_result_are_never_removed(shared_cluster, job_ids, tmp_path):
    shared_cluster.export_job(job_ids[0], tmp_path)
    shared_cluster.export_job(job_ids[0], tmp_path / "best", "--model", "best")
    paths = [tmp_path / "embeddings.npy", tmp_path / "best/plot.png"]
    for path in paths:
        path.write_text("of the user")

    shared_cluster.run_command("export", job_ids[0], "--output", tmp_path, "--embeddings", exit_status=1)
    result = shared_cluster.run_command("export", job_ids[1], "--output", tmp_path, "--overwrite")

    assert "embeddings.npy is kept" in result.stderr
    assert [path.read_text() for path in paths] == ["of the user"] * 2


def test_python_reads_only_the_files_that_the_summary_lists(shared_cluster, job_ids, tmp_path):
    summary = shared_cluster.export_job(job_ids[0], tmp_path).read_summary()
    results = halograph.Results(tmp_path)
    expected = results.read_predictions_by_id()
    for name in ("node_ids.txt", "label_names.txt"):
        (tmp_path / name).write_text("".join(f"foreign-{row}\n" for row in range(len(expected))))
    np.save(tmp_path / "scores.npy", np.zeros(3))
    shared_cluster.export_job(job_ids[0], tmp_path, "--overwrite")

    assert results.read_predictions_by_id() == expected
    for read_file in (results.read_scores, results.read_label_names):
        with pytest.raises(halograph.InputError, match="not among the files"):
            read_file()

    del summary["files"]
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    assert len(results.read_scores()) == 3


def test_a_summary_without_a_list_of_files_stands_for_all_result_files(shared_cluster, job_ids, tmp_path):
    summary = shared_cluster.export_job(job_ids[0], tmp_path, "--scores", "--checkpoint").read_summary()
    del summary["files"]
    (tmp_path / "summary.json").write_text(json.dumps(summary))

    run = shared_cluster.export_job(job_ids[1], tmp_path, "--overwrite")

    assert sorted(path.name for path in tmp_path.iterdir()) == run.read_summary()["files"]
    assert not {"scores.npy", "checkpoint"} & set(run.read_summary()["files"])


def test_an_export_keeps_the_results_of_one_that_overtook_it(shared_cluster, job_ids, tmp_path):
    run = RunDirectory(tmp_path / "run")

    def export_other_job(_path, body):
        if not run.path.exists():
            shared_cluster.export_job(job_ids[1], run.path)
        return body

    with run_proxy(shared_cluster, tmp_path, export_other_job) as cluster_file:
        run_halograph("export", job_ids[0], "--cluster", cluster_file, "--output", run.path, exit_status=1)

    assert run.read_summary()["job_id"] == job_ids[1]


def test_train_and_predict_keep_their_input_also_with_overwrite(small_graph, tmp_path):
    tables = write_tables(tmp_path / "tables", speed=None, flow=None)
    np.save(tables / "embeddings.npy", FEATURES)
    arrays = small_graph.write_files(tmp_path / "arrays")
    (arrays / "label_names.txt").write_text("a\nb\nc\nd\n")
    run = train_graph(arrays, tmp_path / "run", 1, *JOB)
    weights = shutil.copy(run.path / "model.safetensors", tmp_path)
    train = ("train", "--workers", 1, *JOB)

    for command in [
        (*train, tables, "--features", tables / "embeddings.npy", "--output", tables),
        (*train, arrays, "--initial-weights", weights, "--output", tmp_path),
        ("predict", run.path, arrays, "--output", arrays),
    ]:
        assert "is an input" in run_halograph(*command, "--overwrite", exit_status=1).stderr
    train_graph(arrays, run.path, 1, *JOB, "--initial-weights", run.path / "model.safetensors", "--overwrite")


def test_train_keeps_the_state_from_which_it_starts(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "run", 1, *JOB, "--checkpoint", "--export-best")
    (tmp_path / "link").symlink_to(run.path / "checkpoint")
    job_id = run.read_summary()["job_id"]

    for flags in [
        ("--resume-from", run.path),
        ("--resume-from", run.path / "checkpoint", "--checkpoint"),
        ("--resume-from", tmp_path / "link"),
        ("--replay", run.path),
        ("--initial-weights", run.path / "best/model.safetensors"),
        ("--initial-weights", run.path / "best_model.safetensors"),
    ]:
        train = ("train", small_dataset, "--workers", 1, *JOB, "--output", run.path, "--overwrite")
        assert "is an input" in run_halograph(*train, *flags, exit_status=1).stderr
    assert run.read_summary()["job_id"] == job_id


def test_a_checkpoint_that_is_older_than_the_results_must_be_named(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(small_dataset, 2, *JOB)
    shared_cluster.finish_job(job_id, tmp_path, "--checkpoint")
    shared_cluster.run_command("resume", job_id, "--steps", 6)
    shared_cluster.finish_job(job_id, tmp_path)

    result = shared_cluster.run_command("submit", small_dataset, "--resume-from", tmp_path, exit_status=1)

    assert "the checkpoint of step 3" in result.stderr
    continued_id = shared_cluster.submit_job(small_dataset, 2, "--resume-from", tmp_path / "checkpoint")
    shared_cluster.run_command("wait", continued_id)


@pytest.mark.parametrize("has_recorded_job_id", [True, False])
def test_a_finished_train_reports_only_its_own_results(
    has_recorded_job_id, shared_cluster, job_ids, small_dataset, tmp_path
):
    train = ("train", small_dataset, "--workers", 2, *JOB, "--output", tmp_path)
    run_halograph(*train)
    if not has_recorded_job_id:  # As in release 0.2.0.
        (tmp_path / ".halograph/finished").write_text("")
    assert "already finished" in run_halograph(*train).stderr

    shared_cluster.export_job(job_ids[0], tmp_path, "--overwrite")

    assert "not a result of this job" in run_halograph(*train, exit_status=1).stderr
