"""Node pairs and their targets in the NumPy layout."""

import numpy as np
import pytest
from e2e_support.dataset_reader import read_pairs
from e2e_support.importing import measure_peak_bytes, read_refusal, run_prepare
from e2e_support.pairs import (
    EDGE_COUNT,
    EDGE_FEATURES,
    EDGES,
    FLOWS,
    NODE_COUNT,
    SAMPLE_WEIGHTS,
    SPLIT_ARRAYS,
    SPLITS,
    import_pairs,
    replace_value,
    write_layout,
)
from numpy.testing import assert_array_equal


def test_labels_without_pairs_belong_to_the_edges(tmp_path):
    layout = write_layout(
        tmp_path,
        edge_labels=FLOWS,
        edge_features=EDGE_FEATURES,
        sample_weights=SAMPLE_WEIGHTS,
        **SPLIT_ARRAYS,
    )
    pairs = import_pairs(layout, "--undirected")
    assert_array_equal(pairs.index, EDGES)
    assert_array_equal(pairs.labels[:, 0], FLOWS)
    assert_array_equal(pairs.splits, SPLITS)
    assert_array_equal(pairs.features, EDGE_FEATURES)
    assert_array_equal(pairs.sample_weights, SAMPLE_WEIGHTS)
    manifest = pairs.graph.manifest
    assert (manifest["format_version"], manifest["train_count"]) == (3, (SPLITS == 1).sum())
    [[_, _, offset, scale]] = manifest["standardization"]["targets"]
    assert (offset, scale) == pytest.approx((FLOWS[SPLITS == 1].mean(), FLOWS[SPLITS == 1].std()), rel=0.005)


def test_pairs_in_another_order_get_the_features_of_their_edges(tmp_path):
    rows = np.random.default_rng(0).integers(EDGE_COUNT, size=500)
    layout = write_layout(
        tmp_path, edge_label_index=EDGES[:, rows], edge_labels=rows % 3, edge_features=EDGE_FEATURES
    )
    pairs = import_pairs(layout)
    assert_array_equal(pairs.index, EDGES[:, rows])
    assert_array_equal(pairs.labels, rows % 3)
    assert_array_equal(pairs.features, EDGE_FEATURES[rows])


def test_parallel_edges_keep_their_own_features_if_the_pairs_are_the_edges(tmp_path):
    edges, features = np.tile(EDGES, 2), np.vstack([EDGE_FEATURES, 3 * EDGE_FEATURES])
    graph = {"edge_index": edges, "edge_features": features}
    layout = write_layout(tmp_path, edge_label_index=edges, edge_labels=np.tile(FLOWS, 2), **graph)
    assert_array_equal(import_pairs(layout).features, features)
    layout = write_layout(tmp_path, edge_label_index=EDGES, edge_labels=FLOWS, **graph)
    assert "2000 pairs match several parallel edges" in run_prepare(layout)
    np.testing.assert_allclose(import_pairs(layout).features, 2 * EDGE_FEATURES, rtol=1e-6)


def test_pairs_that_are_not_edges_have_only_their_own_features(tmp_path):
    layout = write_layout(
        tmp_path, edge_label_index=EDGES[::-1], edge_labels=FLOWS, edge_features=EDGE_FEATURES
    )
    assert "pair 0 (from 0) is not an edge, so the decoder gets no edge features" in run_prepare(layout)
    assert import_pairs(layout).features is None
    np.save(layout / "edge_label_features.npy", -EDGE_FEATURES)
    assert_array_equal(import_pairs(layout).features, -EDGE_FEATURES)


@pytest.mark.parametrize("labels", [FLOWS, np.arange(EDGE_COUNT) % 3], ids=["targets", "classes"])
@pytest.mark.parametrize("stride", [1, -1])
@pytest.mark.parametrize(
    ("name", "subject"), [("edge_weight", "edge weights"), ("edge_features", "feature columns 0")]
)
def test_copy_of_the_labels_in_the_edges_is_reported(tmp_path, labels, stride, name, subject):
    arrays = {
        "edge_label_index": EDGES[:, ::stride],
        "edge_labels": labels[::stride],
        "edge_features": EDGE_FEATURES,
        "edge_weight": SAMPLE_WEIGHTS,
    }
    assert "warning" not in run_prepare(write_layout(tmp_path, **arrays))
    layout = write_layout(tmp_path, **arrays | {name: labels + 5000.0})
    message = f"the {subject} are a copy or a code of the labels"
    assert message in run_prepare(layout, "--allow-label-copies")
    assert message in read_refusal(layout)


def test_pair_in_two_splits_gets_a_warning(tmp_path):
    layout = write_layout(
        tmp_path,
        edge_label_index=EDGES[:, [1, 1, 0, 0, 0]],
        edge_labels=FLOWS[:5],
        train_index=np.arange(3),
        test_index=np.array([4]),
    )
    assert "the splits may overlap: pairs 2 and 4 (from 0)" in run_prepare(layout)


def test_drawn_split_is_equal_for_both_directions(tmp_path):
    layout = write_layout(
        tmp_path, edge_label_index=np.hstack([EDGES, EDGES[::-1]]), edge_labels=np.tile(FLOWS, 2)
    )
    splits = import_pairs(layout).splits
    assert_array_equal(splits[:EDGE_COUNT], splits[EDGE_COUNT:])
    assert np.bincount(splits) / len(splits) == pytest.approx([0, 0.6, 0.2, 0.2], abs=0.04)


def test_dataset_depends_on_neither_threads_nor_memory(tmp_path):
    generator = np.random.default_rng(0)
    edges = generator.integers(40_000, size=(2, 100_000))
    rows = generator.integers(100_000, size=300_000)
    layout = write_layout(
        tmp_path,
        edge_index=edges,
        features=np.ones((40_000, 1)),
        edge_features=edges.T,
        edge_label_index=edges[:, rows],
        edge_labels=rows % 2,
    )
    pairs = import_pairs(layout)
    assert_array_equal(pairs.index, edges[:, rows])
    assert_array_equal(pairs.features, edges[:, rows].T)
    assert import_pairs(layout, "--memory-limit=75MiB").graph.manifest == pairs.graph.manifest


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"edge_label_index": replace_value(EDGES, (1, 7), NODE_COUNT)}, "edge_label_index.npy: edge 7 is"),
        (
            {"edge_label_index": EDGES[:, 1:]},
            "edge_labels.npy has shape (2000,), expected 1999 rows, as in edge_label_index.npy",
        ),
        ({"edge_label_index": EDGES[:, :0]}, "edge_label_index.npy has no pairs"),
        (
            {"train_index": np.array([4, 5]), "test_index": np.array([3, 5])},
            "test_index.npy: row 1: the splits overlap: pair 5 is also in train_index.npy",
        ),
        ({"train_index": np.array([EDGE_COUNT])}, "train_index.npy: row 0: pair 2000 is not in the range"),
        ({"train_mask": np.ones(NODE_COUNT, bool)}, "expected one for each of the 2000 pairs"),
        ({"sample_weights": np.ones(NODE_COUNT)}, "expected (2000,), one weight per pair"),
        (
            {"sample_weights": replace_value(SAMPLE_WEIGHTS, 9, -1)},
            "sample_weights.npy: row 9: the sample weight is -1",
        ),
        ({"sample_weights": SPLITS != 1, **SPLIT_ARRAYS}, "the sample weight of every training pair is 0"),
        ({"edge_label_features": EDGE_FEATURES}, "the pairs have features, but the edges have none"),
    ],
)
def test_invalid_pairs_are_refused(tmp_path, arrays, message):
    assert message in read_refusal(write_layout(tmp_path, edge_labels=FLOWS, **arrays))


@pytest.mark.parametrize(("node_class_count", "edge_class_count"), [(3, 3), (3, 2), (2, 3)])
def test_names_that_may_be_the_nodes_do_not_name_edge_classes(tmp_path, node_class_count, edge_class_count):
    layout = write_layout(
        tmp_path,
        labels=np.arange(NODE_COUNT) % node_class_count,
        edge_labels=np.arange(EDGE_COUNT) % edge_class_count,
    )
    (layout / "label_names.txt").write_text("a\nb\nc\n")
    manifest = import_pairs(layout).graph.manifest
    assert manifest["output_count"] == edge_class_count
    assert manifest["label_names"] == ([] if node_class_count == 3 else ["a", "b", "c"])


def test_many_pairs_that_copy_the_features_of_one_edge_stay_within_the_memory_limit(tmp_path):
    features = np.random.default_rng(0).random((EDGE_COUNT, 250), np.float32)
    rows = np.zeros(150_000, int)
    layout = write_layout(tmp_path, edge_features=features, edge_label_index=EDGES[:, rows])
    assert measure_peak_bytes(layout, "--memory-limit=100MiB") < 100 << 20
    assert (read_pairs(tmp_path / "dataset").features == features[0]).all()
