"""A model's input gets the missing values, the classes and the nodes that its training input got."""

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

JOB = ("--hidden", 8, "--layers", 2, "--steps", 10, "--scores")
PARTIAL_FEATURES = np.where(NODE_IDS[:, None] % 3 == [0, 1], np.nan, FEATURES + 2)


def run_predict(run, graph):
    predicted = RunDirectory(run.path.with_name("predicted"))
    run_halograph("predict", run.path, graph, "--scores", "--output", predicted.path, "--overwrite")
    return predicted


def assert_same_scores(run, graph):
    np.testing.assert_allclose(
        run_predict(run, graph).read_array("scores"), run.read_array("scores"), atol=1e-4
    )


@pytest.mark.parametrize("has_zeros_in_base", [False, True])
def test_added_features_keep_their_own_missing_value_policy(has_zeros_in_base, tmp_path):
    speed, flow = PARTIAL_FEATURES.T
    flags = {has_zeros_in_base: ["--missing-features=zero"], not has_zeros_in_base: []}
    base, derived = tmp_path / "base", tmp_path / "derived"
    run_halograph(
        "prepare", write_tables(tmp_path / "graph", speed=speed, flow=None), "--output", base, *flags[True]
    )
    added = write_rows(tmp_path / "added.csv", "id,flow", zip(NODE_IDS, flow, strict=True))
    run_halograph("prepare", base, "--add-features", added, "--output", derived, *flags[False])
    run = train_graph(derived, tmp_path / "run", 1, *JOB)
    assert_same_scores(run, write_tables(tmp_path / "whole", speed=speed, flow=flow))


def test_an_array_gets_the_means_of_missing_values_without_the_flag(tmp_path):
    graph = write_tables(tmp_path / "graph", speed=None, flow=None)
    np.save(graph / "features.npy", PARTIAL_FEATURES)
    assert_same_scores(train_graph(graph, tmp_path / "run", 1, *JOB, "--missing-features=mean"), graph)


def test_boolean_labels_get_the_classes_of_a_model_that_has_a_third(tmp_path):
    graph = write_tables(tmp_path / "graph", label=np.array(["false", "true", "unknown"])[LABELS])
    run = train_graph(graph, tmp_path / "run", 1, *JOB)
    write_tables(graph, label=np.array(["false", "true", ""])[LABELS])
    assert run_predict(run, graph).read_summary()["test_accuracy"] > 0
    train_graph(graph, tmp_path / "tuned", 1, *JOB, "--initial-weights", run.path / "model.safetensors")


def test_an_unusable_label_array_still_adds_isolated_nodes(tmp_path):
    graph = write_rows(tmp_path / "graph/edges.csv", "source,target", EDGES[EDGES.min(axis=1) >= 50]).parent
    np.save(graph / "labels.npy", LABELS)
    run = train_graph(graph, tmp_path / "run", 1, *JOB)
    np.save(graph / "labels.npy", np.where(NODE_IDS == 70, 3, LABELS))
    assert_same_scores(run, graph)

    for labels in (LABELS[: NODE_COUNT // 2], LABELS.astype(str)):
        np.save(graph / "labels.npy", labels)
        assert "test_accuracy" not in run_predict(run, graph).read_summary()
