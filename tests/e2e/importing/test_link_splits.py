"""`prepare --task link-prediction`."""

from collections import Counter

import numpy as np
import pytest
from e2e_support.importing import read_refusal, run_prepare
from e2e_support.pairs import (
    EDGE_COUNT,
    EDGES,
    ENDPOINT_COLUMNS,
    NODE_COUNT,
    NODE_IDS,
    import_pairs,
    write_columns,
    write_graph_tables,
    write_layout,
)
from numpy.testing import assert_array_equal

LINKS = "--task=link-prediction"
# Without self-loops and reverses.
SIMPLE_EDGES = EDGES[:, EDGES[0] < EDGES[1]]
SIMPLE_COUNT = SIMPLE_EDGES.shape[1]


def list_pairs(index):
    return list(map(tuple, index.T.tolist()))


def list_unordered_pairs(index):
    return list_pairs(np.sort(index, axis=0))


@pytest.mark.parametrize("direction", ["directed", "undirected", "symmetric"])
@pytest.mark.parametrize(("node_count", "edge_count"), [(30, 400), (40_000, 70_000)])
def test_held_out_links_carry_no_messages(tmp_path, direction, node_count, edge_count):
    generator = np.random.default_rng(node_count)
    edges = generator.integers(node_count, size=(2, edge_count))
    edges[0, : edge_count // 10] = 0  # A hub.
    edges = np.hstack([edges, edges[:, ::7], edges[::-1, ::5], [[1], [1]]])
    edges = np.hstack([edges, edges[::-1]]) if direction == "symmetric" else edges
    layout = write_layout(
        tmp_path,
        edge_index=edges,
        features=np.ones((node_count, 1)),
        edge_weight=edges.sum(0),
        edge_features=np.sort(edges.T),
        labels=np.arange(node_count) % 2,
        train_index=np.arange(5),
    )
    pairs = import_pairs(layout, LINKS, *(["--undirected"] if direction == "undirected" else []))

    is_link = pairs.labels[:, 0] == 1
    list_links = list_pairs if direction == "directed" else list_unordered_pairs
    assert list_links(pairs.index[:, is_link]) == list(
        dict.fromkeys(list_links(edges[:, edges[0] != edges[1]]))
    )
    held_out = set(list_unordered_pairs(pairs.index[:, pairs.splits > 1]))
    assert held_out.isdisjoint(list_unordered_pairs(pairs.index[:, pairs.splits == 1]))
    expected = Counter(edge for edge in list_pairs(edges) if tuple(sorted(edge)) not in held_out)
    if direction == "undirected":
        expected |= Counter({edge[::-1]: count for edge, count in expected.items()})
    graph = pairs.graph
    assert Counter(list_pairs(graph.edge_index)) == expected
    assert_array_equal(graph.edge_weight, graph.edge_index.sum(0))
    assert_array_equal(graph.edge_features, np.sort(graph.edge_index.T))
    assert pairs.features is None

    negatives = list_unordered_pairs(pairs.index[:, ~is_link])
    assert len(set(negatives) - set(list_unordered_pairs(edges))) == len(negatives)
    assert all(source != destination for source, destination in negatives)
    link_counts = np.bincount(pairs.splits[is_link])
    assert_array_equal(np.bincount(pairs.splits[~is_link]), link_counts * [0, 0, 1, 1])
    assert link_counts / is_link.sum() == pytest.approx([0, 0.85, 0.05, 0.1], abs=1.5 / edge_count**0.5)
    assert (graph.manifest["is_link_prediction"], graph.manifest["has_training_negatives"]) == (True, False)


def test_order_of_the_endpoints_does_not_reveal_undirected_links(tmp_path):
    pairs = import_pairs(write_layout(tmp_path, edge_index=SIMPLE_EDGES), LINKS, "--undirected")
    assert np.less(*pairs.index[:, :SIMPLE_COUNT]).mean() == pytest.approx(0.5, abs=0.06)


def test_direction_of_undirected_links_depends_only_on_their_nodes(tmp_path):
    first, second = (
        import_pairs(write_layout(tmp_path, edge_index=edges), LINKS, "--undirected")
        for edges in (SIMPLE_EDGES, SIMPLE_EDGES[::-1, ::-1])
    )
    assert set(list_pairs(first.index)) == set(list_pairs(second.index))


def test_links_in_both_directions_keep_them(tmp_path):
    edges = np.hstack([SIMPLE_EDGES, SIMPLE_EDGES[::-1]])
    pairs = import_pairs(write_layout(tmp_path, edge_index=edges, edge_label_index=edges), LINKS)
    assert_array_equal(pairs.index[:, : 2 * SIMPLE_COUNT], edges)


def test_pairs_that_would_reveal_a_held_out_label_are_in_no_split(tmp_path):
    rows = [
        # The source, the destination, the label, and the given and the stored split.
        (0, 1, 1, 1, 0),
        (1, 0, 1, 3, 3),
        (2, 3, 0, 1, 0),
        (3, 2, 0, 2, 2),
        (4, 5, 1, 2, 0),
        (5, 4, 1, 3, 3),
        (6, 6, 1, 3, 0),
        (7, 7, 1, 2, 2),
        (8, 9, 1, 1, 1),
    ]
    *index, labels, splits, expected_splits = np.transpose(rows)
    masks = {f"{name}_mask": splits == split for split, name in enumerate(["train", "val", "test"], 1)}
    layout = write_layout(tmp_path, edge_index=np.array(index), edge_labels=labels, **masks)
    pairs = import_pairs(layout, LINKS)
    assert_array_equal(pairs.splits, [*expected_splits, 3, 3])
    assert sorted(list_pairs(pairs.graph.edge_index)) == [(6, 6), (8, 9)]


@pytest.mark.parametrize("has_node_labels", [False, True])
@pytest.mark.parametrize("form", ["mask", "index"])
def test_split_and_sample_weights_of_an_edge_list_are_used(tmp_path, form, has_node_labels):
    splits = np.arange(SIMPLE_COUNT) % 3 + 1
    arrays = {
        f"{name}_{form}": splits == split if form == "mask" else np.flatnonzero(splits == split)
        for split, name in enumerate(["train", "val", "test"], 1)
    }
    labels = np.arange(NODE_COUNT) % 2 if has_node_labels else None
    layout = write_layout(tmp_path, edge_index=SIMPLE_EDGES, labels=labels, sample_weights=splits, **arrays)
    pairs = import_pairs(layout, LINKS)
    assert_array_equal(pairs.splits[:SIMPLE_COUNT], splits)
    assert_array_equal(pairs.sample_weights, pairs.splits)


def test_lists_of_nodes_without_labels_do_not_split_the_edges(tmp_path):
    lists = {
        f"{name}_index": np.arange(index, NODE_COUNT, 3)
        for index, name in enumerate(["train", "val", "test"])
    }
    expected = import_pairs(write_layout(tmp_path, edge_index=SIMPLE_EDGES), LINKS)
    actual = import_pairs(write_layout(tmp_path, edge_index=SIMPLE_EDGES, **lists), LINKS)
    assert_array_equal(actual.splits, expected.splits)


def test_mask_that_may_be_of_nodes_or_edges_is_refused(tmp_path):
    edges, values = SIMPLE_EDGES[:, :NODE_COUNT], np.arange(NODE_COUNT) % 2
    layout = write_layout(tmp_path, edge_index=edges, labels=values, train_mask=values)
    assert "may describe the nodes or the edges" in read_refusal(layout, LINKS)
    assert "split_seed" in import_pairs(layout, LINKS, "--split-column=none").graph.manifest


def test_seed_selects_the_split(tmp_path):
    layout = write_layout(tmp_path)
    first, second, third = (import_pairs(layout, LINKS, f"--seed={seed}") for seed in (1, 1, 2))
    assert first.graph.manifest == second.graph.manifest
    assert first.graph.manifest["split_seed"] == 1
    assert (first.splits[:100] != third.splits[:100]).any()


@pytest.mark.parametrize("direction", ["--directed", "--undirected"])
def test_generated_degrees_omit_the_held_out_edges(tmp_path, direction):
    np.savetxt(tmp_path / "edges.csv", EDGES.T, "%d", ",", header="source,target", comments="")
    graph = import_pairs(tmp_path / "edges.csv", LINKS, direction).graph
    degrees = np.bincount(graph.edge_index.ravel(), minlength=NODE_COUNT)
    np.testing.assert_allclose(graph.features[:, 1], np.log1p(degrees), rtol=1e-6)


def test_negatives_are_drawn_only_for_a_split_without_any(tmp_path):
    own_negatives = np.array([[0, 1, 2], [0, 1, 2]])
    index = np.hstack([own_negatives, SIMPLE_EDGES[::-1, :30]])
    labels = np.arange(33) >= 3
    splits = np.array([1, 1, 2] + [1, 2, 3] * 10)
    masks = {f"{name}_mask": splits == split for split, name in enumerate(["train", "val", "test"], 1)}
    layout = write_layout(
        tmp_path,
        edge_index=SIMPLE_EDGES,
        edge_label_index=index,
        edge_labels=labels,
        sample_weights=np.arange(33),
        **masks,
    )
    assert "20 validation or test pairs with label 1 are edges" in run_prepare(layout, "--undirected")
    pairs = import_pairs(layout, LINKS)
    assert_array_equal(pairs.index[:, :33], index)
    assert_array_equal(pairs.labels[:, 0], [*labels, *[0] * 10])
    assert_array_equal(pairs.splits, [*splits, *[3] * 10])
    assert_array_equal(pairs.sample_weights, [*range(33), *[np.flatnonzero(splits == 3).mean()] * 10])
    assert pairs.graph.manifest["has_training_negatives"]
    remaining = np.delete(SIMPLE_EDGES, np.flatnonzero(splits[3:] > 1), axis=1)
    assert sorted(list_pairs(pairs.graph.edge_index)) == sorted(list_pairs(remaining))


@pytest.mark.parametrize(
    ("link", "message"),
    [
        ((0, 1), "are edges or their reverses"),
        ((1, 0), "are edges or their reverses"),
        ((5, 6), "the splits overlap: pairs 0 and 2"),
    ],
)
def test_links_of_a_derived_dataset_must_be_held_out(tmp_path, link, message):
    run_prepare(write_layout(tmp_path, edge_index=np.array([[0, 1, 2], [1, 2, 3]])))
    parent = (tmp_path / "dataset").rename(tmp_path / "parent")

    def write_pairs(source, destination):
        columns = {"source": [5, 7, source], "destination": [6, 8, destination], "label": [1, 0, 1]}
        return write_columns(tmp_path / "pairs.csv", {**columns, "split": ["train", "test", "test"]})

    assert message in read_refusal(parent, LINKS, "--pairs", write_pairs(*link))
    assert_array_equal(import_pairs(parent, LINKS, "--pairs", write_pairs(0, 2)).splits, [1, 3, 3])


@pytest.mark.parametrize("is_derived", [False, True])
@pytest.mark.parametrize(
    ("direction", "message"),
    [
        ("--directed", "1 links also occur with label 0, as pair 1 does in pair 3"),
        ("--undirected", "2 links also occur with label 0, as pair 0 does in pair 2"),
    ],
)
def test_links_with_both_labels_get_a_warning(tmp_path, is_derived, direction, message):
    path, flags = write_layout(tmp_path, edge_index=np.array([[0, 1, 2], [1, 2, 3]])), [LINKS, direction]
    if is_derived:
        run_prepare(path, flags.pop())
        path = (tmp_path / "dataset").rename(tmp_path / "parent")
    columns = {"source": [5, 7, 6, 7], "destination": [6, 8, 5, 8], "split": ["train", "test"] * 2}

    def prepare_labels(*labels):
        pairs = write_columns(tmp_path / "pairs.csv", {**columns, "label": labels})
        return run_prepare(path, *flags, "--pairs", pairs)

    assert message in prepare_labels(1, 1, 0, 0)
    assert "also occur" not in prepare_labels(1, 0, 1, 0)


def test_pairs_without_labels_are_links(tmp_path):
    pairs = import_pairs(write_layout(tmp_path, edge_label_index=SIMPLE_EDGES), LINKS)
    assert_array_equal(pairs.index[:, pairs.labels[:, 0] == 1], SIMPLE_EDGES)


def test_edges_with_label_0_are_only_negatives(tmp_path):
    labels = np.arange(EDGE_COUNT) % 2
    pairs = import_pairs(write_layout(tmp_path, edge_labels=labels, train_index=np.arange(EDGE_COUNT)), LINKS)
    assert sorted(list_pairs(pairs.graph.edge_index)) == sorted(list_pairs(EDGES[:, 1::2]))


def test_negatives_never_become_links_or_edges(tmp_path):
    labels = np.arange(EDGE_COUNT) < 1000
    pairs = write_columns(tmp_path / "pairs.csv", {**ENDPOINT_COLUMNS, "exists": labels})
    assert 'column "exists" may label the pairs' in read_refusal(
        write_graph_tables(tmp_path), LINKS, "--pairs", pairs
    )
    tables = write_graph_tables(tmp_path, {**ENDPOINT_COLUMNS, "label": labels})
    columns = {"source": [0, 1], "destination": [2, 3], "exists": [1, 0], "split": ["train"] * 2}
    np.savez(tmp_path / "graph.npz", edge_index=EDGES, features=np.ones(NODE_COUNT), edge_labels=labels)
    for graph, ids in (
        (tables, NODE_IDS),
        (write_layout(tmp_path, edge_labels=labels), np.arange(4)),
        (tmp_path / "graph.npz", np.arange(4)),
    ):
        write_columns(pairs, columns | {name: ids[columns[name]] for name in ENDPOINT_COLUMNS})
        stored = import_pairs(graph, LINKS, "--pairs", pairs, "--edge-label-columns=exists")
        assert sorted(list_pairs(stored.graph.edge_index)) == sorted(list_pairs(EDGES[:, labels]))
    layout = write_layout(tmp_path, edge_label_index=EDGES, edge_label=labels)
    assert '"edge_label.npy" may hold them' in read_refusal(layout, LINKS)


@pytest.mark.parametrize(
    ("arrays", "message"),
    [
        ({"edge_index": np.array([[1, 2, 3], [1, 2, 3]])}, "no edge joins two different nodes"),
        (
            {"edge_index": np.stack(np.triu_indices(20)), "features": np.ones((20, 1))},
            "fewer than 2 pairs are unlinked",
        ),
        ({"edge_labels": np.arange(EDGE_COUNT)}, "edge_labels.npy: row 2: label 2 is not 0 or 1"),
        (
            {
                "edge_label_index": np.array([[1, 5, 2], [2, 6, 1]]),
                "train_index": np.array([0, 1]),
                "test_index": np.array([2]),
            },
            "edge_label_index.npy: the splits overlap: pairs 0 and 2 (from 0) are the same undirected link",
        ),
    ],
)
def test_invalid_links_are_refused(tmp_path, arrays, message):
    assert message in read_refusal(write_layout(tmp_path, **arrays), LINKS, "--undirected")
