"""Node pairs and sample weights in text tables, Parquet tables and PyTorch Geometric objects."""

import halograph
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import torch
from e2e_support.binary import run_halograph
from e2e_support.dataset_reader import read_dataset, read_pairs
from e2e_support.importing import import_graph, read_refusal, run_prepare
from e2e_support.pairs import (
    EDGE_COLUMNS,
    EDGE_COUNT,
    EDGE_FEATURES,
    EDGES,
    ENDPOINT_COLUMNS,
    FEATURES,
    FLOWS,
    NODE_COLUMNS,
    NODE_COUNT,
    NODE_IDS,
    SAMPLE_WEIGHTS,
    SPLITS,
    import_pairs,
    replace_value,
    write_columns,
    write_graph_tables,
    write_layout,
)
from numpy.testing import assert_array_equal
from torch_geometric import seed_everything
from torch_geometric.data import Data
from torch_geometric.transforms import RandomLinkSplit, ToUndirected

pytestmark = pytest.mark.usefixtures("python_package_environment")

FEATURE_FLAG = "--edge-feature-columns=length,lanes"
TARGET_FLAGS = ["--edge-label-columns=flow", "--sample-weight-column=importance"]


def assert_flows(pairs):
    assert_array_equal(pairs.index, EDGES)
    assert_array_equal(pairs.labels[:, 0], FLOWS)
    assert_array_equal(pairs.splits, SPLITS)
    assert_array_equal(pairs.features, EDGE_FEATURES)
    assert_array_equal(pairs.sample_weights, SAMPLE_WEIGHTS)
    assert_array_equal(pairs.graph.features, FEATURES)


def test_edge_table_has_the_targets(tmp_path):
    # The first row has an unknown endpoint.
    columns = {
        name: ["unknown" if name == "source" else values[0], *values] for name, values in EDGE_COLUMNS.items()
    }
    assert_flows(
        import_pairs(
            write_graph_tables(tmp_path, columns), FEATURE_FLAG, *TARGET_FLAGS, "--skip-unknown-edges"
        )
    )


@pytest.mark.parametrize("form", ["tables", "layout", "node_dataset", "pair_dataset"])
def test_pair_table_replaces_the_targets_of_any_input(tmp_path, form):
    graph = write_graph_tables(tmp_path)
    table = write_columns(graph / "test_links.csv", dict(reversed(EDGE_COLUMNS.items())))
    if form != "tables":
        targets = (
            {"edge_labels": EDGES[0] % 3}
            if form == "pair_dataset"
            else {"labels": FEATURES[::-1] + 1, "sample_weights": np.ones(NODE_COUNT)}
        )
        graph = write_layout(tmp_path, edge_features=EDGE_FEATURES, train_index=np.arange(9), **targets)
        (graph / "node_ids.txt").write_text("\n".join(NODE_IDS))
    if form.endswith("dataset"):
        run_halograph("prepare", graph, "--output", graph := tmp_path / "parent")
    assert_flows(import_pairs(graph, "--pairs", table, *TARGET_FLAGS, *[FEATURE_FLAG] * (form == "tables")))


def test_dataset_with_other_features_keeps_its_pairs(tmp_path):
    run_halograph(
        "prepare",
        write_graph_tables(tmp_path),
        FEATURE_FLAG,
        *TARGET_FLAGS,
        "--feature-columns=x0",
        "--output",
        tmp_path / "parent",
    )
    np.save(tmp_path / "features.npy", FEATURES)
    assert_flows(import_pairs(tmp_path / "parent", "--features", tmp_path / "features.npy"))
    assert "are node pairs" in read_refusal(tmp_path / "parent", "--redraw-split")


def test_label_with_the_name_of_a_weight_is_no_weight(tmp_path):
    graph = write_graph_tables(
        tmp_path, {**ENDPOINT_COLUMNS, "weight": np.where(FLOWS > 5000, "heavy", "light")}
    )
    pairs = import_pairs(graph, "--edge-label-columns=weight")
    assert pairs.graph.edge_weight is None
    assert pairs.graph.manifest["label_names"] == ["heavy", "light"]
    assert_array_equal(pairs.labels, FLOWS <= 5000)


def test_own_features_of_pairs_have_the_categories_of_the_edges(tmp_path):
    graph = write_graph_tables(tmp_path, {**EDGE_COLUMNS, "kind": np.array(["a", "b", "c"])[EDGES[0] % 3]})
    table = write_columns(
        tmp_path / "new.csv", {"u": ["n1", "n2"], "v": ["n1", "n2"], "kind": ["c", "b"], "length": [4, 5]}
    )
    flags = ["--edge-feature-columns=length", "--categorical-columns=kind", "--pair-feature-columns=length"]
    assert_array_equal(import_pairs(graph, "--pairs", table, *flags).features, [[4, 0, 0, 1], [5, 0, 1, 0]])


def test_link_prediction_uses_the_labels_and_split_of_an_edge_table(tmp_path):
    labels = np.arange(EDGE_COUNT) % 2 == 0
    pairs = import_pairs(
        write_graph_tables(tmp_path, {**EDGE_COLUMNS, "label": labels}), "--task=link-prediction"
    )
    assert_array_equal(pairs.labels[:, 0], labels)
    # A pair must not reveal the label of its reverse in a later split.
    splits = dict(zip(zip(*EDGES, labels, strict=True), SPLITS, strict=True))
    reverse_splits = [splits.get(key, 0) for key in zip(*EDGES[::-1], labels, strict=True)]
    assert_array_equal(pairs.splits, np.where(reverse_splits > SPLITS, 0, SPLITS))


@pytest.mark.parametrize(
    ("columns", "flags", "message"),
    [
        (
            {"source": replace_value(ENDPOINT_COLUMNS["source"], 3, "n")},
            [],
            'line 5: "n" in column "source" is an unknown node ID',
        ),
        (
            {"test_mask": np.ones(EDGE_COUNT, int), "split": ["train"] * EDGE_COUNT},
            [],
            'line 2: "1" in column "test_mask" overlaps the train split',
        ),
        (
            {"flow": replace_value(FLOWS, 1, np.nan), "split": ["train"] * EDGE_COUNT},
            [],
            "line 3: the pair is in the train split but has no label",
        ),
        (
            {"importance": -np.ones(EDGE_COUNT, int)},
            [],
            'line 2: "-1" in column "importance" is a negative sample weight',
        ),
        ({"split_id": SPLITS}, [], 'column "split_id" may be a split'),
        ({}, ["--pair-feature-columns=flow"], 'column "flow" is a label, and also a feature'),
    ],
)
def test_invalid_pair_table_is_refused(tmp_path, columns, flags, message):
    table = write_columns(tmp_path / "pairs.csv", EDGE_COLUMNS | columns)
    error = read_refusal(write_graph_tables(tmp_path), "--pairs", table, *TARGET_FLAGS, *flags)
    assert str(table) in error
    assert message in error


def test_ambiguous_pairs_are_refused(tmp_path):
    graph = write_graph_tables(tmp_path)
    np.save(tmp_path / "pairs.npy", EDGES)
    assert "may hold node IDs or rows" in read_refusal(graph, "--pairs", tmp_path / "pairs.npy")
    table = write_columns(
        tmp_path / "pairs.csv", {"row": range(9), "u": EDGES[0, :9], "v": EDGES[1, :9]}, has_header=False
    )
    layout = write_layout(tmp_path)
    assert "--pair-columns" in read_refusal(layout, "--pairs", table)
    assert_array_equal(import_pairs(layout, "--pairs", table, "--pair-columns=2,3").index, EDGES[:, :9])


@pytest.mark.parametrize("has_pair_table", [False, True])
def test_parquet_has_the_targets(tmp_path, has_pair_table):
    def prepare_tables(**columns):
        pq.write_table(pa.table(EDGE_COLUMNS | columns), tmp_path / "flows.parquet")
        tables = {
            "edges": pa.table(EDGE_COLUMNS),
            "pairs" if has_pair_table else "edges": tmp_path / "flows.parquet",
        }
        return halograph.prepare_parquet(
            tmp_path / "dataset",
            nodes=pa.table(NODE_COLUMNS),
            edge_feature_columns=["length", "lanes"],
            edge_label_columns="flow",
            sample_weight_column="importance",
            **tables,
        )

    assert_flows(read_pairs(prepare_tables().directory))
    with pytest.raises(halograph.InputError, match=r"flows\.parquet, row 3: .* unknown node ID"):
        prepare_tables(source=replace_value(ENDPOINT_COLUMNS["source"], 3, "n"))


def make_data(**arrays):
    return Data(
        **{
            name: torch.tensor(values)
            for name, values in {"x": FEATURES, "edge_index": EDGES, **arrays}.items()
        }
    )


def test_pyg_data_has_the_targets(tmp_path):
    data = make_data(
        edge_attr=EDGE_FEATURES,
        edge_label_index=EDGES,
        edge_label=FLOWS,
        sample_weight=SAMPLE_WEIGHTS,
        train_mask=SPLITS == 1,
        val_mask=SPLITS == 2,
        test_mask=SPLITS == 3,
    )
    assert_flows(read_pairs(halograph.prepare_pyg_data(data, tmp_path / "dataset").directory))


def test_split_of_pyg_nodes_does_not_index_the_pairs(tmp_path):
    data = make_data(
        y=np.arange(NODE_COUNT) % 2, train_idx=np.arange(5), edge_label_index=EDGES, edge_label=FLOWS
    )
    assert (
        "split_seed"
        in read_dataset(halograph.prepare_pyg_data(data, tmp_path / "dataset").directory).manifest
    )


@pytest.mark.parametrize("split_labels", [False, True])
def test_result_of_random_link_split_is_kept(tmp_path, split_labels):
    seed_everything(0)
    splits = RandomLinkSplit(is_undirected=True, split_labels=split_labels)(ToUndirected()(make_data()))
    pairs = read_pairs(halograph.prepare_pyg_data(splits, tmp_path / "dataset").directory)
    assert pairs.graph.manifest["is_link_prediction"]
    assert sorted(pairs.graph.edge_index.T.tolist()) == sorted(splits[0].edge_index.T.tolist())
    directions = {}
    for label, prefix in enumerate(["neg", "pos"]):
        later_pairs = []
        for split, data in reversed(list(enumerate(splits, 1))):
            index = (
                data[f"{prefix}_edge_label_index"]
                if split_labels
                else data.edge_label_index[:, data.edge_label == label]
            )
            # A negative of a later split is in no earlier one.
            expected = [pair for pair in index.T.tolist() if label == 1 or sorted(pair) not in later_pairs]
            stored = pairs.index[:, (pairs.splits == split) & (pairs.labels[:, 0] == label)].T.tolist()
            for pair, given_pair in zip(stored, expected, strict=True):
                assert pair in (given_pair, given_pair[::-1])
                if given_pair[::-1] in expected:
                    assert pair == given_pair
                else:
                    directions.setdefault(tuple(sorted(pair)), set()).add(tuple(pair))
            later_pairs += map(sorted, expected)

    # The direction of any other pair follows from its IDs, whatever its label, split and given direction are.
    reference_pairs = np.array(list(directions)).T[::-1]
    drawn = read_pairs(
        halograph.prepare_arrays(
            tmp_path / "reference",
            edge_index=reference_pairs,
            features=splits[0].x,
            task="link-prediction",
            undirected=True,
        ).directory
    ).index[:, : len(directions)]
    assert list(directions.values()) == [{tuple(pair)} for pair in drawn.T.tolist()]
    assert np.mean(drawn[0] < drawn[1]) == pytest.approx(0.5, abs=0.05)


def test_sample_weight_column_of_nodes_is_no_feature(tmp_path):
    weights = SAMPLE_WEIGHTS[:NODE_COUNT]
    columns = {**NODE_COLUMNS, "label": np.arange(NODE_COUNT) % 2, "sample_weight": weights}
    graph = write_graph_tables(tmp_path)
    write_columns(graph / "nodes.csv", columns)
    assert "pass --sample-weight-column" in run_prepare(graph)
    parent = halograph.prepare_parquet(
        tmp_path / "parent",
        nodes=pa.table(columns),
        edges=pa.table(ENDPOINT_COLUMNS),
        sample_weight_column="sample_weight",
    ).directory
    for stored in (
        import_graph(graph, "--sample-weight-column=sample_weight"),
        read_dataset(parent),
        import_graph(parent, "--redraw-split"),
    ):
        assert_array_equal(stored.sample_weights, weights)
        assert_array_equal(stored.features, FEATURES)
    assert "the sample weights are dropped" in run_prepare(parent, "--labels", graph / "nodes.csv")
    write_columns(graph / "nodes.csv", columns | {"sample_weight": replace_value(weights, 2, np.nan)})
    assert "line 4: the node has a label, but no sample weight" in read_refusal(
        graph, "--sample-weight-column=sample_weight"
    )


def test_rows_of_a_pair_array_beside_an_unsorted_table_need_a_flag(tmp_path):
    ids = 10 + 3 * np.random.default_rng(0).permutation(NODE_COUNT)
    graph = write_graph_tables(tmp_path, {"source": ids[EDGES[0]], "destination": ids[EDGES[1]]})
    write_columns(graph / "nodes.csv", NODE_COLUMNS | {"id": ids})
    np.save(path := tmp_path / "edge_label_index.npy", EDGES)
    assert "pass --array-rows id or table" in read_refusal(graph, "--pairs", path)
    assert_array_equal(import_pairs(graph, "--pairs", path, "--array-rows=id").index, EDGES)
    assert_array_equal(
        np.sort(ids)[import_pairs(graph, "--pairs", path, "--array-rows=table").index], ids[EDGES]
    )


@pytest.mark.parametrize(
    ("flag", "message"),
    [
        ("--sample-weight-column=x0", "--sample-weight-column needs"),
        ("--split-column=x0", "--split-column needs"),
        ("--categorical-columns=x0", "--categorical-columns needs"),
    ],
)
def test_column_flag_of_a_derivation_needs_its_table(tmp_path, flag, message):
    np.save(tmp_path / "labels.npy", labels := np.arange(NODE_COUNT) % 2)
    run_halograph("prepare", write_layout(tmp_path, labels=labels), "--output", tmp_path / "parent")
    for change in ("--redraw-split", f"--labels={tmp_path / 'labels.npy'}"):
        assert message in read_refusal(tmp_path / "parent", change, flag)
