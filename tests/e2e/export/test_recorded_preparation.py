"""A model's input gets the missing values, the classes and the nodes that its training input got."""

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

JOB = ("--hidden", 8, "--layers", 2, "--steps", 10, "--scores")
PARTIAL_FEATURES = np.where(NODE_IDS[:, None] % 3 == [0, 1], np.nan, FEATURES + 2)


def run_predict(run, graph, *flags):
    predicted = RunDirectory(run.path.with_name("predicted"))
    run_halograph("predict", run.path, graph, "--scores", "--output", predicted.path, "--overwrite", *flags)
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


def write_graph_with_outliers(directory, speed):
    """Adds ten nodes that have no edges, and that shift the mean speed."""
    write_tables(directory, speed=speed)
    with (directory / "nodes.csv").open("a") as file:
        file.writelines(f"{NODE_COUNT + index},200,0,0\n" for index in range(10))
    return directory


@pytest.mark.parametrize("has_missing_training_values", [False, True])
def test_missing_values_get_the_means_of_training(has_missing_training_values, tmp_path):
    speed = PARTIAL_FEATURES[:, 0]
    training_speed = speed if has_missing_training_values else np.nan_to_num(speed, nan=np.nanmean(speed))
    run = train_graph(write_tables(tmp_path / "graph", speed=training_speed), tmp_path / "run", 1, *JOB)
    graph = write_graph_with_outliers(tmp_path / "larger", speed)
    flags = ("--steps", 0, "--initial-weights", run.path / "model.safetensors")

    for result in (run_predict(run, graph), train_graph(graph, tmp_path / "scored", 1, *JOB, *flags)):
        scores = result.read_array("scores")[:NODE_COUNT]
        np.testing.assert_allclose(scores, run.read_array("scores"), atol=1e-4)


def test_missing_edge_features_get_the_means_of_training(tmp_path):
    rows = [(*edge, index % 4 or "") for index, edge in enumerate(EDGES)]
    graph = write_graph_with_outliers(tmp_path / "graph", FEATURES[:, 0])
    write_rows(graph / "edges.csv", "source,target,lanes", rows)
    flag = "--edge-feature-columns=lanes"
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--model=gine", flag)
    write_rows(graph / "edges.csv", "source,target,lanes", [*rows, (NODE_COUNT, NODE_COUNT + 1, 9000)])

    scores = run_predict(run, graph, flag).read_array("scores")

    np.testing.assert_allclose(scores[:NODE_COUNT], run.read_array("scores")[:NODE_COUNT], atol=1e-4)


@pytest.mark.parametrize("policy", ["mean", "zero"])
def test_predict_refuses_a_dataset_with_other_replacements(policy, tmp_path):
    graph, dataset = write_tables(tmp_path / "graph", speed=PARTIAL_FEATURES[:, 0]), tmp_path / "dataset"
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--missing-features", policy)
    predict = ("predict", run.path, dataset, "--output", tmp_path / "predicted")

    run_halograph(
        "prepare",
        write_graph_with_outliers(graph, PARTIAL_FEATURES[:, 0]),
        "--outliers=keep",
        "--output",
        dataset,
    )
    assert "missing values of feature 0 became" in run_halograph(*predict, exit_status=1).stderr
    train = ("train", dataset, "--workers=1", *JOB, "--initial-weights", run.path / "model.safetensors")
    assert "feature 0 became" in run_halograph(*train, "--output", tmp_path / "tuned", exit_status=1).stderr

    run_halograph(
        "prepare", write_graph_with_outliers(graph, FEATURES[:, 0]), "--overwrite", "--output", dataset
    )
    run_halograph(*predict)


def test_predict_refuses_a_missing_value_beyond_the_recorded_means(tmp_path):
    graph = write_tables(tmp_path / "graph", speed=None, flow=None)
    features = np.random.default_rng(0).normal(size=(NODE_COUNT, 4097))
    features[0, -1] = np.nan
    np.save(graph / "features.npy", features)
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--missing-features=mean")
    predict = ("predict", run.path, graph, "--output", tmp_path / "predicted")

    assert "only its first 4096 columns" in run_halograph(*predict, exit_status=1).stderr
    run_halograph(*predict, "--missing-features=mean")


def test_initial_weights_with_a_mismatch_use_the_means_of_their_input(tmp_path):
    run = train_graph(write_tables(tmp_path / "graph"), tmp_path / "run", 1, *JOB)
    graph = write_tables(tmp_path / "other", flow=None, slope=PARTIAL_FEATURES[:, 1])
    flags = ("--initial-weights", run.path / "model.safetensors", "--allow-mismatch")

    tuned = train_graph(graph, tmp_path / "tuned", 1, *JOB, *flags)

    expected = train_graph(graph, tmp_path / "expected", 1, *JOB)
    assert tuned.read_summary()["dataset_checksum"] == expected.read_summary()["dataset_checksum"]


def test_an_archive_of_a_fine_tuned_run_accepts_its_input(tmp_path):
    speed = PARTIAL_FEATURES[:, 0]
    run = train_graph(
        write_tables(tmp_path / "graph", speed=speed), tmp_path / "run", 1, *JOB, "--undirected"
    )
    graph = write_graph_with_outliers(tmp_path / "larger", speed)
    flags = ("--initial-weights", run.path / "model.safetensors", "--archive-directory", tmp_path / "archive")
    tuned = train_graph(graph, tmp_path / "tuned", 1, *JOB, *flags)

    continued = train_graph(
        graph, tmp_path / "continued", 1, "--resume-from", tmp_path / "archive", "--steps=20"
    )

    assert continued.read_losses()[:10] == tuned.read_losses()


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


def test_a_label_with_an_infinite_loss_does_not_prevent_predictions(tmp_path):
    graph = write_tables(tmp_path / "graph", label=FEATURES.sum(axis=1))
    run = train_graph(graph, tmp_path / "run", 1, *JOB)
    assert_same_scores(
        run, write_tables(graph, label=np.where(NODE_IDS < 20, 9.96921e36, FEATURES.sum(axis=1)))
    )


def test_labels_of_a_class_without_weight_do_not_prevent_predictions(tmp_path):
    graph = write_tables(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--class-weights=0,1,1")
    assert_same_scores(run, write_tables(graph, label=0 * LABELS))
