"""Files as users save them give the right values, or a refusal that names the flag that decides."""

import bz2
import itertools
import lzma

import numpy as np
import pytest
from e2e_support import run_halograph
from e2e_support.dataset_reader import read_dataset
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

ORDER = np.random.default_rng(1).permutation(NODE_COUNT)
SHUFFLED_ROWS = list(zip(ORDER, *FEATURES[ORDER].T, LABELS[ORDER], strict=True))
SPLITS = np.repeat([1, 2, 3], [250, 100, 50])
SPLIT_NAMES = np.array(["", "train", "val", "test"])[SPLITS]
UNIQUE_EDGES = np.unique(EDGES, axis=0)


@pytest.fixture
def graph(tmp_path):
    return write_tables(tmp_path / "graph")


def prepare_input(path, *flags):
    run_halograph("prepare", path, *flags, "--threads", 2, "--output", path.parent / "dataset")
    return read_dataset(path.parent / "dataset")


def read_messages(path, *flags, exit_status=1):
    return run_halograph(
        "prepare", path, *flags, "--output", path.parent / "dataset", exit_status=exit_status
    ).stderr


def assert_edges(stored, edges=EDGES):
    assert sorted(stored.edge_index.T.tolist()) == sorted(edges.tolist())
    assert stored.edge_weight is None


def assert_graph(stored, edges=EDGES, features=FEATURES):
    assert_edges(stored, edges)
    np.testing.assert_array_equal(stored.features, features.astype(np.float32))
    np.testing.assert_array_equal(stored.labels, LABELS)


def add_row_index(rows, first_index=0):
    return [(index, *row) for index, row in enumerate(rows, first_index)]


@pytest.mark.parametrize(
    "names",
    [",sensor_id", '"",id', "Unnamed: 0,SensorID", "index,node", "row_id,sensor_id", "X,id", "...1,id"],
)
def test_a_row_index_is_neither_the_id_nor_a_feature(graph, names):
    write_rows(graph / "nodes.csv", f"{names},speed,flow,label", add_row_index(SHUFFLED_ROWS))
    write_rows(graph / "edges.csv", ",Unnamed: 0.1,a,b", add_row_index(add_row_index(EDGES)))
    assert_graph(prepare_input(graph))


def test_the_row_index_is_the_id_if_no_other_column_can_be(graph):
    write_rows(
        graph / "nodes.csv",
        ",zone_id,speed,flow,label",
        [(node, node % 5, *row) for node, *row in SHUFFLED_ROWS],
    )
    assert_graph(prepare_input(graph, "--ignore-columns", "zone_id"))


def test_an_empty_weight_column_gives_no_weights(graph):
    write_rows(graph / "edges.csv", "source,target,weight", [(*edge, "") for edge in EDGES])
    assert_graph(prepare_input(graph))


def test_the_short_header_of_r_stands_above_the_right_columns(graph):
    rows = [(f'"{index}"', *row) for index, *row in add_row_index(SHUFFLED_ROWS, 1)]
    write_rows(graph / "nodes.csv", '"id" "speed" "flow" "label"', rows, " ")
    assert_graph(prepare_input(graph))


@pytest.mark.parametrize("names", [",station", "OBJECTID,sensor_id", "id,sensor_id", None])
def test_two_possible_id_columns_need_a_flag(graph, names):
    write_rows(graph / "nodes.csv", names and f"{names},speed,flow,label", add_row_index(SHUFFLED_ROWS))
    assert "select the IDs with --id-column" in read_messages(graph)
    assert_graph(prepare_input(graph, "--id-column", 2, "--label-columns", 5))


@pytest.mark.parametrize(
    "indices",
    [range(len(EDGES)), range(5, 3 * len(EDGES) + 5, 3), np.random.default_rng(2).permutation(len(EDGES))],
    ids=["whole", "filtered", "shuffled"],
)
def test_a_row_index_before_unnamed_endpoints_needs_a_flag(graph, indices):
    write_rows(graph / "edges.csv", None, zip(indices, *EDGES.T, strict=True))
    assert "or a row index" in read_messages(graph)
    assert "or a row index" in read_messages(graph, "--weight-column", "none")
    assert_graph(prepare_input(graph, "--source-column", 2, "--destination-column", 3))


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
    assert "--weight-column" in read_messages(graph)
    assert_graph(prepare_input(graph, "--weight-column", "none"))
    assert prepare_input(graph, "--weight-column", 3).edge_weight.max() == np.float32(times.max())


def test_small_whole_numbers_in_a_third_column_are_weights(graph):
    write_rows(graph / "edges.csv", None, zip(*EDGES.T, EDGES[:, 0] % 5 + 1, strict=True))
    stored = prepare_input(graph)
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
    assert message in read_messages(write_rows(tmp_path / "edges.csv", None, rows), "--weight-column", "none")


def test_a_line_of_counts_is_skipped_as_a_header(tmp_path):
    path = write_rows(tmp_path / "edges.txt", f"{NODE_COUNT} {len(EDGES)}", EDGES, " ")
    assert_edges(prepare_input(path, "--header", "edges"))


@pytest.mark.parametrize(
    "columns",
    [
        {name: (name == SPLIT_NAMES).astype(int) for name in ("train", "val", "test")},
        {"in_train": SPLITS == 1, "Validation Set": SPLITS == 2, "is_test": SPLITS == 3},
        {"partition": SPLIT_NAMES, "split_id": SPLITS},
        {"split": np.where(SPLITS == 3, "", SPLIT_NAMES), "test_mask": SPLITS == 3},
    ],
    ids=["bare", "affixed", "by_values", "both"],
)
def test_split_columns_are_the_split_and_not_features(graph, columns):
    stored = prepare_input(write_tables(graph, **columns))
    assert_graph(stored)
    np.testing.assert_array_equal(stored.splits, SPLITS)


def test_a_number_with_the_name_of_a_split_is_a_feature(graph):
    assert_graph(prepare_input(write_tables(graph, flow=None, val=FEATURES[:, 1])))


@pytest.mark.parametrize(
    "columns",
    [
        {"label": np.array(list("abc"))[LABELS], "copy": LABELS},
        {"copy": np.array([7, -1, 3])[LABELS]},
        {"copy": LABELS == 1},
        {"label": np.sqrt(ORDER + 0.5).round(2), "copy": (1.609 * np.sqrt(ORDER + 0.5) + 32).round(2)},
    ],
    ids=["index", "code", "dummy", "other_unit"],
)
def test_a_copy_of_the_labels_is_a_feature_only_on_request(graph, columns):
    write_tables(graph, **columns)
    assert '"copy" are a copy or a code of the labels' in read_messages(graph)
    assert prepare_input(graph, "--ignore-columns", "copy").manifest["feature_count"] == 2
    assert "warning: the feature" in read_messages(graph, "--feature-columns", "speed,copy", exit_status=0)


@pytest.mark.parametrize("names", [[f"Station {node}" for node in NODE_IDS], NODE_IDS], ids=["text", "ids"])
def test_display_names_are_not_classes(graph, names):
    assert "may be names" in read_messages(write_tables(graph, label=names))


def test_labels_of_minus_one_and_one_need_a_flag(graph):
    write_tables(graph, label=np.where(LABELS == 0, -1, 1))
    assert "--text-labels" in read_messages(graph)
    np.testing.assert_array_equal(prepare_input(graph, "--text-labels").labels, LABELS != 0)


def test_columns_without_numbers_are_named_and_left_out(graph):
    columns = {
        "empty": [""] * NODE_COUNT,
        "category": [""] * NODE_COUNT,
        "name": ["101", *["Main St"] * (NODE_COUNT - 1)],
        "address": [f"{node} Main St" for node in NODE_IDS],
        "date": ["2024-01-31"] * NODE_COUNT,
        "note": ['"moved\r\n# in ""March"",\n7,1"' if node % 7 == 0 else '5" pipe' for node in NODE_IDS],
        "osm_id": 3_000_000_000 + ORDER,
    }
    assert_graph(prepare_input(write_tables(graph, **columns)))
    assert 'unused columns: "name", "address", "date", "note", "osm_id"' in read_messages(
        graph, exit_status=0
    )


@pytest.mark.parametrize("is_missing", [NODE_IDS == 50, NODE_IDS < 390], ids=["one", "beyond_the_sample"])
def test_a_missing_reading_gets_the_mean_of_its_column(graph, is_missing):
    flow = FEATURES[:, 1]
    write_tables(graph, flow=np.where(is_missing, "NA", flow.astype(str)))
    for flags, replacement in [([], flow[~is_missing].mean()), (["--missing-features", "zero"], 0)]:
        expected = np.where(is_missing, replacement, flow)
        np.testing.assert_allclose(prepare_input(graph, *flags).features[:, 1], expected, rtol=1e-5)
    assert f'{is_missing.sum()} missing values of the features "flow"' in read_messages(graph, exit_status=0)
    assert 'column "flow" is missing' in read_messages(graph, "--missing-features", "refuse")


@pytest.mark.parametrize("form", ['"{}, {}"', '"[{},{}]"', "[{}  {}]", '"[{}\n {}]"', "{};{}"])
def test_a_vector_in_one_field_gives_one_feature_per_element(graph, form):
    vectors = list(itertools.starmap(form.format, FEATURES))
    assert_graph(prepare_input(write_tables(graph, speed=None, flow=None, feat=vectors)))
    vectors[300] = "[1 2 3]"
    assert "is not a vector of 2 numbers" in read_messages(
        write_tables(graph, speed=None, flow=None, feat=vectors)
    )


def test_a_file_of_labels_supplies_features_if_its_name_or_a_flag_says_so(graph):
    (graph / "nodes.csv").unlink()
    rows = [(node, f"{speed},{flow}", label) for node, speed, flow, label in SHUFFLED_ROWS]
    write_rows(graph / "node_feature_label.txt", "node_id\tfeature\tlabel", rows, "\t")
    assert_graph(prepare_input(graph))

    (graph / "node_feature_label.txt").rename(graph / "labels.txt")
    assert 'unused columns: "feature"' in read_messages(graph, exit_status=0)
    assert_graph(prepare_input(graph, "--feature-columns", "feature"))


def test_arrays_beside_an_edge_list_are_used(graph):
    (graph / "nodes.csv").unlink()
    for name, array in {
        "features": FEATURES,
        "labels": LABELS,
        "train_mask": SPLITS == 1,
        "val_idx": [399],
    }.items():
        np.save(graph / f"{name}.npy", array)
    stored = prepare_input(graph)
    assert_graph(stored)
    assert np.bincount(stored.splits).tolist() == [149, 250, 1]


def test_an_array_beside_a_shuffled_table_needs_a_flag_if_both_orders_fit(graph):
    write_rows(graph / "nodes.csv", "id,label", zip(ORDER, LABELS[ORDER], strict=True))
    np.save(graph / "features.npy", FEATURES[ORDER])
    assert "--array-rows id or table" in read_messages(graph)
    assert_graph(prepare_input(graph, "--array-rows", "table"))
    assert_graph(prepare_input(graph, "--array-rows", "id"), features=FEATURES[ORDER])

    write_rows(graph / "nodes.csv", "id,label", zip(ORDER + 1000, LABELS[ORDER], strict=True))
    write_rows(graph / "edges.csv", "source,target", EDGES + 1000)
    assert_graph(prepare_input(graph))


def test_supplied_input_that_cannot_be_read_is_not_replaced(graph):
    write_tables(graph, speed=None, flow=None)
    (graph / "musae_features.json").write_text("{}")
    (graph / "splits.json").write_text("{}")
    assert '"musae_features.json" may hold them' in read_messages(graph)
    assert '"splits.json" may be one' in read_messages(graph, "--feature-columns", "none")
    prepare_input(graph, "--feature-columns", "none", "--split-column", "none")
    assert 'no column matches "kind"' in read_messages(graph / "edges.csv", "--label-columns", "kind")


@pytest.mark.parametrize(
    ("name", "header"), [("edges.csv", "source,target"), ("edges", "a,b"), ("edges", None)]
)
def test_a_directory_of_part_files_is_one_table(graph, name, header):
    (graph / "edges.csv").unlink()
    for index, rows in enumerate([[], EDGES[::2], [], EDGES[1::2]]):
        last_path = write_rows(graph / name / f"part-{index:05}.csv", header, rows)
    (graph / name / "_SUCCESS").touch()
    assert_graph(prepare_input(graph))
    assert_edges(prepare_input(graph / name))

    write_rows(last_path, header, [(5, 6), (5, 9999)])
    assert f"part-00003.csv, line {3 if header else 2}: " in read_messages(graph)
    write_rows(last_path, "target,source", EDGES)
    assert "part-00003.csv" in read_messages(graph)


def test_concatenated_files_may_repeat_their_header(graph):
    write_rows(graph / "edges.csv", "source,target", [*EDGES[:900], ("source", "target"), *EDGES[900:]])
    assert_graph(prepare_input(graph))


@pytest.fixture
def sparse():
    return pytest.importorskip("scipy.sparse")


@pytest.fixture
def adjacency(sparse):
    return sparse.csr_matrix((np.ones(len(UNIQUE_EDGES)), UNIQUE_EDGES.T))


@pytest.mark.parametrize("matrix_format", ["csr", "csc", "coo"])
def test_scipy_matrices_give_edges_and_features(graph, sparse, adjacency, matrix_format):
    (write_tables(graph, speed=None, flow=None) / "edges.csv").unlink()
    features = FEATURES * (FEATURES > 0)
    sparse.save_npz(graph / "adj.npz", adjacency.asformat(matrix_format))
    sparse.save_npz(graph / "features.npz", sparse.csr_matrix(features).asformat(matrix_format))
    assert_graph(prepare_input(graph), UNIQUE_EDGES, features)


def test_benchmark_archives_are_read_with_one_of_their_splits(tmp_path, sparse, adjacency):
    matrices = {"adj": adjacency, "attr": sparse.csr_matrix(FEATURES)}
    fields = ("data", "indices", "indptr", "shape")
    members = {f"{name}_{field}": getattr(matrices[name], field) for name in matrices for field in fields}
    np.savez(tmp_path / "graph.npz", labels=LABELS, **members)
    assert_graph(prepare_input(tmp_path / "graph.npz"), UNIQUE_EDGES)
    np.savez(tmp_path / "graph.npz", **members | {"adj_indptr": adjacency.indptr // 2})
    assert "adj_indptr.npy in" in read_messages(tmp_path / "graph.npz")

    masks = np.stack([SPLITS == 1, SPLITS == 2])
    for array in (masks, masks.T, masks.T.copy()):
        np.savez(
            tmp_path / "graph.npz", edges=EDGES, node_features=FEATURES, node_labels=LABELS, train_masks=array
        )
        assert "--split-index" in read_messages(tmp_path / "graph.npz")
        stored = prepare_input(tmp_path / "graph.npz", "--split-index", 1)
        assert_graph(stored)
        np.testing.assert_array_equal(stored.splits, masks[1])


@pytest.mark.parametrize("first_id", [0, 1])
def test_tables_may_count_the_rows_of_matrix_market_from_0_or_1(graph, first_id):
    (write_tables(graph, id=NODE_IDS + first_id) / "edges.csv").unlink()
    header = f"%%MatrixMarket matrix coordinate pattern general\n%\n{NODE_COUNT} {NODE_COUNT} {len(EDGES)}"
    write_rows(graph / "roads.mtx", header, EDGES + 1, " ")
    assert_graph(prepare_input(graph))
    write_rows(graph / "roads.mtx", header, EDGES[1:] + 1, " ")
    assert f"its line of sizes states {len(EDGES)}" in read_messages(graph)


def test_a_symmetric_matrix_market_file_gets_its_other_triangle(tmp_path):
    path = tmp_path / "graph.mtx"
    path.write_text("%%MatrixMarket matrix coordinate real symmetric\n4 4 2\n2 1 0.5\n3 3 2\n")
    stored = prepare_input(path)
    assert sorted(zip(*stored.edge_index, stored.edge_weight, strict=True)) == [
        (0, 1, 0.5),
        (1, 0, 0.5),
        (2, 2, 2),
    ]
    assert (tmp_path / "dataset/node_ids.txt").read_text() == "1\n2\n3\n4\n"


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        (bz2.compress(b"1,2\n"), "is a bzip2 file; decompress"),
        (lzma.compress(b"1,2\n"), "is an xz file; decompress"),
        (b"PK\x03\x04", "is a ZIP archive"),
        (b"<?xml version='1.0'?>\n<graphml>\n", "GraphML"),
        (b'*Vertices 2\n1 "a"\n', "is a Pajek file"),
    ],
    ids=["bzip2", "xz", "zip", "graphml", "pajek"],
)
def test_another_format_is_named(tmp_path, contents, message):
    (tmp_path / "roads").write_bytes(contents)
    assert message in read_messages(tmp_path / "roads")
