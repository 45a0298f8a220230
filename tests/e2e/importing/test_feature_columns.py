"""Which columns become features, and what replaces missing ones."""

import itertools

import numpy as np
import pytest
from e2e_support import run_halograph, train_graph
from e2e_support.importing import (
    ORDER,
    SHUFFLED_ROWS,
    assert_graph,
    import_graph,
    measure_peak_bytes,
    read_refusal,
    run_prepare,
)
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables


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
    assert '"copy" are a copy or a code of the labels' in read_refusal(graph)
    assert import_graph(graph, "--ignore-columns", "copy").manifest["feature_count"] == 2
    assert "warning: the feature" in run_prepare(graph, "--allow-label-copies")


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
    assert_graph(import_graph(write_tables(graph, **columns)))
    assert 'unused columns: "name", "address", "date", "note", "osm_id"' in run_prepare(graph)


@pytest.mark.parametrize("is_missing", [NODE_IDS == 50, NODE_IDS < 390], ids=["one", "beyond_the_sample"])
def test_a_missing_reading_gets_the_mean_of_its_column(graph, is_missing):
    flow = FEATURES[:, 1]
    write_tables(graph, flow=np.where(is_missing, "NA", flow.astype(str)))
    for flags, replacement in [([], flow[~is_missing].mean()), (["--missing-features", "zero"], 0)]:
        expected = np.where(is_missing, replacement, flow)
        np.testing.assert_allclose(import_graph(graph, *flags).features[:, 1], expected, rtol=1e-5)
    assert f'{is_missing.sum()} missing values of the features "flow"' in run_prepare(graph)
    assert 'column "flow" is missing' in read_refusal(graph, "--missing-features", "refuse")


@pytest.mark.parametrize("form", ['"{}, {}"', '"[{},{}]"', "[{}  {}]", '"[{}\n {}]"', "{};{}"])
def test_a_vector_in_one_field_gives_one_feature_per_element(graph, form):
    vectors = list(itertools.starmap(form.format, FEATURES))
    assert_graph(import_graph(write_tables(graph, speed=None, flow=None, feat=vectors)))
    vectors[300] = "[1 2 3]"
    assert "is not a vector of 2 numbers" in read_refusal(
        write_tables(graph, speed=None, flow=None, feat=vectors)
    )


def test_a_file_of_labels_supplies_features_if_its_name_or_a_flag_says_so(graph):
    (graph / "nodes.csv").unlink()
    rows = [(node, f"{speed},{flow}", label) for node, speed, flow, label in SHUFFLED_ROWS]
    write_rows(graph / "node_feature_label.txt", "node_id\tfeature\tlabel", rows, "\t")
    assert_graph(import_graph(graph))

    (graph / "node_feature_label.txt").rename(graph / "labels.txt")
    assert 'unused columns: "feature"' in run_prepare(graph)
    assert_graph(import_graph(graph, "--feature-columns", "feature"))


def test_row_counter_is_no_default_feature(graph):
    write_tables(graph, number=NODE_IDS + 1)
    assert '"number" counts the rows' in read_refusal(graph)
    np.testing.assert_allclose(import_graph(graph, "--ignore-columns=number").features, FEATURES)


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


def test_degree_features_count_the_edges_of_the_undirected_graph(graph):
    write_tables(graph, speed=None, flow=None)
    edges = np.vstack([np.sort(EDGES), [[5, 5]]])
    reverses = edges[edges[:, 0] != edges[:, 1], ::-1]
    for rows in (edges, np.vstack([edges, reverses[::3]]), np.vstack([edges, reverses])):
        write_rows(graph / "edges.csv", "source,target", rows)
        stored = import_graph(graph, "--undirected")
        degrees = np.bincount(np.vstack([edges, reverses]).ravel(), minlength=NODE_COUNT)
        np.testing.assert_allclose(stored.features[:, 1], np.log1p(degrees), rtol=1e-6)


def test_statistics_cover_a_column_that_the_sample_misses(graph):
    features = np.full(512_000, np.nan)
    features[200:900] = np.tile([1000, 1020], 350)
    np.save(graph / "features.npy", features)
    np.save(graph / "edge_index.npy", EDGES)
    stored = import_graph(graph, "--missing-features=mean")
    assert stored.features[0, 0] == 1010
    assert stored.manifest["standardization"]["features"]


@pytest.mark.parametrize("has_wide_features", [False, True])
def test_missing_vectors_and_wide_features_stay_within_the_memory_limit(graph, has_wide_features):
    (graph / "nodes.csv").unlink()
    if has_wide_features:
        np.save(graph / "features.npy", np.ones((NODE_COUNT, 1 << 18), np.int8))
    else:
        rows = ((node, "" if node % 1000 else f"[{' 1' * 768}]") for node in range(70_000))
        write_rows(graph / "features.csv", "id,readings", rows)
    assert measure_peak_bytes(graph, "--memory-limit=192MiB", "--threads=8") <= 192 << 20


@pytest.mark.parametrize("flag", ["--feature-format=sparse", "--feature-id-column=2", "--split-index=1"])
def test_flag_without_effect_is_reported(graph, flag):
    assert f"warning: {flag.split('=')[0]} has no effect" in run_prepare(graph, flag)


@pytest.mark.parametrize(
    "columns",
    [
        {"reading": [f'"(2,[0],[{speed}])"' for speed in FEATURES[:, 0]]},
        {"reading": [f"tensor([{speed}])" for speed in FEATURES[:, 0]]},
        {"reading": [f"[{speed} ... 1.0]" for speed in FEATURES[:, 0]]},
        {"reading": [f"{speed} km/h" for speed in FEATURES[:, 0]]},
        {"reading": np.where(NODE_IDS % 3, "offline", FEATURES[:, 0].astype(str))},
        {"reading": [f"{node} km" for node in NODE_IDS]},
        {"features": [row.tobytes().hex() for row in FEATURES]},
    ],
    ids=["spark_sparse", "tensor", "abbreviated", "unit", "placeholder", "integer_unit", "encoded"],
)
def test_unreadable_feature_column_is_refused(graph, columns):
    (name,) = columns
    assert f'column "{name}" may be a feature' in read_refusal(write_tables(graph, **columns))
    assert_graph(import_graph(graph, "--ignore-columns", name))
    assert_graph(import_graph(graph, "--feature-columns", "speed,flow"))


@pytest.mark.parametrize(
    "form", ["{{'a': {}}}", "['{}']", "Decimal('{}')", "3:{} 7:1", "USD {}", "{} m2", "<{}"]
)
def test_decimal_fractions_in_any_text_are_refused(graph, form):
    write_tables(graph, reading=list(map(form.format, FEATURES[:, 0])))
    assert 'column "reading" may be a feature' in read_refusal(graph)


def test_codes_times_and_geometry_are_text(graph):
    forms = [
        "(415) 555-{:04}",
        "SW{} 1AA",
        "{}.jpg",
        "{}@example.com",
        "[{}] Roads",
        "10.1000/road{}",
        "v1.{}",
        "2024-01-31T10:00:59.{}Z",
        "POINT({}.5 2.5)",
        "SRID=4326;LINESTRING Z ({}.5 2.5 0)",
    ]
    columns = {f"note{index}": list(map(form.format, NODE_IDS)) for index, form in enumerate(forms)}
    assert_graph(import_graph(write_tables(graph, **columns)))


def test_degrees_replace_text_columns_only_on_request_or_for_a_model(graph, tmp_path):
    write_tables(graph, speed=None, flow=None, color=np.array(["red", "blue"])[NODE_IDS % 2])
    assert 'has text in "color"' in read_refusal(graph)
    run_prepare(graph, "--ignore-columns", "color")
    run = train_graph(graph, tmp_path / "run", 1, "--steps=1", "--feature-columns=none")
    run_halograph("predict", run.path, graph, "--output", "predicted")
    np.testing.assert_array_equal(np.load("predicted/predictions.npy"), np.load("run/predictions.npy"))


def test_supplied_input_that_cannot_be_read_is_not_replaced(graph):
    write_tables(graph, speed=None, flow=None)
    (graph / "musae_features.json").write_text("{}")
    (graph / "splits.json").write_text("{}")
    assert '"musae_features.json" may hold them' in read_refusal(graph)
    assert '"splits.json" may be one' in read_refusal(graph, "--feature-columns", "none")
    import_graph(graph, "--feature-columns", "none", "--split-column", "none")
    assert 'no column matches "kind"' in read_refusal(graph / "edges.csv", "--label-columns", "kind")


def test_number_that_is_a_name_and_another_position_needs_a_prefix(graph):
    write_rows(graph / "nodes.csv", "id,0,1,2", zip(NODE_IDS, *FEATURES.T, LABELS, strict=True))
    assert "pass name:2 or position:2" in read_refusal(graph, "--label-columns=2")
    for features in ("0,1", "name:0,name:1", "position:2,3", "2-3"):
        assert_graph(import_graph(graph, "--label-columns=name:2", "--feature-columns", features))


def test_range_of_names_and_of_other_positions_needs_a_prefix(graph):
    write_rows(graph / "nodes.csv", "id,1,2,label", zip(NODE_IDS, *FEATURES.T, LABELS, strict=True))
    assert "pass name:1-2 or position:1-2" in read_refusal(graph, "--feature-columns=1-2")
    for features in ("name:1-2", "position:2-3"):
        assert_graph(import_graph(graph, "--feature-columns", features))


def test_flag_confirms_that_an_archive_has_no_features(graph):
    edges = EDGES[np.argsort(EDGES[:, 0])]
    matrix = {
        "adj_indptr": np.searchsorted(edges[:, 0], np.arange(NODE_COUNT + 1)),
        "adj_indices": edges[:, 1],
        "adj_data": np.ones(len(edges)),
        "adj_shape": [NODE_COUNT] * 2,
    }
    np.savez(path := graph / "graph.npz", **matrix, embedding=FEATURES)
    assert "--feature-columns none" in read_refusal(path)
    assert (import_graph(path, "--feature-columns=none").features[:, 0] == 1).all()
    np.savez(path, **matrix, features=FEATURES)
    assert "cannot remove" in read_refusal(path, "--feature-columns=none")


@pytest.mark.parametrize("negative_count", [1, NODE_COUNT * 3 // 4, NODE_COUNT])
def test_negative_number_in_parentheses_is_no_vector(graph, negative_count):
    balances = [f"({node + 1})" if node < negative_count else node % 7 for node in NODE_IDS]
    assert '"(1)"' in read_refusal(write_tables(graph, balance=balances))


def test_edge_task_may_select_a_feature_with_a_default_name_of_labels(tmp_path):
    graph = write_tables(tmp_path / "graph")
    assert "is a label and a feature" in read_refusal(graph, "--feature-columns=speed,label")
    stored = import_graph(graph, "--feature-columns=speed,label", "--task=link-prediction")
    np.testing.assert_array_equal(stored.features[:, 1], LABELS)
