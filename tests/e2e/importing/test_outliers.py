"""Outliers and wide tables in the standardization that `prepare` records."""

import json

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, run_halograph, train_graph
from e2e_support.importing import import_graph, read_refusal, run_prepare
from e2e_support.tables import write_rows

ROW_COUNT = 2000
FLOAT_MAX = float(np.finfo(np.float32).max)


def write_layout(directory, **arrays):
    random = np.random.default_rng(0)
    node_count = len(arrays["features"]) if "features" in arrays else ROW_COUNT
    defaults = {
        "edge_index": random.integers(node_count, size=(2, ROW_COUNT)),
        "features": random.normal(size=(node_count, 2)),
    }
    (directory / "input").mkdir(exist_ok=True)
    for name, array in (defaults | arrays).items():
        np.save(directory / "input" / f"{name}.npy", array)
    return directory / "input"


def read_scalings(path, key, *flags):
    return import_graph(path, *flags).manifest.get("standardization", {}).get(key, [])


def draw_column(random):
    """Returns a column's ordinary values, the rows to replace, and their outliers."""
    scale = 10 ** random.uniform(-4, 4)
    values = random.choice(
        [
            random.normal(size=ROW_COUNT),
            random.normal(1000, size=ROW_COUNT),
            random.uniform(size=ROW_COUNT),
            random.integers(8, size=ROW_COUNT),
            random.exponential(size=ROW_COUNT) * (random.random(ROW_COUNT) < 0.3),
        ]
    )
    outliers = [
        [1e6],
        np.full(random.integers(1, ROW_COUNT // 2), -1e6),
        np.repeat([-1e6, 1e7], 5),
        10 ** random.uniform(6, 12, 20),
        [-FLOAT_MAX / 2 / max(scale, 1)] * 3,
    ][random.integers(5)]
    rows = random.choice(ROW_COUNT, len(outliers), replace=False)
    return (values * scale).astype(np.float32), rows, np.array(outliers) * max(scale, 1)


@pytest.mark.parametrize(
    ("file_name", "key"),
    [("features", "features"), ("edge_features", "edge_features"), ("labels", "targets")],
)
def test_scalings_have_the_statistics_of_the_ordinary_values(file_name, key, tmp_path):
    random = np.random.default_rng(1)
    columns = [draw_column(random) for _ in range(60)]
    matrix = np.column_stack([values for values, _, _ in columns])
    for index, (_, rows, outliers) in enumerate(columns):
        matrix[rows, index] = outliers
    split = {"train_index": np.arange(ROW_COUNT)} if key == "targets" else {}
    flags = ["--task=regression", "--outliers=clip", "--allow-label-copies"] if split else []

    scalings = read_scalings(write_layout(tmp_path, **{file_name: matrix}, **split), key, *flags)

    for (values, rows, _), (_, _, offset, scale, limit) in zip(columns, scalings, strict=True):
        ordinary = np.delete(values, rows).astype(np.float64)
        assert scale == pytest.approx(ordinary.std(), rel=0.1)
        assert abs(offset - ordinary.mean()) < 0.1 * scale
        assert limit < 2 * np.abs(ordinary - offset).max() / scale + 1


def test_columns_without_outliers_keep_their_scalings(tmp_path):
    random = np.random.default_rng(2)
    is_rare = random.random(ROW_COUNT) < 0.02
    probabilities = np.where(random.random(ROW_COUNT) < 0.05, 1, 1e-4) * random.uniform(0.5, 1, ROW_COUNT)
    columns = [
        random.normal(4.7e6, 1500, ROW_COUNT),
        random.lognormal(3, 1, ROW_COUNT),
        is_rare * 5000,
        is_rare * random.normal(300, 1, ROW_COUNT),
        random.choice([4.5e5, 9e5], ROW_COUNT) + random.normal(0, 500, ROW_COUNT),
        random.standard_t(3, ROW_COUNT),
        probabilities,
    ]
    layout = write_layout(tmp_path, features=np.column_stack(columns))
    assert import_graph(layout).manifest == import_graph(layout, "--outliers=keep").manifest


def test_outliers_of_edge_features_do_not_depend_on_the_order_of_the_edges(tmp_path):
    random = np.random.default_rng(3)
    edges, values = random.integers(ROW_COUNT, size=(2, 9000)), random.standard_cauchy((9000, 6)) * 50
    manifests = [
        import_graph(write_layout(tmp_path, edge_index=edges[:, order], edge_features=values[order])).manifest
        for order in (np.arange(9000), random.permutation(9000))
    ]
    assert manifests[0] == manifests[1]
    assert any(len(entry) == 5 for entry in manifests[0]["standardization"]["edge_features"])


def test_missing_value_gets_the_mean_without_the_outliers(tmp_path):
    speeds = np.random.default_rng(4).normal(60, 5, ROW_COUNT).round(2).astype(object)
    speeds[:20], speeds[20] = -9999, ""
    layout = tmp_path / "tables"
    layout.mkdir()
    write_rows(layout / "edges.csv", "source,target", [(2, 1)])
    write_rows(layout / "nodes.csv", "id,speed", enumerate(speeds))
    assert '"speed" have outliers, such as -9999' in run_prepare(layout)
    assert import_graph(layout).features[20, 0] == pytest.approx(speeds[21:].mean())


def test_added_features_are_clipped_too(tmp_path):
    import_graph(write_layout(tmp_path))
    column = np.random.default_rng(5).normal(size=ROW_COUNT)
    column[7] = 1e8
    np.save(tmp_path / "added.npy", column)
    ((begin, _, _, scale, limit),) = read_scalings(
        tmp_path / "dataset", "features", "--add-features", tmp_path / "added.npy"
    )
    assert (begin, round(scale), limit < 10) == (2, 1, True)


def test_markers_cost_no_accuracy_and_the_model_carries_the_limits(tmp_path):
    graph = make_community_graph(ROW_COUNT)
    graph.labels = (graph.features[:, 0] > graph.features[:, 1]).astype(np.int64)
    graph.features[::67, 0], graph.features[5, 1] = -32768, 1e30
    layout = graph.write_files(tmp_path / "input")

    run = train_graph(layout, tmp_path / "run", 2, "--hidden=16", "--steps=100", "--scores")

    assert run.read_summary()["test_accuracy"] > 0.92
    kept = prepare_graph(graph, tmp_path, "--outliers=keep")
    run_halograph("predict", run.path, kept, "--scores", "--output", tmp_path / "predicted")
    np.testing.assert_allclose(
        np.load(tmp_path / "predicted/scores.npy"), run.read_array("scores"), atol=1e-4
    )
    torch = pytest.importorskip("torch")
    model = pytest.importorskip("halograph.torch_models").load_model(run.path)
    scores = model(torch.from_numpy(graph.features), torch.from_numpy(graph.edge_index))
    np.testing.assert_allclose(scores.detach().numpy(), run.read_array("scores"), atol=1e-3)


@pytest.mark.parametrize("flag", ["--outliers=clip", "--loss=huber"])
def test_outliers_of_targets_need_a_decision_and_stay_in_the_test_metrics(flag, tmp_path):
    graph = make_community_graph(ROW_COUNT)
    graph.labels = 300 + 20 * (graph.features[:, 0] - graph.features[:, 1])
    graph.labels[graph.train_index[:3]] = graph.labels[graph.test_index[0]] = 9.9e6
    layout = graph.write_files(tmp_path / "input")
    assert "pass --outliers clip if they are errors, or --outliers keep" in read_refusal(layout)

    run = train_graph(layout, tmp_path / "run", 2, "--hidden=16", "--steps=100", flag)

    errors = run.read_array().reshape(-1) - graph.labels
    assert np.abs(errors[graph.valid_index]).mean() < 0.2 * graph.labels[graph.valid_index].std()
    assert run.read_summary()["test_mae"] == pytest.approx(np.abs(errors[graph.test_index]).mean(), rel=1e-3)


def draw_heavy_tails(random, column_count):
    distributions = [
        lambda: random.lognormal(random.uniform(-3, 10), random.uniform(1.5, 3), ROW_COUNT),
        lambda: random.zipf(random.uniform(1.6, 2.5), ROW_COUNT),
        lambda: -1000 * random.pareto(random.uniform(0.8, 2), ROW_COUNT),
        lambda: 50 * random.standard_cauchy(ROW_COUNT),
        lambda: random.lognormal(5, 2, ROW_COUNT) * (random.random(ROW_COUNT) < 0.3),
    ]
    return np.column_stack([distributions[index % len(distributions)]() for index in range(column_count)])


def test_heavy_tails_of_targets_are_kept_with_those_of_the_features(tmp_path):
    random = np.random.default_rng(8)
    features = np.column_stack([draw_heavy_tails(random, 5), random.normal(size=ROW_COUNT)])
    features[3, -1] = -9999
    layout = write_layout(tmp_path, features=features, labels=draw_heavy_tails(random, 60))

    assert "The targets have a heavy tail" in run_prepare(layout, "--task=regression")

    default, kept = (
        import_graph(layout, "--task=regression", *flags).manifest["standardization"]
        for flags in ([], ["--outliers=keep"])
    )
    assert default["targets"] == kept["targets"]
    assert default["features"][:-1] == kept["features"][:-1]
    assert len(default["features"][-1]) == 5


@pytest.mark.parametrize("form", ["negative marker", "repeated marker", "typing error", "other unit"])
def test_errors_among_skewed_targets_need_a_decision(form, tmp_path):
    labels = np.random.default_rng(9).lognormal(1, 1 if form == "other unit" else 1.5, ROW_COUNT)
    if form == "other unit":
        labels[::12] *= 1000
    else:
        count, value = {"negative marker": (1, -9999), "repeated marker": (3, 99999)}.get(form, (1, 1e9))
        labels[:count] = value
    layout = write_layout(tmp_path, labels=labels, train_index=np.arange(ROW_COUNT))
    assert "pass --outliers clip" in read_refusal(layout, "--task=regression")


@pytest.mark.parametrize("key", ["features", "edge_features"])
def test_frequent_outliers_that_clipping_would_make_equal_need_a_decision(key, tmp_path):
    random = np.random.default_rng(7)
    layout = write_layout(tmp_path, **{key: random.choice([1, 2, 3, 4, 100, 400], (ROW_COUNT, 1))})
    assert "outliers from 100 to 400, which clipping would make equal" in read_refusal(layout)
    assert len(read_scalings(layout, key, "--outliers=keep")[0]) == 4
    assert len(read_scalings(layout, key, "--outliers=clip")[0]) == 5

    # Markers of different signs stay distinct.
    write_layout(tmp_path, **{key: random.choice([1, 2, 3, 4, -999, 999], (ROW_COUNT, 1))})
    assert len(read_scalings(layout, key)[0]) == 5


def test_run_of_an_earlier_release_keeps_its_standardization(tmp_path):
    graph = make_community_graph()
    graph.features[0, 0] = 1e7
    layout, flags = graph.write_files(tmp_path / "input"), ("--hidden=4", "--steps=1")
    run = train_graph(layout, tmp_path / "run", 1, *flags, "--outliers=keep")
    path = run.path / ".halograph/settings.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"release": "0.4.0"}))

    result = run_halograph("train", layout, "--workers=1", "--threads=1", *flags, "--output", run.path)

    assert "already finished" in result.stderr


def make_wide_matrix(column_count, units):
    return np.random.default_rng(6).normal(size=(100, column_count)) * np.resize(units, column_count)


def test_columns_of_different_units_are_not_pooled(tmp_path):
    features = make_wide_matrix(2048, [1e5, 1e-4, 300])
    layout = write_layout(tmp_path, features=features, labels=np.arange(100) % 2)
    scales = [scale for _, _, _, scale in read_scalings(layout, "features")]
    np.testing.assert_allclose(scales, features.std(0), rtol=0.01)

    # The job's settings have room for the scalings.
    run = train_graph(layout, tmp_path / "run", 1, "--hidden=4", "--steps=1")
    write_layout(tmp_path, features=2 * features)
    run_halograph("predict", run.path, layout, "--output", tmp_path / "predicted")
    weights = run.path / "model.safetensors"
    train_graph(layout, tmp_path / "tuned", 1, "--steps=1", "--initial-weights", weights)
    description = json.loads((tmp_path / "tuned/model.json").read_text())
    assert [entry[3] for entry in description["arguments"]["standardization"]["features"]] == scales


def test_more_columns_are_pooled_only_if_they_have_one_unit(tmp_path):
    assert (
        len(read_scalings(write_layout(tmp_path, features=make_wide_matrix(3072, [90, 60])), "features"))
        == 512
    )
    layout = write_layout(tmp_path, features=make_wide_matrix(3072, [1e5, 50]))
    assert "pass --pool-columns" in read_refusal(layout)
    assert len(read_scalings(layout, "features", "--pool-columns")) == 512
