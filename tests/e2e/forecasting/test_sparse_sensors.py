"""Jobs whose sensors reach only some of the nodes, against PyTorch on the whole graph."""

from dataclasses import replace

import halograph
import numpy as np
import pytest
import torch
from e2e_support.series import Windows, compute_errors, make_sensor_graph
from torch_geometric.data import Data
from torch_geometric.nn import EdgeConv, GATConv, GCNConv, SAGEConv, TransformerConv

NODE_COUNT, WINDOW, HORIZON, WIDTH, STEP_COUNT = 1500, 3, 2, 6, 4
LAYERS = {
    "mean": lambda: SAGEConv(WIDTH, WIDTH),
    "maximum": lambda: SAGEConv(WIDTH, WIDTH, aggr="max"),
    "reversed mean": lambda: SAGEConv(WIDTH, WIDTH, flow="target_to_source"),
    "reversed maximum": lambda: SAGEConv(WIDTH, WIDTH, aggr="max", flow="target_to_source"),
    "normalized": lambda: GCNConv(WIDTH, WIDTH),
    "attention": lambda: GATConv(WIDTH, WIDTH // 2, heads=2),
    "transformer": lambda: TransformerConv(WIDTH, WIDTH),
    "edge network": lambda: EdgeConv(torch.nn.Sequential(torch.nn.Linear(2 * WIDTH, WIDTH), torch.nn.Tanh())),
}


class LayerStack(torch.nn.Module):
    """The logarithm is not finite for a row of zeros, and the mean over the nodes needs every row."""

    def __init__(self, layer_names, centered_index):
        super().__init__()
        self.projection = torch.nn.Linear(WINDOW + 2, WIDTH)
        self.static_layer = SAGEConv(2, WIDTH)
        self.layers = torch.nn.ModuleList(LAYERS[name]() for name in layer_names)
        self.head = torch.nn.Linear(WIDTH, HORIZON)
        self.centered_index = centered_index

    def forward(self, x, edge_index, series, node_embeddings=0):
        hidden = self.projection(torch.cat([x, series.flatten(1)], dim=1))
        hidden = hidden + self.static_layer(x, edge_index) + node_embeddings
        for index, layer in enumerate(self.layers):
            hidden = hidden + (layer(hidden, edge_index).square() + 0.5).log()
            if index == self.centered_index:
                hidden = hidden - hidden.mean(dim=0)
        return self.head(hidden)


def compute_squared_losses(scores, targets):
    is_observed = ~targets.isnan()
    errors = (scores - torch.where(is_observed, targets, 0)).square() * is_observed
    return errors.sum(dim=1) / is_observed.sum(dim=1).clamp(min=1)


def make_sparse_graph(seed, sensor_count):
    """Directed edges between near nodes, and a few between far ones."""
    random = np.random.default_rng(seed)
    sources = random.integers(NODE_COUNT, size=2 * NODE_COUNT)
    offsets = np.where(random.random(len(sources)) < 0.9, random.integers(-4, 5, len(sources)), sources**2)
    edges = np.unique([sources, (sources + offsets) % NODE_COUNT], axis=1)
    graph = make_sensor_graph(seed, NODE_COUNT, sensor_count, time_count=40, feature_count=2)
    return replace(graph, edge_index=edges)


def make_window_data(windows, time):
    targets = (windows.get_targets(time) - windows.mean) / windows.deviation
    return Data(
        torch.tensor(windows.graph.features),
        torch.tensor(windows.graph.edge_index),
        y=torch.tensor(targets).float().flatten(1),
        series=torch.tensor(windows.get_inputs(time)[0]).float(),
    )


@pytest.mark.parametrize("seed", range(len(LAYERS)))
def test_random_models_have_the_losses_and_metrics_of_pytorch(seed, shared_cluster, tmp_path):
    random = np.random.default_rng(seed)
    windows = Windows(make_sparse_graph(seed, [2, 30, 150, 700][seed % 4]), WINDOW, HORIZON)
    torch.manual_seed(seed)
    layer_names = random.permutation([list(LAYERS)[seed], *random.choice(list(LAYERS), 1 + seed % 2)])
    module = LayerStack(layer_names, centered_index=0 if seed % 4 == 3 else None)
    loss = compute_squared_losses if seed % 3 == 0 else None
    example, has_embeddings = make_window_data(windows, 9), seed in (1, 2, 3, 6)
    example.node_embeddings = torch.zeros(NODE_COUNT, WIDTH) if has_embeddings else None
    model = halograph.export_model(module, example, tmp_path / "model", loss)
    flags = ["--model", model, "--batch-size=2", "--learning-rate=0.01", "--steps", STEP_COUNT]
    flags += ["--evaluation-interval=2", "--exchange=exact", "--threads", 1 + seed % 2]
    flags += [] if loss else ["--loss=mse"]

    dataset = windows.graph.prepare_dataset(tmp_path)
    run = shared_cluster.finish_job(
        shared_cluster.submit_job(dataset, 1 + (seed + 2) % 3, *flags), tmp_path / "run"
    )

    embeddings = []
    if has_embeddings:
        job_id = shared_cluster.submit_job(dataset, 1, "--model", model, "--steps=0")
        start = shared_cluster.finish_job(job_id, tmp_path / "start")
        embeddings.append(torch.tensor(start.read_array("node_embeddings"), requires_grad=True))

    def compute_scores(times):
        batch = [make_window_data(windows, time) for time in times]
        scores = [module(data.x, data.edge_index, data.series, *embeddings) for data in batch]
        return torch.stack(scores), torch.stack([data.y for data in batch])

    optimizer, losses = torch.optim.Adam([*module.parameters(), *embeddings], 0.01), []
    for step in range(STEP_COUNT):
        scores, targets = compute_scores(windows.select_batch(0, step, 2))
        mean_loss = (scores[~targets.isnan()] - targets[~targets.isnan()]).square().mean()
        optimizer.zero_grad()
        mean_loss.backward()
        optimizer.step()
        losses.append(mean_loss.item())
    assert run.read_losses() == pytest.approx(losses, rel=1e-4)
    forecasts, targets = (
        values.detach().numpy() * windows.deviation + windows.mean
        for values in compute_scores(windows.list_times("test"))
    )
    assert run.read_summary()["test_mae"] == pytest.approx(
        compute_errors(forecasts, targets)["mae"], rel=1e-3
    )


@pytest.mark.parametrize("model", ["sage", "gat"])
def test_corrected_blocks_have_one_digest_whenever_they_evaluate(model, shared_cluster, tmp_path):
    dataset = make_sparse_graph(0, 100).prepare_dataset(tmp_path)
    flags = ["--model", model, "--window=3", "--horizon=2", "--batch-size=2", "--hidden=8", "--steps=6"]
    flags += ["--dropout=0.2", "--blocks=6", "--exchange=corrected"]

    first, second = (
        shared_cluster.finish_job(
            shared_cluster.submit_job(
                dataset, count, *flags, "--threads", count, "--evaluation-interval", count
            ),
            tmp_path / f"run-{count}",
        )
        for count in (1, 2)
    )

    assert first.read_digest() == second.read_digest()
    np.testing.assert_array_equal(first.read_array(), second.read_array())
