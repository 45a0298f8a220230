"""A copy of the labels among a model's inputs is refused in every form of input."""

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, run_halograph, train_graph
from e2e_support.graphs import move_targets_to_pairs
from e2e_support.importing import import_graph, read_refusal, run_prepare
from e2e_support.tables import write_rows

REMEDY = "pass --allow-label-copies"


def make_graph_with_copy(form):
    graph = make_community_graph(300)
    if form == "code":
        graph.features[:, 3] = 7 - 2 * graph.labels
    elif form == "one_hot":
        graph.features = np.column_stack([graph.features, np.eye(4)[graph.labels]])
    elif form == "only_feature":
        graph.features = graph.labels
    elif form == "other_unit":
        graph.labels = graph.features[:, 2] * 1.609
    else:
        edges = np.unique(graph.edge_index, axis=1)
        graph.edge_index = edges
        graph = move_targets_to_pairs(graph, edges, np.random.default_rng(0).uniform(1, 2, edges.shape[1]))
        setattr(graph, form, graph.labels * 3)
    return graph


@pytest.mark.parametrize(
    "form", ["code", "one_hot", "only_feature", "other_unit", "edge_features", "edge_weight"]
)
def test_copy_in_an_array_is_refused_or_recorded(form, tmp_path):
    layout = make_graph_with_copy(form).write_files(tmp_path / "input")
    assert REMEDY in read_refusal(layout)
    assert not (tmp_path / "dataset").exists()
    manifest = import_graph(layout, "--allow-label-copies").manifest
    assert manifest["feature_name_hashes"]["preparation"]["has_label_copies"]


def test_selected_column_that_copies_the_labels_is_refused(graph):
    write_rows(
        graph / "nodes.csv",
        "id,speed,grade,label",
        [(node, node % 7, node % 3, node % 3) for node in range(400)],
    )
    assert REMEDY in read_refusal(graph, "--feature-columns=speed,grade")


@pytest.mark.parametrize("flag", ["--add-features", "--labels"])
def test_derived_dataset_with_a_copy_is_refused(flag, tmp_path):
    graph = make_community_graph(300)
    dataset = prepare_graph(graph, tmp_path)
    np.save(tmp_path / "copy.npy", graph.labels if flag == "--add-features" else graph.features[:, 0])
    assert REMEDY in read_refusal(dataset, flag, tmp_path / "copy.npy")


def test_later_commands_repeat_the_decision_and_the_warning(tmp_path):
    run_prepare(make_graph_with_copy("code").write_files(tmp_path / "input"), "--allow-label-copies")
    dataset = tmp_path / "dataset"
    import_graph(dataset, "--redraw-split")
    run = tmp_path / "run"
    flags = ["--workers=1", "--threads=1", "--steps=1", "--output", run]
    assert REMEDY in run_halograph("train", tmp_path / "input", *flags, exit_status=1).stderr
    assert "has a copy of the labels" in run_halograph("train", dataset, *flags).stderr
    result = run_halograph("predict", run, tmp_path / "input", "--output", tmp_path / "predicted")
    assert "no metrics" not in result.stderr


def test_predict_reports_no_metrics_for_an_input_with_a_new_copy(tmp_path):
    run = train_graph(
        make_community_graph(300).write_files(tmp_path / "clean"), tmp_path / "run", 1, "--steps=1"
    )
    layout = make_graph_with_copy("code").write_files(tmp_path / "input")
    result = run_halograph("predict", run.path, layout, "--output", tmp_path / "predicted")
    assert "no metrics are reported" in result.stderr


def test_quiet_omits_the_progress_but_no_warning(python_package_environment, capsys):
    halograph = pytest.importorskip("halograph")
    graph = make_community_graph(300)
    graph.features[0, 0] = np.nan
    halograph.prepare_arrays(
        "dataset", edge_index=graph.edge_index, features=graph.features, missing_features="zero", quiet=True
    )
    (line,) = capsys.readouterr().err.splitlines()
    assert line.startswith("warning: 0 replaces 1 missing values")
