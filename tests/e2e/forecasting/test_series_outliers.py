"""Outliers and markers of missing readings in a series."""

from dataclasses import replace

import numpy as np
import pytest
from e2e_support import run_halograph, train_graph
from e2e_support.importing import read_refusal
from e2e_support.series import make_sensor_graph, read_manifest, read_series

GRAPH = make_sensor_graph(channel_count=2)
# Of the default time split.
TRAINING_STEP_COUNT = 84
JOB_FLAGS = ("--window=4", "--horizon=2", "--batch-size=4", "--hidden=16")


def replace_readings(steps, value):
    """Returns GRAPH with `value` in channel 1 of every fifth sensor."""
    series = GRAPH.series.copy()
    series[steps, ::5, 1] = value
    return replace(GRAPH, series=series)


def read_scalings(dataset):
    return read_manifest(dataset)["standardization"]["targets"]


def test_marker_needs_a_decision(tmp_path):
    steps = np.s_[3::10]
    graph = replace_readings(steps, -9999)

    refusal = read_refusal(graph.write_layout(tmp_path / "input"))

    assert "channel 1 has outliers, such as -9999, and 45 in all" in refusal
    assert "pass --missing-reading -9999" in refusal
    expected = read_scalings(replace_readings(steps, np.nan).prepare_dataset(tmp_path / "expected"))
    assert read_scalings(graph.prepare_dataset(tmp_path / "missing", "--missing-reading", -9999)) == expected
    kept = read_scalings(graph.prepare_dataset(tmp_path / "kept", "--outliers=keep"))
    assert kept[1][3:] == pytest.approx([np.nanstd(graph.series[:TRAINING_STEP_COUNT, :, 1])])
    clipped = read_scalings(graph.prepare_dataset(tmp_path / "clipped", "--outliers=clip"))
    assert clipped[0] == expected[0]
    assert clipped[1][:4] == pytest.approx(expected[1], rel=0.01)
    assert 2 < clipped[1][4] < 5


def test_other_periods_inherit_the_clipping(tmp_path):
    dataset = replace_readings(5, 1e7).prepare_dataset(tmp_path, "--outliers=clip")
    for name, flags, entry_length in [("inherited", [], 5), ("kept", ["--outliers=keep"], 4)]:
        run_halograph("prepare", dataset, "--time-split=0.5,0.2,0.3", *flags, "--output", tmp_path / name)
        assert len(read_scalings(tmp_path / name)[1]) == entry_length


def test_clipped_outliers_cost_no_accuracy_and_predict_clips_them_too(tmp_path):
    layout = replace_readings(5, 1e7).write_layout(tmp_path / "input")
    flags = (*JOB_FLAGS, "--steps=60", "--loss=mse", "--outliers=clip")

    run = train_graph(layout, tmp_path / "run", 2, *flags)

    summary = run.read_summary()
    assert summary["test_mae_of_channel_1"] < summary["last_value_test_mae_of_channel_1"]
    forecasts = []
    for index, value in enumerate([1e5, 1e9]):
        later_layout = replace_readings(-1, value).write_layout(tmp_path / f"input-{index}")
        run_halograph("predict", run.path, later_layout, "--output", tmp_path / f"forecast-{index}")
        forecasts.append(np.load(tmp_path / f"forecast-{index}/predictions.npy"))
    np.testing.assert_array_equal(*forecasts)


@pytest.mark.parametrize("steps", [-1, 90, np.s_[100:]])
@pytest.mark.parametrize("marker", [-9999, 99999])
def test_marker_after_the_training_period_needs_a_decision(steps, marker, tmp_path):
    graph = replace_readings(steps, marker)

    assert f"pass --missing-reading {marker}" in read_refusal(graph.write_layout(tmp_path / "input"))

    expected = read_scalings(GRAPH.prepare_dataset(tmp_path / "expected"))
    for name, flag in {"missing": f"--missing-reading={marker}", "kept": "--outliers=keep"}.items():
        assert read_scalings(graph.prepare_dataset(tmp_path / name, flag)) == expected


def test_one_marker_among_many_readings_needs_a_decision(tmp_path):
    graph = make_sensor_graph(node_count=400, sensor_count=400, time_count=2000)
    graph.series[7, 7] = 999
    assert "outliers, such as 999, and 1 in all" in read_refusal(graph.write_layout(tmp_path / "input"))


def test_appended_markers_need_a_decision_even_if_all_readings_are(tmp_path):
    dataset = GRAPH.select_times(np.s_[:-1]).prepare_dataset(tmp_path)
    last_step = GRAPH.select_times(np.s_[-1:])
    layout = replace(last_step, series=np.full_like(last_step.series, -9999)).write_layout(tmp_path / "week")
    arguments = ("prepare", dataset, "--append-series", layout, "--output", tmp_path / "appended")

    assert "pass --missing-reading -9999" in run_halograph(*arguments, exit_status=1).stderr

    run_halograph(*arguments, "--missing-reading=-9999")
    assert np.isnan(read_series(tmp_path / "appended")[0][-1]).all()


def test_marker_in_the_input_of_predict_needs_a_decision(tmp_path):
    run = train_graph(GRAPH.write_layout(tmp_path / "input"), tmp_path / "run", 1, *JOB_FLAGS, "--steps=20")
    layout = replace_readings(np.s_[-4:], -9999).select_times(np.s_[-4:]).write_layout(tmp_path / "recent")
    arguments = ("predict", run.path, layout, "--output", tmp_path / "forecast")

    # The model has no limit at which it could clip.
    for flags in ([], ["--outliers=clip"]):
        assert "pass --missing-reading -9999" in run_halograph(*arguments, *flags, exit_status=1).stderr

    run_halograph(*arguments, "--missing-reading=-9999")
    # The other readings of the channel lie between 330 and 670.
    assert np.abs(np.load(tmp_path / "forecast/predictions.npy")[..., 1] - 500).max() < 300


@pytest.mark.parametrize("form", ["lognormal", "rain", "growth"])
def test_heavy_tails_and_trends_need_no_flag(form, tmp_path):
    random, shape = np.random.default_rng(1), GRAPH.series.shape
    series = {
        "lognormal": random.lognormal(2, 2.5, shape),
        "rain": random.lognormal(0, 1.5, shape).round(1) * (random.random(shape) < 0.1),
        "growth": GRAPH.series * 1.15 ** np.arange(len(GRAPH.series))[:, None, None],
    }[form]
    graph = replace(GRAPH, series=series)
    expected = read_scalings(graph.prepare_dataset(tmp_path / "kept", "--outliers=keep"))
    assert read_scalings(graph.prepare_dataset(tmp_path)) == expected


@pytest.mark.parametrize("marker", [-9999, 0.1, 99999])
def test_missing_reading_is_rounded_as_a_float16_array_has_rounded_it(marker, tmp_path):
    with np.errstate(over="ignore"):
        graph = replace(GRAPH, series=np.nan_to_num(GRAPH.series, nan=marker).astype(np.float16))
    series, _ = read_series(graph.prepare_dataset(tmp_path, f"--missing-reading={marker}"))
    np.testing.assert_array_equal(series, GRAPH.series.astype(np.float16))


@pytest.mark.parametrize("marker", [-9999, 99999])
def test_missing_reading_is_found_in_float16_columns(marker, python_package_environment, tmp_path):
    pandas = pytest.importorskip("pandas")
    halograph = pytest.importorskip("halograph")
    expected = GRAPH.series[:, :, 0].astype(np.float16)
    with np.errstate(over="ignore"):
        readings = np.where(np.isnan(expected), np.float16(marker), expected)
    table = pandas.DataFrame(readings, GRAPH.timestamps, list(map(str, GRAPH.sensor_nodes)))
    edges = pandas.DataFrame(GRAPH.edge_index.T, columns=["source", "destination"])

    halograph.prepare_parquet(tmp_path / "dataset", edges=edges, series=table, missing_reading=marker)

    series, _ = read_series(tmp_path / "dataset")
    np.testing.assert_array_equal(series[:, :, 0], expected[:, np.argsort(GRAPH.sensor_nodes)])
