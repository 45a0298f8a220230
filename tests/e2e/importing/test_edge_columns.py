"""The roles of the columns in tables of edges and of pairs."""

import halograph
import numpy as np
import pandas as pd
import pytest
from e2e_support import run_halograph
from e2e_support.dataset_reader import read_dataset, read_pairs
from e2e_support.importing import SPLIT_NAMES, import_graph, read_refusal, run_prepare
from e2e_support.pairs import (
    EDGE_COUNT,
    EDGES,
    ENDPOINT_COLUMNS,
    FLOWS,
    NODE_COLUMNS,
    NODE_COUNT,
    NODE_IDS,
    import_pairs,
    replace_value,
    write_columns,
    write_graph_tables,
)
from numpy.testing import assert_array_equal

LINKS = "--task=link-prediction"
SOURCES, DESTINATIONS = ENDPOINT_COLUMNS.values()
BITS = np.arange(EDGE_COUNT) % 2


def write_edges(tmp_path, columns, has_header=True):
    graph = write_graph_tables(tmp_path)
    write_columns(graph / "edges.csv", columns, has_header)
    return graph


def compute_checksum(*arguments):
    return import_graph(*arguments).manifest["checksum"]


@pytest.mark.usefixtures("python_package_environment")
@pytest.mark.parametrize("seed", range(3))
def test_table_has_the_same_values_as_nodes_edges_and_pairs(tmp_path, seed):
    generator = np.random.default_rng(seed)
    row_count = NODE_COUNT
    labels = [generator.normal(size=row_count).round(3), *generator.choice(["b", "a", "c"], (2, row_count))]
    table = pd.DataFrame(
        {
            "length": generator.normal(size=row_count).round(3),
            # Its first values are the name of a split.
            "mode": np.repeat(["train", "tram", "walk"], [row_count - 40, 20, 20]),
            "result": labels[seed],
            "importance": generator.integers(1, 9, row_count),
            "split": generator.choice(SPLIT_NAMES[1:], row_count),
        }
    ).sample(frac=1, axis=1, random_state=seed)
    unused_columns = {"note": generator.choice(["x", "y z"], row_count), "Label": None, "oneway": "yes"}
    ids = pd.DataFrame({"id": range(row_count)})
    endpoints = pd.DataFrame({"source": range(row_count), "destination": np.roll(range(row_count), 1)})
    edge_options = {"edge_feature_columns": "length", "edge_label_columns": "result"}

    def read_values(role, is_text, values):
        tables, options = {
            "nodes": (
                {"nodes": ids.join(values), "edges": endpoints},
                {"feature_columns": "length", "label_columns": "result"},
            ),
            "edges": ({"edges": endpoints.join(values)}, edge_options),
            "pairs": (
                {"edges": endpoints.join(values[["length", "mode"]]), "pairs": endpoints.join(values)},
                edge_options | {"pair_feature_columns": ["length", "mode"]},
            ),
        }[role]
        options = options | {"categorical_columns": "mode", "sample_weight_column": "importance"}
        paths = {name: tmp_path / f"{name}.{'csv' if is_text else 'parquet'}" for name in tables}
        for name, path in paths.items():
            (tables[name].to_csv if is_text else tables[name].to_parquet)(path, index=False)
        if is_text:
            halograph.prepare_files(paths.pop("edges"), "dataset", overwrite=True, **paths, **options)
        else:
            halograph.prepare_parquet("dataset", overwrite=True, **paths, **options)
        stored = (read_dataset if role == "nodes" else read_pairs)(tmp_path / "dataset")
        return np.column_stack([stored.features, stored.labels, stored.splits, stored.sample_weights])

    expected = read_values("nodes", True, table)
    assert_array_equal(expected[:, 0], table["length"].astype(np.float32))
    for role in ("nodes", "edges", "pairs"):
        for is_text in (True, False):
            for values in (table, table.assign(**unused_columns)):
                assert_array_equal(read_values(role, is_text, values), expected, f"{role}, {is_text=}")


@pytest.mark.parametrize(
    ("edge_names", "flags", "pair_names", "is_source_first"),
    [
        (None, ["2", "1"], None, False),
        (["Cited", "Citing"], ["citing", "cited"], ["Cited", "Citing"], False),
        (["Cited", "Citing"], ["2", "1"], ["citing", "cited"], True),
        (["Cited", "Citing"], ["2", "1"], ["from", "to"], True),
        (["user", "item"], [], ["item", "user"], False),
    ],
)
def test_pairs_have_the_direction_of_the_edges(tmp_path, edge_names, flags, pair_names, is_source_first):
    def write_table(path, names, is_source_first, **columns):
        endpoints = [SOURCES, DESTINATIONS] if is_source_first else [DESTINATIONS, SOURCES]
        return write_columns(path, dict(zip(names or "ab", endpoints, strict=True)) | columns, bool(names))

    graph = write_graph_tables(tmp_path)
    write_table(graph / "edges.csv", edge_names, not flags)
    pairs = write_table(tmp_path / "pairs.csv", pair_names, is_source_first, flow=FLOWS)
    flags = [f"--source-column={flags[0]}", f"--destination-column={flags[1]}"] if flags else []
    flags += ["--header=edges"] if edge_names else []
    stored = import_pairs(graph, *flags, "--pairs", pairs, "--edge-label-columns=3")
    assert sorted(stored.graph.edge_index.T.tolist()) == sorted(EDGES.T.tolist())
    assert_array_equal(stored.index, EDGES)

    run_halograph("prepare", graph, *flags, "--output", tmp_path / "parent")
    arguments = (tmp_path / "parent", "--pairs", pairs, "--edge-label-columns=3")
    if pair_names or is_source_first:
        assert_array_equal(import_pairs(*arguments).index, EDGES)
    else:
        assert "--pair-columns" in read_refusal(*arguments)


@pytest.mark.parametrize("names", [("a", "b"), ("other", "Citing")])
def test_pairs_of_an_unknown_direction_are_refused(tmp_path, names):
    graph = write_edges(tmp_path, {"Cited": DESTINATIONS, "Citing": SOURCES})
    pairs = write_columns(tmp_path / "pairs.csv", dict(zip(names, [SOURCES, DESTINATIONS], strict=True)))
    flags = ["--source-column=citing", "--destination-column=cited", "--pairs", pairs, "--header=pairs"]
    assert "--pair-columns" in read_refusal(graph, *flags)
    assert_array_equal(import_pairs(graph, *flags, "--pair-columns=1,2").index, EDGES)


@pytest.mark.parametrize(("name", "has_header"), [("y", True), ("is_link", True), ("", False)])
def test_column_that_may_mark_negatives_needs_a_flag(tmp_path, name, has_header):
    # The first negative follows the sample.
    labels = (np.arange(EDGE_COUNT) < 1500).astype(int)
    graph = write_edges(tmp_path, {**ENDPOINT_COLUMNS, name: labels}, has_header)
    assert "may label the pairs" in read_refusal(graph, LINKS)
    assert_array_equal(import_pairs(graph, LINKS, "--edge-label-columns=3").labels[:EDGE_COUNT, 0], labels)
    for flag in ("--edge-label-columns=none", "--ignore-columns=edges:3"):
        assert import_pairs(graph, LINKS, flag).labels.sum() == (EDGES[0] != EDGES[1]).sum()


@pytest.mark.parametrize("columns", [{"Label": [""] * EDGE_COUNT}, {"oneway": BITS}, {"y": [1] * EDGE_COUNT}])
def test_unused_edge_column_does_not_change_the_links(tmp_path, columns):
    expected = compute_checksum(write_edges(tmp_path, ENDPOINT_COLUMNS), LINKS)
    assert compute_checksum(write_edges(tmp_path, ENDPOINT_COLUMNS | columns), LINKS) == expected


def test_selected_label_column_needs_a_link(tmp_path):
    graph = write_edges(tmp_path, {**ENDPOINT_COLUMNS, "empty": [""] * EDGE_COUNT, "zero": 0 * BITS})
    assert "has no values" in read_refusal(graph, LINKS, "--edge-label-columns=empty")
    assert "no pair of a split has label 1" in read_refusal(graph, LINKS, "--edge-label-columns=zero")


def test_missing_label_applies_to_links(tmp_path):
    labels = np.arange(EDGE_COUNT) % 3 - 1
    graph = write_edges(tmp_path, {**ENDPOINT_COLUMNS, "label": labels})
    stored = import_pairs(graph, LINKS, "--missing-label=-1")
    assert_array_equal(stored.labels[:EDGE_COUNT, 0], np.where(labels < 0, np.nan, labels))


@pytest.mark.parametrize(
    "flag", ["--edge-label-columns=4", "--edge-feature-columns=4", "--categorical-columns=edges:4"]
)
def test_third_of_four_columns_is_a_weight_unless_it_may_be_a_time(tmp_path, flag):
    def write_values(values):
        return write_edges(tmp_path, {**ENDPOINT_COLUMNS, "third": values, "fourth": BITS}, has_header=False)

    assert set(import_graph(write_values(np.arange(EDGE_COUNT) % 3 + 0.5), flag).edge_weight) == {
        0.5,
        1.5,
        2.5,
    }
    graph = write_values(1_700_000_000 + 600 * np.arange(EDGE_COUNT))
    assert "rather than a time" in read_refusal(graph, flag)
    assert import_graph(graph, flag, "--weight-column=none").edge_weight is None


def test_first_edge_with_a_word_above_numbers_is_no_header(tmp_path):
    limits = replace_value(np.array(["30", "50"], dtype=object)[BITS], 0, "signals")
    graph = write_edges(tmp_path, {**ENDPOINT_COLUMNS, "limit": limits}, has_header=False)
    assert "may be a header or data" in read_refusal(graph, "--categorical-columns=edges:3")
    stored = import_graph(graph, "--categorical-columns=edges:3", "--no-header=edges")
    assert stored.manifest["edge_count"] == EDGE_COUNT


@pytest.mark.parametrize(
    ("flag", "role", "column_count"), [("--pairs", "pairs", 2), ("--train-ids", "splits", 1)]
)
def test_text_ids_above_numbers_are_no_header(tmp_path, flag, role, column_count):
    ids = np.where(np.arange(NODE_COUNT) < 100, np.arange(NODE_COUNT).astype(str), NODE_IDS)
    graph = write_edges(tmp_path, {"source": ids[EDGES[0]], "destination": ids[EDGES[1]]})
    write_columns(graph / "nodes.csv", NODE_COLUMNS | {"id": ids, "label": np.arange(NODE_COUNT) % 2})
    columns = {column: ids[np.array([200, *range(20)]) + column] for column in range(column_count)}
    path = write_columns(tmp_path / "rows.csv", columns, has_header=False)
    assert f"--no-header {role}" in read_refusal(graph, flag, path)
    manifest = import_graph(graph, flag, path, "--no-header", role).manifest
    assert manifest.get("pair_count", manifest["train_count"]) == 21


@pytest.mark.parametrize("flags", [[LINKS], ["--edge-label-columns=flow"]])
def test_values_of_unused_node_targets_are_not_read(tmp_path, flags):
    graph = write_edges(tmp_path, {**ENDPOINT_COLUMNS, "flow": FLOWS})
    expected = compute_checksum(graph, *flags)
    values = np.array(["Books", "None", "books"])[np.arange(NODE_COUNT) % 3]
    write_columns(graph / "nodes.csv", NODE_COLUMNS | {"category": values, "set": values})
    assert compute_checksum(graph, *flags) == expected


def test_selected_split_of_the_nodes_is_not_replaced_by_a_drawn_one(tmp_path):
    graph = write_edges(tmp_path, ENDPOINT_COLUMNS)
    flags = [LINKS, "--train-ids", write_columns(tmp_path / "ids.csv", {"id": NODE_IDS[:50]})]
    assert "--train-ids splits the nodes" in read_refusal(graph, *flags)
    assert compute_checksum(graph, *flags, "--edge-split-column=none") == compute_checksum(graph, LINKS)


def test_file_that_may_split_the_links_needs_a_flag(tmp_path):
    graph = write_edges(tmp_path, ENDPOINT_COLUMNS)
    write_columns(graph / "train_pairs.csv", ENDPOINT_COLUMNS)
    assert '"train_pairs.csv" may be one' in read_refusal(graph, LINKS)
    run_prepare(graph, LINKS, "--split-column=none")


@pytest.mark.parametrize("flag", ["--weight-column", "--sample-weight-column"])
def test_endpoint_is_no_weight(tmp_path, flag):
    graph = write_edges(tmp_path, ENDPOINT_COLUMNS)
    assert f"{flag} selects the edge's source or destination" in read_refusal(graph, LINKS, flag, 2)


@pytest.mark.parametrize("prefix", ["", "n"])
def test_names_after_numbered_endpoints_select_the_columns(prefix, tmp_path):
    rows = [(0, 1), (1, 0), *((node, (node * 3 + 1) % 40) for node in range(1, 40))]
    edges = pd.DataFrame([(f"{prefix}{source}", f"{prefix}{target}") for source, target in rows])
    path, flags = tmp_path / "edges.csv", ["--text-ids" if prefix else "--header=edges"]
    edges.assign(distance=edges.index + 0.5).to_csv(path, index=False)

    stored = import_graph(path, *flags)
    assert stored.edge_weight is None
    assert stored.edge_index.shape == (2, len(rows))
    reversed_graph = import_graph(path, *flags, "--source-column=2", "--destination-column=1")
    assert reversed_graph.manifest["feature_name_hashes"]["preparation"]["has_reversed_endpoint_columns"]
    assert import_graph(path, *flags, "--edge-feature-columns=distance").manifest["edge_feature_count"] == 1
    edges.assign(target=edges.index % 3).to_csv(path, index=False)
    assert import_graph(path, *flags, "--edge-label-columns=3").manifest["pair_count"] == len(rows)
    edges.assign(weight=edges.index + 0.5).to_csv(path, index=False)
    assert import_graph(path, *flags).edge_weight.max() == len(rows) - 0.5


@pytest.mark.parametrize("endpoint_names", [(0.0, 1.0), (1, 2), (1, 0), (2, 3), (17, 5)])
def test_name_after_other_numbers_than_0_and_1_selects_the_column(endpoint_names, tmp_path):
    path = tmp_path / "edges.csv"
    rows = [(node, (node * 3 + 1) % 40, node + 0.5) for node in range(40)]
    pd.DataFrame(rows, columns=[*endpoint_names, "distance"]).to_csv(path, index=False)
    stored = import_graph(path, "--header=edges")
    assert stored.edge_weight is None
    assert set(map(tuple, stored.edge_index.T.tolist())) == {row[:2] for row in rows}
    assert import_graph(path, "--header=edges", "--weight-column=distance").edge_weight.max() == 39.5


def test_header_that_may_have_counts_needs_the_weight_column(tmp_path):
    path = tmp_path / "edges.txt"
    rows = "".join(f"{node} {(node * 3 + 1) % 40} {node + 0.5}\n" for node in range(40))
    path.write_text(f"40 40 weighted\n{rows}")
    assert "pass --weight-column 3 or --weight-column none" in read_refusal(path, "--header=edges")
    assert import_graph(path, "--header=edges", "--weight-column=3").edge_weight.max() == 39.5
    assert import_graph(path, "--header=edges", "--weight-column=none").edge_weight is None
