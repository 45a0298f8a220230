"""The Python package makes the same dataset from arrays, tensors and Parquet files as `prepare` does."""

import json
import subprocess
import sys
from collections import UserDict

import halograph
import numpy as np
import pytest
from e2e_support import BINARY, REPOSITORY
from e2e_support.dataset_reader import read_dataset

CLASS_NAMES = ["-1", "Bus", "NA", 'bus, "night"']


@pytest.fixture(autouse=True)
def configure_package(monkeypatch):
    monkeypatch.setenv("HALOGRAPH_BINARY", str(BINARY))
    monkeypatch.setattr("halograph.arrays.CHUNK_VALUE_COUNT", 700)


@pytest.fixture
def write_parquet(tmp_path, monkeypatch):
    pyarrow = pytest.importorskip("pyarrow")
    parquet = pytest.importorskip("pyarrow.parquet")
    monkeypatch.setattr("halograph.parquet_table.CHUNK_VALUE_COUNT", 700)

    def write_file(name, /, **columns):
        path = tmp_path / name
        path.parent.mkdir(exist_ok=True)
        parquet.write_table(pyarrow.table(columns), path, row_group_size=300)
        return path

    return write_file


def assert_same_graph(dataset, expected_directory):
    actual, expected = read_dataset(dataset.directory), read_dataset(expected_directory)
    for name in ("edge_index", "edge_weight", "features", "labels", "splits"):
        np.testing.assert_array_equal(getattr(actual, name), getattr(expected, name), name)
    assert not list(dataset.directory.parent.glob(".*"))


def make_masks(graph):
    splits = (graph.train_index, graph.valid_index, graph.test_index)
    return [np.isin(np.arange(len(graph.labels)), split) for split in splits]


def test_importing_the_package_imports_no_extra():
    program = "import sys, halograph; assert not {'torch', 'pyarrow'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", program], cwd=REPOSITORY / "python/src", check=True)


def test_arrays_with_text_labels_keep_their_names_in_the_results(small_graph, small_dataset, tmp_path):
    node_ids = [f" nœud\u2028{row}" for row in range(1000)]
    arrays = {**vars(small_graph), "labels": np.array(CLASS_NAMES)[small_graph.labels]}
    dataset = halograph.prepare_arrays(tmp_path / "dataset", **arrays, node_ids=node_ids)
    assert_same_graph(dataset, small_dataset)
    assert (dataset.node_count, dataset.edge_count, dataset.task) == (1000, 8000, "multiclass")

    results = halograph.train_model(dataset, tmp_path / "run", workers=1, steps=1)
    assert results.read_node_ids() == node_ids
    assert results.read_label_names() == CLASS_NAMES


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"features": [[1], [np.nan], [1]]}, r"^features.*row 1"),
        ({"edge_index": [[0], [3]]}, r"^edge_index.*3"),
        ({"features": [["1"], ["2"], ["3"]]}, "features has dtype"),
        ({"labels": np.ma.array([0, 1, 0], mask=[0, 1, 0])}, "labels has masked values"),
        ({"labels": ["a", "b", "c"], "label_names": ["a", "b"]}, "labels: row 2 is 'c'"),
        ({"node_ids": [7, 8, 7]}, "node_ids: rows 0 and 2 are both '7'"),
        ({"node_ids": ["a", "b\nc"]}, "node_ids: row 1"),
        ({"node_ids": [7, 8]}, r"^node_ids.*2"),
        ({"labels": [0, 1, 0], "label_names": {"b": 1, "a": 0}}, "label_names is a dict"),
        ({"labels": [0, 1, 0], "label_names": UserDict(b=1, a=0)}, "label_names is a UserDict"),
        ({"node_ids": {"a", "b", "c"}}, "node_ids is a set"),
    ],
)
def test_invalid_arrays_are_refused_by_name_and_leave_no_files(tmp_path, changes, message):
    arrays = {"edge_index": [[0], [1]], "features": [[1], [2], [3]], **changes}
    with pytest.raises(halograph.InputError, match=message):
        halograph.prepare_arrays(tmp_path / "dataset", **arrays)
    assert not list(tmp_path.iterdir())


def test_pyg_data_may_be_sparse_or_bfloat16_and_have_several_splits(small_graph, small_dataset, tmp_path):
    torch = pytest.importorskip("torch")
    train, valid, test = map(torch.tensor, make_masks(small_graph))
    features = torch.tensor(small_graph.features, requires_grad=True)
    data = pytest.importorskip("torch_geometric.data").Data(
        x=features,
        edge_index=torch.tensor(small_graph.edge_index),
        y=torch.tensor(small_graph.labels)[:, None],
        train_mask=torch.stack([valid, train], dim=1),
        val_mask=torch.stack([train, valid], dim=1),
        test_mask=test.byte(),
    )
    with pytest.raises(halograph.InputError, match="has 2 splits and split_index is None"):
        halograph.prepare_pyg_data(data, tmp_path / "dataset")
    for data.x in (features, features.to_sparse()):
        assert_same_graph(
            halograph.prepare_pyg_data(data, tmp_path / "dataset", split_index=1), small_dataset
        )

    data.x = features.bfloat16()
    data.edge_weight = torch.full([8000], 0.5)
    data.edge_attr = data.edge_index.T
    stored = read_dataset(halograph.prepare_pyg_data(data, tmp_path / "first", split_index=0).directory)
    np.testing.assert_array_equal(stored.features, data.x.detach().float())
    np.testing.assert_array_equal(stored.edge_weight, data.edge_weight)
    np.testing.assert_array_equal(stored.edge_features, stored.edge_index.T)


def test_parquet_strings_stay_text(small_graph, small_dataset, write_parquet, tmp_path):
    node_ids = np.array(["id", "7", "7.0", "007", "#a", 'b,"c"', "NA", *(f"é{row}" for row in range(993))])
    sources, destinations = node_ids[small_graph.edge_index]
    write_parquet("edges/part-0.parquet", source=sources[:5000], destination=destinations[:5000])
    write_parquet("edges/part-1.parquet", destination=destinations[5000:], source=sources[5000:])
    (tmp_path / "edges/_SUCCESS").touch()
    nodes = write_parquet(
        "nodes.parquet",
        abstract=["two\nlines"] * 1000,
        kind=pytest.importorskip("pyarrow")
        .array(np.array(CLASS_NAMES)[small_graph.labels])
        .dictionary_encode(),
        name=node_ids,
        label=small_graph.features[:, 0],
        embedding=list(small_graph.features[:, 1:]),
        subset=np.select(make_masks(small_graph), ["train", "valid", "test"], ""),
    )
    dataset = halograph.prepare_parquet(
        tmp_path / "dataset",
        edges=tmp_path / "edges",
        nodes=nodes,
        id_column="name",
        feature_columns=["label", "embedding"],
        label_columns="kind",
        split_column="subset",
    )
    assert_same_graph(dataset, small_dataset)
    assert dataset.label_names == CLASS_NAMES
    assert (dataset.directory / "node_ids.txt").read_text("utf-8").splitlines() == list(node_ids)


def test_parquet_with_integer_ids_weights_masks_and_several_targets(write_parquet, tmp_path):
    large_id = 2**62 + 1
    edges = write_parquet("edges.parquet", source=[large_id, -5], destination=[-5, 0], length=[0.5, 2])
    nodes = write_parquet(
        "nodes.parquet",
        id=[large_id, -5, 0],
        x=np.array([3, 1, 2], np.float16),
        speed=[3.5, 1.5, None],
        flow=[30, 10, 20],
        fit=[True, True, False],
    )
    dataset = halograph.prepare_parquet(
        tmp_path / "dataset",
        edges=edges,
        nodes=nodes,
        weight_column="length",
        feature_columns="x",
        label_columns=["speed", "flow"],
        split_column={"train": "fit"},
    )
    stored = read_dataset(dataset.directory)
    assert (dataset.task, dataset.label_names) == ("regression", ["speed", "flow"])
    assert (dataset.directory / "node_ids.txt").read_text().split() == ["-5", "0", str(large_id)]
    assert stored.features.tolist() == [[1], [2], [3]]
    np.testing.assert_array_equal(stored.labels, [[1.5, 10], [np.nan, 20], [3.5, 30]])
    assert sorted(zip(*stored.edge_index, stored.edge_weight, strict=True)) == [(0, 1, 2), (2, 0, 0.5)]
    assert stored.splits[0] == stored.splits[2] != stored.splits[1]

    assert halograph.prepare_parquet(tmp_path / "undirected", edges=edges, undirected=True).edge_count == 4
    assert (
        halograph.prepare_parquet(
            tmp_path / "degrees", edges=edges, nodes=nodes, feature_columns=[]
        ).feature_count
        == 2
    )


@pytest.mark.parametrize(
    ("labels", "label_names"),
    [
        ({"tags": [None, [1, 1], [0, 0]]}, ["tags[0]", "tags[1]"]),
        ({"1": [None, True, False], "split": [None, 1, 0]}, ["1", "split"]),
    ],
)
def test_parquet_labels_may_be_null_and_have_any_name(write_parquet, tmp_path, labels, label_names):
    dataset = halograph.prepare_parquet(
        tmp_path / "dataset",
        edges=write_parquet("edges.parquet", source=[0], destination=[1]),
        nodes=write_parquet("nodes.parquet", id=[0, 1, 2], **labels),
        label_columns=list(labels),
    )
    assert (dataset.task, dataset.label_names) == ("multilabel", label_names)
    np.testing.assert_array_equal(read_dataset(dataset.directory).labels, [[np.nan] * 2, [1, 1], [0, 0]])


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"x": [[1, 2], None]}, r"second\.parquet, row 1.*x\[0\]"),
        ({"x": [[1, 2], [1, np.nan]]}, r"second\.parquet, row 1.*x\[1\]"),
        ({"x": [[1, 2], [1]]}, r"second\.parquet, row 1: column 'x' is not a list of length 2"),
        ({"id": ["c", None]}, r"second\.parquet, row 1: column 'id' is null"),
        ({"id": ["c", "a"]}, r"second\.parquet, row 1.*duplicate"),
        ({"id": ["c\n", "d"]}, r"second\.parquet, row 0: column 'id' has a line end"),
        ({"id": ["c", "e"]}, r"edges\.parquet, row 0.*unknown node ID"),
        ({"id": [1, 2]}, r"second\.parquet: column 'id' has type int64"),
    ],
)
def test_parquet_errors_name_the_file_and_the_row(write_parquet, tmp_path, changes, message):
    nodes = [
        write_parquet("first.parquet", id=["a", "b"], x=[[1.0, 2]] * 2),
        write_parquet("second.parquet", **{"id": ["c", "d"], "x": [[1, 2]] * 2, **changes}),
    ]
    edges = write_parquet("edges.parquet", source=["a"], destination=["d"])
    with pytest.raises(halograph.InputError, match=message):
        halograph.prepare_parquet(
            tmp_path / "output/dataset",
            edges=edges,
            nodes=nodes,
            missing_features="refuse",
            feature_columns="x",
        )
    assert not list((tmp_path / "output").iterdir())


def test_data_frames_parquet_and_csv_give_their_columns_the_same_roles(small_graph, tmp_path):
    pandas = pytest.importorskip("pandas")
    node_ids = np.arange(1000) * 7 % 1009
    nodes = pandas.DataFrame(small_graph.features).add_prefix("x_")
    nodes = nodes.assign(street="Mill Lane", Label=small_graph.labels, is_train=make_masks(small_graph)[0])
    nodes.loc[3, "x_1"] = None
    nodes.index = pandas.Index(node_ids, name="node_id")
    edges = pandas.DataFrame(node_ids[small_graph.edge_index.T], columns=["source", "destination"])
    edges["length"] = np.arange(8000) / 4
    (tmp_path / "csv").mkdir()
    nodes.to_csv(tmp_path / "csv/nodes.csv")
    edges.to_csv(tmp_path / "csv/edges.csv", index=False)
    nodes.to_parquet(tmp_path / "nodes.parquet")

    for selection, feature_count in [
        ({}, 8),
        ({"feature_columns": "x_*", "ignore_columns": "x_0"}, 7),
        ({"feature_columns": ["x_5", "x_2"]}, 2),
    ]:
        options = {"edge_feature_columns": "length", **selection}
        expected = halograph.prepare_files(tmp_path / "csv", tmp_path / "expected", overwrite=True, **options)
        assert (expected.feature_count, expected.edge_feature_count, expected.output_count) == (
            feature_count,
            1,
            4,
        )
        for source in (nodes, [nodes[:300], nodes[300:]], tmp_path / "nodes.parquet"):
            dataset = halograph.prepare_parquet(
                tmp_path / "dataset", edges=edges, nodes=source, overwrite=True, **options
            )
            assert read_dataset(dataset.directory).manifest == read_dataset(expected.directory).manifest

    with pytest.raises(halograph.InputError, match='"code" are a copy'):
        halograph.prepare_parquet(
            tmp_path / "dataset", edges=edges, nodes=nodes.assign(code=small_graph.labels * 2)
        )
    with pytest.raises(
        halograph.InputError, match=r'^nodes, row 0: .* "x_0" .* not finite as a 32-bit float'
    ):
        halograph.prepare_parquet(tmp_path / "dataset", edges=edges, nodes=nodes.assign(x_0=1e300))


def test_parquet_features_take_four_bytes_each_during_the_conversion(write_parquet, tmp_path, monkeypatch):
    def measure_and_prepare(directory, *arguments, **options):
        assert sum(path.stat().st_size for path in directory.iterdir()) < 1.02 * features.nbytes
        return halograph.prepare_files(directory, *arguments, **options)

    monkeypatch.setattr("halograph.parquet.prepare_files", measure_and_prepare)
    # Each block has a header, which the blocks of three rows of the other tests would magnify.
    monkeypatch.setattr("halograph.parquet_table.CHUNK_VALUE_COUNT", 1 << 15)
    features = np.random.default_rng(0).normal(size=(500, 256)).astype(np.float32)
    other_columns = {
        "postal_code": ["02139"] * 500,
        "day": np.arange(500).astype("M8[D]"),
        "details": [{"a": "b"}] * 500,
    }
    nodes = write_parquet("nodes.parquet", id=np.arange(500)[::-1], embedding=list(features), **other_columns)
    edges = write_parquet("edges.parquet", source=[0], destination=[1])

    dataset = halograph.prepare_parquet(tmp_path / "dataset", edges=edges, nodes=nodes)

    np.testing.assert_array_equal(read_dataset(dataset.directory).features, features[::-1])


def test_a_truncated_file_and_a_missing_column_are_refused(write_parquet, tmp_path):
    edges = write_parquet("edges.parquet", src=[0], dst=[1])
    with pytest.raises(halograph.InputError, match=r"one column 'source'; its columns are \['src', 'dst'\]"):
        halograph.prepare_parquet(tmp_path / "dataset", edges=edges)
    edges.write_bytes(edges.read_bytes()[:-10])
    with pytest.raises(halograph.InputError, match=r"cannot read .*edges\.parquet"):
        halograph.prepare_parquet(tmp_path / "dataset", edges=edges)


def test_dgl_chunks_may_mix_parquet_and_numpy(small_graph, small_dataset, write_parquet, tmp_path):
    def write_chunks(name, array):
        for index, chunk in enumerate(np.array_split(array.reshape(len(array), -1), [300, 300])):
            write_parquet(f"{name}{index}.parquet", **{str(key): value for key, value in enumerate(chunk.T)})
        return {"format": {"name": "parquet"}, "data": [f"{name}{index}.parquet" for index in range(3)]}

    np.save(tmp_path / "label.npy", small_graph.labels)
    masks = zip(["train_mask", "val_mask", "test_mask"], make_masks(small_graph), strict=True)
    node_data = {name: write_chunks(name, array) for name, array in [("feat", small_graph.features), *masks]}
    metadata = {
        "node_type": ["n"],
        "edge_type": ["n:e:n"],
        "num_nodes_per_type": [1000],
        "num_edges_per_type": [8000],
        "edges": {"n:e:n": write_chunks("edges", small_graph.edge_index.T)},
        "node_data": {"n": {**node_data, "label": {"format": {"name": "numpy"}, "data": ["label.npy"]}}},
    }
    (tmp_path / "metadata.json").write_text(json.dumps(metadata))
    assert_same_graph(halograph.prepare_dgl_chunks(tmp_path, tmp_path / "dataset"), small_dataset)

    write_parquet("edges1.parquet", source=[0, 1000], destination=[1, 2])
    with pytest.raises(halograph.InputError, match=r"edges1\.parquet, row 1: 1000 is an unknown node ID"):
        halograph.prepare_dgl_chunks(tmp_path / "metadata.json", tmp_path / "dataset")


def test_the_files_of_a_killed_conversion_are_removed_by_the_next(small_graph, tmp_path):
    arrays = {"edge_index": small_graph.edge_index, "features": small_graph.features}
    program = f"""
from halograph.dataset import make_conversion_directory
with make_conversion_directory({str(tmp_path / "dataset")!r}) as directory:
    (directory / "edge_weight.npy").write_text("partly written")
    print(flush=True)
    input()
"""
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "cwd": REPOSITORY / "python/src"}
    with subprocess.Popen([sys.executable, "-c", program], **options) as process:
        process.stdout.readline()
        with pytest.raises(halograph.InputError, match="another process is writing"):
            halograph.prepare_arrays(tmp_path / "dataset", **arrays)
        process.kill()
    assert list(tmp_path.rglob("edge_weight.npy"))

    halograph.prepare_arrays(tmp_path / "dataset", **arrays)
    assert [path.name for path in tmp_path.iterdir()] == ["dataset"]


def test_keys_of_a_dict_in_the_order_of_its_indices_are_names(tmp_path):
    index_by_id = {"b": 0, "a": 1}
    for names in (index_by_id, index_by_id.keys()):
        dataset = halograph.prepare_arrays(
            tmp_path / "dataset", edge_index=[[0], [1]], features=[[1], [2]], node_ids=names
        )
        assert dataset.read_node_ids() == ["b", "a"]
