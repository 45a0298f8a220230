"""Forecasting jobs against PyTorch, and the promises that they keep."""

import json
from dataclasses import replace

import numpy as np
import pytest
import torch
from e2e_support import run_halograph, train_graph
from e2e_support.series import Windows, compute_errors, make_sensor_graph
from safetensors.torch import save_file
from torch_geometric.nn.models import GAT, GCN, GraphSAGE

LOSS_FUNCTIONS = {
    "mae": torch.nn.functional.l1_loss,
    "mse": torch.nn.functional.mse_loss,
    "huber": torch.nn.functional.huber_loss,
}
SHORT_JOB = ("--window", 4, "--horizon", 3, "--batch-size", 2, "--hidden", 8, "--steps", 6)


@pytest.fixture
def run_forecast(shared_cluster, tmp_path_factory):
    def run(dataset, *flags, worker_count=3):
        job_id = shared_cluster.submit_job(dataset, worker_count, *flags)
        return shared_cluster.finish_job(job_id, tmp_path_factory.mktemp("forecast") / "run")

    return run


def compute_scores(model, windows, time):
    graph = windows.graph
    series, mask, time_features = windows.get_inputs(time)
    columns = [] if graph.features is None else [graph.features]
    columns += [series.reshape(graph.node_count, -1), mask.reshape(graph.node_count, -1)]
    columns.append(np.tile(time_features[-1], (graph.node_count, 1)))
    scores = model(torch.tensor(np.hstack(columns)), torch.tensor(graph.edge_index))
    return scores.reshape(graph.node_count, windows.horizon, -1)


def compute_loss(model, windows, times, loss):
    scores = torch.stack([compute_scores(model, windows, time) for time in times])
    targets = np.stack([windows.get_targets(time) for time in times])
    targets = torch.tensor((targets - windows.mean) / windows.deviation)
    return LOSS_FUNCTIONS[loss](scores[~targets.isnan()], targets[~targets.isnan()])


def compute_forecasts(model, windows, times):
    scores = torch.stack([compute_scores(model, windows, time) for time in times])
    return scores.detach().numpy() * windows.deviation + windows.mean


def compute_expected_metrics(model, windows):
    metrics = {}
    for split in ("validation", "test"):
        times = windows.list_times(split)
        targets = np.stack([windows.get_targets(time) for time in times])
        selections = {"": np.s_[...]}
        if split == "test":
            selections |= {f"_at_{step + 1}": np.s_[:, :, step] for step in range(windows.horizon)}
        if split == "test" and targets.shape[3] > 1:
            selections |= {f"_of_channel_{index}": np.s_[..., index] for index in range(targets.shape[3])}
        last_values = np.stack([windows.repeat_last_values(time) for time in times])
        for prefix, forecasts in (
            ("", compute_forecasts(model, windows, times)),
            ("last_value_", last_values),
        ):
            for suffix, selection in selections.items():
                for name, value in compute_errors(forecasts[selection], targets[selection]).items():
                    metrics[f"{prefix}{split}_{name}{suffix}"] = value
    return metrics


@pytest.mark.parametrize("seed", range(6))
def test_random_jobs_have_the_losses_metrics_and_forecasts_of_pytorch(seed, run_forecast, tmp_path):
    generator = np.random.default_rng(seed)
    window, horizon, batch_size, channel_count, layer_count = map(
        int, generator.integers(1, [12, 6, 5, 4, 4])
    )
    cycles = tuple(generator.permutation(["hour", "day", "week", "year"])[: generator.integers(4)])
    graph = make_sensor_graph(
        seed,
        sensor_count=generator.integers(1, 41),
        time_count=generator.integers(70, 130),
        channel_count=channel_count,
        feature_count=generator.integers(3),
        missing_share=generator.choice([0, 0.1, 0.6]),
    )
    windows = Windows(graph, window, horizon, cycles)
    name, model_class = [("sage", GraphSAGE), ("gcn", GCN), ("gat", GAT)][seed % 3]
    loss = str(generator.choice(list(LOSS_FUNCTIONS)))
    input_count = 2 * window * channel_count + 2 * len(cycles)
    input_count += 0 if graph.features is None else graph.features.shape[1]
    torch.manual_seed(seed)
    model = model_class(input_count, 8, layer_count, horizon * channel_count)
    save_file(model.state_dict(), tmp_path / "initial.safetensors")

    run = run_forecast(
        graph.prepare_dataset(tmp_path),
        *("--model", name, "--initial-weights", tmp_path / "initial.safetensors", "--residual", "off"),
        *("--standardize", "on", "--allow-foreign-weights"),
        *("--window", window, "--horizon", horizon, "--batch-size", batch_size),
        *("--time-features", ",".join(cycles), "--loss", loss, "--steps", 6, "--seed", seed),
        *("--learning-rate", 0.01, "--recompute-activations", "on" if seed > 3 else "off"),
        worker_count=1 + (seed + 1) % 4,
    )

    optimizer = torch.optim.Adam(model.double().parameters(), 0.01)
    losses = []
    for step in range(6):
        optimizer.zero_grad()
        losses.append(compute_loss(model, windows, windows.select_batch(seed, step, batch_size), loss))
        losses[-1].backward()
        optimizer.step()
    np.testing.assert_allclose(run.read_losses(), [loss.item() for loss in losses], rtol=1e-5)
    summary = run.read_summary()
    expected = compute_expected_metrics(model, windows)
    expected["test_loss"] = compute_loss(model, windows, windows.list_times("test"), loss).item()
    assert {key: summary[key] for key in expected} == pytest.approx(expected, rel=1e-4)
    forecasts = compute_forecasts(model, windows, [len(graph.series)])
    np.testing.assert_allclose(run.read_array(), forecasts.swapaxes(0, 1)[graph.sensor_nodes], rtol=1e-4)


def test_later_readings_reach_no_update(run_forecast, tmp_path):
    graph = make_sensor_graph(time_count=40)

    def train_with_change(first_step):
        series = graph.series.copy()
        series[first_step:] = 1000 - 3 * np.nan_to_num(series[first_step:])
        dataset = replace(graph, series=series).prepare_dataset(tmp_path / str(first_step), "--outliers=keep")
        # These batches have all 22 training windows.
        return run_forecast(dataset, *SHORT_JOB[:4], "--batch-size", 32, "--steps", 6)

    unchanged, later_test, later_validation, last_training = map(train_with_change, (40, 32, 28, 27))

    assert later_validation.read_digest() == later_test.read_digest() == unchanged.read_digest()
    assert last_training.read_digest() != unchanged.read_digest()
    validation_errors = [
        run.read_summary()["validation_mae"] for run in (unchanged, later_test, later_validation)
    ]
    assert validation_errors[0] == validation_errors[1] != validation_errors[2]
    assert later_test.read_summary()["test_mae"] != unchanged.read_summary()["test_mae"]


def test_isolated_nodes_without_sensors_change_no_loss(run_forecast, tmp_path):
    graph = make_sensor_graph()
    larger = replace(graph, edge_index=np.hstack([graph.edge_index, [[99], [99]]]))

    losses = [
        run_forecast(variant.prepare_dataset(tmp_path / name), *SHORT_JOB).read_losses()
        for name, variant in (("plain", graph), ("larger", larger))
    ]

    np.testing.assert_allclose(losses[0], losses[1], rtol=1e-5)


def test_the_error_on_noise_is_no_lower_than_the_noise(run_forecast, tmp_path):
    graph = make_sensor_graph(time_count=600)
    noise = np.random.default_rng(1).normal(50, 10, graph.series.shape).astype(np.float32)

    run = run_forecast(
        replace(graph, series=noise).prepare_dataset(tmp_path),
        *SHORT_JOB[:-1],
        200,
        "--loss",
        "mse",
        worker_count=1,
    )

    assert 0.99 * noise[480:].std() < run.read_summary()["test_rmse"] < 1.05 * noise[480:].std()


def test_corrected_rows_belong_to_the_window_of_their_pass(run_forecast, tmp_path):
    dataset = make_sensor_graph(node_count=400, sensor_count=400).prepare_dataset(tmp_path)

    exact, corrected = (
        run_forecast(dataset, *SHORT_JOB, "--exchange", name) for name in ("exact", "corrected")
    )

    assert corrected.read_digest() != exact.read_digest()
    assert corrected.read_summary()["max_staleness"] == 0
    np.testing.assert_allclose(corrected.read_losses(), exact.read_losses(), rtol=0.005)


def test_a_block_map_has_one_digest_on_any_workers_and_threads(run_forecast, tmp_path):
    dataset = make_sensor_graph(node_count=400, sensor_count=5).prepare_dataset(tmp_path)
    flags = (*SHORT_JOB, "--blocks", 8, "--dropout", 0.2, "--evaluation-windows", 2)

    first = run_forecast(dataset, *flags, "--threads", 2, worker_count=1)
    second = run_forecast(dataset, *flags, "--threads", 1, worker_count=3)

    assert first.read_digest() == second.read_digest()
    np.testing.assert_array_equal(first.read_array(), second.read_array())


def test_a_resumed_job_has_the_digest_of_an_uninterrupted_one(shared_cluster, run_forecast, tmp_path):
    dataset = make_sensor_graph().prepare_dataset(tmp_path)
    job_id = shared_cluster.submit_job(dataset, 3, *SHORT_JOB[:-1], 3)
    shared_cluster.finish_job(job_id, tmp_path / "first", "--checkpoint")

    resumed = run_forecast(dataset, *SHORT_JOB, "--resume-from", tmp_path / "first")

    assert resumed.read_digest() == run_forecast(dataset, *SHORT_JOB).read_digest()


def test_a_long_horizon_keeps_its_metrics_out_of_the_history(run_forecast, shared_cluster, tmp_path):
    dataset = make_sensor_graph(time_count=2000, sensor_count=3).prepare_dataset(tmp_path)

    run = run_forecast(dataset, "--horizon", 192, "--steps", 2, "--evaluation-windows", 2, worker_count=1)

    assert "last_value_test_rmse_at_191" in run.read_summary()
    assert not [key for record in run.read_history() for key in record if "_at_" in key]
    metrics = shared_cluster.get_progress(run.read_summary()["job_id"])["metrics"]
    assert {key for key in metrics if key.startswith("test_mae_at_")} == {
        f"test_mae_at_{step}" for step in range(8, 193, 8)
    }


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        (
            ("--window", 80),
            "the training period has the time steps 0 to 83, too few for window=80 and horizon=12",
        ),
        (("--horizon", 13), "the validation period has the time steps 84 to 95"),
        (("--time-features", "day,month"), "expected some of hour, day, week and year"),
        (("--guard", "off"), "each pass of a forecasting job has another window"),
        (("--optimizer", "whitened"), "does not support forecasting"),
        (("--embeddings",), "output_embeddings do not apply"),
        (("--forecast-times", "test"), "halograph predict --times"),
    ],
)
def test_settings_that_a_series_cannot_have_are_refused(flags, message, shared_cluster, tmp_path):
    dataset = make_sensor_graph().prepare_dataset(tmp_path)

    assert (
        message in shared_cluster.run_command("submit", dataset, "--workers", 1, *flags, exit_status=1).stderr
    )


def test_a_training_period_without_readings_is_refused(shared_cluster, run_forecast, tmp_path):
    graph = make_sensor_graph()
    graph.series[:84] = np.nan
    dataset = graph.prepare_dataset(tmp_path)

    result = shared_cluster.run_command("submit", dataset, "--workers", 1, *SHORT_JOB, exit_status=1)

    assert "all readings of the training period are missing" in result.stderr
    run_halograph("prepare", dataset, "--time-split", "0.9,0.05,0.05", "--output", tmp_path / "longer")
    assert max(run_forecast(tmp_path / "longer", *SHORT_JOB, "--standardize", "off").read_losses()) > 0


@pytest.mark.parametrize("flag", ["--window", "--horizon", "--evaluation-windows"])
def test_a_dataset_without_a_series_refuses_the_settings_of_forecasting(flag, small_dataset):
    result = run_halograph("plan", small_dataset, "--workers", 1, flag, 4, exit_status=1)

    assert "applies only to forecasting" in result.stderr


def test_the_plan_counts_every_window_of_a_batch(tmp_path):
    dataset = make_sensor_graph().prepare_dataset(tmp_path)

    single, batched = (
        json.loads(run_halograph("plan", dataset, "--workers", 2, "--batch-size", size, "--json").stdout)
        for size in (1, 8)
    )

    assert batched["boundary_bytes_per_step"] == pytest.approx(
        8 * single["boundary_bytes_per_step"], rel=0.01
    )
    assert batched["is_step_time_calibrated"]


@pytest.mark.parametrize("exchange", ["exact", "corrected"])
def test_only_the_concurrent_windows_of_a_batch_need_memory(exchange, tmp_path):
    dataset = make_sensor_graph(node_count=60000).prepare_dataset(tmp_path)
    flags = (
        "plan",
        dataset,
        "--workers",
        2,
        "--hidden",
        256,
        "--exchange",
        exchange,
        "--skip-timing",
        "--json",
    )

    single, batched = (json.loads(run_halograph(*flags, "--batch-size", size).stdout) for size in (1, 64))

    assert batched["memory_bytes"] == pytest.approx(single["memory_bytes"], rel=1e-6)


def test_windows_that_share_their_rounds_stay_within_the_reservation(tmp_path):
    dataset = make_sensor_graph(node_count=4000, sensor_count=3000).prepare_dataset(tmp_path)
    flags = ("--hidden", 32, "--steps", 2, "--evaluation-windows", 1, "--exchange", "corrected")

    summary = train_graph(dataset, tmp_path / "run", 2, *flags).read_summary()

    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]


def test_the_memory_of_a_worker_does_not_grow_with_the_series(tmp_path):
    def measure_peak_bytes(time_count):
        graph = make_sensor_graph(time_count=time_count)
        dataset = graph.prepare_dataset(tmp_path / str(time_count))
        run = train_graph(
            dataset,
            dataset.parent / "run",
            2,
            "--window=4",
            "--horizon=2",
            "--batch-size=32",
            "--hidden=4",
            "--steps=2",
        )
        return run.read_summary()["peak_worker_memory_bytes"]

    assert measure_peak_bytes(200000) < 1.1 * measure_peak_bytes(2000)
