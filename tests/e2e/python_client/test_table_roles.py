"""The columns of Parquet tables and DataFrames follow the same rules for nodes, edges and pairs."""

import halograph
import numpy as np
import pytest
from e2e_support.dataset_reader import read_dataset, read_pairs
from e2e_support.pairs import EDGE_COUNT, EDGES, NODE_COUNT
from numpy.testing import assert_array_equal

pandas = pytest.importorskip("pandas")
pyarrow = pytest.importorskip("pyarrow")

pytestmark = pytest.mark.usefixtures("python_package_environment")

ENDPOINTS = pandas.DataFrame(EDGES.T, columns=["source", "destination"])
NODES = pandas.DataFrame({"id": range(NODE_COUNT), "size": np.arange(NODE_COUNT) % 7})
SPLIT_NAMES = np.array(["train", "valid", "test"])


def generate_table(random):
    """Returns the values of one row per edge, and whether their labels are text."""
    label_choices = [
        ["-1", "0", "1"],
        ["1.1", "1.10", "2.5"],
        ["red", "green"],
        [0, 1, 2],
        [0.5, 1.25, 7],
        [True, False],
    ]
    choices = label_choices[random.integers(len(label_choices))]
    return pandas.DataFrame(
        {
            "length": random.normal(size=EDGE_COUNT).astype(random.choice(["float32", "float64"])).round(2),
            "is_paved": random.random(EDGE_COUNT) < 0.5,
            "surface": random.choice(["Nan", "asphalt", " gravel"], EDGE_COUNT),
            "outcome": random.choice(choices, EDGE_COUNT),
            "importance": random.integers(1, 9, EDGE_COUNT) / 4,
            random.choice(["fold", "split", "stage"]): random.choice(SPLIT_NAMES, EDGE_COUNT),
        }
    ), isinstance(choices[0], str)


def add_unused_columns(table):
    """Returns two parts, which disagree in some of those columns."""
    table = table.assign(
        device="model a ", seen=pandas.Timestamp("2024-01-31"), payload=b"\xff\n", notes=[["a"]] * len(table)
    )
    return [
        table[:100].assign(code="A1", mixed=[{}, "x"] * 50),
        table[100:].assign(code=pandas.Timestamp("2020-01-01")),
    ]


def prepare_table(table, role, form, has_text_labels, directory):
    """Returns the stored features, labels, splits and sample weights of the rows of `table`."""
    directory.mkdir()
    values = {"sample_weight_column": "importance", "categorical_columns": "surface"}
    features = ["length", "is_paved"]
    if role == "nodes":
        tables = {"nodes": table.assign(id=range(EDGE_COUNT)), "edges": ENDPOINTS}
        values |= {"feature_columns": features, "label_columns": "outcome"}
    else:
        tables = {"nodes": NODES.assign(category="film"), role: ENDPOINTS.join(table)}
        values |= {"edge_feature_columns": features, "edge_label_columns": "outcome"}
    if role == "pairs":
        tables["edges"] = ENDPOINTS.join(table[[*features, "surface"]])
        values["pair_feature_columns"] = features
    if form == "csv":
        for name, frame in tables.items():
            frame.to_csv(directory / f"{name}.csv", index=False)
        paths = {name: directory / f"{name}.csv" for name in tables}
        halograph.prepare_files(
            directory, directory / "dataset", **paths, **values, text_labels=has_text_labels or None
        )
    else:
        tables[role].to_parquet(directory / "table.parquet")
        tables[role] = add_unused_columns(tables[role]) if form == "frames" else directory / "table.parquet"
        halograph.prepare_parquet(directory / "dataset", **tables, **values)
    stored = (read_dataset if role == "nodes" else read_pairs)(directory / "dataset")
    dataset = halograph.Dataset(directory / "dataset")
    return {
        "features": stored.features,
        "labels": stored.labels.ravel(),
        "splits": stored.splits,
        "sample_weights": stored.sample_weights,
        "task": [dataset.task, *dataset.label_names],
    }


@pytest.mark.parametrize("seed", range(8))
def test_table_has_equal_values_in_every_role_and_format(seed, tmp_path):
    table, has_text_labels = generate_table(np.random.default_rng(seed))
    expected = prepare_table(table, "nodes", "csv", has_text_labels, tmp_path / "expected")
    assert_array_equal(SPLIT_NAMES[expected["splits"] - 1], table.iloc[:, -1])
    assert len(np.unique(expected["labels"])) == table["outcome"].nunique()
    for role in ("nodes", "edges", "pairs"):
        for form in ("csv", "parquet", "frames"):
            actual = prepare_table(table, role, form, has_text_labels, tmp_path / f"{role}-{form}")
            for name, values in expected.items():
                assert_array_equal(actual[name], values, err_msg=f"{name} of {role} in {form}")


@pytest.mark.parametrize(
    ("table_name", "options"),
    [
        ("nodes", {"label_columns": "time", "feature_columns": "size"}),
        ("nodes", {"sample_weight_column": "time", "label_columns": "size"}),
        ("edges", {"edge_label_columns": "time"}),
        ("edges", {"edge_label_columns": "size", "sample_weight_column": "time"}),
        ("pairs", {"edge_label_columns": "time"}),
        ("pairs", {"edge_label_columns": "size", "pair_feature_columns": "time"}),
    ],
)
def test_duration_is_no_number(table_name, options):
    tables = {"nodes": NODES, "edges": ENDPOINTS}
    table = tables.get(table_name, ENDPOINTS)
    tables[table_name] = table.assign(time=pandas.to_timedelta(table.index, unit="s"), size=table.index % 3)
    with pytest.raises(halograph.InputError, match=r"'time'.*duration.*total_seconds"):
        halograph.prepare_parquet("dataset", **tables, **options)


@pytest.mark.parametrize("incomplete_index", [0, 1])
def test_part_without_the_inferred_split_of_the_edges_is_refused(incomplete_index):
    edges = ENDPOINTS.assign(flow=ENDPOINTS.index / 4, stage=SPLIT_NAMES[ENDPOINTS.index % 3])
    parts = [edges[:100], edges[100:]]
    parts[incomplete_index] = parts[incomplete_index].drop(columns="stage")
    with pytest.raises(halograph.InputError, match="'stage'"):
        halograph.prepare_parquet("dataset", nodes=NODES, edges=parts, edge_label_columns="flow")
    halograph.prepare_parquet(
        "dataset", nodes=NODES, edges=parts, edge_label_columns="flow", edge_split_column="none"
    )


@pytest.mark.parametrize("marker", ["none", "NA", "\\N"])
def test_incomplete_split_with_missing_values_is_refused(marker):
    edges = ENDPOINTS.assign(flow=ENDPOINTS.index / 4, stage=SPLIT_NAMES[ENDPOINTS.index % 3])
    edges.loc[::10, "stage"] = marker
    parts = [edges[:100].drop(columns="stage"), edges[100:]]
    with pytest.raises(halograph.InputError, match=r"'stage' has the values of a split.*edge_split_column"):
        halograph.prepare_parquet("dataset", nodes=NODES, edges=parts, edge_label_columns="flow")


def test_incomplete_column_is_unused_beside_a_named_split():
    edges = ENDPOINTS.assign(flow=ENDPOINTS.index / 4, split=SPLIT_NAMES[ENDPOINTS.index % 3])
    parts = [edges[:100], edges[100:].assign(vehicle="train")]
    dataset = halograph.prepare_parquet("dataset", nodes=NODES, edges=parts, edge_label_columns="flow")
    assert read_dataset(dataset.directory).manifest["train_count"] == (edges.split == "train").sum()


def test_edge_column_with_one_value_is_no_split():
    edges = ENDPOINTS.assign(vehicle="train")
    dataset = halograph.prepare_parquet("dataset", nodes=NODES, edges=edges, task="link-prediction")
    assert read_dataset(dataset.directory).manifest["test_count"] > 0


def prepare_with_column(table, file_format, make_values):
    """Returns the manifest. `make_values` gets the row count, which exceeds the sample of a table."""
    ids = np.arange(1000)
    tables = {
        "nodes": pandas.DataFrame({"id": ids, "size": ids % 7, "label": ids % 3}),
        "edges": pandas.DataFrame({"source": ids, "destination": (ids * 7 + 1) % len(ids), "label": ids % 3}),
    }
    if make_values:
        tables[table]["vehicle"] = make_values(len(ids))
    flags = {"edge_label_columns": "label"} if table == "edges" else {}
    if file_format == "parquet":
        return read_dataset(
            halograph.prepare_parquet("dataset", overwrite=True, **tables, **flags).directory
        ).manifest
    for name, frame in tables.items():
        frame.to_csv(f"{name}.csv", index=False)
    dataset = halograph.prepare_files("edges.csv", "dataset", nodes="nodes.csv", overwrite=True, **flags)
    return read_dataset(dataset.directory).manifest


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
@pytest.mark.parametrize("table", ["nodes", "edges"])
def test_all_rows_decide_whether_a_column_is_a_split(table, file_format):
    def prepare(first_value, last_value):
        return prepare_with_column(
            table, file_format, lambda count: [first_value] * (count - 9) + [last_value] * 9
        )

    expected = prepare_with_column(table, file_format, None)["checksum"]
    for values in [("train", "train"), ("dev", "dev")]:
        assert prepare(*values)["checksum"] == expected
    assert prepare("train", "test")["test_count"] == 9
    with pytest.raises(halograph.InputError, match=r"vehicle.* names only one split"):
        prepare("train", None)
    with pytest.raises(halograph.InputError, match=r"holdout.* is not a split"):
        prepare("train", "holdout")


@pytest.mark.parametrize(("last_value", "is_split"), [("train", False), ("test", True)])
def test_later_parts_decide_whether_a_column_of_a_single_row_is_a_split(last_value, is_split):
    nodes = NODES.assign(label=NODES.index % 3, vehicle=["train"] * (NODE_COUNT - 1) + [last_value])
    dataset = halograph.prepare_parquet("dataset", nodes=[nodes[:1], nodes[1:]], edges=ENDPOINTS)
    assert (read_dataset(dataset.directory).manifest["validation_count"] == 0) == is_split


def test_unnamed_index_of_dask_is_no_feature():
    nodes = NODES.assign(__null_dask_index__=NODES.index % 50)
    assert halograph.prepare_parquet("dataset", nodes=nodes, edges=ENDPOINTS).feature_count == 1
    for flag in ("ignore_columns", "feature_columns"):
        dataset = halograph.prepare_parquet(
            "dataset", nodes=nodes, edges=ENDPOINTS, overwrite=True, **{flag: ["__null_dask_index__"]}
        )
        assert dataset.feature_count == 1
    selection = nodes.columns[1:]
    assert (
        halograph.prepare_parquet(
            "selected", nodes=nodes.assign(__index_level_0__=0), edges=ENDPOINTS, feature_columns=selection
        ).feature_count
        == 2
    )
    nodes = NODES.rename(columns={"id": "__null_dask_index__"})
    dataset = halograph.prepare_parquet(
        "by-index", nodes=nodes, edges=ENDPOINTS, id_column="__null_dask_index__"
    )
    assert dataset.node_count == NODE_COUNT


def test_time_is_one_category_in_parts_of_any_resolution():
    nodes = NODES.assign(opened=pandas.to_datetime(["2020-01-01", "2021-01-01"] * (NODE_COUNT // 2)))
    parts = [
        nodes[:100].astype({"opened": "datetime64[ms]"}),
        nodes[100:].astype({"opened": "datetime64[us]"}),
    ]
    dataset = halograph.prepare_parquet("dataset", edges=ENDPOINTS, nodes=parts, categorical_columns="opened")
    assert dataset.feature_count == 3


@pytest.mark.parametrize(("zone", "later_unit"), [(None, "ms"), ("UTC", "ns")])
def test_later_input_may_have_times_of_another_resolution(zone, later_unit):
    times = pandas.to_datetime(
        ["2020-01-01 00:00:00.000", "2021-01-01 10:00:20.500"] * (NODE_COUNT // 2)
    ).tz_localize(zone)
    options = {"edges": ENDPOINTS, "categorical_columns": "opened"}
    nodes = NODES.assign(label=NODES.index % 3 // 2)
    dataset = halograph.prepare_parquet("dataset", nodes=nodes.assign(opened=times.as_unit("us")), **options)
    run = halograph.train_model(dataset, "run", workers=1, hidden=8, steps=1)
    later = halograph.prepare_parquet(
        "later", nodes=nodes.assign(opened=times.as_unit(later_unit)), categories_from=run, **options
    )
    assert_array_equal(read_dataset(later.directory).features, read_dataset(dataset.directory).features)


@pytest.mark.parametrize(("name", "options"), [("label", {}), ("cited", {"edge_label_columns": "cited"})])
def test_edges_with_label_0_beside_pairs_are_no_edges(name, options):
    edges = ENDPOINTS.assign(**{name: ENDPOINTS.index % 2})
    pairs = edges[:400].assign(split="train")
    dataset = halograph.prepare_parquet(
        "dataset", nodes=NODES, edges=edges, pairs=pairs, task="link-prediction", **options
    )
    assert sorted(read_dataset(dataset.directory).edge_index.T.tolist()) == sorted(EDGES.T[1::2].tolist())


def test_possible_link_label_of_edges_is_refused_until_ignored():
    tables = {
        "edges": ENDPOINTS.assign(is_real=ENDPOINTS.index % 2),
        "pairs": ENDPOINTS[:400].assign(split="train"),
    }
    with pytest.raises(halograph.InputError, match="ignore_columns='edges:is_real'"):
        halograph.prepare_parquet("dataset", **tables, task="link-prediction")
    dataset = halograph.prepare_parquet(
        "dataset", **tables, task="link-prediction", ignore_columns="edges:is_real"
    )
    assert dataset.edge_count == EDGE_COUNT


def prepare_pairs(pairs):
    dataset = halograph.prepare_parquet(
        "dataset", nodes=NODES, edges=ENDPOINTS, pairs=pairs, edge_label_columns="flow", task="regression"
    )
    return read_pairs(dataset.directory).index


def test_index_of_pairs_is_their_first_column(tmp_path):
    pairs = ENDPOINTS.set_axis(["user", "item"], axis=1).assign(flow=0.5).set_index("user")
    assert_array_equal(prepare_pairs(pairs), EDGES)
    pairs.to_parquet("pairs.parquet")
    assert_array_equal(prepare_pairs("pairs.parquet"), EDGES)


def test_directory_key_of_pairs_is_an_endpoint_only_by_its_name():
    for names in (["user", "item"], ["src", "dst"]):
        ENDPOINTS[:20].set_axis(names, axis=1).assign(flow=0.5).to_parquet(
            names[0], partition_cols=names[:1], index=False
        )
    with pytest.raises(halograph.InputError, match=r"pair.columns"):
        prepare_pairs("user")
    assert sorted(prepare_pairs("src").T.tolist()) == sorted(EDGES.T[:20].tolist())


def test_parts_are_read_in_the_order_of_their_numbers(tmp_path):
    (tmp_path / "pairs").mkdir()
    for index, rows in enumerate(np.array_split(np.arange(EDGE_COUNT), 12)):
        ENDPOINTS.iloc[rows].assign(flow=0.5).to_parquet(f"pairs/part.{index}.parquet", index=False)
    assert_array_equal(prepare_pairs("pairs"), EDGES)


@pytest.mark.skipif(not hasattr(pyarrow, "string_view"), reason="pyarrow has no string_view")
def test_arrow_table_with_string_views_is_read(monkeypatch):
    names = pyarrow.array([f"n{index}" for index in range(50)]).cast(pyarrow.string_view())
    edges, nodes = (
        pyarrow.table({"source": names[:49], "destination": names[1:]}),
        pyarrow.table({"id": names, "x": range(50)}),
    )
    monkeypatch.setattr(
        pyarrow, "table", lambda *_: pytest.fail("pyarrow 24 crashes when it copies this table")
    )
    assert halograph.prepare_parquet("dataset", edges=edges, nodes=nodes).edge_count == 49


@pytest.mark.parametrize("classes", [["-1", "0", "1"], [0, 1, 2]])
def test_prediction_reads_string_labels_as_training_did(classes):
    edges = ENDPOINTS.assign(sign=np.array(classes)[np.arange(EDGE_COUNT) % 3])
    dataset = halograph.prepare_parquet("dataset", nodes=NODES, edges=edges, edge_label_columns="sign")
    run = halograph.train_model(dataset, "run", workers=1, hidden=8, steps=2)
    pairs = edges.astype({"sign": str})
    results = halograph.predict_pairs(run, dataset, "scored", pairs=pairs, edge_label_columns="sign")
    expected = np.mean(results.read_predictions() == np.arange(EDGE_COUNT) % 3)
    assert results.read_summary()["labeled_accuracy"] == pytest.approx(expected)


def test_unused_column_does_not_change_the_direction_of_predicted_pairs():
    edges = ENDPOINTS.assign(rise=np.arange(EDGE_COUNT) / 7)
    endpoints = {"source_column": "destination", "destination_column": "source"}
    dataset = halograph.prepare_parquet(
        "dataset", nodes=NODES, edges=edges, edge_label_columns="rise", **endpoints
    )
    run = halograph.train_model(dataset, "run", workers=1, hidden=8, steps=2)
    results = halograph.predict_pairs(run, dataset, "scored", pairs=ENDPOINTS.assign(comment="road", start=1))
    assert_array_equal(results.read_pair_ids(), run.read_pair_ids())


@pytest.mark.parametrize("names", [("source", "target"), ("source", "far"), ("near", "far"), None])
def test_predicted_pairs_may_have_a_label_named_target(names):
    labels = np.arange(EDGE_COUNT) / 7
    if names:
        NODES.to_csv("nodes.csv", index=False)
        ENDPOINTS.assign(rise=labels).to_csv("edges.csv", index=False, header=[*names, "rise"])
        columns = {"source_column": names[0], "destination_column": names[1], "edge_label_columns": "rise"}
        dataset = halograph.prepare_files(
            "edges.csv", "dataset", nodes="nodes.csv", shared_ids=True, **columns
        )
    else:
        arrays = {"edge_index": EDGES, "edge_label_index": EDGES, "edge_labels": labels}
        dataset = halograph.prepare_arrays("dataset", features=NODES[["size"]].to_numpy(), **arrays)
    run = halograph.train_model(dataset, "run", workers=1, hidden=8, steps=2)
    pairs = ENDPOINTS.assign(target=labels)
    results = halograph.predict_pairs(run, dataset, "scored", pairs=pairs, edge_label_columns="target")
    assert_array_equal(results.read_pair_ids(), run.read_pair_ids())


@pytest.mark.parametrize("task", [{"task": "link-prediction"}, {"edge_label_columns": "rise"}])
@pytest.mark.parametrize("name", ["class", "label"])
def test_edge_task_may_select_a_node_feature_with_a_default_name_of_labels(name, task):
    tables = {
        "nodes": NODES.assign(**{name: np.arange(NODE_COUNT) % 4}),
        "edges": ENDPOINTS.drop_duplicates().assign(rise=lambda edges: edges.index / 7),
    }
    assert (
        halograph.prepare_parquet("both", **tables, **task, feature_columns=["size", name]).feature_count == 2
    )
    assert halograph.prepare_parquet("default", **tables, **task).feature_count == 1
