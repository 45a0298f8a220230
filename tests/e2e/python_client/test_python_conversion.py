"""The Python package uses or reports every column, attribute and option of its input."""

import os
import resource

import halograph
import numpy as np
import pytest
from e2e_support import run_halograph
from e2e_support.dataset_reader import read_dataset
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COLUMNS, NODE_COUNT, NODE_IDS

pa = pytest.importorskip("pyarrow")
pq = pytest.importorskip("pyarrow.parquet")

SPLITS = np.repeat([0, 1, 2, 3], [300, 50, 30, 20])
SPLIT_NAMES = np.array([None, "train", "valid", "test"])
EDGE_COLUMNS = {"source": EDGES[:, 0], "destination": EDGES[:, 1]}

pytestmark = pytest.mark.usefixtures("python_package_environment")


def make_nodes(**columns):
    return pa.table(NODE_COLUMNS | columns)


def write_partitions(table, directory, partition_columns):
    # Arrow's threads keep their working directory once an earlier test has entered private namespaces.
    pq.write_to_dataset(table, os.path.abspath(directory), partition_cols=partition_columns)


def import_tables(nodes, edge_columns=None, **options):
    edges = pa.table(EDGE_COLUMNS | (edge_columns or {}))
    return read_dataset(
        halograph.prepare_parquet("dataset", edges=edges, nodes=nodes, overwrite=True, **options).directory
    )


def make_masks():
    return {f"is_{SPLIT_NAMES[split]}": pa.array(split == SPLITS, mask=SPLITS == 0) for split in (1, 2, 3)}


@pytest.mark.parametrize("columns", [{"split": SPLIT_NAMES[SPLITS]}, make_masks()])
def test_partition_directories_are_columns(tmp_path, columns):
    write_partitions(make_nodes(**columns), "run=3/nodes", [*columns, "label"])
    for source in ("run=3/nodes", list(tmp_path.rglob("*.parquet"))):
        stored = import_tables(source)
        np.testing.assert_array_equal(stored.splits, SPLITS)
        np.testing.assert_array_equal(stored.labels, LABELS)
        np.testing.assert_allclose(stored.features, FEATURES)


def test_a_linked_partition_is_read_once_or_refused(tmp_path):
    edges = pa.table(EDGE_COLUMNS | {"day": np.arange(len(EDGES)) % 2})
    write_partitions(edges, "edges", ["day"])
    link, target = tmp_path / "edges/day=1", tmp_path / "other-disk"
    link.symlink_to(link.rename(target))
    assert halograph.prepare_parquet("dataset", edges="edges").edge_count == len(EDGES)

    (tmp_path / "edges/latest").symlink_to("day=1")
    with pytest.raises(halograph.InputError, match="are the same directory"):
        halograph.prepare_parquet("dataset", edges="edges")

    target.rename(tmp_path / "unmounted")
    with pytest.raises(halograph.InputError, match="cannot read edges/day=1"):
        halograph.prepare_parquet("dataset", edges="edges")


@pytest.mark.parametrize(
    "columns",
    [
        {"split": np.where(SPLITS == 0, "none", SPLIT_NAMES[SPLITS])},
        make_masks(),
        {"first": SPLIT_NAMES[SPLITS * (SPLITS < 3)], "second": SPLIT_NAMES[SPLITS * (SPLITS == 3)]},
    ],
)
def test_split_columns_may_start_without_values(columns):
    stored = import_tables(make_nodes(**columns))
    np.testing.assert_array_equal(stored.splits, SPLITS)
    np.testing.assert_allclose(stored.features, FEATURES)


def test_selected_masks_exclude_other_split_columns():
    nodes = make_nodes(split=SPLIT_NAMES[SPLITS], train_mask=SPLITS == 1, fit=NODE_IDS == 300)
    stored = import_tables(nodes, split_column={"train": "fit"})
    np.testing.assert_array_equal(stored.splits, NODE_IDS == 300)
    np.testing.assert_allclose(stored.features, FEATURES)


def test_a_column_that_may_be_a_split_is_not_replaced_by_a_random_one():
    nodes = make_nodes(train_mask_0=SPLITS == 1)
    with pytest.raises(halograph.InputError, match='column "train_mask_0" may be one'):
        import_tables(nodes)
    assert "split_seed" in import_tables(nodes, split_column="none").manifest


def test_a_named_index_beside_another_id_column_is_ambiguous():
    nodes = make_nodes(id=NODE_IDS ^ 2).to_pandas().rename(columns={"id": "opposite_id"})
    nodes = nodes.set_index(NODE_IDS ^ 1)
    nodes.index.name = "segment_id"
    with pytest.raises(halograph.InputError, match="or the index 'segment_id'"):
        halograph.prepare_parquet("dataset", edges=pa.table(EDGE_COLUMNS), nodes=nodes)
    np.testing.assert_array_equal(import_tables(nodes, id_column="segment_id").labels, LABELS[NODE_IDS ^ 1])


def test_an_ignored_index_holds_no_node_ids():
    nodes = make_nodes().to_pandas().rename(columns={"id": "segment_id"}).set_index(NODE_IDS ^ 1)
    nodes.index.name = "record"
    np.testing.assert_array_equal(import_tables(nodes, ignore_columns=["record"]).labels, LABELS)


def test_masked_text_labels_are_refused():
    labels = np.ma.array(np.array(list("abc"))[LABELS], mask=SPLITS == 0)
    with pytest.raises(halograph.InputError, match="labels has masked values"):
        halograph.prepare_arrays("dataset", edge_index=EDGES.T, features=FEATURES, labels=labels)


def test_a_mask_column_of_several_splits_is_refused():
    with pytest.raises(halograph.InputError, match="'train_mask' holds 2 splits"):
        import_tables(make_nodes(train_mask=(SPLITS[:, None] == [1, 2]).tolist()))


def test_features_and_labels_may_start_with_missing_values():
    readings = np.where(SPLITS == 0, np.nan, 2.5)
    nodes = make_nodes(
        reading=readings, vector=list(readings[:, None]), label=np.array(["NA", "null"])[LABELS % 2]
    )
    stored = import_tables(nodes)
    np.testing.assert_array_equal(stored.features[:, 2:], np.full((NODE_COUNT, 2), 2.5))
    np.testing.assert_array_equal(stored.labels, LABELS % 2)


def test_column_of_only_later_parts_is_not_dropped():
    nodes = make_nodes(split=SPLIT_NAMES[SPLITS])
    first_part = nodes[:300].drop_columns("split")
    with pytest.raises(halograph.InputError, match="must have one column 'split'"):
        import_tables([first_part, nodes[300:]])
    stored = import_tables([first_part.append_column("split", pa.nulls(300)), nodes[300:]])
    np.testing.assert_array_equal(stored.splits, SPLITS)


def test_delta_lake_directory_is_refused(tmp_path):
    (tmp_path / "nodes/_delta_log").mkdir(parents=True)
    pq.write_table(make_nodes(), "nodes/part-0.parquet")
    with pytest.raises(halograph.InputError, match="Delta Lake"):
        import_tables("nodes")


@pytest.mark.parametrize("option", ["feature_columns", "weight_column", "edge_feature_columns"])
def test_strings_are_not_read_as_numbers(option):
    with pytest.raises(halograph.InputError, match="never read as numbers"):
        import_tables(
            make_nodes(code=["02139"] * NODE_COUNT), {"code": ["7"] * len(EDGES)}, **{option: "code"}
        )


def test_ids_that_float32_may_have_rounded_are_refused():
    edges = {name: (ids + 20_000_000).astype(np.float32) for name, ids in EDGE_COLUMNS.items()}
    with pytest.raises(halograph.InputError, match="float32 may have rounded"):
        import_tables(None, edges)


@pytest.mark.parametrize("text_ids", [False, True])
def test_uint64_ids_keep_their_values(text_ids):
    node_ids = NODE_IDS[::-1].astype(np.uint64)
    node_ids[:10] += np.uint64(1 << 63)
    edges = {name: node_ids[rows] for name, rows in EDGE_COLUMNS.items()}
    stored = import_tables(make_nodes(id=node_ids), edges, text_ids=text_ids)
    stored_ids = halograph.Dataset("dataset").read_node_ids()
    rows = [stored_ids.index(str(node_id)) for node_id in node_ids]
    np.testing.assert_allclose(stored.features[rows], FEATURES)
    assert (rows == sorted(rows)) == text_ids


def test_named_range_index_is_a_column():
    pandas = pytest.importorskip("pandas")
    frame = pandas.DataFrame(NODE_COLUMNS).drop(columns="id")
    frame.set_axis(pandas.RangeIndex(NODE_COUNT - 1, -1, -1, name="id")).to_parquet("nodes.parquet")
    np.testing.assert_allclose(import_tables("nodes.parquet").features, FEATURES[::-1])


def test_edge_columns_of_any_name_are_used_or_reported(capfd):
    columns = {"start": EDGES[:, 0], "weight": EDGES[:, 1]}
    stored = import_tables(make_nodes(), columns, edge_feature_columns="start")
    np.testing.assert_array_equal(stored.edge_features[:, 0], stored.edge_index[0])
    assert "unused columns: 'weight'" in capfd.readouterr().err


def test_pyg_index_splits_are_used_and_other_names_refused():
    data_class = pytest.importorskip("torch_geometric.data").Data
    arrays = {"x": FEATURES, "edge_index": EDGES.T, "y": LABELS}
    splits = {
        f"{name}_idx": NODE_IDS[split == SPLITS] for split, name in enumerate(["train", "val", "test"], 1)
    }
    dataset = halograph.prepare_pyg_data(data_class(**arrays, **splits), "dataset")
    np.testing.assert_array_equal(read_dataset(dataset.directory).splits, SPLITS)
    with pytest.raises(halograph.InputError, match="idx_train may be one"):
        halograph.prepare_pyg_data(data_class(**arrays, idx_train=splits["train_idx"]), "dataset")


def test_nullable_string_labels_may_be_missing():
    labels = pytest.importorskip("pandas").Series(np.array([None, "busy", "calm"])[LABELS], dtype="string")
    dataset = halograph.prepare_arrays("dataset", edge_index=EDGES, features=FEATURES, labels=labels)
    np.testing.assert_array_equal(read_dataset(dataset.directory).labels, LABELS - 1)


def test_first_node_id_keeps_a_leading_byte_order_mark():
    node_ids = ["\ufeffa", "a", "b"]
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=[[0], [1]], features=[1, 2, 3], node_ids=node_ids
    )
    assert dataset.read_node_ids() == node_ids


def test_failed_write_of_the_conversion_is_an_input_error(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        with pytest.raises(halograph.InputError, match="disk may be full"):
            halograph.prepare_arrays("dataset", edge_index=EDGES, features=np.ones(1 << 20))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert not list(tmp_path.iterdir())


def test_a_partition_key_is_a_feature_only_if_selected(capsys):
    keys = {"bucket": NODE_IDS % 4, "day": np.array(["2026-01-01", "2026-01-02"])[NODE_IDS % 2]}
    write_partitions(make_nodes(**keys), "nodes", list(keys))
    np.testing.assert_allclose(import_tables("nodes").features, FEATURES)
    assert "unused: ['bucket']" in capsys.readouterr().err
    np.testing.assert_allclose(import_tables("nodes", ignore_columns="flow").features, FEATURES[:, :1])
    selected = import_tables("nodes", feature_columns=["speed", "bucket"])
    np.testing.assert_array_equal(selected.features[:, 1], keys["bucket"])


def test_an_assignment_beside_unsorted_nodes_needs_its_own_order():
    order = np.random.default_rng(1).permutation(NODE_COUNT)
    nodes = make_nodes().take(order)
    parts = NODE_IDS // 100
    for assignment_rows, rows in (("id", NODE_IDS), ("table", order)):
        np.save("parts.npy", parts[rows])
        stored = import_tables(nodes, assignment="parts.npy", assignment_rows=assignment_rows)
        np.testing.assert_allclose(stored.features, FEATURES)
        run_halograph(
            "plan", "dataset", "--workers=4", "--skip-timing", "--output-assignment", assignment_rows
        )
        np.testing.assert_array_equal(np.load(f"{assignment_rows}/partition.npy"), parts)
    with pytest.raises(halograph.InputError, match=r"assignment.rows"):
        import_tables(nodes, assignment="parts.npy")


def test_an_empty_archive_directory_turns_off_that_of_a_checkpoint(small_dataset):
    halograph.train_model(small_dataset, "first", workers=1, steps=2, archive_directory="archive")
    results = halograph.train_model(
        small_dataset, "second", resume_from="archive", steps=4, archive_directory=""
    )
    assert results.read_summary()["config"]["archive_directory"] == ""


def test_an_edge_may_equal_the_header_of_the_temporary_table():
    edges = pa.table({"source": ["source", "target"], "destination": ["target", "source"]})
    assert halograph.prepare_parquet("dataset", edges=edges).edge_count == 2
