"""Forecasts by the user's IDs and times, from the command line and from Python."""

import csv
import json
from dataclasses import replace

import halograph
import numpy as np
import pandas as pd
import pytest
import torch
from e2e_support import run_halograph, train_graph
from e2e_support.series import Windows, compute_errors, make_sensor_graph, read_series

GRAPH = make_sensor_graph(channel_count=2, feature_count=2)
NODE_IDS = [f"road {node}" for node in range(GRAPH.node_count)]
FLAGS = ("--window", 4, "--horizon", 3, "--hidden", 8, "--steps", 20, "--time-features", "day")


def write_named_layout(graph, directory):
    graph.write_layout(directory)
    (directory / "node_ids.txt").write_text("\n".join(NODE_IDS))
    (directory / "channel_names.txt").write_text("speed\nflow\n")
    return directory


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("trained")
    run_halograph(
        "prepare", write_named_layout(GRAPH, directory / "input"), "--output", directory / "dataset"
    )
    return train_graph(directory / "dataset", directory / "run", 2, *FLAGS)


def test_predict_writes_the_requested_times_with_their_metrics(run, tmp_path):
    run_halograph(
        "predict", run.path, run.path.parent / "dataset", "--times", "test,last", "--output", tmp_path
    )

    windows = Windows(GRAPH, 4, 3)
    times = windows.list_times("test")
    forecasts = np.load(tmp_path / "predictions.npy")
    summary = json.loads((tmp_path / "summary.json").read_text())
    targets = np.stack([windows.get_targets(time) for time in times], axis=1)[GRAPH.sensor_nodes]
    assert compute_errors(forecasts[:, :-1], targets)["mae"] == pytest.approx(summary["test_mae"], rel=1e-5)
    assert summary["test_mae"] == pytest.approx(run.read_summary()["test_mae"], rel=1e-5)
    np.testing.assert_allclose(forecasts[:, -1:], run.read_array(), rtol=1e-5)
    hour = np.timedelta64(1, "h")
    starts = GRAPH.timestamps[0] + np.array([*times, 120]) * hour
    np.testing.assert_array_equal(np.load(tmp_path / "forecast_times.npy"), starts)
    with (tmp_path / "predictions.csv").open() as file:
        header, *rows = csv.reader(file)
    assert header == ["node_id", "time", "horizon", "speed", "flow"]
    assert [row[:3] for row in rows] == [
        [NODE_IDS[node], str(start + step * hour), str(step + 1)]
        for node in GRAPH.sensor_nodes
        for start in starts
        for step in range(3)
    ]
    np.testing.assert_array_equal(np.array([row[3:] for row in rows], np.float32), forecasts.reshape(-1, 2))


def test_new_readings_get_the_standardization_of_training(run, tmp_path):
    last_window = write_named_layout(GRAPH.select_times(slice(-4, None)), tmp_path / "input")

    run_halograph("predict", run.path, last_window, "--output", tmp_path / "forecast")

    np.testing.assert_allclose(np.load(tmp_path / "forecast/predictions.npy"), run.read_array(), rtol=1e-5)


@pytest.mark.parametrize(
    ("graph", "times", "message"),
    [
        (
            GRAPH.select_times(slice(None, None, 2)),
            "last",
            "time steps are 3600 s apart, but those of the series 7200 s",
        ),
        (GRAPH.select_times(slice(3)), "last", "expected at least window=4"),
        (GRAPH, "2024-02-27T08:00", "only times from 2024-02-27T09:00:00 to 2024-03-03T05:00:00"),
        (GRAPH, "2024-02-28T08:30", "expected the time of a step"),
        (replace(GRAPH, series=GRAPH.series[:, :, :1]), "last", "the model has 2 channels"),
    ],
)
def test_predict_refuses_other_series_and_times(graph, times, message, run, tmp_path):
    arguments = (graph.prepare_dataset(tmp_path), "--times", times, "--output", tmp_path / "forecast")

    assert message in run_halograph("predict", run.path, *arguments, exit_status=1).stderr


def test_predict_treats_the_missing_reading_of_training_as_missing(tmp_path):
    graph = replace(GRAPH, series=np.nan_to_num(GRAPH.series))
    run = train_graph(graph.prepare_dataset(tmp_path, "--missing-reading", 0), tmp_path / "run", 1, *FLAGS)
    arguments = (
        run.path,
        graph.prepare_dataset(tmp_path / "unmarked"),
        "--output",
        tmp_path / "unmarked/out",
    )

    assert "had --missing-reading 0" in run_halograph("predict", *arguments, exit_status=1).stderr

    run_halograph("predict", *arguments, "--allow-mismatch")
    run_halograph("predict", run.path, tmp_path / "input", "--output", tmp_path / "forecast")
    np.testing.assert_allclose(np.load(tmp_path / "forecast/predictions.npy"), run.read_array(), rtol=1e-5)


def test_initial_weights_keep_their_windows_unless_the_output_layer_is_new(run, tmp_path):
    dataset, flags = (
        run.path.parent / "dataset",
        ("--initial-weights", run.path / "model.safetensors", "--steps", 0),
    )

    same = train_graph(dataset, tmp_path / "same", 2, *flags)
    longer = train_graph(dataset, tmp_path / "longer", 1, *flags, "--new-output-layer", "--horizon", 5)

    np.testing.assert_allclose(same.read_array(), run.read_array(), rtol=1e-5)
    assert longer.read_array().shape == (25, 1, 5, 2)
    assert longer.read_summary()["config"]["window"] == 4


def test_the_loaded_model_computes_the_forecast_in_the_users_units(run):
    series, mask, time_features = Windows(GRAPH, 4, 3, ("day",)).get_inputs(120)
    columns = [
        GRAPH.features,
        series.reshape(40, -1),
        mask.reshape(40, -1),
        np.tile(time_features[-1], (40, 1)),
    ]

    with torch.no_grad():
        model = halograph.Results(run.path).load_model()
        outputs = model(torch.tensor(np.hstack(columns)).float(), torch.tensor(GRAPH.edge_index))

    np.testing.assert_allclose(outputs.reshape(40, 1, 3, 2)[GRAPH.sensor_nodes], run.read_array(), rtol=1e-4)


@pytest.mark.usefixtures("python_package_environment")
def test_python_prepares_appends_and_forecasts(run):
    earlier, later = GRAPH.select_times(slice(100)), GRAPH.select_times(slice(100, None))
    dataset = halograph.prepare_arrays(
        "earlier",
        edge_index=GRAPH.edge_index,
        features=GRAPH.features,
        series=earlier.series,
        timestamps=pd.DatetimeIndex(earlier.timestamps),
        series_node_index=GRAPH.sensor_nodes,
        node_ids=NODE_IDS,
        channel_names=["speed", "flow"],
    )
    sensor_ids = [NODE_IDS[node] for node in GRAPH.sensor_nodes]
    index = pd.MultiIndex.from_product([later.timestamps, sensor_ids], names=["measured_at", "sensor"])
    pd.DataFrame(later.series.reshape(-1, 2)[:, ::-1], index, ["flow", "speed"]).to_parquet("later.parquet")

    from_table = halograph.append_series(dataset, "from-table", "later.parquet")
    from_arrays = halograph.append_series(
        dataset, "from-arrays", later.series, timestamps=later.timestamps, series_node_ids=sensor_ids
    )
    results = halograph.predict_series(run.path, from_table, "forecast", times=GRAPH.timestamps[[110, 100]])

    for appended in (from_table, from_arrays):
        np.testing.assert_array_equal(read_series(appended.directory)[0], GRAPH.series)
    assert from_table.series["time_count"] == 120
    assert results.read_sensor_ids() == list(results.read_predictions_by_id()) == sensor_ids
    np.testing.assert_array_equal(results.read_forecast_times(), GRAPH.timestamps[[100, 110]])
    assert np.mean(results.read_horizon_metrics()["test_mae"]) == pytest.approx(
        results.read_summary()["test_mae"], 0.1
    )
    results.write_parquet("forecast.parquet")
    pd.testing.assert_frame_equal(
        pd.read_parquet("forecast.parquet"),
        pd.read_csv("forecast/predictions.csv", parse_dates=["time"]),
        check_dtype=False,
    )


@pytest.mark.usefixtures("python_package_environment")
def test_a_data_frame_may_have_a_column_for_each_sensor():
    edges = pd.DataFrame({"source": [7, 8], "destination": [8, 9]})
    times = pd.date_range("2024-10-27", periods=6, freq="h", tz="Europe/Paris")
    readings = pd.DataFrame({9: np.arange(6.0), 7: [1, 2, None, 4, 5, 6]}, times)

    dataset = halograph.prepare_parquet("dataset", edges=edges, series=readings)

    np.testing.assert_array_equal(read_series(dataset.directory)[0][:, :, 0], readings[[7, 9]])
    assert dataset.series["start_microseconds"] == times[0].timestamp() * 10**6
    assert dataset.feature_count == 0
    with pytest.raises(halograph.InputError, match="series, row 6 has the reading 9"):
        halograph.prepare_parquet(
            "repeated", edges=edges, series=pd.concat([readings, readings[:1] + 9])[[9]]
        )


@pytest.mark.usefixtures("python_package_environment")
@pytest.mark.parametrize("is_parquet", [False, True])
@pytest.mark.parametrize(
    ("times", "message"),
    [
        (pd.period_range("2024-03-01", periods=6, freq="5min"), "periods; convert them with to_timestamp"),
        (pd.timedelta_range(0, periods=6, freq="100ms"), "durations; convert them with total_seconds"),
    ],
    ids=["periods", "durations"],
)
def test_periods_and_durations_are_not_read_as_unix_seconds(times, message, is_parquet):
    edges = pd.DataFrame({"source": [7, 8], "destination": [8, 9]})
    readings = pd.DataFrame({"time": times, "7": np.arange(6.0)})
    readings.to_parquet("readings.parquet")

    with pytest.raises(halograph.InputError, match=f"column 'time' of .* has {message}"):
        halograph.prepare_parquet(
            "dataset", edges=edges, series="readings.parquet" if is_parquet else readings
        )


@pytest.mark.usefixtures("python_package_environment")
def test_the_columns_of_an_appended_data_frame_are_not_matched_by_position():
    readings = pd.DataFrame(np.arange(24.0).reshape(12, 2), pd.date_range("2024-03-01", periods=12))
    earlier, later = readings[:6], readings[6:][[1, 0]]
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=np.array([[0], [1]]), series=earlier.to_numpy(), timestamps=earlier.index
    )

    with pytest.raises(halograph.InputError, match="matched by position"):
        halograph.append_series(dataset, "refused", later, timestamps=later.index)

    for name, options in (("table", {}), ("ids", {"timestamps": later.index, "series_node_ids": ["1", "0"]})):
        appended = halograph.append_series(dataset, name, later, **options)
        np.testing.assert_array_equal(read_series(appended.directory)[0][:, :, 0], readings)
