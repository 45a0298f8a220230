"""The results of jobs on node pairs, `predict --pairs`, and results as Parquet."""

import json
import re

import halograph
import numpy as np
import pandas as pd
import pytest
from e2e_support.binary import REPOSITORY, run_halograph
from e2e_support.pairs import (
    EDGE_COLUMNS,
    EDGE_COUNT,
    EDGE_FEATURES,
    EDGES,
    ENDPOINT_COLUMNS,
    FEATURES,
    FLOWS,
    NODE_COUNT,
    NODE_IDS,
    SPLITS,
    write_columns,
    write_graph_tables,
    write_layout,
)
from numpy.testing import assert_allclose, assert_array_equal

pytestmark = pytest.mark.usefixtures("python_package_environment")

FEATURE_OPTIONS = {"edge_feature_columns": ["length", "lanes"]}
ROWS = np.array([1999, 5, 5, 700])


@pytest.fixture(scope="module")
def flow_run(tmp_path_factory):
    """Beside it are the directories `tables` and `dataset`."""
    directory = tmp_path_factory.mktemp("flows")
    flags = ["--edge-feature-columns=length,lanes", "--edge-label-columns=flow"]
    run_halograph("prepare", write_graph_tables(directory), *flags, "--output", directory / "dataset")
    flags = ["--workers=3", "--threads=1", "--hidden=16", "--steps=100", "--scores", "--embeddings"]
    run_halograph("train", directory / "dataset", *flags, "--output", directory / "run")
    return halograph.Results(directory / "run")


def test_results_have_the_order_and_the_ids_of_the_input(flow_run):
    predictions = flow_run.read_predictions()
    rmse = np.sqrt(np.mean((predictions - FLOWS)[SPLITS == 3] ** 2))
    assert rmse == pytest.approx(flow_run.read_summary()["test_rmse"], rel=1e-4)
    assert rmse < FLOWS.std() / 2
    assert_array_equal(flow_run.read_pair_index(), EDGES)
    assert flow_run.read_pair_ids() == list(zip(*NODE_IDS[EDGES], strict=True))
    assert flow_run.read_embeddings().shape == (NODE_COUNT, 16)
    flow_run.write_parquet("flows.parquet")
    for table in pd.read_csv(flow_run.directory / "predictions.csv"), pd.read_parquet("flows.parquet"):
        assert_array_equal(table[["source", "destination"]], NODE_IDS[EDGES.T])
        assert_array_equal(table["prediction"].astype(np.float32), predictions)


def test_pairs_of_a_text_table_get_their_training_predictions(flow_run, tmp_path):
    path = write_columns(
        tmp_path / "pairs.csv", {name: values[ROWS] for name, values in EDGE_COLUMNS.items()}
    )
    results = halograph.predict_pairs(
        flow_run,
        flow_run.directory.parent / "dataset",
        "scored",
        pairs=path,
        edge_label_columns="flow",
        workers=2,
    )
    assert_allclose(results.read_predictions(), flow_run.read_predictions()[ROWS], rtol=1e-4)
    assert results.read_summary()["labeled_mae"] == pytest.approx(
        np.abs(results.read_predictions() - FLOWS[ROWS]).mean(), rel=1e-3
    )


def test_pairs_that_are_not_edges_need_their_own_features(flow_run):
    pairs = pd.DataFrame(EDGE_COLUMNS).iloc[ROWS]
    pairs = pd.concat([pairs, pairs.assign(source=pairs["destination"])])
    arguments = (flow_run, flow_run.directory.parent / "dataset", "scored")
    with pytest.raises(halograph.InputError, match=r"pair 4 \(from 0\) is not an edge"):
        halograph.predict_pairs(*arguments, pairs=pairs)
    with pytest.raises(halograph.InputError, match=r"pairs, row 0: .* unknown node ID"):
        halograph.predict_pairs(*arguments, pairs=pairs.assign(source="absent"))
    results = halograph.predict_pairs(*arguments, pairs=pairs, pair_feature_columns=["length", "lanes"])
    assert_array_equal(results.read_pair_ids(), pairs[list(ENDPOINT_COLUMNS)])
    assert_allclose(results.read_predictions()[:4], flow_run.read_predictions()[ROWS], rtol=1e-4)


def test_decoder_without_features_ignores_those_of_its_training_pairs(tmp_path):
    layout = write_layout(
        tmp_path, edge_labels=FLOWS, edge_features=EDGE_FEATURES, edge_label_features=EDGE_FEATURES
    )
    run_halograph(
        "train",
        layout,
        "--workers=1",
        "--decoder=dot",
        "--hidden=4",
        "--steps=1",
        "--output",
        tmp_path / "run",
    )
    run = halograph.Results(tmp_path / "run")
    assert_allclose(
        halograph.predict_pairs(run, layout, "scored").read_predictions(), run.read_predictions(), atol=0.1
    )


def test_input_without_pairs_gets_a_prediction_per_edge(flow_run):
    results = halograph.predict_pairs(
        flow_run, flow_run.directory.parent / "tables", "scored", **FEATURE_OPTIONS
    )
    assert results.read_summary()["pair_count"] == EDGE_COUNT
    assert_allclose(results.read_predictions(), flow_run.read_predictions(), atol=0.1)


def test_dataset_without_pairs_gets_a_prediction_per_edge(flow_run, shared_cluster):
    dataset = halograph.prepare_files(flow_run.directory.parent / "tables", "dataset", **FEATURE_OPTIONS)
    results = halograph.predict_pairs(flow_run, dataset, "scored")
    order, expected_order = np.lexsort(results.read_pair_index()), np.lexsort(EDGES)
    assert_array_equal(results.read_pair_index()[:, order], EDGES[:, expected_order])
    assert_allclose(results.read_predictions()[order], flow_run.read_predictions()[expected_order], atol=0.1)
    with pytest.raises(halograph.InputError, match="the model predicts node pairs, but the dataset has none"):
        halograph.predict_pairs(flow_run, dataset, "remote", cluster=shared_cluster.cluster_file)


def test_missing_pair_feature_gets_the_mean_of_training(flow_run, tmp_path):
    tables = write_graph_tables(tmp_path, EDGE_COLUMNS | {"lanes": EDGE_FEATURES[:, 1] + 3})
    dataset = halograph.prepare_files(tables, "dataset", **FEATURE_OPTIONS)
    columns = {"source": ["n1"] * 2, "destination": ["n2"] * 2, "length": [1, 1]}
    options = {
        "pairs": write_columns(
            tmp_path / "pairs.csv", {**columns, "lanes": ["", EDGE_FEATURES[:, 1].mean()]}
        ),
        "pair_feature_columns": ["length", "lanes"],
    }
    actual, expected = halograph.predict_pairs(flow_run, dataset, "scored", **options).read_predictions()
    assert actual == pytest.approx(expected, rel=1e-5)
    with pytest.raises(halograph.InputError, match="missing values of edge feature 1 became"):
        halograph.predict_pairs(flow_run, halograph.prepare_files(dataset, "derived", **options), "refused")


def test_directed_model_refuses_only_added_reverse_edges(flow_run, tmp_path):
    tables = flow_run.directory.parent / "tables"
    options = {"edge_label_columns": "flow", "undirected": True, **FEATURE_OPTIONS}
    dataset = halograph.prepare_files(tables, "dataset", **options)
    with pytest.raises(halograph.InputError, match="--undirected added reverse edges"):
        halograph.predict_pairs(flow_run, dataset, "scored")
    halograph.predict_pairs(flow_run, dataset, "scored", allow_mismatch=True)

    edges = pd.DataFrame(EDGE_COLUMNS)
    edges = pd.concat([edges, edges.assign(source=edges["destination"], destination=edges["source"])])
    dataset = halograph.prepare_files(
        write_graph_tables(tmp_path, edges.to_dict("list")), "symmetric-dataset", **options
    )
    assert len(halograph.predict_pairs(flow_run, dataset, "symmetric").read_predictions()) == len(edges)


def test_link_model_scores_the_same_pairs_equally_by_every_route(shared_cluster, tmp_path):
    layout = write_layout(tmp_path)
    dataset = halograph.prepare_files(layout, "dataset", task="link-prediction", seed=3)
    job_id = shared_cluster.submit_job(dataset.directory, 2, "--steps", 3, "--hidden", 8, "--scores")
    run = halograph.Results(shared_cluster.finish_job(job_id, tmp_path / "run").path)
    assert_allclose(halograph.predict_pairs(run, dataset, "all").read_scores(), run.read_scores(), atol=1e-5)

    np.save("pairs.npy", pairs := run.read_pair_index()[:, ROWS])
    derived = halograph.prepare_files(dataset, "derived", pairs="pairs.npy")
    for results in (
        halograph.predict_pairs(run, dataset, "local", edge_label_index=pairs),
        halograph.predict_pairs(run, derived, "remote", cluster=shared_cluster.cluster_file),
    ):
        table = pd.read_csv(results.directory / "predictions.csv")
        assert_array_equal(table[["source", "destination"]], pairs.T)
        assert_allclose(table["score"], run.read_scores()[ROWS, 0], atol=1e-5)
        assert len(results.read_node_ids()) == NODE_COUNT


def test_pair_ids_that_are_formulas_stay_text(shared_cluster, tmp_path):
    ids = np.char.add("=", NODE_IDS)
    labels = np.where(FLOWS > 5000, "heavy", "light")
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGES, features=FEATURES, edge_labels=labels, node_ids=ids
    )
    run = shared_cluster.finish_job(
        shared_cluster.submit_job(dataset.directory, 1, "--steps", 1), tmp_path / "run"
    ).path
    table = pd.read_csv(run / "predictions.csv")
    assert_array_equal(table[["source", "destination"]], np.char.add("'", ids)[EDGES.T])
    record = json.loads((run / "predictions.jsonl").read_text().splitlines()[7])
    assert record == {
        "source": ids[EDGES[0, 7]],
        "destination": ids[EDGES[1, 7]],
        "prediction": table["prediction"][7],
    }


@pytest.mark.parametrize(
    "make_id", [None, lambda row: 2**63 + row, lambda row: f"{row:03}"], ids=["rows", "integers", "text"]
)
def test_node_results_are_written_as_parquet(shared_cluster, tmp_path, monkeypatch, make_id):
    node_count = 20_000  # Several chunks of predictions.csv.
    ids = [make_id(row) for row in range(node_count)] if make_id else None
    features = np.random.default_rng(0).normal(size=(node_count, 2))
    dataset = halograph.prepare_arrays(
        "dataset",
        edge_index=EDGES,
        features=features,
        labels=np.where(features[:, 0] > 0, "a", "b"),
        node_ids=ids,
    )
    job_id = shared_cluster.submit_job(
        dataset.directory, 1, "--steps", 1, "--hidden", 4, "--scores", "--embeddings"
    )
    results = halograph.Results(shared_cluster.finish_job(job_id, tmp_path / "run").path)
    monkeypatch.setattr("halograph.result_tables.ROW_GROUP_VALUE_COUNT", 50_000)
    results.write_parquet("nodes.parquet")
    table = pd.read_parquet("nodes.parquet")
    assert table["node_id"].tolist() == (ids or list(range(node_count)))
    assert_array_equal(
        table[["node_id", "prediction"]].astype(str),
        pd.read_csv(results.directory / "predictions.csv", dtype=str),
    )
    assert_array_equal(np.stack(table["score"]), results.read_scores())
    assert_array_equal(np.stack(table["embedding"]), results.read_embeddings())
    with pytest.raises(halograph.InputError, match="the model predicts nodes"):
        halograph.predict_pairs(results, dataset, "scored", edge_label_index=EDGES)


def test_examples_of_the_guide_run():
    guide, names = (REPOSITORY / "docs/guide/edge-tasks.md").read_text(), {}
    for example in re.findall(r"```python\n(.*?)```", guide, re.DOTALL):
        exec(example, names)
    assert np.corrcoef(pd.read_parquet("flows.parquet")["prediction"], names["roads"]["flow"])[0, 1] > 0.9
    assert names["link_results"].read_summary()["test_roc_auc"] > 0.9
    assert names["scores"][0, 0] > 0 > names["scores"][1, 0]


@pytest.mark.parametrize("has_split", [False, True])
def test_link_model_refuses_an_edge_table_without_its_label_flag(shared_cluster, tmp_path, has_split):
    labels = np.arange(EDGE_COUNT) % 2
    columns = ENDPOINT_COLUMNS | ({"train_mask": labels, "test_mask": 1 - labels} if has_split else {})
    tables = write_graph_tables(tmp_path, {**columns, "exists": labels})
    dataset = halograph.prepare_files(tables, "dataset", task="link-prediction", edge_label_columns="exists")
    job_id = shared_cluster.submit_job(dataset.directory, 1, "--steps", 1, "--hidden", 8)
    run = shared_cluster.finish_job(job_id, tmp_path / "run").path
    # The model records the name of its own column, but no other.
    expected_scores = halograph.predict_pairs(run, tables, "recorded").read_scores()
    tables = write_graph_tables(tmp_path, {**columns, "built": labels})
    for options in {}, {"edge_label_index": EDGES[:, ROWS]}:
        with pytest.raises(halograph.InputError, match='column "built" may label the pairs'):
            halograph.predict_pairs(run, tables, "scored", **options)
    results = halograph.predict_pairs(run, tables, "scored", edge_label_columns="built")
    assert_array_equal(results.read_pair_index(), EDGES)
    assert_array_equal(results.read_scores(), expected_scores)
    results = halograph.predict_pairs(
        run, write_graph_tables(tmp_path, columns), "unlabeled", edge_label_index=EDGES[:, ROWS]
    )
    assert_array_equal(results.read_pair_index(), EDGES[:, ROWS])
