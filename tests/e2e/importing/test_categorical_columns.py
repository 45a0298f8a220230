"""--categorical-columns one-hot encodes columns, and a model's later input reuses their vocabulary."""

import halograph
import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.dataset_reader import read_dataset
from e2e_support.importing import import_graph, read_refusal, run_prepare
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COLUMNS, NODE_IDS, write_rows, write_tables

ZONES = np.array(["urban", "rural", "", "none"])[NODE_IDS % 4]
ROADS = np.array(["primary", "ramp"])[EDGES.sum(axis=1) % 2]


def encode_values(values, categories):
    return np.asarray(values)[:, None] == np.array(categories)


def write_road_tables(directory, roads=ROADS, **changes):
    write_tables(directory, **{"zone": ZONES, **changes})
    write_rows(directory / "edges.csv", "source,target,road", zip(*EDGES.T, roads, strict=True))
    return directory


def get_vocabularies(stored):
    return stored.manifest["feature_name_hashes"]["preparation"]["vocabularies"]


def test_node_and_edge_columns_get_one_feature_per_category(graph):
    stored = import_graph(write_road_tables(graph), "--categorical-columns=zone,road")

    zone_features = encode_values(ZONES, ["none", "rural", "urban"])
    np.testing.assert_array_equal(stored.features, np.hstack([FEATURES, zone_features]).astype(np.float32))
    np.testing.assert_array_equal(stored.edge_features, np.eye(2)[stored.edge_index.sum(axis=0) % 2])
    assert get_vocabularies(stored) == {
        "nodes": [{"column": "zone", "categories": ["none", "rural", "urban"]}],
        "edges": [{"column": "road", "categories": ["primary", "ramp"]}],
    }
    selected = import_graph(graph, "--categorical-columns=zone", "--feature-columns=zone,flow")
    np.testing.assert_array_equal(selected.features, stored.features[:, [2, 3, 4, 1]])


def test_spellings_of_one_value_are_one_category(graph):
    codes = np.array(["7", "7.0", "True", "true", "NaN", "07", "7.10", "70"])[NODE_IDS % 8]
    # A column of this name would otherwise be a second label.
    stored = import_graph(
        write_tables(graph, category=codes), "--categorical-columns=category", "--allow-similar-categories"
    )

    assert get_vocabularies(stored)["nodes"][0]["categories"] == ["07", "7", "7.10", "70", "true"]
    np.testing.assert_array_equal(stored.features[:8, 2:], encode_values([1, 1, 4, 4, -1, 0, 2, 3], range(5)))


def test_equivalent_spellings_need_no_flag(graph):
    codes = np.array(["7", "7.0", "True", "true", "NaN", "8", "7.10", "70"])[NODE_IDS % 8]
    stored = import_graph(write_tables(graph, category=codes), "--categorical-columns=category")

    assert get_vocabularies(stored)["nodes"][0]["categories"] == ["7", "7.10", "70", "8", "true"]
    np.testing.assert_array_equal(stored.features[:8, 2:], encode_values([0, 0, 4, 4, -1, 3, 1, 2], range(5)))


def test_similar_categories_need_a_flag(graph):
    write_tables(graph, zone=["Urban", *ZONES[1:]])
    assert '"Urban" and "urban"' in read_refusal(graph, "--categorical-columns=zone")
    stored = import_graph(graph, "--categorical-columns=zone", "--allow-similar-categories")
    assert get_vocabularies(stored)["nodes"][0]["categories"] == ["Urban", "none", "rural", "urban"]


@pytest.mark.parametrize(
    ("selector", "feature_counts"), [("road", (5, 2)), ("nodes:road", (5, 0)), ("edges:3", (2, 2))]
)
def test_a_prefix_selects_one_table(graph, selector, feature_counts):
    stored = import_graph(write_road_tables(graph, road=ZONES), "--categorical-columns", selector)
    assert (stored.features.shape[1], stored.edge_features.shape[1]) == feature_counts


@pytest.mark.parametrize(
    ("changes", "flags", "cause"),
    [
        ({}, ["zones"], 'no column matches "zones"'),
        ({}, ["road", "--edge-feature-columns=none"], 'no column matches "road"'),
        ({"zone": np.array(["0.5", "0.50"])[NODE_IDS % 2]}, ["zone"], "the same number"),
        ({"zone": np.array(["02134", "2134"])[NODE_IDS % 2]}, ["zone"], "the same number"),
        ({"zone": np.array(["1e-3", "0.001"])[NODE_IDS % 2]}, ["zone"], "the same number"),
        ({}, ["3"], "pass nodes:3 or edges:3"),
        ({}, ["source"], "source or destination"),
        ({}, ["zone", "--label-columns=zone"], "is a label and a feature"),
        ({}, ["zone", "--missing-features=refuse"], 'line 4: "" in column "zone" is a missing category'),
        ({"zone": [""] * len(ZONES)}, ["zone"], "has no values"),
        ({"zone": [f"class {label}" for label in LABELS]}, ["zone"], "a copy or a code of the labels"),
        ({"zone": [f"{node:x>100}" for node in NODE_IDS]}, ["zone"], "expected at most 32768"),
        ({"roads": range(len(EDGES))}, ["road"], "more than 256 categories"),
    ],
)
def test_invalid_categorical_columns_are_refused(graph, changes, flags, cause):
    assert cause in read_refusal(write_road_tables(graph, **changes), "--categorical-columns", *flags)


def test_predict_reuses_the_vocabulary_and_encodes_unseen_values_as_missing_ones(graph, tmp_path):
    job = ("--model", "gine", "--hidden", 8, "--layers", 2, "--steps", 5, "--scores")
    run = train_graph(write_road_tables(graph), tmp_path / "run", 1, *job, "--categorical-columns=zone,road")
    predicted = RunDirectory(tmp_path / "predicted")

    def run_predict(path, exit_status=0):
        flags = ("--scores", "--output", predicted.path, "--overwrite")
        return run_halograph("predict", run.path, path, *flags, exit_status=exit_status).stderr

    run_predict(graph)
    np.testing.assert_allclose(predicted.read_array("scores"), run.read_array("scores"), atol=1e-4)
    # Its own vocabulary would shift every category.
    notes = run_predict(write_road_tables(graph, zone=np.where(ZONES == "", "harbor", ZONES)))
    assert '100 values outside its vocabulary, such as "harbor"' in notes
    np.testing.assert_allclose(predicted.read_array("scores"), run.read_array("scores"), atol=1e-4)
    run_prepare(graph, "--categories-from", run.path)
    run_predict(tmp_path / "dataset")
    np.testing.assert_allclose(predicted.read_array("scores"), run.read_array("scores"), atol=1e-4)

    run_prepare(write_road_tables(graph, roads=np.char.upper(ROADS)), "--categorical-columns=zone,road")
    assert 'other categories in column "road"' in run_predict(tmp_path / "dataset", exit_status=1)
    assert 'categorical column "zone"' in run_predict(write_road_tables(graph, zone=None), exit_status=1)


def prepare_known_zones(graph, known_zones, later_zones):
    """Writes `later_zones` to `graph`, and returns the flag that encodes them as `known_zones`."""
    write_tables(graph, zone=np.resize(known_zones, len(ZONES)))
    run_halograph("prepare", graph, "--categorical-columns=zone", "--output=known")
    write_tables(graph, zone=np.resize(later_zones, len(ZONES)))
    return "--categories-from=known"


def test_integers_with_an_exponent_match_their_known_categories(graph):
    known_zones = ["100000", "10000000", "12000", "12E3"]
    stored = import_graph(graph, prepare_known_zones(graph, known_zones, ["1e+05", "1.0E7", "12000", "12E3"]))
    np.testing.assert_array_equal(stored.features[:4, 2:], np.eye(4))


@pytest.mark.parametrize(("known_zone", "later_zone"), [("urban", "Urban"), ("02134", "2134.0")])
def test_another_spelling_of_a_known_category_needs_a_flag(graph, known_zone, later_zone):
    flag = prepare_known_zones(graph, ["rural", known_zone], ["rural", "harbor", "", later_zone])
    assert f'spelling of the known category "{known_zone}"' in read_refusal(graph, flag)
    stored = import_graph(graph, flag, "--allow-similar-categories")
    np.testing.assert_array_equal(stored.features[:4, 2:].sum(axis=1), [1, 0, 0, 0])


@pytest.mark.parametrize(
    ("known_zones", "later_zones", "cause"),
    [
        (["rural", "urban"], [0, 1], 'has numbers such as "0"'),
        ([0, 1], [False, True], 'has text such as "false"'),
    ],
)
def test_values_of_another_type_than_the_known_categories_are_refused(graph, known_zones, later_zones, cause):
    assert cause in read_refusal(graph, prepare_known_zones(graph, known_zones, later_zones))


@pytest.mark.parametrize(
    ("later_zone", "warning"), [("", "has no values"), ("harbor", "outside its vocabulary")]
)
def test_a_column_without_known_categories_gets_a_warning(graph, later_zone, warning):
    flag = prepare_known_zones(graph, ["rural", "urban"], [later_zone])
    assert warning in run_halograph("prepare", graph, flag, "--output=later").stderr


def test_pair_features_report_unseen_and_missing_categories(graph, tmp_path):
    pairs = write_rows(
        tmp_path / "pairs.csv",
        "source,target,road,label",
        zip(
            NODE_IDS,
            NODE_IDS[::-1],
            np.resize(["ramp", "ferry", "", "primary"], len(LABELS)),
            LABELS,
            strict=True,
        ),
    )
    flags = ("--categorical-columns=road", "--pairs", pairs, "--pair-feature-columns=road")
    notes = run_halograph("prepare", write_road_tables(graph), *flags, "--output=scored").stderr
    assert '100 values outside its vocabulary, such as "ferry"' in notes
    assert "is a missing category" in read_refusal(graph, *flags, "--missing-features=refuse")


def test_a_derived_dataset_keeps_the_vocabularies_of_its_features(graph, tmp_path):
    run_prepare(write_road_tables(graph), "--categorical-columns=zone")
    added = write_rows(tmp_path / "added.csv", "id,side", zip(NODE_IDS, NODE_IDS % 2, strict=True))
    for flag, expected_columns in {"--add-features": ["zone", "side"], "--features": ["side"]}.items():
        run_halograph(
            "prepare", "dataset", flag, added, "--categorical-columns=side", "--output=derived", "--overwrite"
        )
        vocabularies = get_vocabularies(read_dataset(tmp_path / "derived"))["nodes"]
        assert [vocabulary["column"] for vocabulary in vocabularies] == expected_columns


@pytest.mark.usefixtures("python_package_environment")
def test_parquet_and_csv_give_the_same_encoding(graph, tmp_path):
    pandas = pytest.importorskip("pandas")
    lanes = np.array([1, 2, np.nan, 10, 2])[NODE_IDS % 5]
    nodes = pandas.DataFrame(
        {**NODE_COLUMNS, "zone": pandas.Categorical(ZONES), "lanes": lanes, "is_lit": NODE_IDS % 7 == 0}
    )
    edges = pandas.DataFrame({"source": EDGES[:, 0], "destination": EDGES[:, 1], "road": ROADS})
    edges["road"] += " "
    nodes.to_csv(graph / "nodes.csv", index=False)
    edges.to_csv(graph / "edges.csv", index=False)
    nodes.to_parquet(
        "nodes.parquet", partition_cols=["is_lit"], index=False, basename_template="part-{i}.parquet"
    )
    columns = ["road", "lanes", "nodes:zone", "is_lit"]
    expected = import_graph(graph, "--categorical-columns", ",".join(columns))

    def prepare_tables(nodes, **options):
        options = {"categorical_columns": columns, "overwrite": True, **options}
        return read_dataset(halograph.prepare_parquet("other", edges=edges, nodes=nodes, **options).directory)

    assert prepare_tables(nodes).manifest == expected.manifest
    assert prepare_tables("nodes.parquet").manifest == expected.manifest
    stored = prepare_tables(nodes.assign(zone="urban"), categories_from=tmp_path / "dataset")
    assert get_vocabularies(stored) == get_vocabularies(expected)
    assert (stored.features[:, 2:5] == [0, 0, 1]).all()
    for selector in ("zones", "edges:zone"):
        with pytest.raises(halograph.InputError, match="no column"):
            prepare_tables(nodes, categorical_columns=selector)
    with pytest.raises(halograph.InputError, match=r"column 'zone' .*interval.* expected one value per row"):
        prepare_tables(nodes.assign(zone=pandas.cut(NODE_IDS, 3)))


def test_categorical_columns_may_be_the_only_features(graph):
    flags = ["--feature-columns=none", "--edge-feature-columns=none", "--categorical-columns=zone,edges:road"]
    stored = import_graph(write_road_tables(graph), *flags)
    np.testing.assert_array_equal(stored.features, encode_values(ZONES, ["none", "rural", "urban"]))
    assert stored.edge_features.shape[1] == 2


def test_name_that_resembles_nan_is_a_category(graph):
    provinces = np.array(["Nan", "Tak", "nan", "NaN"])[NODE_IDS % 4]
    stored = import_graph(write_tables(graph, province=provinces), "--categorical-columns=province")
    assert get_vocabularies(stored)["nodes"][0]["categories"] == ["Nan", "Tak"]


def test_prepare_accepts_only_as_many_categorical_columns_as_a_job_records(graph, tmp_path):
    def write_answers(column_count):
        answers = np.random.default_rng(0).choice(["a", "b"], (column_count, len(NODE_IDS)))
        return write_tables(graph, **{f"q{index:0400}": values for index, values in enumerate(answers)})

    assert "a job records at most" in read_refusal(write_answers(375), "--categorical-columns=q*")
    train_graph(
        write_answers(370), tmp_path / "run", 1, "--categorical-columns=q*", "--steps=1", "--hidden=4"
    )
