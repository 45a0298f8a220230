"""prepare_parquet reads each current row once and each encoding of a value alike, or names the obstacle."""

import decimal
import shutil
import uuid
from pathlib import Path

import halograph
import numpy as np
import pytest
from e2e_support.dataset_reader import read_dataset
from e2e_support.importing import assert_graph
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COLUMNS, NODE_COUNT, NODE_IDS

pa = pytest.importorskip("pyarrow")
pc = pytest.importorskip("pyarrow.compute")
pq = pytest.importorskip("pyarrow.parquet")
pd = pytest.importorskip("pandas")

pytestmark = pytest.mark.usefixtures("python_package_environment")

EDGE_TABLE = pa.table({"source": EDGES[:, 0], "destination": EDGES[:, 1]})
NODE_TABLE = pa.table(NODE_COLUMNS)
TEXT_IDS = [str(uuid.UUID(int=node_id)) for node_id in range(NODE_COUNT)]


def write_file(name, table=None):
    """Without a `table`, the file is a marker."""
    path = Path(name)
    path.parent.mkdir(parents=True, exist_ok=True)
    if table is None:
        path.touch()
    else:
        pq.write_table(table, path)
    return path


def import_nodes(nodes, edges=EDGE_TABLE, **options):
    return read_dataset(
        halograph.prepare_parquet("dataset", edges=edges, nodes=nodes, overwrite=True, **options).directory
    )


def count_edges(edges, **options):
    return halograph.prepare_parquet("dataset", edges=edges, overwrite=True, **options).edge_count


def write_label_partitions(texts):
    for label, text in enumerate(texts):
        write_file(
            f"nodes/label={text}/part-0.parquet", NODE_TABLE.filter(label == LABELS).drop_columns("label")
        )
    return "nodes"


@pytest.mark.parametrize(
    "marker",
    [
        "_temporary/0/part-1.parquet",
        "day=1/_started_42",
        "_committed_42",
        ".spark-staging-7/part-1.parquet",
        "day=1/.part-1.inprogress.7",
    ],
)
@pytest.mark.parametrize("source", ["edges", "edges/day=1"])
def test_a_marker_of_an_unfinished_or_replaced_write_is_refused(marker, source):
    write_file("edges/day=1/part-0.parquet", EDGE_TABLE)
    write_file(f"edges/{marker}")
    with pytest.raises(halograph.InputError, match="unfinished or replaced write"):
        count_edges(source)
    assert count_edges(source, skip_part_checks=True) == len(EDGES)


@pytest.mark.parametrize(
    "marker", ["_temporary/part-2.parquet", "day=1/part-2.parquet.tmp", "_delta_log/0.json"]
)
def test_a_list_of_all_files_of_a_directory_is_checked_for_markers(marker):
    paths = [write_file(f"edges/day=1/{name}.parquet", EDGE_TABLE) for name in ("north", "south")]
    assert count_edges(paths) == 2 * len(EDGES)
    write_file(f"edges/{marker}")
    with pytest.raises(halograph.InputError, match="unfinished or replaced write"):
        count_edges(paths)
    assert count_edges(paths, skip_part_checks=True) == 2 * len(EDGES)
    assert count_edges(paths[:1]) == len(EDGES)


def test_a_partition_key_may_start_with_an_underscore():
    write_file("edges/_day=1/part-0.parquet", EDGE_TABLE)
    assert count_edges("edges") == len(EDGES)


def test_a_finished_write_may_have_markers_and_a_part_without_columns():
    write_file("edges/part-0.parquet", pa.table({}))
    write_file("edges/part-1.parquet", EDGE_TABLE)
    write_file("edges/.part-1.parquet.crc")
    write_file("edges/_SUCCESS")
    assert_graph(import_nodes([pd.DataFrame([]), NODE_TABLE], "edges"))


@pytest.mark.parametrize(
    ("marker", "format_name"),
    [
        ("_delta_log/0.json", "Delta Lake"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("metadata/v2.metadata.json", "Iceberg"),
        (f"metadata/00002-{TEXT_IDS[1]}.gz.metadata.json", "Iceberg"),
        ("snapshot/snapshot-2", "Paimon"),
    ],
)
def test_a_table_that_keeps_deleted_rows_is_read_only_as_a_list_of_files(marker, format_name):
    path = write_file("roads/data/day=1/part-0.parquet", EDGE_TABLE)
    write_file(f"roads/{marker}")
    Path("link").symlink_to(path.parent)
    for source in ("roads", "roads/data", path.parent, "link"):
        with pytest.raises(halograph.InputError, match=format_name):
            count_edges(source, skip_part_checks=True)
    assert count_edges([path]) == len(EDGES)


@pytest.mark.parametrize("other_path", ["edges/part-0.parquet", "edges", "symbolic-link", "hard-link"])
def test_a_file_that_is_listed_twice_is_refused(other_path):
    path = write_file("edges/part-0.parquet", EDGE_TABLE)
    Path("symbolic-link").symlink_to(path)
    Path("hard-link").hardlink_to(path)
    with pytest.raises(halograph.InputError, match="are the same file"):
        count_edges([path, other_path])
    assert count_edges([path, other_path], skip_part_checks=True) == 2 * len(EDGES)


def test_a_copied_part_is_refused():
    shutil.copy(write_file("edges/part-0.parquet", EDGE_TABLE), "edges/part-0 (1).parquet")
    with pytest.raises(halograph.InputError, match=r"part-0 \(1\).parquet"):
        count_edges("edges")


def test_a_part_that_the_summary_file_does_not_describe_is_refused():
    pq.read_metadata(write_file("edges/part.0.parquet", EDGE_TABLE)).write_metadata_file("edges/_metadata")
    assert count_edges("edges") == len(EDGES)
    write_file("edges/part.1.parquet", EDGE_TABLE[:10])
    with pytest.raises(halograph.InputError, match=f"_metadata describes {len(EDGES)} rows"):
        count_edges("edges")


@pytest.mark.parametrize(
    "null_text", ["NULL", "null", "None", "nan", "%3CNA%3E", "", "__DEFAULT_PARTITION__"]
)
def test_a_null_partition_among_numbers_is_unlabeled(null_text):
    stored = import_nodes(write_label_partitions([null_text, "0", "1"]))
    np.testing.assert_array_equal(stored.labels, LABELS - 1)


def test_a_null_partition_among_strings_is_ambiguous():
    nodes = write_label_partitions(["NULL", "bus", "car"])
    with pytest.raises(halograph.InputError, match="label=NULL may stand for null"):
        import_nodes(nodes, missing_label="unknown")
    np.testing.assert_array_equal(import_nodes(nodes, missing_label="NULL").labels, LABELS - 1)
    np.testing.assert_array_equal(import_nodes(nodes, text_labels=True).labels, LABELS)


@pytest.mark.parametrize(("other_id", "message"), [("7", "'source' is null"), ("a", "may stand for null")])
def test_a_null_partition_does_not_become_a_node(other_id, message):
    for text in ("NULL", other_id):
        write_file(f"edges/source={text}/part-0.parquet", EDGE_TABLE.drop_columns("source"))
    with pytest.raises(halograph.InputError, match=message):
        count_edges("edges")


@pytest.mark.parametrize(
    ("texts", "expected"),
    [(["007", "07", "7"], ["007", "07", "7"]), (["100%", "a%2Fb+c", "x=%C3%A9"], ["100%", "a/b+c", "x=é"])],
)
def test_partition_values_keep_their_spelling(texts, expected):
    stored = import_nodes(write_label_partitions(texts))
    assert stored.manifest["label_names"] == expected
    assert_graph(stored)


def test_a_partition_key_may_be_null_everywhere_or_be_stored_in_the_files_too():
    write_file("nodes/day=__HIVE_DEFAULT_PARTITION__/speed=low/part-0.parquet", NODE_TABLE)
    assert_graph(import_nodes("nodes"))


@pytest.mark.parametrize(
    "values",
    [
        pytest.param([{"type": 1, "values": row} for row in FEATURES.tolist()], id="spark_vector"),
        pytest.param([[row] for row in FEATURES.tolist()], id="nested_list"),
        pytest.param(list(FEATURES[:, None]), id="matrix"),
        pytest.param([{3: value} for value in FEATURES[:, 0]], id="sparse_dict"),
        pytest.param(NODE_IDS.astype("timedelta64[s]"), id="duration"),
        pytest.param([*FEATURES[1:, 0], "broken"], id="numbers_and_text"),
        pytest.param(list(map(str, FEATURES[:, 0])), id="numbers_as_strings"),
        pytest.param(list(map(str, NODE_IDS % 90)), id="integers_as_strings"),
        pytest.param(list(map(str, 1990 + NODE_IDS % 30)), id="years_as_strings"),
        pytest.param(list(map(str, FEATURES.tolist())), id="vectors_as_strings"),
    ],
)
def test_a_default_feature_that_cannot_be_read_is_refused(values):
    nodes = NODE_TABLE.to_pandas().assign(readings=pd.Series(values))
    with pytest.raises(halograph.InputError, match=r"readings.*ignore.columns"):
        import_nodes(nodes)
    assert_graph(import_nodes(nodes, ignore_columns="read*"))
    assert_graph(import_nodes(nodes, feature_columns=["speed", "flow"]))


def test_a_name_that_merely_ends_in_id_marks_no_codes():
    with pytest.raises(halograph.InputError, match=r"amount_paid.*ignore.columns"):
        import_nodes(pa.table(NODE_COLUMNS | {"amount_paid": list(map(str, NODE_IDS % 90))}))


def test_degrees_replace_a_column_of_bytes_only_on_request():
    nodes = pa.table({"id": NODE_IDS, "label": LABELS, "payload": [row.tobytes() for row in FEATURES]})
    with pytest.raises(halograph.InputError, match=r"payload.*feature_columns=\"none\""):
        import_nodes(nodes)
    for options in ({"feature_columns": "none"}, {"ignore_columns": "payload"}):
        np.testing.assert_array_equal(import_nodes(nodes, **options).labels, LABELS)


def encode_decimals(values):
    return pa.array([decimal.Decimal(str(value)) for value in values], pa.decimal128(38, 9))


def encode_vectors(list_type):
    return pa.array(FEATURES.tolist(), list_type)


@pytest.mark.parametrize(
    ("column", "expected_ids"),
    [
        (encode_decimals(NODE_IDS), NODE_IDS),
        (pc.run_end_encode(NODE_IDS), NODE_IDS),
        (pa.array([uuid.UUID(text).bytes for text in TEXT_IDS], pa.uuid()), TEXT_IDS),
        (pa.array(TEXT_IDS, pa.binary(36)), TEXT_IDS),
        (pa.array(TEXT_IDS, pa.string_view()), TEXT_IDS),
        (pa.array(TEXT_IDS, pa.string_view()).dictionary_encode(), TEXT_IDS),
        (pc.run_end_encode(pa.array(TEXT_IDS)), TEXT_IDS),
    ],
)
def test_every_encoding_of_an_id_matches_its_text(column, expected_ids):
    texts = np.array(expected_ids, str)
    edges = pa.table({"source": texts[EDGES[:, 0]], "destination": texts[EDGES[:, 1]]})
    assert_graph(import_nodes(pa.table(NODE_COLUMNS | {"id": column}), edges))
    assert halograph.Dataset("dataset").read_node_ids() == texts.tolist()


def test_rounded_ids_are_refused_in_a_dictionary_too():
    column = pa.array([2.0**24, 1], pa.float32()).dictionary_encode()
    with pytest.raises(halograph.InputError, match="float32 may have rounded"):
        count_edges(pa.table({"source": column, "destination": column}))


@pytest.mark.parametrize(
    "columns",
    [
        [encode_decimals(FEATURES[:, 0]), pa.array(FEATURES[:, 1]).dictionary_encode()],
        [pc.run_end_encode(pa.array(column)) for column in FEATURES.T],
        [encode_vectors(pa.list_(pa.float64(), 2))],
        [encode_vectors(pa.list_view(pa.float64()))],
        [pa.LargeListViewArray.from_arrays(2 * NODE_IDS[::-1], [2] * NODE_COUNT, FEATURES[::-1].ravel())],
        [pa.FixedShapeTensorArray.from_numpy_ndarray(FEATURES)],
        [pa.FixedSizeListArray.from_arrays(pa.array(FEATURES.ravel()).dictionary_encode(), 2)],
    ],
)
def test_every_encoding_of_features_gives_the_same_values(columns, monkeypatch):
    monkeypatch.setattr("halograph.parquet_table.CHUNK_VALUE_COUNT", 150)
    nodes = pa.table({"id": NODE_IDS, "label": LABELS} | dict(zip(["speed", "flow"], columns, strict=False)))
    assert_graph(import_nodes(nodes))


@pytest.mark.parametrize("list_type", [pa.list_(pa.float64(), 2), pa.list_view(pa.float64())])
def test_a_vector_may_be_null_in_one_row_or_in_a_whole_part(list_type):
    vectors = pa.array([None, *FEATURES[11:].tolist()], list_type)
    stored = import_nodes(
        [pa.table({"id": NODE_IDS[:10], "x": pa.nulls(10)}), pa.table({"id": NODE_IDS[10:], "x": vectors})]
    )
    expected = np.where(NODE_IDS[:, None] < 11, FEATURES[11:].mean(axis=0), FEATURES)
    np.testing.assert_allclose(stored.features, expected, rtol=1e-5)


def test_pandas_columns_may_be_sparse_or_categorical_and_repeat_the_index():
    nodes = NODE_TABLE.to_pandas().astype({"speed": "Sparse[float]", "flow": "Float64", "label": "category"})
    assert_graph(import_nodes(nodes.set_index("id", drop=False)))


def test_unused_pandas_columns_need_no_arrow_type():
    edges = EDGE_TABLE.to_pandas().assign(osmid=[[7, 8], *range(len(EDGES) - 1)], key=0)
    nodes = NODE_TABLE.to_pandas().assign(geometry=object(), streets=[["a", "b"], *["a"] * (NODE_COUNT - 1)])
    assert_graph(import_nodes(nodes, edges.set_index(["source", "destination", "key"])))
    with pytest.raises(halograph.InputError, match="cannot read column 'osmid'"):
        count_edges(edges, weight_column="osmid")


def test_unused_parquet_columns_need_no_python_value():
    columns = {
        "retired_at": pa.array([2**63 - 1] * NODE_COUNT, pa.timestamp("us")),
        "visits": pa.array([[2**31 - 1]] * NODE_COUNT, pa.list_(pa.date32())),
        "street": pa.array([b"Stra\xdfe"] * NODE_COUNT).view(pa.string()),
        "postal_code": [f"{node_id:05}" for node_id in NODE_IDS],
        "phone": [f"+49{node_id}" for node_id in NODE_IDS],
        "ownerId": [str(94000 + node_id) for node_id in NODE_IDS],
        "parent_id": [str(node_id // 2) for node_id in NODE_IDS],
        "opened": [f"{1600 + node_id}-01-02" for node_id in NODE_IDS],
        "address": [f"10.0.{node_id // 256}.{node_id % 256}" for node_id in NODE_IDS],
    }
    assert_graph(import_nodes(write_file("nodes.parquet", pa.table(NODE_COLUMNS | columns))))


def test_an_id_column_of_several_values_is_refused():
    with pytest.raises(halograph.InputError, match=r"'source' .* expected one value per row"):
        count_edges(pa.table({"source": EDGES.tolist(), "destination": EDGES[:, 1]}))


def test_column_names_may_be_node_ids():
    names = ["source", "destination"]
    assert count_edges(pa.table({"source": names, "destination": names[::-1]})) == 2


ROW_ORDER = np.random.default_rng(0).permutation(NODE_COUNT)
SPLITS = NODE_IDS % 2 + 1


@pytest.mark.parametrize("kind", ["mask", "ids", "rows"])
def test_split_arrays_apply_to_an_unsorted_table(kind):
    nodes = pd.DataFrame({**NODE_COLUMNS, "id": NODE_IDS + 1000}).iloc[ROW_ORDER]
    for split, name in enumerate(["train.npy", "valid.npy"], 1):
        mask = SPLITS[ROW_ORDER] == split
        np.save(name, {"mask": mask, "ids": nodes["id"][mask], "rows": np.flatnonzero(mask)}[kind])
    stored = import_nodes(nodes, EDGE_TABLE.to_pandas() + 1000, train_ids="train.npy", valid_ids="valid.npy")
    np.testing.assert_array_equal(stored.splits, SPLITS)


def test_text_files_beside_a_table_have_their_own_column_positions():
    values = pd.DataFrame({**NODE_COLUMNS, "split": np.array(["", "train", "valid"])[SPLITS]})
    values[["label", "id"]].to_csv("labels.csv", index=False)
    values[["split", "id"]].to_csv("splits.csv", index=False)
    values.drop(columns=["label", "split"]).to_csv("features.csv", index=False)
    nodes = NODE_TABLE.take(ROW_ORDER)

    np.testing.assert_array_equal(import_nodes(nodes, splits="splits.csv").splits, SPLITS)
    assert_graph(import_nodes(nodes.select(["id", "label"]), features="features.csv"))
    assert_graph(import_nodes(nodes, labels="labels.csv", ignore_columns="label"))
    with pytest.raises(halograph.UsageError, match="conflicts with column 'label' of nodes"):
        import_nodes(nodes, labels="labels.csv")


def test_arrays_supply_the_features_and_labels_that_a_table_lacks():
    np.save("features.npy", FEATURES[ROW_ORDER])
    np.save("labels.npy", LABELS[ROW_ORDER])
    nodes = NODE_TABLE.select(["id"]).take(ROW_ORDER)
    assert_graph(import_nodes(nodes, features="features.npy", labels="labels.npy", array_rows="table"))
    with pytest.raises(halograph.InputError, match="--array-rows id or table"):
        import_nodes(nodes, labels="labels.npy")
