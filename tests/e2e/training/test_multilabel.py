"""Figures that depend on the number of labels, or on missing ones."""

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, train_graph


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
