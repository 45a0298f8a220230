"""Captured models that read windows of a series, against the same modules in PyTorch."""

from dataclasses import replace

import halograph
import numpy as np
import pytest
import safetensors.torch
import torch
from e2e_support.series import Windows, compute_errors, make_sensor_graph
from torch_geometric.data import Data
from torch_geometric.nn import GCNConv

WINDOW, HORIZON, CHANNEL_COUNT, BATCH_SIZE = 5, 3, 2, 3
GRAPH = make_sensor_graph(channel_count=CHANNEL_COUNT, feature_count=2, missing_share=0.3)
WINDOWS = Windows(GRAPH, WINDOW, HORIZON, ("day", "week"))


class RecurrentGraphNetwork(torch.nn.Module):
    def __init__(self, scores_per_target):
        super().__init__()
        self.recurrence = torch.nn.GRU(2 * CHANNEL_COUNT + 4, 8, batch_first=True)
        self.layer = GCNConv(8 + 2, 8)
        self.head = torch.nn.Linear(8, HORIZON * CHANNEL_COUNT * scores_per_target)

    def forward(self, x, edge_index, series, series_mask, time_features):
        inputs = torch.cat([series, series_mask, time_features.expand(len(series), -1, -1)], dim=2)
        state = torch.cat([self.recurrence(inputs)[1][0], x], dim=1)
        return self.head(self.layer(state, edge_index).tanh())


def compute_absolute_losses(scores, targets):
    is_observed = ~targets.isnan()
    errors = (scores - torch.where(is_observed, targets, 0)).abs() * is_observed
    return errors.sum(dim=1) / is_observed.sum(dim=1).clamp(min=1)


def compute_pinball_losses(scores, targets):
    is_observed, levels = ~targets.isnan(), torch.tensor([0.1, 0.5, 0.9])
    errors = torch.where(is_observed, targets, 0)[:, :, None] - scores.view(len(scores), -1, 3)
    losses = torch.maximum(levels * errors, (levels - 1) * errors).mean(dim=2) * is_observed
    return losses.sum(dim=1) / is_observed.sum(dim=1).clamp(min=1)


def make_window_data(time):
    series, mask, time_features = (torch.tensor(array).float() for array in WINDOWS.get_inputs(time))
    targets = torch.tensor((WINDOWS.get_targets(time) - WINDOWS.mean) / WINDOWS.deviation).float().flatten(1)
    graph = (torch.tensor(GRAPH.features), torch.tensor(GRAPH.edge_index))
    return Data(*graph, y=targets, series=series, series_mask=mask, time_features=time_features)


def compute_scores(module, data):
    return module(data.x, data.edge_index, data.series, data.series_mask, data.time_features)


@pytest.mark.parametrize(("loss", "scores_per_target"), [(None, 1), (compute_pinball_losses, 3)])
def test_losses_and_metrics_equal_those_of_pytorch(loss, scores_per_target, shared_cluster, tmp_path):
    torch.manual_seed(0)
    module = RecurrentGraphNetwork(scores_per_target)
    model = halograph.export_model(module, make_window_data(20), tmp_path / "model", loss)
    flags = ("--model", model, "--time-features", "day,week", "--batch-size", BATCH_SIZE, "--steps", 8)

    job_id = shared_cluster.submit_job(GRAPH.prepare_dataset(tmp_path), 3, *flags, "--learning-rate", 0.01)
    run = shared_cluster.finish_job(job_id, tmp_path / "run")

    optimizer, losses = torch.optim.Adam(module.parameters(), 0.01), []
    for step in range(8):
        batch = [make_window_data(time) for time in WINDOWS.select_batch(0, step, BATCH_SIZE)]
        scores, targets = (
            torch.cat([compute_scores(module, data) for data in batch]),
            torch.cat([data.y for data in batch]),
        )
        counts = (~targets.isnan()).sum(dim=1)
        mean_loss = ((loss or compute_absolute_losses)(scores, targets) * counts).sum() / counts.sum()
        optimizer.zero_grad()
        mean_loss.backward()
        optimizer.step()
        losses.append(mean_loss.item())
    assert run.read_losses() == pytest.approx(losses, rel=1e-5)
    times = WINDOWS.list_times("test")
    scores = torch.stack([compute_scores(module, make_window_data(time)) for time in times]).detach().numpy()
    medians = scores.reshape(len(times), -1, HORIZON, CHANNEL_COUNT, scores_per_target)[
        ..., scores_per_target // 2
    ]
    errors = compute_errors(
        medians * WINDOWS.deviation + WINDOWS.mean, np.stack(list(map(WINDOWS.get_targets, times)))
    )
    assert run.read_summary()["test_mae"] == pytest.approx(errors["mae"], rel=1e-4)
    assert (run.read_summary()["config"]["window"], run.read_summary()["config"]["horizon"]) == (
        WINDOW,
        HORIZON,
    )


class NormalizedNetwork(torch.nn.Module):
    def __init__(self, make_norm):
        super().__init__()
        self.projection, self.norm = torch.nn.Linear(WINDOW, 16), make_norm(16)
        self.head = torch.nn.Linear(16, HORIZON)

    def forward(self, series):
        return self.head(self.norm(self.projection(series.flatten(1))).relu())


class NormalizedGraphNetwork(torch.nn.Module):
    """Takes one window, or several with a leading batch axis."""

    def __init__(self):
        super().__init__()
        self.time_norm = torch.nn.BatchNorm1d(4)
        self.projection = torch.nn.Linear(WINDOW * CHANNEL_COUNT + 4, 6, bias=False)
        self.layers = torch.nn.ModuleList(GCNConv(6, 6, bias=False) for _ in range(3))
        self.norms = torch.nn.ModuleList(
            [
                torch.nn.BatchNorm1d(6),
                torch.nn.InstanceNorm1d(6, affine=True),
                torch.nn.BatchNorm1d(6, momentum=0.5),
            ]
        )
        self.head = torch.nn.Linear(6, HORIZON * CHANNEL_COUNT)

    def forward(self, edge_index, series, time_features):
        is_batch = series.dim() == 4
        series, time_features = (tensor if is_batch else tensor[None] for tensor in (series, time_features))
        times = self.time_norm(time_features.mT)[:, None, :, -1].expand(-1, series.shape[1], -1)
        hidden = self.projection(torch.cat([series.flatten(2), times], dim=2))
        for layer, norm in zip(self.layers, self.norms, strict=True):
            hidden = hidden + norm(layer(hidden, edge_index).mT).mT.tanh()
        return self.head(hidden if is_batch else hidden[0])


@pytest.mark.parametrize(
    ("worker_count", "batch_size", "flags"),
    [(3, 3, ()), (1, 37, ()), (2, 5, ("--blocks=5", "--recompute-activations=on"))],
)
def test_batch_normalization_has_the_statistics_of_the_whole_batch(
    worker_count, batch_size, flags, shared_cluster, tmp_path
):
    torch.manual_seed(batch_size)
    module = NormalizedGraphNetwork()
    model = halograph.export_model(module, make_window_data(20), tmp_path / "model")
    flags += ("--model", model, "--time-features=day,week", "--batch-size", batch_size, "--steps=8")

    job_id = shared_cluster.submit_job(
        GRAPH.prepare_dataset(tmp_path), worker_count, *flags, "--learning-rate=0.01"
    )
    run = shared_cluster.finish_job(job_id, tmp_path / "run")

    optimizer, losses = torch.optim.Adam(module.parameters(), 0.01), []
    for step in range(8):
        batch = [make_window_data(time) for time in WINDOWS.select_batch(0, step, batch_size)]
        series, time_features, targets = (
            torch.stack([data[name] for data in batch]) for name in ("series", "time_features", "y")
        )
        is_observed = ~targets.isnan()
        loss = (
            (module(batch[0].edge_index, series, time_features)[is_observed] - targets[is_observed])
            .abs()
            .mean()
        )
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    assert run.read_losses() == pytest.approx(losses, rel=1e-5)
    state = safetensors.torch.load_file(tmp_path / "run/model.safetensors")
    for key, expected in module.named_buffers():
        torch.testing.assert_close(state[key], expected.float(), rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize("make_norm", [torch.nn.LayerNorm, torch.nn.BatchNorm1d])
def test_normalized_model_has_the_error_of_a_pytorch_batch(make_norm, shared_cluster, tmp_path):
    """All sensors follow one daily wave, so the mean of a window differs from that of a batch."""
    random = np.random.default_rng(0)
    wave = 10 * np.sin(np.arange(240) * 2 * np.pi / 24)[:, None, None]
    readings = 50 + wave + 3 * random.normal(size=(40, 1)) + random.normal(size=(240, 40, 1))
    graph = replace(make_sensor_graph(sensor_count=40, time_count=240), series=readings.astype(np.float32))
    windows = Windows(graph, WINDOW, HORIZON)

    def read_series(times):
        return torch.tensor(np.concatenate([windows.get_inputs(time)[0] for time in times])).float()

    def compute_error(times):
        forecasts = module(read_series(times)) * windows.deviation[0] + windows.mean[0]
        targets = np.concatenate([windows.get_targets(time) for time in times])
        return (forecasts - torch.tensor(targets).flatten(1)).abs().mean()

    torch.manual_seed(0)
    module = NormalizedNetwork(make_norm)
    example = Data(edge_index=torch.tensor(graph.edge_index), series=read_series([20]), num_nodes=40)
    model = halograph.export_model(module, example, tmp_path / "model")
    flags = ("--model", model, "--batch-size=16", "--steps=60", "--learning-rate=0.01")

    job_id = shared_cluster.submit_job(graph.prepare_dataset(tmp_path), 1, *flags)
    run = shared_cluster.finish_job(job_id, tmp_path / "run")

    optimizer = torch.optim.Adam(module.parameters(), 0.01)
    for step in range(60):
        optimizer.zero_grad()
        (compute_error(windows.select_batch(0, step, 16)) / windows.deviation[0]).backward()
        optimizer.step()
    module.eval()
    expected_error = compute_error(windows.list_times("test")).item()
    assert run.read_summary()["test_mae"] == pytest.approx(expected_error, rel=0.05)


def test_a_job_must_supply_the_window_of_its_model(shared_cluster, tmp_path):
    model = halograph.export_model(RecurrentGraphNetwork(1), make_window_data(20), tmp_path / "model")
    arguments = ("submit", GRAPH.prepare_dataset(tmp_path), "--workers", 1, "--model", model)

    for flags, message in {
        ("--time-features", "day"): "reads 20 values of time_features",
        ("--time-features", "day,week", "--window", 4): "reads 10 values of series",
        ("--time-features", "day,week", "--horizon", 4): "has 6 outputs",
    }.items():
        assert message in shared_cluster.run_command(*arguments, *flags, exit_status=1).stderr
