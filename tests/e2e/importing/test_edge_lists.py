"""The rows, endpoints and weights of edge lists."""

import numpy as np
import pytest
from e2e_support.importing import ORDER, assert_edges, assert_graph, import_graph, read_refusal
from e2e_support.tables import EDGES, FEATURES, NODE_COUNT, write_rows


def test_an_empty_weight_column_gives_no_weights(graph):
    write_rows(graph / "edges.csv", "source,target,weight", [(*edge, "") for edge in EDGES])
    assert_graph(import_graph(graph))


@pytest.mark.parametrize(
    "times",
    [
        1.6e9 + EDGES[:, 0] / 8,
        20240101 + EDGES[:, 0] % 28,
        1990 + EDGES[:, 0] % 30,
        np.arange(len(EDGES)) // 9,
        EDGES[:, 0] * 86_400,
    ],
    ids=["unix", "date", "year", "counter", "seconds"],
)
def test_times_become_weights_only_on_request(graph, times):
    write_rows(graph / "edges.csv", None, zip(*EDGES.T, times, strict=True), " ")
    assert "--weight-column" in read_refusal(graph)
    assert_graph(import_graph(graph, "--weight-column", "none"))
    assert import_graph(graph, "--weight-column", 3).edge_weight.max() == np.float32(times.max())


def test_small_whole_numbers_in_a_third_column_are_weights(graph):
    write_rows(graph / "edges.csv", None, zip(*EDGES.T, EDGES[:, 0] % 5 + 1, strict=True))
    stored = import_graph(graph)
    np.testing.assert_array_equal(stored.edge_weight, stored.edge_index[0] % 5 + 1)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        (EDGES.T, "transposed edge list"),
        (np.eye(NODE_COUNT, dtype=int)[ORDER], "adjacency matrix"),
        ([(NODE_COUNT, len(EDGES)), *EDGES], "the numbers of nodes and edges"),
        ([("from", "to"), ("a", "b"), ("b", "NULL")], "may be a missing value"),
        ([("from", "to"), ("---", "---"), ("a", "b")], "may be a missing value"),
        ([(f"n{source}", "cites", f"n{target}") for source, target in EDGES], "destination or its type"),
    ],
    ids=["transposed", "matrix", "counts", "null", "rule", "triples"],
)
def test_lines_that_are_not_edges_are_refused(tmp_path, rows, message):
    assert message in read_refusal(write_rows(tmp_path / "edges.csv", None, rows), "--weight-column", "none")


def test_a_line_of_counts_is_skipped_as_a_header(tmp_path):
    path = write_rows(tmp_path / "edges.txt", f"{NODE_COUNT} {len(EDGES)}", EDGES, " ")
    assert_edges(import_graph(path, "--header", "edges"))


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("source,target\nplay,##ing\n##ing,play\n", "--no-comments"),
        ("source,target\n1000,1001\n#tag,1001\n", "--no-comments"),
        ("source\ttarget\na\tb\n#\tb\n", "--no-comments"),
        ("10 11 {'weight': 0.5, 'lanes': 1}\n11 12 {'weight': 0.5, 'lanes': 1}\n", "inside brackets"),
        ("(1, 2)\n(1, 3)\n", "inside brackets"),
        ("source,target\n1.23457e+06,5\n", "lost digits"),
        ("caller,callee,start,end\n1,2,100,160\n2,3,170,200\n", "or times"),
        ("from,to,caller,callee\n2024-01-01,2024-01-02,ann,bob\n", "or times"),
        ("dst_ip,src_ip\n1,2\n2,3\n", "its destination by its name"),
        ("".join(f"{node} {node + 1}\n" for node in range(1, 20)) + "-1 -1\n", "end of the list"),
    ],
)
def test_edge_list_with_two_readings_is_refused(tmp_path, text, expected_message):
    (tmp_path / "edges.txt").write_text(text)
    assert expected_message in read_refusal(tmp_path / "edges.txt")


@pytest.mark.parametrize("flags", [[], ["--edge-feature-columns=slope"]])
def test_added_reverse_has_the_weight_of_the_unmatched_parallel_edge(tmp_path, flags):
    path = write_rows(
        tmp_path / "edges.csv", "source,target,weight,slope", [(0, 1, 5, 1), (1, 0, 5, -1), (0, 1, 2, 3)]
    )
    stored = import_graph(path, "--undirected", *flags)
    assert sorted(stored.edge_weight[stored.edge_index[0] == 1]) == [2, 5]


@pytest.mark.parametrize("has_extreme_values", [False, True])
def test_checksum_is_independent_of_the_order_of_edges_with_features(graph, has_extreme_values):
    random = np.random.default_rng(0)
    edges, lengths = random.integers(0, NODE_COUNT, (200_000, 2)), random.lognormal(5, 1, 200_000)
    lengths[::100] = np.nan
    if has_extreme_values:
        # They cancel each other, but a rounded sum loses the digits of the values between them.
        lengths[1:2001] = np.repeat([1e18, -1e18], 1000)
    np.save(graph / "features.npy", FEATURES)
    checksums = set()
    for order in (np.arange(len(edges)), np.argsort(edges[:, 0])):
        np.save(graph / "edge_index.npy", edges[order])
        np.save(graph / "edge_features.npy", lengths[order])
        checksums.add(import_graph(graph, "--missing-features=mean").manifest["checksum"])
    assert len(checksums) == 1
