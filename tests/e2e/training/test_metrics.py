"""Reported metrics against scikit-learn's, and the memory that they need."""

import numpy as np
import pytest
from e2e_support import RunDirectory, make_community_graph, prepare_graph, run_halograph, train_graph

softmax = pytest.importorskip("scipy.special").softmax
roc_auc_score = pytest.importorskip("sklearn.metrics").roc_auc_score

NODE_COUNT = 4000


@pytest.mark.parametrize(
    ("task", "output_count", "metric"),
    [("multiclass", 2, "accuracy"), ("multiclass", 4, "roc_auc"), ("multilabel", 128, "roc_auc")],
)
def test_roc_auc_of_a_barely_trained_model_is_exact(tmp_path, task, output_count, metric):
    graph = make_community_graph(NODE_COUNT, output_count)
    graph.features *= 0.001
    labels = np.eye(output_count, dtype=np.uint8)[graph.labels]
    if task == "multilabel":
        graph.labels = labels
    dataset = prepare_graph(graph, tmp_path, "--task", task)
    flags = ("--metric", metric, "--standardize", "off", "--staleness", 0, "--evaluation-interval", 3)

    run = train_graph(dataset, tmp_path / "run", 3, *flags, "--steps", 3, "--scores")

    scores = run.read_array("scores").astype(np.float64)
    if task == "multiclass":
        scores = softmax(scores, axis=1)
    splits = {"train": graph.train_index, "validation": graph.valid_index, "test": graph.test_index}
    records = [run.read_summary()]
    if metric == "roc_auc":
        records.append(train_graph(dataset, tmp_path / "longer", 3, *flags, "--steps", 4).read_history()[2])
    for split, nodes in splits.items():
        is_defined = labels[nodes].any(axis=0)
        expected = roc_auc_score(labels[nodes][:, is_defined], scores[nodes][:, is_defined])
        for record in records:
            assert record[f"{split}_roc_auc"] == pytest.approx(expected, abs=0.0005)


def test_ranked_scores_of_several_threads_stay_within_the_reserved_memory(tmp_path):
    graph = make_community_graph(node_count=300_000, degree=2)
    graph.labels = np.random.default_rng(0).integers(10, size=(300_000, 112), dtype=np.uint8) == 0
    dataset = prepare_graph(graph, tmp_path, "--task", "multilabel")
    flags = ("--workers", 2, "--threads", 4, "--hidden", 16, "--steps", 2)

    run_halograph("train", dataset, "--output", tmp_path / "run", *flags)

    summary = RunDirectory(tmp_path / "run").read_summary()
    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]


def test_the_constant_prediction_skips_missing_labels(tmp_path):
    graph, random = make_community_graph(), np.random.default_rng(0)
    graph.labels = (random.random((1000, 3)) < [0.9, 0.05, 0.05]).astype(np.float32)
    graph.labels[random.random(1000) < 0.7, 0] = np.nan

    run = train_graph(
        prepare_graph(graph, tmp_path, "--task", "multilabel"), tmp_path / "run", 2, "--steps", 1
    )

    labels = graph.labels[graph.valid_index]
    expected = 2 * np.nansum(labels[:, 0]) / (np.nansum(labels) + np.count_nonzero(~np.isnan(labels[:, 0])))
    assert run.read_summary()["constant_validation_f1"] == pytest.approx(expected)


@pytest.mark.parametrize(("task", "metric"), [("multilabel", "f1"), ("multiclass", "roc_auc")])
def test_a_job_with_many_outputs_stays_within_its_reserved_memory(tmp_path, task, metric):
    graph = make_community_graph(node_count=60_000 if task == "multilabel" else 12_000, degree=2)
    shape, value_count = ((60_000, 400), 2) if task == "multilabel" else (12_000, 3000)
    graph.labels = np.random.default_rng(0).integers(value_count, size=shape, dtype=np.int16)
    dataset = prepare_graph(graph, tmp_path, "--task", task)

    summary = train_graph(dataset, tmp_path / "run", 2, "--steps", 2, "--metric", metric).read_summary()

    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]
