"""What `prepare` stores of arrays and tables of readings, and what it refuses."""

import os
import subprocess
from dataclasses import replace

import numpy as np
import pytest
from e2e_support import BINARY, run_halograph
from e2e_support.series import make_sensor_graph, read_manifest, read_series

EDGES = "source,destination\nnorth,east\neast,south\nsouth,north\n"
READINGS = """time,sensor,speed
2024-03-01 08:00:00,north,50
2024-03-01 08:00:00,south,60
2024-03-01 08:05:00,north,51
2024-03-01 08:05:00,south,
2024-03-01 08:10:00,north,52.5
2024-03-01 08:10:00,south,62
2024-03-01 08:20:00,north,54
2024-03-01 08:20:00,south,64
"""
EXPECTED = np.array([[50, 60], [51, np.nan], [52.5, 62], [np.nan, np.nan], [54, 64]])[:, :, None]


@pytest.fixture
def prepare_table(tmp_path):
    def prepare(text, *flags, exit_status=0):
        (tmp_path / "edges.csv").write_text(EDGES)
        (tmp_path / "readings.csv").write_text(text)
        arguments = ("--series", "readings.csv", "--text-ids", "--output", "dataset", "--overwrite", *flags)
        return run_halograph("prepare", "edges.csv", *arguments, cwd=tmp_path, exit_status=exit_status)

    return prepare


def write_long_table(path, graph, generator):
    """The rows are shuffled, some are repeated, and most missing readings have none."""
    rows = [
        f"{time},{node}," + ",".join(map(repr, map(float, channels)))
        for time, step in zip(graph.timestamps, graph.series, strict=True)
        for node, channels in zip(graph.sensor_nodes, step, strict=True)
    ]
    rows = generator.permutation(rows + rows[::7])
    names = ",".join(f"channel{index}" for index in range(graph.series.shape[2]))
    path.write_text(f"time,node_id,{names}\n" + "\n".join(rows))
    return path


@pytest.mark.parametrize("seed", range(8))
def test_random_series_are_stored_exactly_in_any_order_and_format(seed, tmp_path):
    generator = np.random.default_rng(seed)
    # Above 32,768 nodes, a shard has several.
    graph = make_sensor_graph(
        seed,
        node_count=40000 if seed < 2 else 40,
        sensor_count=3000 if seed < 2 else generator.integers(1, 41),
        time_count=generator.integers(40, 70),
        channel_count=generator.integers(1, 4),
        feature_count=generator.integers(3),
    )
    time_count = len(graph.series)
    is_present = generator.random(time_count) < 0.8
    is_present[:4] = is_present[-1] = True
    ends = sorted({*(generator.choice(np.flatnonzero(is_present)[3:], 2) + 1), time_count})
    dataset = None
    for index, (begin, end) in enumerate(zip([0, *ends], ends, strict=False)):
        rows = begin + np.flatnonzero(is_present[begin:end])
        if index == 0:
            rows = np.arange(end)
            is_present[:end] = True
        part = graph.select_times(generator.permutation(rows) if seed % 4 == 3 else rows)
        if seed % 4 == 2:
            part = replace(part, series=np.asfortranarray(part.series, np.float64))
        readings = part.write_layout(tmp_path / f"input-{index}")
        if index > 0 and seed % 2 == 0:
            readings = write_long_table(tmp_path / f"{index}.csv", part, generator)
        arguments = [readings] if index == 0 else [dataset, "--append-series", readings]
        dataset = tmp_path / f"dataset-{index}"
        run_halograph("prepare", *arguments, "--output", dataset)

    series, nodes = read_series(dataset)
    np.testing.assert_array_equal(series, np.where(is_present[:, None, None], graph.series, np.nan))
    np.testing.assert_array_equal(nodes, graph.sensor_nodes)
    manifest = read_manifest(dataset)
    training = graph.series[: ends[0] * 7 // 10].astype(np.float64)
    scalings = np.array(manifest["standardization"]["targets"])
    np.testing.assert_allclose(
        scalings[:, 2:].T, [np.nanmean(training, (0, 1)), np.nanstd(training, (0, 1))], 1e-6
    )
    assert manifest["format_version"] == 4
    assert manifest["feature_count"] == (0 if graph.features is None else graph.features.shape[1])
    assert (manifest["series"]["validation_begin"], manifest["series"]["test_begin"]) == (
        ends[0] * 7 // 10,
        ends[0] * 8 // 10,
    )
    assert (dataset / "series_0.bin").samefile(tmp_path / "dataset-0/series_0.bin")


def test_a_table_may_have_a_row_or_a_column_for_each_sensor(prepare_table, tmp_path):
    result = prepare_table(READINGS)
    node_ids = (tmp_path / "dataset/node_ids.txt").read_text().split()
    series, nodes = read_series(tmp_path / "dataset")

    assert [node_ids[node] for node in nodes] == ["north", "south"]
    np.testing.assert_array_equal(series, EXPECTED)
    assert "1 time steps have no row" in result.stderr
    assert read_manifest(tmp_path / "dataset")["label_names"] == ["speed"]

    times = ["2024-03-01T09:20+01:00", "2024-03-01T08:00Z", "2024-03-01 08:05 UTC", "2024/3/1 3:10:00.0-0500"]
    rows = map(",".join, zip(times, ["64,54", "60,50", "0,51", "62,52.5"], strict=True))
    prepare_table(",south,north\n" + "\n".join(rows), "--missing-reading", 0)

    np.testing.assert_array_equal(read_series(tmp_path / "dataset")[0], EXPECTED)
    assert read_manifest(tmp_path / "dataset")["series"]["start_microseconds"] == 1709280000 * 10**6


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("2024-03-01 08:05:00,north,49", "line 10 has the reading 49 for the time 2024-03-01T08:05:00, but"),
        ("2024-03-01 08:21:00,north,49", "line 10 has the time 2024-03-01T08:21:00"),
        ("2042-03-01 08:25:00,north,49", "line 10 has the time 2042-03-01T08:25:00"),
        ("2024-03-01 08:25:00Z,north,49", "has another notation"),
        ("01/03/2024 08:25,north,49", "is not a time"),
        ("2024-02-30 08:25,north,49", "is not a time"),
        ("2024-03-01 08:25:00,west,49", "is no node ID of the graph"),
        ("2024-03-01 08:25:00,north,inf", "inf"),
    ],
)
def test_a_bad_row_is_named(row, message, prepare_table, tmp_path):
    result = prepare_table(READINGS + row, exit_status=1)

    assert message in result.stderr
    assert "line 10" in result.stderr
    assert not (tmp_path / "dataset").exists()


@pytest.mark.parametrize(
    ("days", "message"),
    [([*range(20240101, 20240132), 20240201], "the digits of dates"), (range(45352, 45362), "serial dates")],
)
def test_dates_as_numbers_are_not_read_as_seconds(days, message, prepare_table):
    text = "time,north\n" + "\n".join(f"{day},1" for day in days)

    assert message in prepare_table(text, exit_status=1).stderr


@pytest.mark.parametrize(
    ("time", "message"),
    [
        ("2024-02-27T07:00:00", "timestamps.npy: row 9 repeats the time 2024-02-27T07:00:00 of row 2"),
        ("2024-02-27T14:00:01", "timestamps.npy: row 9 has the time 2024-02-27T14:00:01"),
        ("NaT", "timestamps.npy: row 9 is"),
    ],
)
def test_a_bad_timestamp_is_named(time, message, tmp_path):
    graph = make_sensor_graph()
    graph.timestamps[9] = np.datetime64(time)

    result = run_halograph(
        "prepare", graph.write_layout(tmp_path / "input"), "--output", tmp_path / "dataset", exit_status=1
    )

    assert message in result.stderr


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("time,sensor,speed\n2024-03-01 08:20:00,north,1", "must be later than those of the dataset"),
        ("time,sensor,speed\n2024-03-01 08:26:00,north,1", "a multiple of the series' interval of 300 s"),
        ("time,sensor,speed\n2024-03-01 08:25:00,east,1", 'node "east", which has no sensor'),
        ("time,sensor,speed\n2024-03-01 08:25:00Z,north,1", "a UTC offset, unlike those of the dataset"),
        ("time,sensor,flow\n2024-03-01 08:25:00,north,1", "speed"),
    ],
)
def test_readings_that_do_not_continue_the_series_are_refused(rows, message, prepare_table, tmp_path):
    prepare_table(READINGS)
    (tmp_path / "later.csv").write_text(rows)

    result = run_halograph(
        "prepare",
        "dataset",
        "--append-series",
        "later.csv",
        "--output",
        "longer",
        cwd=tmp_path,
        exit_status=1,
    )

    assert message in result.stderr


def test_arrays_need_the_ids_of_a_graph_from_tables(prepare_table, tmp_path):
    prepare_table(READINGS)
    arrays = tmp_path / "arrays"
    arrays.mkdir()
    np.save(arrays / "series.npy", np.arange(12).reshape(4, 3))
    np.save(arrays / "timestamps.npy", np.arange(4) * 60)
    arguments = ("prepare", tmp_path / "dataset", "--series", arrays, "--output", tmp_path / "other")

    assert "needs series_node_ids.txt" in run_halograph(*arguments, exit_status=1).stderr

    (arrays / "series_node_ids.txt").write_text("south\nnorth\neast\n")
    run_halograph(*arguments)
    node_ids = (tmp_path / "other/node_ids.txt").read_text().split()
    assert [node_ids[node] for node in read_series(tmp_path / "other")[1]] == ["south", "north", "east"]


def test_a_labeled_dataset_gets_a_series_and_then_other_periods(small_dataset, small_graph, tmp_path):
    graph = make_sensor_graph()
    readings = graph.write_layout(tmp_path / "input")
    run_halograph("prepare", small_dataset, "--series", readings, "--output", tmp_path / "first")

    times = f"{graph.timestamps[30]},{graph.timestamps[100]}"
    run_halograph("prepare", tmp_path / "first", "--time-split", times, "--output", tmp_path / "second")

    manifest = read_manifest(tmp_path / "second")
    assert (manifest["series"]["validation_begin"], manifest["series"]["test_begin"]) == (30, 100)
    assert manifest["standardization"]["targets"][0][2] == pytest.approx(np.nanmean(graph.series[:30]), 1e-6)
    assert manifest["feature_count"] == small_graph.features.shape[1]
    np.testing.assert_array_equal(read_series(tmp_path / "second")[0], graph.series)
    run_halograph("plan", tmp_path / "second", "--workers", 2)


def test_the_memory_of_prepare_does_not_grow_with_the_series(tmp_path):
    def measure_peak_bytes(step_count):
        directory = tmp_path / str(step_count)
        run_halograph(
            "generate", "road-sensor", "--nodes", 2000, "--time-steps", step_count, "--output", directory
        )
        # A direct child would start with the size of this process.
        command = [
            "/usr/bin/time",
            "-f",
            "%M",
            BINARY,
            "prepare",
            directory,
            "--output",
            f"{directory}-dataset",
        ]
        return 1024 * int(subprocess.run(command, capture_output=True, check=True).stderr.split()[-1])

    if not os.path.exists("/usr/bin/time"):
        pytest.skip("needs GNU time")
    assert measure_peak_bytes(30000) < 1.1 * measure_peak_bytes(300)


def test_generated_readings_leave_the_graph_unchanged_and_extend_each_other(tmp_path):
    for name, flags in {"plain": (), "short": ("--time-steps", 10), "long": ("--time-steps", 300)}.items():
        run_halograph("generate", "road-sensor", "--nodes", 1000, "--output", tmp_path / name, *flags)
    series = np.load(tmp_path / "long/series.npy")

    for name in ("edge_index.npy", "features.npy"):
        assert (tmp_path / "long" / name).read_bytes() == (tmp_path / "plain" / name).read_bytes()
    np.testing.assert_array_equal(series[:10], np.load(tmp_path / "short/series.npy"))
    np.testing.assert_array_equal(np.diff(np.load(tmp_path / "long/timestamps.npy")), np.full(299, 300))
    sensors = np.flatnonzero(np.load(tmp_path / "long/features.npy")[:, 0])
    np.testing.assert_array_equal(np.sort(np.load(tmp_path / "long/series_node_index.npy")), sensors)
    assert 0.01 < np.isnan(series).mean() < 0.03
