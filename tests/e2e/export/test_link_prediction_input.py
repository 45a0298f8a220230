"""`predict` with a link model uses every link as an edge, and evaluates none that carries messages."""

import json
import shutil

import numpy as np
import pytest
from e2e_support.binary import run_halograph
from e2e_support.pairs import (
    EDGES,
    FEATURES,
    NODE_COUNT,
    write_columns,
    write_layout,
)
from numpy.testing import assert_allclose, assert_array_equal

LINKS = EDGES[:, EDGES[0] < EDGES[1]]
ROWS = np.arange(LINKS.shape[1])
SPLIT_NAMES = np.array(["train"] * 3 + ["valid", "test"])[ROWS % 5]
LABELS = (ROWS % 3 > 0).astype(int)


def write_tables(directory, edges=LINKS, **columns):
    directory.mkdir()
    write_columns(
        directory / "nodes.csv", {"id": range(NODE_COUNT), **dict(zip("abc", FEATURES.T, strict=True))}
    )
    write_columns(directory / "edges.csv", {"source": edges[0], "destination": edges[1], **columns})
    return directory


@pytest.fixture(scope="module")
def link_run(tmp_path_factory):
    """Beside it are `tables`, which has a split and a column of 0 and 1 that is no label, and `dataset`."""
    directory = tmp_path_factory.mktemp("links")
    tables = write_tables(directory / "tables", split=SPLIT_NAMES, oneway=ROWS % 2)
    run_halograph("prepare", tables, "--task=link-prediction", "--output", directory / "dataset")
    flags = ["--workers=1", "--hidden=8", "--steps=3", "--output", directory / "run"]
    run_halograph("train", directory / "dataset", *flags)
    return directory / "run"


@pytest.fixture
def run_predict(link_run, tmp_path):
    def run_command(*arguments):
        directory = tmp_path / "predicted"
        flags = ["--embeddings", "--overwrite", "--output", directory]
        notices = run_halograph("predict", link_run, *arguments, *flags).stderr
        return {
            "notices": notices,
            "metrics": {
                key for key in json.loads((directory / "summary.json").read_text()) if "roc_auc" in key
            },
            **{name: np.load(directory / f"{name}.npy") for name in ("embeddings", "pair_index")},
        }

    return run_command


@pytest.fixture
def compute_embeddings(run_predict, tmp_path):
    def run_on_dataset(edges):
        np.save(tmp_path / "pairs.npy", LINKS[:, :3])
        run_halograph("prepare", write_layout(tmp_path, edge_index=edges), "--output", tmp_path / "whole")
        return run_predict(tmp_path / "whole", "--pairs", tmp_path / "pairs.npy")["embeddings"]

    return run_on_dataset


@pytest.mark.parametrize("columns", [{}, {"split": SPLIT_NAMES, "oneway": ROWS % 2}], ids=["bare", "split"])
def test_every_edge_carries_messages_and_is_scored(run_predict, compute_embeddings, tmp_path, columns):
    result = run_predict(write_tables(tmp_path / "tables", **columns))
    assert_array_equal(result["pair_index"], LINKS)
    assert not result["metrics"]
    assert ("no metrics are reported" in result["notices"]) == bool(columns)
    assert_allclose(result["embeddings"], compute_embeddings(LINKS), atol=1e-5)


@pytest.mark.parametrize("has_pairs", [False, True])
@pytest.mark.parametrize("form", ["table", "layout", "archive"])
def test_rows_with_label_0_are_no_edges_although_the_split_is_unusable(
    run_predict, compute_embeddings, tmp_path, form, has_pairs
):
    arrays = {"edge_index": LINKS, "edge_labels": LABELS, "test_index": ROWS[:9]}
    np.savez(tmp_path / "graph.npz", features=FEATURES, **arrays)
    graph = {
        "table": write_tables(tmp_path / "tables", label=LABELS, split=["test"] * len(ROWS)),
        "layout": write_layout(tmp_path, **arrays),
        "archive": tmp_path / "graph.npz",
    }[form]
    np.save(tmp_path / "candidates.npy", LINKS[::-1, :5])
    result = run_predict(graph, *["--pairs", tmp_path / "candidates.npy"] * has_pairs)
    assert_array_equal(result["pair_index"], LINKS[::-1, :5] if has_pairs else LINKS)
    assert_allclose(result["embeddings"], compute_embeddings(LINKS[:, LABELS == 1]), atol=1e-5)


@pytest.mark.parametrize(
    ("graph_name", "split_name", "has_metrics"),
    [("tables", "test", False), ("dataset", "train", False), ("dataset", "test", True)],
)
def test_links_are_evaluated_only_if_none_is_an_edge(
    link_run, run_predict, tmp_path, graph_name, split_name, has_metrics
):
    links = LINKS[::-1, split_name == SPLIT_NAMES]
    columns = {"source": links[0], "destination": links[1], "y": [1] * links.shape[1]}
    path = write_columns(tmp_path / "pairs.csv", columns)
    result = run_predict(link_run.with_name(graph_name), "--pairs", path, "--edge-label-columns=y")
    assert_array_equal(result["pair_index"], links)
    assert result["metrics"] == ({"labeled_roc_auc"} if has_metrics else set())
    assert ("the graph reveals their labels" in result["notices"]) != has_metrics


def test_input_that_lacks_its_held_out_links_has_the_metrics_of_its_split(run_predict, tmp_path):
    masks = {f"{name}_mask": name == SPLIT_NAMES for name in ("train", "valid", "test")}
    layout = write_layout(
        tmp_path,
        edge_index=LINKS[:, masks["train_mask"]],
        edge_label_index=LINKS,
        edge_labels=LABELS,
        **masks,
    )
    assert {"validation_roc_auc", "test_roc_auc"} <= run_predict(layout)["metrics"]


def test_training_links_of_a_dataset_are_not_evaluated_alone(run_predict, tmp_path):
    tables = write_tables(tmp_path / "tables", split=["train"] * len(ROWS))
    run_halograph("prepare", tables, "--task=link-prediction", "--output", tmp_path / "dataset")
    assert not run_predict(tmp_path / "dataset")["metrics"]


def test_text_column_with_the_name_of_labels_needs_a_flag(link_run, run_predict, tmp_path):
    np.save(tmp_path / "pairs.npy", LINKS[:, :3])
    arguments = [
        write_tables(tmp_path / "tables", label=["route"] * len(ROWS)),
        "--pairs",
        tmp_path / "pairs.npy",
    ]
    refusal = run_halograph("predict", link_run, *arguments, "--output", tmp_path / "refused", exit_status=1)
    assert "--ignore-columns edges:3" in refusal.stderr
    for flag in ("--edge-label-columns=none", "--ignore-columns=edges:label"):
        assert_array_equal(run_predict(*arguments, flag)["pair_index"], LINKS[:, :3])


@pytest.mark.parametrize(
    ("selector", "is_edge"), [("none", ROWS >= 0), ("label", LABELS == 1), ("built", ROWS % 4 > 0)]
)
def test_predict_selects_the_edges_as_training_did(selector, is_edge, tmp_path):
    tables = write_tables(tmp_path / "tables", label=LABELS, built=(ROWS % 4 > 0).astype(int))
    flags = ["--task=link-prediction", "--edge-label-columns", selector, "--workers=1", "--steps=1"]
    run_halograph("train", tables, *flags, "--output", tmp_path / "run")
    np.save(tmp_path / "pairs.npy", LINKS[:, :9])

    def predict_scores(*arguments):
        flags = ["--pairs", tmp_path / "pairs.npy", "--overwrite", "--output", tmp_path / "predicted"]
        run_halograph("predict", tmp_path / "run", *arguments, *flags)
        return np.load(tmp_path / "predicted/scores.npy")

    expected = predict_scores(write_tables(tmp_path / "edges", LINKS[:, is_edge]))
    assert_allclose(predict_scores(tables), expected, atol=1e-5)
    assert_allclose(predict_scores(tables, "--edge-label-columns=none"), expected, atol=1e-5)


@pytest.mark.parametrize("selector", ["none", "built"])
def test_initial_weights_select_the_edges_as_their_training_did(selector, tmp_path):
    tables = write_tables(tmp_path / "tables", label=LABELS, built=(ROWS % 4 > 0).astype(int))
    command = ["train", tables, "--task=link-prediction", "--workers=1", "--steps=1", "--output"]
    run_halograph(*command, tmp_path / "run", "--edge-label-columns", selector)
    command += [tmp_path / "tuned", "--initial-weights", tmp_path / "run/model.safetensors"]
    if selector == "none":
        # In another graph, the column `label` would mark negatives.
        assert "may label the pairs" in run_halograph(*command, exit_status=1).stderr
        command.append("--edge-label-columns=none")
    run_halograph(*command)
    expected, actual = (
        json.loads((tmp_path / name / "summary.json").read_text()) for name in ("run", "tuned")
    )
    assert actual["dataset_checksum"] == expected["dataset_checksum"]


def test_declining_the_labels_of_pairs_does_not_make_negatives_edges(tmp_path):
    np.save(tmp_path / "pairs.npy", LINKS[:, :40])
    tables = write_tables(tmp_path / "tables", label=LABELS)
    flags = ["--task=link-prediction", "--pairs", tmp_path / "pairs.npy", "--edge-label-columns=none"]
    command = ["prepare", tables, *flags, "--output", tmp_path / "dataset"]
    assert "--ignore-columns edges:3" in run_halograph(*command, exit_status=1).stderr
    run_halograph(*command, "--ignore-columns=edges:3")


@pytest.mark.parametrize("has_given_split", [False, True])
def test_model_without_a_record_of_its_labels_needs_a_flag(has_given_split, link_run, tmp_path):
    run = shutil.copytree(link_run, tmp_path / "run")
    summary = json.loads(
        (run / "summary.json").read_text(),
        object_hook=lambda entries: {key: entries[key] for key in entries.keys() - {"has_unlinked_rows"}},
    )
    summary["dataset_info"] |= {} if has_given_split else {"split_seed": 0}
    (run / "summary.json").write_text(json.dumps(summary))
    tables = write_tables(tmp_path / "tables", label=LABELS)
    command = ["predict", run, tables, "--overwrite", "--output", tmp_path / "predicted"]
    assert "--ignore-columns edges:label" in run_halograph(*command, exit_status=1).stderr
    run_halograph(*command, "--ignore-columns=edges:label")
    run_halograph(*command, "--allow-mismatch")
