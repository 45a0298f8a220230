"""A model keeps the units, names and split of its training input, wherever it is applied."""

import json
import shutil

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.dataset_reader import read_dataset
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

RANDOM = np.random.default_rng(1)
NORTHING = RANDOM.normal(4_693_000, 1500, NODE_COUNT).round()
MPH = (60 + 7 * np.tanh(FEATURES[:, 0]) + RANDOM.normal(0, 0.5, NODE_COUNT)).round(2)
SPLIT_NAMES = np.repeat(["train", "valid", "test"], [200, 100, 100])
SMALL_JOB = ("--hidden", 8, "--layers", 2, "--steps", 150, "--scores")


def prepare_input(directory, *flags):
    dataset = directory.with_suffix(".dataset")
    run_halograph("prepare", directory, "--output", dataset, "--threads", 1, *flags)
    return dataset


def run_predict(run, graph, *flags, exit_status=0):
    output = graph.with_suffix(".predictions")
    arguments = ("predict", run.path, graph, "--scores", "--overwrite", "--output", output, *flags)
    return RunDirectory(output), run_halograph(*arguments, exit_status=exit_status).stderr


def assert_same_scores(actual, expected):
    np.testing.assert_allclose(actual.read_array("scores"), expected.read_array("scores"), atol=1e-4)


@pytest.fixture(scope="module")
def regression_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("regression")
    dataset = prepare_input(write_tables(directory / "graph", northing=NORTHING, label=MPH), "--seed", 5)
    return train_graph(dataset, directory / "run", 2, *SMALL_JOB)


@pytest.fixture(scope="module")
def classifier_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("classifier")
    graph = write_tables(directory / "graph", label=np.array(list("abc"))[LABELS], split=SPLIT_NAMES)
    return train_graph(graph, directory / "run", 1, *SMALL_JOB)


def test_only_badly_scaled_columns_are_standardized(tmp_path):
    noise = np.where(NODE_IDS % 2 == 0, 1, -1)
    columns = {
        "indicator": NODE_IDS > 0,
        "rare_word": 0.05 * (NODE_IDS == 7),
        "bias": np.ones(NODE_COUNT),
        "meters": 325_000 + 1500 * noise,
        "humidity": 0.9 + 0.05 * noise,
        "strain": 2e-6 * noise,
        "year": np.full(NODE_COUNT, 2020),
    }
    stored = read_dataset(prepare_input(write_tables(tmp_path / "graph", **columns)))
    assert stored.manifest["standardization"] == {
        "features": [[5, 6, 325_000, 1500], [6, 7, 0.9, 0.05], [7, 8, 0, 2e-6], [8, 9, 2020, 2020]],
        "targets": [],
    }
    assert np.array_equal(stored.features[:, 5], columns["meters"])


def test_thousands_of_badly_scaled_columns_share_a_bounded_number_of_entries(tmp_path):
    graph = tmp_path / "graph"
    graph.mkdir()
    np.save(graph / "edge_index.npy", EDGES)
    np.save(graph / "features.npy", np.tile([[0], [200]], (NODE_COUNT // 2, 2048)))
    scalings = read_dataset(prepare_input(graph)).manifest["standardization"]["features"]
    assert scalings == [[begin, begin + 4, 100, 100] for begin in range(0, 2048, 4)]


def test_coordinates_cost_no_accuracy_and_a_constant_model_is_reported(tmp_path):
    graph = write_tables(tmp_path / "graph", northing=NORTHING)
    train = ("train", graph, "--workers", 1, *SMALL_JOB, "--overwrite", "--output", tmp_path / "run")
    assert "warning" not in run_halograph(*train).stderr
    assert RunDirectory(tmp_path / "run").read_summary()["validation_accuracy"] > 0.85
    assert "no better than a constant" in run_halograph(*train, "--standardize", "off").stderr


def test_regression_results_are_in_the_users_units(regression_run):
    is_validation = read_dataset(regression_run.path.parent / "graph.dataset").splits == 2
    errors = (regression_run.read_array() - MPH)[is_validation]
    summary = regression_run.read_summary()
    assert summary["validation_rmse"] == pytest.approx(np.sqrt(np.mean(errors**2)), rel=1e-4)
    assert summary["validation_mae"] == pytest.approx(np.abs(errors).mean(), rel=1e-4)
    assert summary["constant_validation_rmse"] == pytest.approx(MPH[is_validation].std(), rel=1e-4)
    assert summary["validation_rmse"] < summary["constant_validation_rmse"] / 2


@pytest.mark.parametrize("model", ["sage", "gat"])
def test_the_exported_model_takes_raw_input_and_its_embeddings_feed_the_head(model, tmp_path):
    torch = pytest.importorskip("torch")
    torch_models = pytest.importorskip("halograph.torch_models")
    graph = write_tables(tmp_path / "graph", northing=NORTHING, label=MPH)
    flags = ("--model", model, "--linear-head", "on", "--embeddings", "--steps", 5)
    run = train_graph(graph, tmp_path / "run", 2, *SMALL_JOB, *flags)

    module = torch_models.load_model(run.path)
    head_inputs = []
    module.lin.register_forward_pre_hook(lambda _, arguments: head_inputs.append(arguments[0]))
    with torch.no_grad():
        scores = module(torch.tensor(np.column_stack([FEATURES, NORTHING])).float(), torch.tensor(EDGES.T))
    np.testing.assert_allclose(run.read_array("scores"), scores, atol=1e-3)
    np.testing.assert_allclose(run.read_array("embeddings"), head_inputs[0], atol=1e-4)


@pytest.mark.parametrize("label", [MPH * 1000 + 0.5, None], ids=["other_targets", "no_labels"])
def test_a_prepared_dataset_gets_the_models_standardization(regression_run, label, tmp_path):
    """An isolated node changes the dataset's own standardization, but no other node's prediction."""
    graph = write_tables(tmp_path / "graph", label=None, northing=NORTHING, target=label)
    with (graph / "nodes.csv").open("a") as table:
        table.write(f"{NODE_COUNT},9000,0,0{'' if label is None else ','}\n")
    predictions = run_predict(regression_run, prepare_input(graph))[0].read_array()
    np.testing.assert_allclose(predictions[:-1], regression_run.read_array(), atol=1e-3)


def test_initial_weights_carry_their_standardization(regression_run, tmp_path):
    weights = shutil.copy(regression_run.path / "model.safetensors", tmp_path)
    graph = write_tables(tmp_path / "graph", northing=NORTHING, label=MPH + 30)
    run = train_graph(graph, tmp_path / "run", 1, *SMALL_JOB, "--steps", 0, "--initial-weights", weights)
    assert_same_scores(run, regression_run)
    assert_same_scores(run_predict(run, graph)[0], regression_run)


@pytest.mark.parametrize(
    ("changes", "flags", "message"),
    [
        ({}, ["--feature-columns", "flow,speed"], "in another order"),
        ({"label": np.array(list("bcd"))[LABELS]}, [], '"a" in the model, but "b" in the graph'),
    ],
)
def test_initial_weights_refuse_other_columns_and_classes(classifier_run, changes, flags, message, tmp_path):
    train = ("train", write_tables(tmp_path / "graph", **changes), *flags, "--workers", 1, *SMALL_JOB)
    train += ("--initial-weights", classifier_run.path / "model.safetensors", "--output", tmp_path / "run")
    assert message in run_halograph(*train, exit_status=1).stderr
    run_halograph(*train, "--allow-mismatch")


def test_a_drawn_split_depends_only_on_the_seed_and_the_id(tmp_path):
    def draw_splits(name, nodes):
        write_rows(tmp_path / name / "edges.csv", "source,target", [("n1", "n2")])
        write_rows(tmp_path / name / "nodes.csv", "id,label", [(f"n{node}", node % 2) for node in nodes])
        dataset = prepare_input(tmp_path / name)
        node_ids = (dataset / "node_ids.txt").read_text().split()
        return dict(zip(node_ids, read_dataset(dataset).splits, strict=True))

    assert draw_splits("first", range(1, 300)).items() <= draw_splits("second", range(310)[::-1]).items()


def test_predict_draws_the_split_of_training(regression_run, tmp_path):
    graph = write_tables(tmp_path / "graph", northing=NORTHING, label=MPH)
    summary = run_predict(regression_run, graph)[0].read_summary()
    assert summary["test_rmse"] == pytest.approx(regression_run.read_summary()["test_rmse"], rel=1e-4)

    output, messages = run_predict(regression_run, prepare_input(graph, "--seed", 6))
    assert "test_rmse" not in output.read_summary()
    assert "random split is not the model's" in messages


def test_predict_draws_no_split_for_a_model_that_had_the_users(classifier_run, tmp_path):
    summary = run_predict(classifier_run, write_tables(tmp_path / "graph"))[0].read_summary()
    assert "test_accuracy" not in summary
    assert summary["labeled_accuracy"] == pytest.approx((classifier_run.read_array() == LABELS).mean())


@pytest.mark.parametrize(
    "changes",
    [
        {"label": [""] * NODE_COUNT},
        {"label": None, "split": SPLIT_NAMES},
        {"split": ["test"] * NODE_COUNT},
        {"label": np.array(list("abcd"))[NODE_IDS % 4]},
        {"label": np.where(NODE_IDS == 3, "unknown", LABELS.astype(str))},
        {"label": MPH, "target": MPH},
    ],
    ids=["empty", "only_split", "only_test_nodes", "new_class", "mixed", "two_columns"],
)
def test_no_labels_stop_predict(classifier_run, changes, tmp_path):
    output, _ = run_predict(classifier_run, write_tables(tmp_path / "graph", **changes))
    assert_same_scores(output, classifier_run)


def test_predict_refuses_generated_features_for_a_model_of_real_ones(classifier_run, tmp_path):
    edges = write_tables(tmp_path / "graph") / "edges.csv"
    assert "the graph has no node features" in run_predict(classifier_run, edges, exit_status=1)[1]


def test_an_undefined_selection_metric_fails_the_job_at_its_first_evaluation(tmp_path):
    graph = write_tables(tmp_path, label=(LABELS == 1) & (SPLIT_NAMES != "valid"), split=SPLIT_NAMES)
    flags = ("--workers", 2, "--metric", "roc_auc", "--steps", 1_000_000, "--output", tmp_path / "run")
    assert "roc_auc, which is undefined" in run_halograph("train", graph, *flags, exit_status=3).stderr


@pytest.mark.parametrize(
    ("flag", "value", "message"),
    [
        ("--standardize", "yes", "expected auto, on, off or"),
        ("--standardize", json.dumps({"features": [[0, 99, 0, 1]], "targets": []}), "entry 0 of"),
        ("--standardize", json.dumps({"features": [[0, 1, 0, 0]], "targets": []}), "a positive scale"),
        ("--model-outputs", "regression:1", "with steps=0"),
    ],
)
def test_invalid_input_settings_are_refused(shared_cluster, small_dataset, flag, value, message):
    result = shared_cluster.run_command("submit", small_dataset, "--workers", 1, flag, value, exit_status=1)
    assert message in result.stderr
