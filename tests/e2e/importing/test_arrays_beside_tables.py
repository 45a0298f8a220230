"""The rows of arrays beside text tables reach the right nodes."""

import numpy as np
from e2e_support import run_halograph
from e2e_support.importing import FULL_SPLITS, ORDER, assert_graph, import_graph, read_refusal, run_prepare
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables


def test_arrays_beside_an_edge_list_are_used(graph):
    (graph / "nodes.csv").unlink()
    for name, array in {
        "features": FEATURES,
        "labels": LABELS,
        "train_mask": FULL_SPLITS == 1,
        "val_idx": [399],
    }.items():
        np.save(graph / f"{name}.npy", array)
    stored = import_graph(graph)
    assert_graph(stored)
    assert np.bincount(stored.splits).tolist() == [149, 250, 1]


def test_arrays_beside_an_adjacency_matrix_and_an_unsorted_table_are_ambiguous(graph):
    (graph / "edges.csv").unlink()
    banner = f"%%MatrixMarket matrix coordinate pattern general\n{NODE_COUNT} {NODE_COUNT} {len(EDGES)}"
    write_rows(graph / "adj.mtx", banner, EDGES + 1, " ")
    write_rows(graph / "nodes.csv", "id,label", zip(ORDER, LABELS[ORDER], strict=True))
    np.testing.assert_array_equal(import_graph(graph).labels, LABELS)
    np.save(graph / "features.npy", FEATURES)
    for flags in ([], ["--array-rows=table"]):
        assert "--array-rows id" in read_refusal(graph, *flags)
    np.testing.assert_allclose(import_graph(graph, "--array-rows=id").features, FEATURES)


def test_an_array_beside_a_shuffled_table_needs_a_flag_if_both_orders_fit(graph):
    write_rows(graph / "nodes.csv", "id,label", zip(ORDER, LABELS[ORDER], strict=True))
    np.save(graph / "features.npy", FEATURES[ORDER])
    assert "--array-rows id or table" in read_refusal(graph)
    assert_graph(import_graph(graph, "--array-rows", "table"))
    assert_graph(import_graph(graph, "--array-rows", "id"), features=FEATURES[ORDER])

    write_rows(graph / "nodes.csv", "id,label", zip(ORDER + 1000, LABELS[ORDER], strict=True))
    write_rows(graph / "edges.csv", "source,target", EDGES + 1000)
    assert_graph(import_graph(graph))


def test_label_array_follows_the_node_table_beside_a_feature_table(graph):
    write_rows(graph / "nodes.csv", "id", ORDER[:, None])
    write_rows(graph / "features.csv", "id,speed,flow", zip(NODE_IDS, *FEATURES.T, strict=True))
    np.save(graph / "labels.npy", LABELS[ORDER])
    np.testing.assert_array_equal(import_graph(graph, "--array-rows=table").labels, LABELS)
    assert "different orders" in read_refusal(graph)


def test_assignment_follows_assignment_rows(graph):
    write_tables(graph, id=ORDER)
    parts = NODE_IDS // 100
    np.save("parts.npy", parts)
    run_prepare(graph, "--assignment=parts.npy", "--assignment-rows=table")
    run_halograph("plan", "dataset", "--workers=4", "--skip-timing", "--output-assignment=plan")
    np.testing.assert_array_equal(np.load("plan/partition.npy")[ORDER], parts)
    for flags in ([], ["--array-rows=table"]):
        assert "--assignment-rows id or table" in read_refusal(graph, "--assignment=parts.npy", *flags)
