"""Outliers and markers of missing readings in a series."""

from dataclasses import replace

import numpy as np
import pytest
from e2e_support import run_halograph, train_graph
from e2e_support.importing import read_refusal
from e2e_support.series import make_sensor_graph, read_manifest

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the training period is checked")
def test_marker_after_the_training_period_does_not_decide_the_forecast(tmp_path):
    layout = replace_readings(-1, -9999).write_layout(tmp_path / "input")
    run = train_graph(layout, tmp_path / "run", 1, *JOB_FLAGS, "--steps=20")
    # The other readings of the channel lie between 330 and 670.
    assert np.abs(run.read_array()[..., 1] - 500).max() < 300
