"""`export`, `predict` and `compare`, and carrying a job to another cluster."""

import json

import numpy as np
import pytest
from e2e_support import RunDirectory, find_processes_using, run_halograph, train_graph
from e2e_support.proxy import run_proxy

# A high learning rate makes the best step differ from the last.
JOB = ("--steps", 40, "--hidden", 16, "--evaluation-interval", 1, "--learning-rate", 0.05, "--threads", 1)
JOB += ("--synchronous-steps", 0)


@pytest.fixture(scope="module")
def finished_job(shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 3, *JOB)
    shared_cluster.run_command("wait", job_id)
    return job_id


@pytest.fixture(scope="module")
def finished_run(shared_cluster, finished_job, tmp_path_factory):
    flags = ("--scores", "--embeddings", "--checkpoint")
    return shared_cluster.export_job(finished_job, tmp_path_factory.mktemp("run"), *flags)


def test_scores_and_embeddings_that_the_job_did_not_save_are_computed(
    shared_cluster, finished_job, finished_run, small_dataset, tmp_path
):
    saving_job = shared_cluster.submit_job(small_dataset, 3, *JOB, "--scores", "--embeddings")
    expected = shared_cluster.finish_job(saving_job, tmp_path)

    assert finished_run.read_array("embeddings").shape == (1000, 16)
    for name in ("predictions", "scores", "embeddings"):
        np.testing.assert_allclose(finished_run.read_array(name), expected.read_array(name), atol=1e-4)
    np.testing.assert_array_equal(finished_run.read_array("scores").argmax(axis=1), finished_run.read_array())
    assert not any(job["name"].startswith("export") for job in shared_cluster.get_json("/v1/jobs")["jobs"])


def test_the_best_model_comes_with_its_own_predictions_and_metrics(
    shared_cluster, finished_job, small_graph, tmp_path
):
    shared_cluster.export_job(finished_job, tmp_path, "--scores")
    run = shared_cluster.export_job(finished_job, tmp_path, "--model", "best")

    summary = run.read_summary()
    assert summary["best_step"] < summary["steps"]
    assert summary["weights_digest"] == run.read_history()[summary["best_step"] - 1]["weights_digest"]
    assert (tmp_path / "model.safetensors").read_bytes() == (tmp_path / "best_model.safetensors").read_bytes()
    is_correct = run.read_array() == small_graph.labels
    assert summary["validation_accuracy"] == pytest.approx(is_correct[small_graph.valid_index].mean())
    assert not (tmp_path / "scores.npy").exists()


def test_an_unfinished_job_gives_its_saved_weights_and_keeps_off_other_results(
    shared_cluster, finished_job, small_dataset, tmp_path
):
    run = shared_cluster.export_job(finished_job, tmp_path)
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 1_000_000, "--threads", 1)
    export = ("export", job_id, "--output", tmp_path)
    assert "--overwrite" in shared_cluster.run_command(*export, exit_status=1).stderr
    assert "no saved checkpoint" in shared_cluster.run_command(*export, "--overwrite", exit_status=1).stderr
    assert run.read_summary()["job_id"] == finished_job

    shared_cluster.wait_for_progress(job_id, lambda progress: progress["step"] > 0)
    shared_cluster.run_command("checkpoint", job_id)
    shared_cluster.run_command(*export, "--overwrite")
    shared_cluster.run_command("cancel", job_id)

    assert run.read_summary()["is_finished"] is False
    assert run.read_digest() == run.read_history()[-1]["weights_digest"]
    assert not (tmp_path / "predictions.npy").exists()


def test_a_job_that_diverges_keeps_its_last_good_checkpoint(shared_cluster, small_dataset, tmp_path):
    """The first update has a finite loss and makes the weights so large that the second overflows."""
    flags = ("--learning-rate", 1e30, "--threads", 1)
    first_job = shared_cluster.submit_job(small_dataset, 2, "--steps", 0, *flags)
    digest = shared_cluster.finish_job(first_job, tmp_path / "before").read_digest()
    shared_cluster.run_command("resume", first_job, "--steps", 20)

    assert "finite" in shared_cluster.run_command("wait", first_job, exit_status=3).stderr
    assert shared_cluster.export_job(first_job, tmp_path / "after").read_digest() == digest


@pytest.mark.parametrize("piece", ["model", "results-1"])
@pytest.mark.parametrize("source", ["worker", "coordinator"])
def test_bytes_damaged_in_transit_are_never_exported(piece, source, shared_cluster, finished_job, tmp_path):
    def damage_piece(path, body):
        if source == "coordinator" and "/urls?" in path:
            return b'{"urls": []}'
        is_damaged = f"/pieces/{piece}?" in path or f"/{piece}.step-" in path
        return body[:-1] + bytes([body[-1] ^ 1]) if is_damaged else body

    with run_proxy(shared_cluster, tmp_path, damage_piece, proxies_workers=True) as cluster_file:
        export = ("export", finished_job, "--cluster", cluster_file, "--output", tmp_path / "run")
        result = run_halograph(*export, exit_status=1)

    assert f"piece {piece} " in result.stderr
    assert list(tmp_path.glob("run/*")) == []


def test_a_damaged_replica_does_not_stop_an_export(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 2, *JOB)
    expected = cluster.finish_job(job_id, tmp_path / "before")
    for piece in cluster.get_json(f"/v1/jobs/{job_id}/checkpoint")["pieces"]:
        replica = piece["replicas"][0]
        path = cluster.directory / replica["worker"] / replica["path"]
        path.write_bytes(path.read_bytes()[:-4] + b"oops")

    run = cluster.export_job(job_id, tmp_path / "after")

    assert run.read_digest() == expected.read_digest()
    np.testing.assert_array_equal(run.read_array(), expected.read_array())


def test_a_checkpoint_or_an_archive_continues_on_another_cluster_to_the_same_weights(
    finished_run, small_dataset, tmp_path
):
    expected = train_graph(small_dataset, tmp_path / "expected", 3, *JOB, "--steps", 80)
    train_graph(small_dataset, tmp_path / "archived", 3, *JOB, "--archive-directory", tmp_path / "archive")

    for index, source in enumerate([finished_run.path, tmp_path / "archive"]):
        run = RunDirectory(tmp_path / f"resumed-{index}")
        run_halograph("train", small_dataset, "--resume-from", source, "--steps", 80, "--output", run.path)
        assert run.read_losses() == expected.read_losses()
        assert run.read_digest() == expected.read_digest()


def test_resuming_with_another_architecture_is_refused(shared_cluster, finished_run, small_dataset):
    submit = ("submit", small_dataset, "--resume-from", finished_run.path, "--hidden", 32)
    assert "hidden" in shared_cluster.run_command(*submit, exit_status=1).stderr


def test_predict_runs_a_model_over_an_unlabeled_graph(finished_run, small_graph, tmp_path):
    graph = tmp_path / "input"
    graph.mkdir()
    np.save(graph / "edge_index.npy", 999 - small_graph.edge_index)
    np.save(graph / "features.npy", small_graph.features[::-1])
    output = RunDirectory(tmp_path / "output")

    run_halograph("predict", finished_run.path, graph, "--output", output.path, "--scores")

    np.testing.assert_allclose(
        output.read_array("scores")[::-1], finished_run.read_array("scores"), atol=1e-4
    )
    assert sorted(path.name for path in output.path.iterdir()) == [
        "predictions.csv",
        "predictions.npy",
        "scores.npy",
        "summary.json",
    ]
    assert find_processes_using(output.path) == []


def test_predict_on_a_cluster_reports_the_metrics(shared_cluster, finished_run, small_dataset, tmp_path):
    shared_cluster.run_command(
        "predict", finished_run.path, small_dataset, "--workers", 2, "--output", tmp_path
    )
    assert (
        RunDirectory(tmp_path).read_summary()["test_accuracy"] == finished_run.read_summary()["test_accuracy"]
    )


def test_predict_refuses_other_features_and_the_models_own_directory(finished_run, small_graph, tmp_path):
    graph = small_graph.write_files(tmp_path / "input")
    predict = ("predict", finished_run.path, graph, "--overwrite", "--output")
    assert "training job" in run_halograph(*predict, finished_run.path, exit_status=1).stderr

    np.save(graph / "features.npy", small_graph.features[:, :5])
    message = run_halograph(*predict, tmp_path / "output", exit_status=1).stderr
    assert "model has 8 features" in message
    assert "dataset has 5 features" in message


def test_predict_refuses_feature_columns_in_another_order(tmp_path):
    graph = tmp_path / "graph"
    graph.mkdir()
    (graph / "edges.csv").write_text("src,dst\n" + "".join(f"{i},{(i + 1) % 20}\n" for i in range(20)))

    def write_nodes(header, row_format):
        rows = [row_format.format(i, i / 20, -i, i % 2) for i in range(20)]
        (graph / "nodes.csv").write_text("\n".join([header, *rows]))

    write_nodes("id,age,income,label", "{0},{1},{2},{3}")
    run_halograph("train", graph, "--workers", 1, "--steps", 2, "--scores", "--output", tmp_path / "run")
    predict = ("predict", tmp_path / "run", graph, "--scores", "--overwrite", "--output", tmp_path / "output")

    write_nodes("id,Income,Age,label", "{0},{2},{1},{3}")
    assert "in another order" in run_halograph(*predict, exit_status=1).stderr
    assert "warning" not in run_halograph(*predict, "--feature-columns", "age,income").stderr
    scores = [RunDirectory(tmp_path / name).read_array("scores") for name in ("output", "run")]
    np.testing.assert_allclose(*scores, atol=1e-5)

    write_nodes("id,years,salary,label", "{0},{1},{2},{3}")
    assert "have other names" in run_halograph(*predict, exit_status=1).stderr
    run_halograph(*predict, "--allow-mismatch")
    np.testing.assert_allclose(RunDirectory(tmp_path / "output").read_array("scores"), scores[1], atol=1e-5)


def test_predict_scores_a_graph_that_lacks_a_class_of_the_model(tmp_path):
    def write_graph(name, class_names):
        (tmp_path / name).mkdir()
        (tmp_path / name / "edges.csv").write_text("src,dst\n" + "".join(f"{i},{i}\n" for i in range(30)))
        labels = [class_names[i % len(class_names)] for i in range(30)]
        rows = [f"{i},{'abc'.index(label) - 1},{label}\n" for i, label in enumerate(labels)]
        (tmp_path / name / "nodes.csv").write_text("id,f,label\n" + "".join(rows))
        return tmp_path / name

    run_halograph(
        "train",
        write_graph("all", "abc"),
        "--allow-label-copies",
        "--workers",
        1,
        "--steps",
        50,
        "--output",
        tmp_path / "run",
    )
    run_halograph("predict", tmp_path / "run", write_graph("some", "bc"), "--output", tmp_path / "output")
    assert json.loads((tmp_path / "output/summary.json").read_text())["validation_accuracy"] == 1


def test_predict_imports_a_graph_with_the_reverse_edges_and_the_feature_count_of_training(tmp_path):
    graph = tmp_path / "graph"
    graph.mkdir()
    (graph / "edges.csv").write_text("src,dst\n" + "".join(f"{i},{(i + 1) % 20}\n" for i in range(20)))
    (graph / "labels.csv").write_text("id,label\n" + "".join(f"{i},{i % 2}\n" for i in range(20)))
    features = "id,feature_id,value\n" + "".join(f"{i},{i % 5},{i + 1}\n" for i in range(20))
    (graph / "features.csv").write_text(features + "0,9,0\n")
    flags = ("--workers", 1, "--steps", 2, "--scores", "--undirected")
    run_halograph("train", graph, *flags, "--output", tmp_path / "run")

    (graph / "features.csv").write_text(features)
    result = run_halograph("predict", tmp_path / "run", graph, "--scores", "--output", tmp_path / "output")
    assert "--undirected is implied" in result.stderr
    scores = [RunDirectory(tmp_path / name).read_array("scores") for name in ("output", "run")]
    np.testing.assert_allclose(*scores, atol=1e-5)

    (graph / "features.csv").write_text(features + "0,9,0\n")
    run_halograph("prepare", graph, "--output", tmp_path / "dataset")
    predict = ("predict", tmp_path / "run", tmp_path / "dataset", "--output", tmp_path / "other")
    assert "symmetric graph, but this one is not" in run_halograph(*predict, exit_status=1).stderr
    run_halograph(*predict, "--allow-mismatch")
    assert RunDirectory(tmp_path / "other").read_array("predictions").shape == (20,)


def test_compare_reports_what_its_runs_measured(small_dataset, tmp_path):
    flags = (
        "--workers",
        2,
        "--steps",
        40,
        "--synchronous-steps",
        0,
        "--learning-rate",
        0.001,
        "--threads",
        1,
    )
    result = run_halograph("compare", small_dataset, *flags, "--seeds", 2, "--json", "--output", tmp_path)

    report = json.loads(result.stdout)
    jobs, references = (
        [RunDirectory(tmp_path / f"{variant}-seed-{seed}").read_summary() for seed in (0, 1)]
        for variant in ("job", "synchronous")
    )
    assert [summary["fresh_step_count"] for summary in jobs + references] == [0, 0, 40, 40]
    assert [summary["config"]["seed"] for summary in references] == [0, 1]
    gaps = [
        b["validation_accuracy"] - a["validation_accuracy"] for a, b in zip(jobs, references, strict=True)
    ]
    for key in ("gap", "guarded_gap"):
        assert (report[key], report[f"worst_{key}"]) == pytest.approx((np.mean(gaps), max(gaps)))
    reference_bytes, job_bytes = (
        sum(summary["bytes_sent"]["boundary"] for summary in summaries) for summaries in (references, jobs)
    )
    assert report["boundary_bytes_reduction"] == pytest.approx(reference_bytes / job_bytes)
    assert "than that of synchronous training" in run_halograph("compare", small_dataset, *flags).stdout
