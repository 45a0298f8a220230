"""`prepare` gives the same dataset for a graph in every input format, and names the cause of bad input."""

import bz2
import gzip
import json
import lzma
import re
import zipfile

import numpy as np
import pytest
from e2e_support import SHARED_DATA, make_community_graph, run_halograph
from e2e_support.importing import FULL_SPLITS, assert_graph, import_graph, read_refusal, run_prepare
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_IDS, write_rows, write_tables

SAMPLES = SHARED_DATA / "samples"
GRAPH = make_community_graph(node_count=200)
NODE_COUNT = len(GRAPH.labels)
EDGE_COUNT = GRAPH.edge_index.shape[1]
SPLITS = {"train": GRAPH.train_index, "valid": GRAPH.valid_index, "test": GRAPH.test_index}
ARRAYS = {name: array for name, array in vars(GRAPH).items() if array is not None}
UNIQUE_EDGES = np.unique(EDGES, axis=0)
needs_samples = pytest.mark.skipif(not SAMPLES.exists(), reason=f"{SAMPLES} is absent")


@pytest.fixture
def prepare_input(tmp_path):
    """Returns what `prepare` prints about the dataset, including its checksum."""

    def run_prepare(*arguments):
        result = run_halograph(
            "prepare", *arguments, "--overwrite", "--output", tmp_path / "dataset", "--threads", 2
        )
        return result.stdout.partition("\n")[2]

    return run_prepare


@pytest.fixture
def expect_error(tmp_path):
    def run_prepare(pattern, *arguments):
        result = run_halograph("prepare", *arguments, "--output", tmp_path / "failed", exit_status=None)
        assert result.returncode > 0
        assert re.search(pattern, result.stderr), result.stderr
        assert not list(tmp_path.glob("*failed*"))

    return run_prepare


@pytest.fixture
def reference(prepare_input, tmp_path):
    return prepare_input(GRAPH.write_files(tmp_path / "reference"))


def write_table(path, array, delimiter=",", **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    np.savetxt(path, array, fmt="%.9g", delimiter=delimiter, **options)


def write_ogb_splits(directory):
    for name, index in SPLITS.items():
        write_table(directory / f"split/time/{name}.csv.gz", index)


def write_ogb_text(directory):
    tables = {
        "edge": GRAPH.edge_index.T,
        "node-feat": GRAPH.features,
        "node-label": GRAPH.labels,
        "num-node-list": [NODE_COUNT],
        "num-edge-list": [EDGE_COUNT],
    }
    for name, array in tables.items():
        write_table(directory / f"raw/{name}.csv.gz", array)
    write_ogb_splits(directory)
    return directory


def write_ogb_binary(directory, labels):
    (directory / "raw").mkdir(parents=True)
    np.savez_compressed(
        directory / "raw/data.npz",
        edge_index=GRAPH.edge_index,
        node_feat=GRAPH.features,
        num_nodes_list=[NODE_COUNT],
        num_edges_list=[EDGE_COUNT],
    )
    np.savez(directory / "raw/node-label.npz", node_label=labels.astype(np.float32)[:, None])
    write_ogb_splits(directory)
    return directory


def write_dgl_chunks(directory, chunk_format, **overrides):
    def write_chunks(name, array):
        paths = [f"{name}-{index}.{'csv' if chunk_format == 'csv' else 'npy'}" for index in range(2)]
        for path, chunk in zip(paths, np.array_split(array, 2), strict=True):
            if chunk_format == "csv":
                write_table(directory / path, chunk, delimiter=" ")
            else:
                np.save(directory / path, chunk)
        return {"format": {"name": chunk_format, "delimiter": " "}, "data": paths}

    directory.mkdir(exist_ok=True)
    node_data = {"feat": GRAPH.features, "label": GRAPH.labels}
    for name, index in zip(("train", "val", "test"), SPLITS.values(), strict=True):
        node_data[f"{name}_mask"] = np.isin(np.arange(NODE_COUNT), index)
    metadata = {
        "node_type": ["paper"],
        "num_nodes_per_chunk": [[NODE_COUNT // 2] * 2],
        "edge_type": ["paper:cites:paper"],
        "num_edges_per_chunk": [[EDGE_COUNT // 2] * 2],
        "edges": {"paper:cites:paper": write_chunks("edges", GRAPH.edge_index.T)},
        "node_data": {"paper": {name: write_chunks(name, array) for name, array in node_data.items()}},
        "edge_data": {},
    }
    (directory / "metadata.json").write_text(json.dumps(metadata | overrides))
    return directory


@needs_samples
@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ([SAMPLES / "Wiki-Vote.txt"], "7115 nodes, 103689 directed edges, 2 features"),
        ([SAMPLES / "twitch-engb-csv"], "7126 nodes, 35324 directed edges, 3170 features"),
        ([SAMPLES / "ogb-layout-cora", "--directed"], "2708 nodes, 5278 directed edges, 1433 features"),
        (
            [SAMPLES / "distances_bay_2017.csv", "--features", SAMPLES / "graph_sensor_locations_bay.csv"],
            "325 nodes, 8358 directed edges with weights, 2 features",
        ),
    ],
    ids=["snap", "csv", "ogb", "road"],
)
def test_public_samples_have_their_published_counts(prepare_input, arguments, expected):
    assert expected in prepare_input(*arguments)


@needs_samples
def test_cora_is_one_dataset_in_ogb_and_npz_form(prepare_input):
    from_ogb = prepare_input(SAMPLES / "ogb-layout-cora", "--undirected")
    assert from_ogb == prepare_input(SHARED_DATA / "cora.npz")


def test_ogb_text_equals_numpy_layout(prepare_input, reference, tmp_path):
    assert prepare_input(write_ogb_text(tmp_path / "ogb"), "--directed") == reference


def test_ogb_input_needs_a_stated_direction(expect_error, prepare_input, tmp_path):
    directory = write_ogb_text(tmp_path / "ogb")
    write_table(directory / "raw/edge.csv.gz", [[0, 1], [1, 2]])
    write_table(directory / "raw/num-edge-list.csv.gz", [2])
    expect_error("pass --undirected or --directed", directory)
    assert " 2 directed edges" in prepare_input(directory, "--directed")
    assert " 2 directed edges" in prepare_input(directory, "--undirected=off")
    assert " 4 directed edges" in prepare_input(directory, "--undirected")


def test_ogb_binary_equals_numpy_layout(prepare_input, reference, tmp_path):
    assert prepare_input(write_ogb_binary(tmp_path / "ogb", GRAPH.labels), "--directed") == reference


@pytest.mark.parametrize("chunk_format", ["csv", "numpy"])
def test_dgl_chunks_equal_numpy_layout(prepare_input, reference, tmp_path, chunk_format):
    assert prepare_input(write_dgl_chunks(tmp_path / "dgl", chunk_format)) == reference
    counts = {"num_nodes_per_type": [NODE_COUNT], "num_edges_per_type": [EDGE_COUNT]}
    directory = write_dgl_chunks(tmp_path / "dgl", chunk_format, num_nodes_per_chunk=None, **counts)
    assert prepare_input(directory / "metadata.json") == reference


def test_zip64_npz_equals_numpy_layout(prepare_input, reference, tmp_path, monkeypatch):
    # A low limit gives a small archive the records of one over 4 GiB.
    monkeypatch.setattr(zipfile, "ZIP64_LIMIT", 100)
    np.savez_compressed(tmp_path / "graph.npz", **ARRAYS)
    assert b"PK\x06\x06" in (tmp_path / "graph.npz").read_bytes()
    assert prepare_input(tmp_path / "graph.npz") == reference


def test_shuffled_tables_equal_numpy_layout(prepare_input, reference, tmp_path):
    order = np.random.default_rng(0).permutation(NODE_COUNT)
    write_table(tmp_path / "csv/links.tsv.gz", GRAPH.edge_index.T[:, ::-1], "\t", header="dst\tsrc")
    write_table(tmp_path / "csv/feat.txt", np.column_stack([order, GRAPH.features[order]]), " ")
    write_table(tmp_path / "classes", np.column_stack([GRAPH.labels[order], order]), ";")
    for name, index in SPLITS.items():
        write_table(tmp_path / f"csv/{name}_ids.txt", index)
    flags = ["--label-columns", 1, "--id-column=-1", "--labels", tmp_path / "classes"]
    assert prepare_input(*flags, tmp_path / "csv") == reference


@pytest.mark.parametrize("dtype", ["int8", "uint16", "int32", ">i4", "uint64", "float64"])
def test_index_type_and_order_are_not_assumed(prepare_input, tmp_path, dtype):
    triangle = np.array([[0, 1, 2], [1, 2, 0]])
    nodes = {"x": np.eye(3, dtype=np.float32), "y": [0, 1, 1]}
    np.savez(tmp_path / "expected.npz", edge_index=triangle, **nodes)
    np.savez(tmp_path / "actual.npz", edge_index=np.asfortranarray(triangle.astype(dtype)), **nodes)
    assert prepare_input(tmp_path / "actual.npz") == prepare_input(tmp_path / "expected.npz")


def test_dataset_keeps_user_ids_and_label_names(prepare_input, tmp_path):
    (tmp_path / "edges.csv").write_text("900,7\n7,42\n")
    (tmp_path / "labels.csv").write_text("900,road\n7,rail\n42,road\n")
    prepare_input(tmp_path)
    assert (tmp_path / "dataset/node_ids.txt").read_text() == "7\n42\n900\n"
    assert '"rail"' in (tmp_path / "dataset/dataset.json").read_text()


def test_a_split_under_another_name_is_not_replaced_with_a_random_one(expect_error, prepare_input, tmp_path):
    arrays = {name: ARRAYS[name] for name in ("edge_index", "features", "labels")}
    (tmp_path / "arrays").mkdir()
    for name, array in (arrays | {"idx_train": GRAPH.train_index}).items():
        np.save(tmp_path / f"arrays/{name}.npy", array)
    expect_error(r'"idx_train\.npy" may be one', tmp_path / "arrays")
    np.savez(tmp_path / "graph.npz", Train=GRAPH.train_index, **arrays)
    expect_error(r'"Train\.npy" may be one', tmp_path / "graph.npz")
    np.savez(tmp_path / "graph.npz", pretrained=GRAPH.features, constraints=[1], **arrays)
    assert f"{NODE_COUNT} nodes" in prepare_input(tmp_path / "graph.npz")

    write_table(tmp_path / "csv/edges.csv", GRAPH.edge_index.T, header="src,dst")
    write_table(tmp_path / "csv/labels.csv", list(enumerate(GRAPH.labels)), header="id,label")
    write_table(tmp_path / "csv/training_set.txt", GRAPH.train_index, header="id")
    expect_error(r'"training_set\.txt" may be one', tmp_path / "csv")
    assert f"{NODE_COUNT} nodes" in prepare_input(
        tmp_path / "csv", "--train-ids", tmp_path / "csv/training_set.txt"
    )


def test_negative_weight_is_refused_with_its_line(expect_error, prepare_input, tmp_path):
    (tmp_path / "edges.csv").write_text("from,to,weight\n0,1,1\n1,2,-2\n")
    expect_error(r"edges\.csv, line 3: .*negative edge weight", tmp_path / "edges.csv")
    assert "2 directed edges with weights" in prepare_input(tmp_path, "--allow-negative-weights")


def test_nan_label_inside_a_split_names_the_node(expect_error, tmp_path):
    node = GRAPH.valid_index[0]
    directory = write_ogb_binary(
        tmp_path / "ogb", np.where(np.arange(NODE_COUNT) == node, np.nan, GRAPH.labels)
    )
    expect_error(rf"/ogb, imported as .*node {node} has no label", directory, "--directed")


def test_damaged_ogb_files_are_named(expect_error, tmp_path):
    directory = write_ogb_text(tmp_path / "ogb")
    path = directory / "raw/edge.csv.gz"
    original = path.read_bytes()
    for contents, pattern in [
        (original[:-4], r"edge\.csv\.gz: .*truncated"),
        (original[:-8] + bytes(8), r"edge\.csv\.gz: .*damaged"),
        (gzip.compress(b"0,1\n"), rf"row count of 1, but .*num-edge-list\.csv\.gz states {EDGE_COUNT}"),
        (gzip.compress(b"0,1\n0,200\n"), r'edge\.csv\.gz, line 2: "200" .*unknown node ID'),
    ]:
        path.write_bytes(contents)
        expect_error(pattern, directory, "--directed")


def test_several_ogb_splits_need_a_choice(expect_error, prepare_input, reference, tmp_path):
    directory = write_ogb_text(tmp_path / "ogb")
    (directory / "split/species").mkdir()
    expect_error(r"\[species, time\]; select one with --ogb-split", directory, "--directed")
    assert prepare_input(directory, "--ogb-split", "time", "--directed") == reference


def test_damaged_npz_files_are_named(expect_error, tmp_path):
    path = tmp_path / "graph.npz"
    np.savez(path, **ARRAYS)
    original = path.read_bytes()
    expect_error("flags of text tables do not apply", path, "--text-ids")
    path.write_bytes(original[:-100])
    expect_error(r"graph\.npz .*truncated", path)
    path.write_bytes(original[:1000] + b"\xff" + original[1001:])
    expect_error(r"edge_index\.npy in .*graph\.npz cannot be extracted: CRC", path)
    np.savez(path, adjacency=GRAPH.edge_index)
    expect_error(r"has no edge_index\.npy; its members are: adjacency\.npy", path)


@pytest.mark.parametrize(
    ("overrides", "pattern"),
    [
        ({"edges": {"paper:cites:paper": {"format": {"name": "parquet"}}}}, "Python package"),
        ({"node_type": ["paper", "author"]}, "only graphs with one type"),
        ({"num_nodes_per_chunk": [[NODE_COUNT - 1]]}, r"edges-\d\.npy, row \d+: 199 is an unknown node ID"),
        ({"num_nodes_per_chunk": [[NODE_COUNT + 1]]}, r"feat-1\.npy ends at a row count of 200"),
        (
            {
                "edges": {
                    "paper:cites:paper": {
                        "format": {"name": "numpy"},
                        "data": ["edges-0.npy", "./edges-0.npy"],
                    }
                }
            },
            "twice",
        ),
        ({"edges": {}}, "is not the metadata of DGL's chunked format"),
    ],
)
def test_unsupported_dgl_metadata_is_explained(expect_error, tmp_path, overrides, pattern):
    expect_error(pattern, write_dgl_chunks(tmp_path / "dgl", "numpy", **overrides))


def test_training_on_a_bare_edge_list_explains_that_labels_are_missing(tmp_path):
    (tmp_path / "edges.txt").write_text("900 7\n7 42\n")
    arguments = [tmp_path / "edges.txt", "--workers", 2, "--output", tmp_path / "run"]
    result = run_halograph("train", *arguments, exit_status=None)
    assert result.returncode > 0
    assert re.search(r"error: .*(label|training nodes)", result.stderr), result.stderr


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
    assert_graph(import_graph(graph), UNIQUE_EDGES, features)


def test_benchmark_archives_are_read_with_one_of_their_splits(tmp_path, sparse, adjacency):
    matrices = {"adj": adjacency, "attr": sparse.csr_matrix(FEATURES)}
    fields = ("data", "indices", "indptr", "shape")
    members = {f"{name}_{field}": getattr(matrices[name], field) for name in matrices for field in fields}
    np.savez(tmp_path / "graph.npz", labels=LABELS, **members)
    assert_graph(import_graph(tmp_path / "graph.npz"), UNIQUE_EDGES)
    np.savez(tmp_path / "graph.npz", **members | {"adj_indptr": adjacency.indptr // 2})
    assert "adj_indptr.npy in" in read_refusal(tmp_path / "graph.npz")

    masks = np.stack([FULL_SPLITS == 1, FULL_SPLITS == 2])
    for array in (masks, masks.T, masks.T.copy()):
        np.savez(
            tmp_path / "graph.npz", edges=EDGES, node_features=FEATURES, node_labels=LABELS, train_masks=array
        )
        assert "--split-index" in read_refusal(tmp_path / "graph.npz")
        stored = import_graph(tmp_path / "graph.npz", "--split-index", 1)
        assert_graph(stored)
        np.testing.assert_array_equal(stored.splits, masks[1])


def test_ogb_arrays_are_used_or_reported(tmp_path):
    raw_directory = tmp_path / "graph/raw"
    raw_directory.mkdir(parents=True)
    arrays = {"edge_index": EDGES.T, "node_feat": FEATURES, "edge_feat": EDGES, "node_year": NODE_IDS}
    np.savez(raw_directory / "data.npz", **arrays, num_nodes_list=[len(NODE_IDS)])
    np.savez(raw_directory / "node-label.npz", node_label=LABELS)
    stored = import_graph(tmp_path / "graph", "--directed")
    np.testing.assert_array_equal(stored.edge_features, stored.edge_index.T)
    assert "node_year.npy" in run_prepare(tmp_path / "graph", "--directed")
    write_rows(tmp_path / "graph/split/time/split_dict.pt", None, [])
    assert "split_dict.pt is a Python pickle" in read_refusal(tmp_path / "graph", "--directed")


def test_missing_features_applies_to_dgl_chunks(graph):
    np.save(graph / "feat.npy", [1, np.nan, 5])
    np.save(graph / "edges.npy", [[0, 1]])
    metadata = {"node_type": ["n"], "edge_type": ["e"], "num_nodes_per_type": [3], "num_edges_per_type": [1]}
    metadata["edges"] = {"e": {"format": {"name": "numpy"}, "data": ["edges.npy"]}}
    metadata["node_data"] = {"n": {"feat": {"format": {"name": "numpy"}, "data": ["feat.npy"]}}}
    (graph / "metadata.json").write_text(json.dumps(metadata))
    assert "NaN" in read_refusal(graph)
    assert import_graph(graph, "--missing-features=mean").features.tolist() == [[1], [3], [5]]


def test_dgl_data_of_an_undeclared_type_is_refused(tmp_path):
    def save_chunk(name, values):
        np.save(tmp_path / "graph" / name, values)
        return {"format": {"name": "numpy"}, "data": [f"{name}.npy"]}

    (tmp_path / "graph").mkdir()
    metadata = {
        "node_type": ["n"],
        "edge_type": ["n:road:n"],
        "num_nodes_per_type": [len(NODE_IDS)],
        "num_edges_per_type": [len(EDGES)],
        "edges": {"n:road:n": save_chunk("edges", EDGES)},
        "edge_data": {"road": {"weight": save_chunk("weight", np.full(len(EDGES), 2.0))}},
    }
    (tmp_path / "graph/metadata.json").write_text(json.dumps(metadata))
    assert 'edge_data has the type "road"' in read_refusal(tmp_path / "graph")


def test_dense_attributes_beside_sparse_ones_are_refused(tmp_path):
    matrix = {"data": [1.0, 1.0], "indices": [1, 0], "indptr": [0, 1, 2], "shape": [2, 2]}
    members = {f"{prefix}_{name}": value for prefix in ("adj", "attr") for name, value in matrix.items()}
    np.savez(tmp_path / "graph.npz", **members, attr_matrix=np.eye(2))
    assert "attr_matrix.npy; keep one" in read_refusal(tmp_path / "graph.npz")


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
    assert message in read_refusal(tmp_path / "roads")
