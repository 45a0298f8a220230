"""Every file, column, row and flag of an input is used or reported, and values reach the right nodes."""

import json
import subprocess
import sys

import numpy as np
import pytest
from e2e_support import BINARY, run_halograph
from e2e_support.dataset_reader import read_dataset
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

ORDER = np.random.default_rng(1).permutation(NODE_COUNT)
SPLITS = np.repeat([1, 2, 3, 0], [200, 100, 90, 10])
SPLIT_NAMES = np.array(["", "train", "valid", "test"])


@pytest.fixture
def graph(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return write_tables(tmp_path / "graph")


def run_prepare(path, *flags, exit_status=0):
    output = path.parent / "dataset"
    return run_halograph(
        "prepare", path, "--threads=2", "--output", output, *flags, exit_status=exit_status
    ).stderr


def import_graph(path, *flags):
    run_prepare(path, *flags)
    return read_dataset(path.parent / "dataset")


def read_refusal(path, *flags):
    return run_prepare(path, *flags, exit_status=1)


def test_label_array_follows_the_node_table_beside_a_feature_table(graph):
    write_rows(graph / "nodes.csv", "id", ORDER[:, None])
    write_rows(graph / "features.csv", "id,speed,flow", zip(NODE_IDS, *FEATURES.T, strict=True))
    np.save(graph / "labels.npy", LABELS[ORDER])
    np.testing.assert_array_equal(import_graph(graph, "--array-rows=table").labels, LABELS)
    assert "different orders" in read_refusal(graph)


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


def test_assignment_follows_assignment_rows(graph):
    write_tables(graph, id=ORDER)
    parts = NODE_IDS // 100
    np.save("parts.npy", parts)
    run_prepare(graph, "--assignment=parts.npy", "--assignment-rows=table")
    run_halograph("plan", "dataset", "--workers=4", "--skip-timing", "--output-assignment=plan")
    np.testing.assert_array_equal(np.load("plan/partition.npy")[ORDER], parts)
    for flags in ([], ["--array-rows=table"]):
        assert "--assignment-rows id or table" in read_refusal(graph, "--assignment=parts.npy", *flags)


@pytest.mark.parametrize(("splits", "first_value"), [(SPLITS, 0), (SPLITS[::-1], 1), (SPLITS, 1)])
def test_split_arrays_are_read_as_ids_or_rows_only_if_one_fits(graph, splits, first_value):
    write_tables(graph, id=NODE_IDS + 1, speed=None, flow=None)
    write_rows(graph / "edges.csv", "source,target", EDGES + 1)
    np.save(graph / "features.npy", FEATURES)
    for split in (1, 2, 3):
        np.save(graph / f"{SPLIT_NAMES[split]}_ids.npy", np.flatnonzero(splits == split) + first_value)
    if splits is SPLITS and first_value == 1:
        assert "train_ids.npy may hold node IDs or rows" in read_refusal(graph)
    else:
        np.testing.assert_array_equal(import_graph(graph).splits, splits)


def test_split_array_beside_text_splits_is_used_and_never_overwritten(graph):
    np.save(graph / "features.npy", FEATURES)
    np.save(graph / "test_ids.npy", NODE_IDS[SPLITS == 3])
    contents = (graph / "test_ids.npy").read_bytes()
    for split in (1, 2):
        write_rows(graph / f"{SPLIT_NAMES[split]}.txt", "id", NODE_IDS[split == SPLITS, None])
    stored = import_graph(graph)
    assert (graph / "test_ids.npy").read_bytes() == contents
    np.testing.assert_array_equal(stored.splits, SPLITS)
    write_tables(graph, split=SPLIT_NAMES[SPLITS])
    assert "both define the test split" in read_refusal(graph)


def test_directory_with_a_role_name_is_read_or_reported(graph):
    write_tables(graph, speed=None, flow=None)
    for index, rows in enumerate(np.split(NODE_IDS, 2)):
        write_rows(graph / f"features/data_{index}.csv", "id,a,b", zip(rows, *FEATURES[rows].T, strict=True))
    np.testing.assert_allclose(import_graph(graph).features, FEATURES)
    (graph / "features/data_1.csv").rename(graph / "features/north.csv")
    assert '"features" may hold them' in read_refusal(graph)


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


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        ("\ufeffsource,target\na,b\n\ufeffsource,target\nb,c\n", "a b c"),
        ("#nodes 3\n1 2\n#7 8\n## a comment\n#source target\n2 3\n", "1 2 3"),
        ("source,target\n1e+06,1.2e+07\n1.234567E7,1000000\n", "1000000 12000000 12345670"),
        ("start,end,lanes,limit\n1,2,4,50\n2,3,2,30\n", "1 2 3"),
        (" source target\n0 a b\n1 b c\n", "a b c"),
        ('source target note\na b "one\ntwo"\nb c three\n', "a b c"),
        ('source target note\na b 5,"wide\nb c "one, two\n\n# three"\n', "a b c"),
        ('source,target,note\na,b,5 "wide\nb,c,7 "wide\n', "a b c"),
    ],
)
def test_ordinary_edge_list_needs_no_flag(tmp_path, text, expected_ids):
    (tmp_path / "edges.txt").write_text(text)
    assert import_graph(tmp_path / "edges.txt").manifest["edge_count"] == 2
    assert (tmp_path / "dataset/node_ids.txt").read_text().split() == expected_ids.split()


def test_row_counter_is_no_default_feature(graph):
    write_tables(graph, number=NODE_IDS + 1)
    assert '"number" counts the rows' in read_refusal(graph)
    np.testing.assert_allclose(import_graph(graph, "--ignore-columns=number").features, FEATURES)


@pytest.mark.parametrize(
    "columns",
    [
        {"train_mask_0": SPLITS == 1, "test_mask_0": SPLITS == 3},
        {"split_id": SPLITS},
        {"traintestsplit": SPLITS == 1},
        {"myTestSet": SPLITS == 3},
        {"fold0_train": SPLITS == 1},
        {"part": np.array(["train", "eval", "test"])[NODE_IDS % 3]},
    ],
)
def test_a_column_that_may_be_a_split_is_not_replaced_by_a_random_one(graph, columns):
    write_tables(graph, **columns)
    assert f'column "{next(iter(columns))}" may be one' in read_refusal(graph)
    assert "split_seed" in import_graph(graph, "--split-column=none").manifest


def test_a_feature_with_a_split_name_inside_its_words_is_no_split(graph):
    write_tables(graph, latest_setting=NODE_IDS % 2, strain_set=NODE_IDS % 4)
    assert import_graph(graph).features.shape[1] == FEATURES.shape[1] + 2


@pytest.mark.parametrize("header", ["id,index,value", "id,idx"])
def test_a_sparse_feature_index_may_have_the_name_of_a_row_index(graph, header):
    rows = [(node, 7 * node % 1009, 2)[: header.count(",") + 1] for node in range(NODE_COUNT)]
    write_rows(graph / "features.csv", header, rows)
    features = import_graph(graph, "--feature-format=sparse").features
    assert np.flatnonzero(features.any(axis=0)).tolist() == sorted(row[1] for row in rows)

    write_rows(graph / "features.csv", "index,id,value", [(row[1], row[0], 2) for row in rows])
    assert "feature indices or a row index" in read_refusal(graph, "--feature-format=sparse")
    write_rows(graph / "features.csv", "id,index,word", [(node, node, node % 7) for node in NODE_IDS])
    assert "feature indices or a row index" in read_refusal(graph, "--feature-format=sparse")


def test_two_definitions_of_a_split_must_agree(graph, tmp_path):
    train_ids, split = NODE_IDS[SPLITS == 1], np.array(["", "train", "valid", "test"])[SPLITS]
    write_tables(graph, split=split, train_mask=SPLITS == 1)
    ids_path = write_rows(tmp_path / "ids.txt", "id", train_ids[:, None])
    np.testing.assert_array_equal(import_graph(graph, "--train-ids", ids_path).splits, SPLITS)

    for ids in (train_ids[:5], NODE_IDS[SPLITS <= 1]):
        write_rows(ids_path, "id", ids[:, None])
        assert "different train splits" in read_refusal(graph, "--train-ids", ids_path)
    splits_path = write_rows(tmp_path / "subset.csv", "id,split", [(train_ids[0], "train")])
    assert "different train splits" in read_refusal(graph, "--splits", splits_path)
    assert import_graph(graph, "--splits", splits_path, "--split-column=split").manifest["train_count"] == 1
    write_tables(graph, split=split, train_mask=train_ids[0] == NODE_IDS)
    assert "different train splits" in read_refusal(graph)


def test_a_part_with_only_the_header_names_the_columns_of_later_parts(tmp_path):
    write_rows(tmp_path / "edges/part-0.csv", "destination,source,distance", [])
    write_rows(tmp_path / "edges/part-1.csv", None, [])
    write_rows(tmp_path / "edges/part-2.csv", None, [(*edge, 7.5) for edge in EDGES[:, ::-1]])
    expected = import_graph(write_rows(tmp_path / "whole.csv", "source,target", EDGES)).manifest
    assert import_graph(tmp_path / "edges").manifest == expected


def test_mask_columns_may_have_missing_values(graph):
    masks = {
        f"is_{SPLIT_NAMES[split]}": np.where(SPLITS == 0, np.nan, split == SPLITS) for split in (1, 2, 3)
    }
    np.testing.assert_array_equal(import_graph(write_tables(graph, **masks)).splits, SPLITS)


@pytest.mark.parametrize(
    ("names", "expected_names"),
    [(["disputed", "false", "true"],) * 2, (["false", "TRUE", "true"], ["False", "True"])],
)
def test_booleans_are_renamed_only_in_a_boolean_column(graph, names, expected_names):
    write_tables(graph, label=np.array(names)[LABELS])
    assert import_graph(graph).manifest["label_names"] == expected_names


def test_missing_label_matches_numbers_or_is_reported(graph):
    targets = np.where(SPLITS == 0, -999.0, ORDER + 0.5)
    write_tables(graph, label=targets)
    np.testing.assert_array_equal(
        np.isnan(import_graph(graph, "--missing-label=-999").labels[:, 0]), SPLITS == 0
    )
    assert "matches no label" in run_prepare(graph, "--missing-label=-99")
    np.save(graph / "labels.npy", targets)
    assert "is an array" in read_refusal(graph, "--missing-label=-999")


@pytest.mark.parametrize("flag", ["--feature-format=sparse", "--feature-id-column=2", "--split-index=1"])
def test_flag_without_effect_is_reported(graph, flag):
    assert f"warning: {flag.split('=')[0]} has no effect" in run_prepare(graph, flag)


def test_split_without_labels_names_the_table_and_the_flag(graph):
    write_tables(graph, label=None, split=SPLIT_NAMES[SPLITS])
    assert "nodes.csv; select them with --label-columns" in read_refusal(graph)


def test_ogb_arrays_are_used_or_reported(tmp_path):
    raw_directory = tmp_path / "graph/raw"
    raw_directory.mkdir(parents=True)
    arrays = {"edge_index": EDGES.T, "node_feat": FEATURES, "edge_feat": EDGES, "node_year": NODE_IDS}
    np.savez(raw_directory / "data.npz", **arrays, num_nodes_list=[NODE_COUNT])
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


def test_degree_features_count_the_edges_of_the_undirected_graph(graph):
    write_tables(graph, speed=None, flow=None)
    edges = np.vstack([np.sort(EDGES), [[5, 5]]])
    reverses = edges[edges[:, 0] != edges[:, 1], ::-1]
    for rows in (edges, np.vstack([edges, reverses[::3]]), np.vstack([edges, reverses])):
        write_rows(graph / "edges.csv", "source,target", rows)
        stored = import_graph(graph, "--undirected")
        degrees = np.bincount(np.vstack([edges, reverses]).ravel(), minlength=NODE_COUNT)
        np.testing.assert_allclose(stored.features[:, 1], np.log1p(degrees), rtol=1e-6)


@pytest.mark.parametrize("flags", [[], ["--edge-feature-columns=slope"]])
def test_added_reverse_has_the_weight_of_the_unmatched_parallel_edge(tmp_path, flags):
    path = write_rows(
        tmp_path / "edges.csv", "source,target,weight,slope", [(0, 1, 5, 1), (1, 0, 5, -1), (0, 1, 2, 3)]
    )
    stored = import_graph(path, "--undirected", *flags)
    assert sorted(stored.edge_weight[stored.edge_index[0] == 1]) == [2, 5]


def test_statistics_cover_a_column_that_the_sample_misses(graph):
    features = np.full(512_000, np.nan)
    features[200:900] = np.tile([1000, 1020], 350)
    np.save(graph / "features.npy", features)
    np.save(graph / "edge_index.npy", EDGES)
    stored = import_graph(graph, "--missing-features=mean")
    assert stored.features[0, 0] == 1010
    assert stored.manifest["standardization"]["features"]


def test_checksum_is_independent_of_the_order_of_edges_with_features(graph):
    random = np.random.default_rng(0)
    edges, lengths = random.integers(0, NODE_COUNT, (200_000, 2)), random.lognormal(5, 1, 200_000)
    lengths[::100] = np.nan
    np.save(graph / "features.npy", FEATURES)
    checksums = set()
    for order in (np.arange(len(edges)), np.argsort(edges[:, 0])):
        np.save(graph / "edge_index.npy", edges[order])
        np.save(graph / "edge_features.npy", lengths[order])
        checksums.add(import_graph(graph, "--missing-features=mean").manifest["checksum"])
    assert len(checksums) == 1


def test_copy_over_a_dataset_leaves_a_derived_one_unchanged(graph, tmp_path):
    run_prepare(graph)
    run_halograph("prepare", "dataset", "--redraw-split", "--output=derived")
    contents = (tmp_path / "derived/edges.bin").read_bytes()
    subprocess.run(["cp", graph / "edges.csv", "dataset/edges.bin"], check=True)
    assert (tmp_path / "derived/edges.bin").read_bytes() == contents


@pytest.mark.parametrize("has_wide_features", [False, True])
def test_missing_vectors_and_wide_features_stay_within_the_memory_limit(graph, has_wide_features):
    (graph / "nodes.csv").unlink()
    if has_wide_features:
        np.save(graph / "features.npy", np.ones((NODE_COUNT, 1 << 18), np.int8))
    else:
        rows = ((node, "" if node % 1000 else f"[{' 1' * 768}]") for node in range(70_000))
        write_rows(graph / "features.csv", "id,readings", rows)
    # A child's peak includes the memory of the process that forked it, so a small interpreter starts it.
    launcher = (
        "import resource, subprocess, sys; subprocess.check_call(sys.argv[1:]);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [BINARY, "prepare", graph, "--output=dataset", "--memory-limit=192MiB", "--threads=8"]
    output = subprocess.check_output([sys.executable, "-S", "-c", launcher, *command])
    assert int(output.split()[-1]) <= 192 << 10


def test_dense_attributes_beside_sparse_ones_are_refused(tmp_path):
    matrix = {"data": [1.0, 1.0], "indices": [1, 0], "indptr": [0, 1, 2], "shape": [2, 2]}
    members = {f"{prefix}_{name}": value for prefix in ("adj", "attr") for name, value in matrix.items()}
    np.savez(tmp_path / "graph.npz", **members, attr_matrix=np.eye(2))
    assert "attr_matrix.npy; keep one" in read_refusal(tmp_path / "graph.npz")


def test_dgl_data_of_an_undeclared_type_is_refused(tmp_path):
    def save_chunk(name, values):
        np.save(tmp_path / "graph" / name, values)
        return {"format": {"name": "numpy"}, "data": [f"{name}.npy"]}

    (tmp_path / "graph").mkdir()
    metadata = {
        "node_type": ["n"],
        "edge_type": ["n:road:n"],
        "num_nodes_per_type": [NODE_COUNT],
        "num_edges_per_type": [len(EDGES)],
        "edges": {"n:road:n": save_chunk("edges", EDGES)},
        "edge_data": {"road": {"weight": save_chunk("weight", np.full(len(EDGES), 2.0))}},
    }
    (tmp_path / "graph/metadata.json").write_text(json.dumps(metadata))
    assert 'edge_data has the type "road"' in read_refusal(tmp_path / "graph")


@pytest.mark.parametrize(
    ("name", "is_refused"),
    [
        ("part-1.csv.bak", True),
        ("part-1.csv~", True),
        ("target.csv", True),
        ("merged.csv", True),
        ("part-1.csv.~1~", True),
        ("part-1.csv.1", True),
        ("part-1 (1).csv", True),
        ("part-1(1).csv", True),
        pytest.param(
            "part-1_copy.csv",
            True,
            marks=pytest.mark.xfail(strict=True, reason="It resembles the name of a part"),
        ),
        ("part-2-c000.csv", False),
    ],
)
def test_another_file_among_part_files_is_refused(tmp_path, name, is_refused):
    for file_name in ("part-0.csv", "part-1.csv", name):
        write_rows(tmp_path / "edges" / file_name, "source,target", EDGES)
    (tmp_path / "edges/success").touch()
    write_rows(tmp_path / "edges/header.csv", "source,target", [])
    result = run_halograph(
        "prepare",
        tmp_path,
        "--edges",
        tmp_path / "edges",
        "--output",
        tmp_path / "dataset",
        exit_status=int(is_refused),
    )
    assert (f"{name} may be a backup" in result.stderr) == is_refused
