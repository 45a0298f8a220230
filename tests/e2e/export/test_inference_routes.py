"""The same weights and input give the same results by every route."""

import dataclasses

import numpy as np
import pytest
from e2e_support import RunDirectory, prepare_graph, run_halograph, train_graph
from e2e_support.job_kinds import JOB_KINDS, make_task_graph, prepare_job_input
from e2e_support.tables import NODE_COUNT, write_tables

pytestmark = pytest.mark.usefixtures("python_package_environment")


def read_metrics(run):
    prefixes = ("train_", "validation_", "test_", "constant_")
    summary = run.read_summary()
    return {key: value for key, value in summary.items() if key.startswith(prefixes) and value is not None}


# A forecasting job has no scores or embeddings. tests/e2e/forecasting compares its routes.
@pytest.mark.parametrize("kind", [kind for kind, (task, *_) in JOB_KINDS.items() if task != "series"])
def test_export_and_predict_give_equal_files_and_metrics(kind, shared_cluster, tmp_path):
    job = prepare_job_input(kind, tmp_path)
    job_id = shared_cluster.submit_job(job.dataset, 2, *job.start_flags, *job.job_flags, "--steps=20")
    saved = shared_cluster.finish_job(job_id, tmp_path / "saved")
    runs = [
        shared_cluster.export_job(job_id, tmp_path / name, f"--{name}") for name in ("scores", "embeddings")
    ]
    flags = ("--workers=2", "--scores", "--embeddings", "--output=predicted")
    run_halograph("predict", saved.path, job.dataset, *flags, "--cluster", shared_cluster.cluster_file)
    predicted = RunDirectory(tmp_path / "predicted")

    for run in [*runs, predicted]:
        # The number of threads, which follows the host, orders the fp64 sums of the metrics.
        assert read_metrics(run) == pytest.approx(read_metrics(saved), rel=1e-12, abs=0)
    for run in [saved, *runs]:
        names = set(run.read_summary()["files"])
        assert names >= set(saved.read_summary()["files"])
        names &= set(predicted.read_summary()["files"]) - {"summary.json"}
        if JOB_KINDS[kind][0] == "links" and "scores.npy" not in names:
            names.remove("predictions.csv")  # It lacks the column of the scores.
        assert "predictions.npy" in names
        for name in names:
            assert (run.path / name).read_bytes() == (predicted.path / name).read_bytes(), name


def test_the_best_model_has_the_outputs_of_its_job(shared_cluster, tmp_path):
    graph = make_task_graph("scaled classes")
    graph.labels[graph.valid_index] = (graph.labels[graph.valid_index] + 1) % 4  # Training lowers the metric.
    flags = ("--steps=20", "--evaluation-interval=1", "--scores", "--embeddings")
    job_id = shared_cluster.submit_job(prepare_graph(graph, tmp_path), 2, "--threads=1", *flags)
    best = shared_cluster.finish_job(job_id, tmp_path / "best", "--model=best")
    assert best.read_digest() != shared_cluster.export_job(job_id, tmp_path / "final").read_digest()
    assert {"scores.npy", "embeddings.npy"} <= set(best.read_summary()["files"])


@pytest.mark.parametrize("metric", ["mrr", "hits_at_10"])
def test_a_link_model_at_chance_level_is_reported_with_a_ranking_metric(metric, tmp_path):
    graph = make_task_graph("links")
    graph.features[:] = 0
    graph.edge_weight = None
    dataset = prepare_graph(graph, tmp_path, "--task=link-prediction")
    # With one layer, no edge brings anything but zeros, so all scores are equal.
    flags = ("--workers=1", "--steps=1", "--layers=1", "--metric", metric, "--output=run")
    assert "no better than a constant" in run_halograph("train", dataset, *flags).stderr


@pytest.mark.parametrize("task", ["multiclass", "regression"])
def test_only_a_link_model_has_a_score_column(task, tmp_path):
    links = prepare_graph(make_task_graph("links"), tmp_path / "links", "--task=link-prediction")
    graph = make_task_graph("flows")
    graph.labels, graph.edge_features = np.arange(len(graph.labels)) % 3, None
    train_graph(prepare_graph(graph, tmp_path / "other", "--task", task), tmp_path / "run", 1, "--steps=1")

    run_halograph("predict", "run", links, "--scores", "--output=predicted")

    assert (tmp_path / "predicted/predictions.csv").read_text().split()[0] == "source,destination,prediction"


@pytest.mark.parametrize(
    ("classes", "name"), [(["busy", "calm"], "calm"), (["busy", "calm"], "Calm"), ([0, 1], "calm")]
)
def test_labels_of_a_single_class_are_scored_as_that_class_or_not_at_all(classes, name, tmp_path):
    labels = np.random.default_rng(0).choice(classes, NODE_COUNT)
    train_graph(write_tables(tmp_path / "graph", label=labels), tmp_path / "run", 1, "--steps=1")
    splits = np.resize(["train", "validation", "test"], NODE_COUNT)
    later_graph = write_tables(tmp_path / "later", label=[name] * NODE_COUNT, split=splits)

    result = run_halograph("predict", "run", later_graph, "--output=predicted")

    predicted = RunDirectory(tmp_path / "predicted")
    if name in classes:
        expected = predicted.read_array()[splits == "test"].mean()
        assert predicted.read_summary()["test_accuracy"] == pytest.approx(expected)
    else:
        assert "test_accuracy" not in predicted.read_summary()
        assert f'every label is "{name}"' in result.stderr


def test_a_dataset_of_a_single_class_is_not_taken_for_the_first_class(tmp_path):
    labels = np.resize(["busy", "calm"], NODE_COUNT)
    train_graph(write_tables(tmp_path / "graph", label=labels), tmp_path / "run", 1, "--steps=1")
    run_halograph("prepare", write_tables(tmp_path / "later", label=["calm"] * NODE_COUNT), "--output=calm")

    assert "no metrics are reported" in run_halograph("predict", "run", "calm", "--output=predicted").stderr
    flags = ("--workers=1", "--steps=1", "--initial-weights=run/model.safetensors", "--output=tuned")
    assert "--new-output-layer" in run_halograph("train", "calm", *flags, exit_status=1).stderr


def test_a_graph_without_the_last_class_has_the_classes_of_the_model(small_graph, tmp_path):
    run = train_graph(small_graph.write_files(tmp_path / "graph"), tmp_path / "run", 1, "--steps=10")
    labels = np.minimum(small_graph.labels, 2)
    dataset = prepare_graph(dataclasses.replace(small_graph, labels=labels), tmp_path)
    expected = np.mean((run.read_array() == labels)[small_graph.test_index])

    for graph in (dataset, tmp_path / "input"):
        run_halograph("predict", run.path, graph, "--output=predicted", "--overwrite")
        assert RunDirectory(tmp_path / "predicted").read_summary()["test_accuracy"] == pytest.approx(expected)

    flags = ("--initial-weights", run.path / "model.safetensors", "--checkpoint", "--scores")
    tuned = train_graph(tmp_path / "input", tmp_path / "tuned", 2, *flags, "--steps=30")
    assert tuned.read_array("scores").shape[1] == 4
    assert tuned.read_summary()["test_accuracy"] > expected
    train_graph(tmp_path / "input", tmp_path / "extended", 2, "--resume-from", tuned.path, "--steps=31")
    run_halograph("predict", tuned.path, tmp_path / "graph", "--output=predicted", "--overwrite")
    assert "test_accuracy" in RunDirectory(tmp_path / "predicted").read_summary()


def test_predict_says_why_other_labels_give_no_metrics(small_graph, small_dataset, tmp_path):
    graph = dataclasses.replace(small_graph, labels=small_graph.labels % 2).write_files(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    result = run_halograph("predict", run.path, small_dataset, "--output=predicted")
    assert "labels are multiclass:4, but the model's are multiclass:2" in result.stderr
