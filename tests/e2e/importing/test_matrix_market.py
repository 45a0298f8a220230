"""Matrix Market files beside tables and arrays."""

import json
import re

import numpy as np
import pytest
from e2e_support import run_halograph, train_graph
from e2e_support.importing import assert_graph, import_graph, read_refusal
from e2e_support.pairs import import_pairs
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

LABEL_ROWS = list(enumerate(LABELS))


def write_matrix(path, column_count, entries):
    path.write_text(
        f"%%MatrixMarket matrix coordinate real general\n{NODE_COUNT} {column_count} {len(entries)}\n"
        + "".join(f"{row + 1} {column + 1} 1\n" for row, column in entries)
    )
    return path


@pytest.fixture
def graph(tmp_path):
    directory = write_rows(tmp_path / "graph/labels.csv", "id,label", LABEL_ROWS).parent
    np.save(directory / "features.npy", FEATURES)
    return directory


def predict_ids(run, graph):
    output_directory = graph.with_name("predicted")
    run_halograph("predict", run.path, graph, "--output", output_directory, "--overwrite")
    return np.loadtxt(output_directory / "predictions.csv", delimiter=",", skiprows=1, usecols=0).tolist()


def test_predict_counts_the_rows_as_training_did_unless_a_table_decides(graph, tmp_path):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    for rows, first_id in [(LABEL_ROWS[1:], 0), ([(NODE_COUNT, 0)], 1), ([(NODE_COUNT, 7)], 1)]:
        write_rows(graph / "labels.csv", "id,label", rows)
        assert predict_ids(run, graph) == list(range(first_id, first_id + NODE_COUNT))
    (graph / "labels.csv").unlink()
    assert predict_ids(run, graph) == list(range(NODE_COUNT))


def test_unusable_labels_decide_the_first_id_for_a_model_of_another_format(graph, tmp_path):
    edges_path = write_rows(graph / "edges.csv", "source,target", EDGES)
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    edges_path.unlink()
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    write_rows(graph / "labels.csv", "id,label", [(0, 7), *LABEL_ROWS[1:]])
    assert predict_ids(run, graph) == list(range(NODE_COUNT))


def test_features_in_matrix_market_format_are_refused(graph, tmp_path):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    path = write_matrix(tmp_path / "features.mtx", 3, [(node, node % 2) for node in range(NODE_COUNT)])
    write_rows(graph / "labels.csv", "id,label", enumerate(LABELS, 1))
    flags = ("--features", path, "--feature-format=sparse", "--output", tmp_path / "dataset")
    assert "may hold only the edges" in run_halograph("prepare", graph, *flags, exit_status=1).stderr


def test_classes_without_ids_do_not_decide_the_first_id(graph, tmp_path):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    write_rows(graph / "labels.csv", "id,label", enumerate(LABELS, 1))
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    np.savetxt(graph / "labels.csv", np.sort(LABELS)[::-1], "%d")
    assert predict_ids(run, graph)[0] == 1


def remove_preparation_record(run, **name_hashes):
    summary = run.read_summary()
    del summary["dataset_info"]["feature_name_hashes"]["preparation"]
    summary["dataset_info"]["feature_name_hashes"].update(name_hashes)
    (run.path / "summary.json").write_text(json.dumps(summary))


@pytest.mark.parametrize("first_id", [0, 1])
def test_a_model_of_0_2_0_does_not_shift_the_ids_of_a_matrix_without_other_files(graph, tmp_path, first_id):
    (graph / "features.npy").unlink()
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    write_rows(graph / "labels.csv", "id,label", enumerate(LABELS, first_id))
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    # The hashes that 0.2.0 wrote for generated features.
    remove_preparation_record(run, ordered=101486270, unordered=2342981001)
    (graph / "labels.csv").unlink()

    if first_id == 0:
        arguments = ("predict", run.path, graph, "--output", tmp_path / "shifted")
        assert "would count from 1" in run_halograph(*arguments, exit_status=1).stderr
        run_halograph(*arguments, "--allow-mismatch")
        write_rows(graph / "nodes.csv", "id", [(node,) for node in range(NODE_COUNT)])

    assert predict_ids(run, graph) == list(range(first_id, first_id + NODE_COUNT))


def test_a_model_of_0_2_0_counts_from_0_beside_an_array(graph, tmp_path):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    remove_preparation_record(run)
    write_rows(graph / "labels.csv", "id,label", LABEL_ROWS[1:])
    assert (
        "no metrics" not in run_halograph("predict", run.path, graph, "--output", tmp_path / "partial").stderr
    )
    (graph / "labels.csv").unlink()
    assert predict_ids(run, graph)[0] == 0


@pytest.mark.parametrize("suffix", ["txt", "npy"])
def test_split_lists_decide_the_first_id_or_are_refused(graph, tmp_path, suffix):
    def write_list(node_ids):
        if suffix == "npy":
            np.save(graph / "train.npy", node_ids)
        else:
            np.savetxt(graph / "train.txt", node_ids, "%d")
        return ("--train-ids", graph / f"train.{suffix}")

    def read_first_id(name, *flags):
        run_halograph("prepare", graph, *flags, "--output", tmp_path / name)
        return int(re.search(r'"matrix_first_id": ?(\d)', (tmp_path / name / "dataset.json").read_text())[1])

    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    (graph / "labels.csv").unlink()
    np.save(graph / "labels.npy", LABELS)
    assert read_first_id("no-list") == 0
    assert read_first_id("from-0", *write_list(range(99, -1, -1))) == 0
    assert read_first_id("from-1", *write_list(range(100, NODE_COUNT + 1))) == 1
    flags = (*write_list(range(1, 100)), "--output", tmp_path / "ambiguous")
    assert "neither node 0" in run_halograph("prepare", graph, *flags, exit_status=1).stderr


def test_initial_weights_do_not_resolve_ambiguous_ids(graph, tmp_path):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    write_rows(graph / "labels.csv", "id,label", LABEL_ROWS[1:])
    flags = (
        "--workers=1",
        "--initial-weights",
        run.path / "model.safetensors",
        "--output",
        tmp_path / "tuned",
    )
    assert "neither node 0" in run_halograph("train", graph, *flags, exit_status=1).stderr


def test_a_run_of_0_2_0_continues_with_ambiguous_ids(graph, tmp_path):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    write_rows(graph / "labels.csv", "id,label", LABEL_ROWS[1:])
    nodes_path = write_rows(graph / "nodes.csv", "id", [(node,) for node in range(NODE_COUNT)])
    arguments = ("train", graph, "--output", tmp_path / "run", "--workers=1", "--threads=1", "--steps=1")
    run_halograph(*arguments)
    nodes_path.unlink()
    settings_path = tmp_path / "run/.halograph/settings.json"
    settings = json.loads(settings_path.read_text())
    del settings["release"]
    settings_path.write_text(json.dumps(settings))
    assert "already finished" in run_halograph(*arguments).stderr
    write_rows(graph / "labels.csv", "id,label", LABEL_ROWS[2:])
    assert "neither node 0" in run_halograph(*arguments, "--overwrite", exit_status=1).stderr


@pytest.mark.parametrize("first_id", [0, 1])
def test_tables_may_count_the_rows_of_matrix_market_from_0_or_1(tmp_path, first_id):
    graph = tmp_path / "graph"
    (write_tables(graph, id=NODE_IDS + first_id) / "edges.csv").unlink()
    header = f"%%MatrixMarket matrix coordinate pattern general\n%\n{NODE_COUNT} {NODE_COUNT} {len(EDGES)}"
    write_rows(graph / "roads.mtx", header, EDGES + 1, " ")
    assert_graph(import_graph(graph))
    write_rows(graph / "roads.mtx", header, EDGES[1:] + 1, " ")
    assert f"its line of sizes states {len(EDGES)}" in read_refusal(graph)


def test_a_symmetric_matrix_market_file_gets_its_other_triangle(tmp_path):
    path = tmp_path / "graph.mtx"
    path.write_text("%%MatrixMarket matrix coordinate real symmetric\n4 4 2\n2 1 0.5\n3 3 2\n")
    stored = import_graph(path)
    assert sorted(zip(*stored.edge_index, stored.edge_weight, strict=True)) == [
        (0, 1, 0.5),
        (1, 0, 0.5),
        (2, 2, 2),
    ]
    assert (tmp_path / "dataset/node_ids.txt").read_text() == "1\n2\n3\n4\n"


def test_pairs_decide_the_first_id_as_labels_do(graph):
    write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    (graph / "labels.csv").unlink()
    path = graph.with_name("pairs.csv")
    assert "from 0 or from 1" in read_refusal(graph, "--pairs", write_rows(path, "source,target", [(5, 6)]))
    for pair, rows in [((0, 6), [0, 6]), ((NODE_COUNT, 6), [NODE_COUNT - 1, 5])]:
        stored = import_pairs(graph, "--pairs", write_rows(path, "source,target", [pair]))
        assert stored.index[:, 0].tolist() == rows


def test_matrix_of_ones_has_weights_for_a_model_with_weights(graph, tmp_path):
    path = write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    path.write_text(path.read_text().removesuffix("1\n") + "2\n")
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1")
    write_matrix(path, NODE_COUNT, EDGES)
    assert predict_ids(run, graph) == list(range(NODE_COUNT))


@pytest.mark.parametrize("model", ["gcn", "sage", "gin"])
def test_dataset_of_a_matrix_of_ones_has_weights_for_a_model_with_weights(model, graph, tmp_path):
    path = write_matrix(graph / "adj.mtx", NODE_COUNT, EDGES)
    path.write_text(path.read_text().removesuffix("1\n") + "2\n")
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1", "--model", model, "--precision=fp32")
    write_matrix(path, NODE_COUNT, EDGES)
    run_halograph("prepare", graph, "--output", tmp_path / "ones")
    for name, source in {"files": graph, "dataset": tmp_path / "ones"}.items():
        run_halograph("predict", run.path, source, "--scores", "--output", tmp_path / name)
    scores = [np.load(tmp_path / name / "scores.npy") for name in ("files", "dataset")]
    np.testing.assert_allclose(*scores, atol=1e-5)
    assert predict_ids(run, tmp_path / "ones") == list(range(NODE_COUNT))


def test_weights_beside_a_matrix_of_ones_are_used(tmp_path):
    rows = np.arange(60)
    matrix = {"adj_data": np.ones(120), "adj_indptr": 2 * np.arange(61), "adj_shape": [60, 60]}
    matrix["adj_indices"] = np.sort([(rows + 1) % 60, (rows + 7) % 60], axis=0).T.ravel()
    np.savez(
        tmp_path / "graph.npz",
        **matrix,
        edge_weight=1.0 + np.arange(120) % 7,
        x=rows[:, None] % 5,
        y=rows % 3,
    )
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    run = train_graph(tmp_path / "dataset", tmp_path / "run", 1, "--steps=1", "--scores")
    run_halograph("predict", run.path, tmp_path / "dataset", "--scores", "--output", tmp_path / "predicted")
    scores = np.load(tmp_path / "predicted/scores.npy")
    np.testing.assert_allclose(scores, run.read_array("scores"), atol=1e-5)
