"""Input files are prepared for a model as its training input was."""

import json

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

JOB = ("--hidden", 8, "--layers", 2, "--steps", 10, "--scores")


def write_unequal_reverse_edge(directory):
    write_tables(directory)
    rows = [(*edge, 1) for edge in EDGES if set(edge) != {0, 1}]
    write_rows(directory / "edges.csv", "source,target,weight", [*rows, (0, 1, 2), (1, 0, 3)])
    return directory


def write_negative_weights(directory):
    write_tables(directory)
    write_rows(
        directory / "edges.csv", "source,target,weight", [(*edge, edge[0] % 3 - 1.5) for edge in EDGES]
    )
    return directory


def write_ambiguous_classes(directory):
    return write_tables(directory, label=np.array(["None", "low", "Low"])[LABELS])


def write_missing_values(directory):
    return write_tables(directory, speed=np.where(NODE_IDS % 3 == 0, "", (FEATURES[:, 0] + 2).astype(str)))


@pytest.mark.parametrize(
    ("write_graph", "flag"),
    [
        (write_tables, "--undirected"),
        (write_unequal_reverse_edge, "--undirected"),
        (write_missing_values, "--missing-features=zero"),
        (write_ambiguous_classes, "--text-labels"),
        (write_negative_weights, "--allow-negative-weights"),
    ],
)
def test_predict_and_initial_weights_repeat_a_flag_of_training(write_graph, flag, tmp_path):
    graph = write_graph(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, flag)

    predicted = RunDirectory(tmp_path / "predicted")
    run_halograph("predict", run.path, graph, "--scores", "--output", predicted.path)
    tuned = train_graph(
        graph, tmp_path / "tuned", 1, *JOB, "--initial-weights", run.path / "model.safetensors"
    )

    np.testing.assert_allclose(predicted.read_array("scores"), run.read_array("scores"), atol=1e-4)
    assert tuned.read_summary()["dataset_checksum"] == run.read_summary()["dataset_checksum"]


def test_predict_refuses_negative_weights_that_training_lacked(tmp_path):
    graph = write_unequal_reverse_edge(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--allow-negative-weights")
    command = ("predict", run.path, write_negative_weights(tmp_path / "signed"), "--output", tmp_path / "out")
    assert "--allow-negative-weights" in run_halograph(*command, exit_status=1).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the feature has a default name of labels")
def test_predict_without_labels_keeps_a_feature_named_class(tmp_path):
    graph = write_tables(tmp_path / "graph")
    rows = [(node, FEATURES[node, 0], node % 5 / 2, LABELS[node]) for node in NODE_IDS]
    write_rows(graph / "nodes.csv", "id,speed,class,state", rows)
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--label-columns=state")
    write_rows(graph / "nodes.csv", "id,speed,class", [row[:3] for row in rows])

    predicted = RunDirectory(tmp_path / "predicted")
    run_halograph("predict", run.path, graph, "--scores", "--output", predicted.path)

    np.testing.assert_allclose(predicted.read_array("scores"), run.read_array("scores"), atol=1e-4)


def test_predict_refuses_a_dataset_without_the_reverse_edges_of_training(tmp_path):
    graph = write_unequal_reverse_edge(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--undirected")
    predict = ("predict", run.path, tmp_path / "dataset", "--output", tmp_path / "predicted")

    run_halograph("prepare", graph, "--output", tmp_path / "dataset")
    assert "--undirected" in run_halograph(*predict, exit_status=1).stderr

    run_halograph("prepare", graph, "--output", tmp_path / "dataset", "--undirected", "--overwrite")
    run_halograph(*predict)


def test_initial_weights_refuse_a_dataset_without_the_reverse_edges_of_training(tmp_path):
    graph = write_tables(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--undirected")
    run_halograph("prepare", graph, "--output", tmp_path / "dataset")
    flags = (
        "--workers=1",
        *JOB,
        "--initial-weights",
        run.path / "model.safetensors",
        "--output",
        tmp_path / "tuned",
    )

    assert "--undirected" in run_halograph("train", tmp_path / "dataset", *flags, exit_status=1).stderr
    run_halograph("train", graph, *flags, "--directed")


def test_a_fine_tuned_run_on_a_subset_of_the_classes_continues_from_its_checkpoint(tmp_path):
    graph = write_tables(tmp_path / "all", label=np.array(list("abc"))[LABELS])
    weights = train_graph(graph, tmp_path / "run", 1, *JOB).path / "model.safetensors"
    subset = write_tables(tmp_path / "subset", label=np.array(list("bbc"))[LABELS])
    tuned = train_graph(subset, tmp_path / "tuned", 1, *JOB, "--initial-weights", weights, "--checkpoint")

    continued = train_graph(subset, tmp_path / "continued", 1, "--resume-from", tuned.path, "--steps", 20)

    assert continued.read_losses()[:10] == tuned.read_losses()


def test_predict_keeps_the_isolated_nodes_of_unusable_labels(tmp_path):
    graph = tmp_path / "graph"
    write_rows(graph / "edges.csv", "source,target", EDGES)
    labels = [["busy", "free"][index % 2] for index in range(NODE_COUNT + 20)]
    write_rows(graph / "labels.csv", "id,label", enumerate(labels))
    run = train_graph(graph, tmp_path / "run", 1, *JOB)
    write_rows(graph / "labels.csv", "id,label", enumerate(["Busy", *labels[1:]]))

    result = run_halograph("predict", run.path, graph, "--scores", "--output", tmp_path / "predicted")

    assert "no metrics are reported" in result.stderr
    scores = RunDirectory(tmp_path / "predicted").read_array("scores")
    np.testing.assert_allclose(scores, run.read_array("scores"), atol=1e-4)


def test_initial_weights_compute_the_requested_outputs_in_the_units_of_training(tmp_path):
    graph = write_tables(tmp_path / "graph", label=5000.5 + 900 * FEATURES.sum(axis=1))
    run = train_graph(graph, tmp_path / "run", 1, *JOB)
    flags = (
        "--steps",
        0,
        "--model-outputs",
        "regression:1",
        "--initial-weights",
        run.path / "model.safetensors",
    )

    scored = train_graph(
        write_tables(tmp_path / "unlabeled", label=None), tmp_path / "scored", 1, *JOB, *flags
    )

    np.testing.assert_allclose(scored.read_array(), run.read_array(), rtol=1e-5)


@pytest.mark.parametrize("is_derived", [False, True])
def test_missing_label_of_training_is_implied(is_derived, tmp_path):
    graph = write_tables(
        tmp_path / "graph", label=np.where(NODE_IDS % 5 == 0, -999, FEATURES.prod(axis=1) % 1 + 60)
    )
    if is_derived:
        run_halograph("prepare", graph, "--outliers=keep", "--output", tmp_path / "parent")
        source, flags = tmp_path / "parent", ["--labels", graph / "nodes.csv", "--redraw-split"]
    else:
        source, flags = graph, []
    run_halograph("prepare", source, *flags, "--missing-label=-999", "--output", tmp_path / "dataset")
    run = train_graph(tmp_path / "dataset", tmp_path / "run", 1, *JOB)
    weights = ("--initial-weights", run.path / "model.safetensors")

    run_halograph("predict", run.path, graph, "--output", tmp_path / "predicted")
    tuned = train_graph(
        graph, tmp_path / "tuned", 1, *JOB, *weights, *(["--allow-mismatch"] if is_derived else [])
    )
    replaced = train_graph(
        graph, tmp_path / "replaced", 1, *JOB, *weights, "--new-output-layer", "--outliers=keep"
    )

    expected = run.read_summary()["test_rmse"]
    assert RunDirectory(tmp_path / "predicted").read_summary()["test_rmse"] == pytest.approx(
        expected, rel=1e-3
    )
    assert tuned.read_summary()["test_rmse"] < 10
    assert replaced.read_summary()["validation_rmse"] > 100
    arrays = tmp_path / "arrays"
    arrays.mkdir()
    np.save(arrays / "edge_index.npy", np.array(EDGES).T)
    np.save(arrays / "features.npy", FEATURES)
    run_halograph("predict", run.path, arrays, "--output", tmp_path / "unlabeled")


def test_endpoints_have_the_names_of_the_training_input(tmp_path):
    graph = write_tables(tmp_path / "graph")
    write_rows(graph / "edges.csv", "upstream,downstream", EDGES)
    run = train_graph(graph, tmp_path / "run", 1, *JOB)
    write_rows(graph / "edges.csv", "downstream,upstream", EDGES[:, ::-1])

    predicted = RunDirectory(tmp_path / "predicted")
    run_halograph("predict", run.path, graph, "--scores", "--output", predicted.path)

    np.testing.assert_allclose(predicted.read_array("scores"), run.read_array("scores"), atol=1e-4)
    run_halograph("prepare", graph, "--output", tmp_path / "reversed")
    write_rows(graph / "edges.csv", "downstream,origin_gauge", EDGES[:, ::-1])
    for source in ([tmp_path / "reversed"], [graph, "--shared-ids"]):
        command = ("predict", run.path, *source, "--output", tmp_path / "refused")
        assert "other endpoint" in run_halograph(*command, exit_status=1).stderr
    run_halograph(*command, "--allow-mismatch")


@pytest.mark.parametrize("task", ["regression", "link-prediction"])
def test_initial_weights_imply_their_task(task, tmp_path):
    graph = write_tables(tmp_path / "graph", crashes=LABELS % 2, stalls=NODE_IDS % 2, label=None)
    flags = (*JOB, "--label-columns=crashes,stalls") if task == "regression" else JOB
    run = train_graph(graph, tmp_path / "run", 1, *flags, "--task", task)
    weights = ("--initial-weights", run.path / "model.safetensors")

    tuned = train_graph(graph, tmp_path / "tuned", 1, *flags, *weights, "--checkpoint")

    train_graph(graph, tmp_path / "resumed", 1, *flags, "--resume-from", tuned.path)
    assert (
        train_graph(graph, tmp_path / "replay", 1, *flags, *weights, "--replay", tuned.path).read_digest()
        == tuned.read_digest()
    )
    assert tuned.read_summary()["dataset_checksum"] == run.read_summary()["dataset_checksum"]
    if task == "regression":
        run_halograph("prepare", graph, flags[-1], "--output", tmp_path / "multilabel")
        command = (
            "train",
            tmp_path / "multilabel",
            "--workers=1",
            *JOB,
            *weights,
            "--output",
            tmp_path / "other",
        )
        assert "task is multilabel" in run_halograph(*command, exit_status=1).stderr
        run_halograph(*command, "--new-output-layer")


def test_default_names_of_endpoints_decide_as_in_training(tmp_path):
    graph = write_tables(tmp_path / "graph")
    write_rows(graph / "edges.csv", "to,from", EDGES)
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--task=link-prediction")
    pairs = tmp_path / "pairs.csv"
    pairs.write_text("3,4\n5,9\n")
    command = (
        "predict",
        run.path,
        graph,
        "--pairs",
        pairs,
        "--output",
        tmp_path / "predicted",
        "--overwrite",
    )
    run_halograph(*command)
    write_rows(graph / "edges.csv", "source,destination,from,to", [(*edge, 8, 17) for edge in EDGES])
    assert "ambiguous" in run_halograph(*command, exit_status=1).stderr


def test_reversed_positions_of_endpoints_must_be_repeated(tmp_path):
    graph = write_tables(tmp_path / "graph")
    np.savetxt(graph / "edges.csv", EDGES, fmt="%d", delimiter=",")
    flags = ("--source-column=2", "--destination-column=1")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, *flags)
    command = ("predict", run.path, graph, "--output", tmp_path / "predicted")
    assert "destination preceded the source" in run_halograph(*command, exit_status=1).stderr
    write_rows(graph / "edges.csv", "cited,citing", EDGES)
    assert "destination preceded the source" in run_halograph(*command, exit_status=1).stderr
    run_halograph(*command, *flags)


@pytest.mark.parametrize("endpoints", [("caller", "callee"), ("to", "from")])
def test_selected_endpoints_of_training_precede_default_names(endpoints, tmp_path):
    graph = write_tables(tmp_path / "graph")
    write_rows(
        graph / "edges.csv", "caller,callee,from,to", [(*edge, *((edge + 1) % NODE_COUNT)) for edge in EDGES]
    )
    flags = ("--source-column", endpoints[0], "--destination-column", endpoints[1])
    run = train_graph(graph, tmp_path / "run", 1, *JOB, *flags)
    predicted = RunDirectory(tmp_path / "predicted")
    run_halograph("predict", run.path, graph, "--output", predicted.path)
    assert predicted.read_summary()["dataset_checksum"] == run.read_summary()["dataset_checksum"]


def test_names_after_numbered_endpoints_are_ignored_only_for_a_model_of_0_4_0(tmp_path):
    graph, rows = write_tables(tmp_path / "graph"), [(*edge, 1 + edge[0] % 3) for edge in EDGES]
    np.savetxt(graph / "edges.csv", rows, fmt="%d", delimiter=",")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--no-header=edges")
    write_rows(graph / "edges.csv", "0,1,strength", rows)
    command = ("predict", run.path, graph, "--header=edges", "--output", tmp_path / "predicted")
    assert "has none; --weight-column" in run_halograph(*command, exit_status=1).stderr
    summary = run.read_summary()
    del summary["dataset_info"]["feature_name_hashes"]["preparation"]["has_added_reverse_edges"]
    (run.path / "summary.json").write_text(json.dumps(summary))
    run_halograph(*command)
    assert (
        RunDirectory(tmp_path / "predicted").read_summary()["dataset_checksum"]
        == run.read_summary()["dataset_checksum"]
    )


def test_link_model_implies_no_task_for_other_edge_labels(tmp_path):
    graph = write_tables(tmp_path / "graph")
    write_rows(graph / "edges.csv", "source,target,fraud", [(*edge, edge[0] % 2) for edge in EDGES])
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--task=link-prediction", "--edge-label-columns=none")
    command = ("train", graph, "--workers=1", *JOB, "--initial-weights", run.path / "model.safetensors")
    command += ("--edge-label-columns=fraud", "--output", tmp_path / "tuned")
    assert "pass --task" in run_halograph(*command, exit_status=1).stderr
    run_halograph(*command, "--new-output-layer")


def test_link_model_implies_no_task_for_node_labels(tmp_path):
    graph = write_tables(tmp_path / "graph")
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--task=link-prediction")
    command = ("train", graph, "--workers=1", *JOB, "--initial-weights", run.path / "model.safetensors")
    command += ("--label-columns=label", "--output")
    assert "pass --task" in run_halograph(*command, tmp_path / "nodes", exit_status=1).stderr
    run_halograph(*command, tmp_path / "nodes", "--new-output-layer")
    assert "pair_count" not in RunDirectory(tmp_path / "nodes").read_summary()["dataset_info"]
    run_halograph(*command, tmp_path / "links", "--task=link-prediction")
