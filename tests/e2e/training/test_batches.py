"""--batch-size for nodes and pairs. tests/training/random_job_test.cc checks the gradients."""

import dataclasses
import json

import halograph
import numpy as np
import pytest
from e2e_support import Graph, make_community_graph, prepare_graph, run_halograph

# Its updates underflow, so the weights stay frozen.
FROZEN_FLAGS = ["--learning-rate", 1e-60]


def make_grid_graph(side_length):
    """Each node reads its four neighbors on a torus, and its class is its band of rows."""
    generator = np.random.default_rng(0)
    nodes = np.arange(side_length**2).reshape(side_length, side_length)
    sources = np.concatenate([np.roll(nodes, shift, axis).ravel() for shift in (1, -1) for axis in (0, 1)])
    labels = nodes.ravel() * 8 // nodes.size
    features = np.eye(8)[labels] + generator.normal(scale=1.2, size=(nodes.size, 8))
    splits = np.array_split(generator.permutation(nodes.size), 3)
    return Graph(np.stack([sources, np.tile(nodes.ravel(), 4)]), features.astype(np.float32), labels, *splits)


@pytest.fixture(scope="module")
def grid_dataset(tmp_path_factory):
    return prepare_graph(make_grid_graph(120), tmp_path_factory.mktemp("grid"))


def test_batches_reach_the_accuracy_of_full_steps_where_labels_depend_on_location(run_job, grid_dataset):
    flags = ["--hidden", 16, "--optimizer", "whitened", "--steps", 60]
    full, batched = (
        run_job(grid_dataset, *flags, *batch_flags, worker_count=2).read_summary()
        for batch_flags in ([], ["--batch-size", 300])
    )
    assert batched["config"]["batch_size"] == 300
    assert batched["validation_accuracy"] > max(full["validation_accuracy"] - 0.01, 0.9)
    assert batched["peak_worker_memory_bytes"] <= batched["estimated_worker_memory_bytes"]


def test_plan_counts_the_receptive_field(grid_dataset):
    def plan_batches(*flags):
        output = run_halograph("plan", grid_dataset, "--workers", 2, "--json", "--skip-timing", *flags).stdout
        return json.loads(output).get("batches")

    batches = plan_batches("--batch-size", 1, "--layers", 4)
    assert (batches["steps_per_epoch"], batches["nodes_by_hop"]) == (4800, [1, 5, 13, 25])
    assert batches["full_steps_per_batch"] < 0.01 < plan_batches("--batch-size", 500)["full_steps_per_batch"]
    assert plan_batches("--batch-size", 4800) is None


def test_default_steps_and_evaluations_follow_the_batch_size(shared_cluster, grid_dataset, tmp_path):
    job_id = shared_cluster.submit_job(
        grid_dataset, 2, "--hidden", 8, "--layers", 2, "--batch-size", 5, "--target-metric", 0.2
    )
    config = shared_cluster.finish_job(job_id, tmp_path / "run").read_summary()["config"]
    assert (config["steps"], config["evaluation_interval"]) == (2000, 120**2 // (32 * 5))


def test_refuses_rows_that_are_cached_across_batches(shared_cluster, small_dataset):
    flags = ["--workers", 2, "--batch-size", 10, "--exchange", "background"]
    assert (
        "batch_size=10" in shared_cluster.run_command("submit", small_dataset, *flags, exit_status=1).stderr
    )


def test_epoch_of_a_captured_model_has_the_loss_of_pytorch(run_job, tmp_path):
    torch = pytest.importorskip("torch")
    geometric = pytest.importorskip("torch_geometric")

    class Network(torch.nn.Module):
        def __init__(self, feature_count, class_count):
            super().__init__()
            self.first = geometric.nn.GCNConv(feature_count, 8)
            self.second = geometric.nn.GATConv(8, 8)
            self.third = geometric.nn.SAGEConv(8, class_count, flow="target_to_source")

        def forward(self, x, edge_index):
            return self.third(self.second(self.first(x, edge_index).relu(), edge_index).tanh(), edge_index)

    graph = make_community_graph(node_count=1500, degree=2)
    graph = dataclasses.replace(graph, edge_index=np.unique(graph.edge_index[:, ::2], axis=1))
    weights = np.random.default_rng(0).uniform(0.1, 3, len(graph.labels)).astype(np.float32)
    dataset = prepare_graph(dataclasses.replace(graph, sample_weights=weights), tmp_path)
    features, edges, labels = map(torch.as_tensor, (graph.features, graph.edge_index, graph.labels))
    torch.manual_seed(0)
    module = Network(features.shape[1], int(labels.max()) + 1)
    data = geometric.data.Data(x=features, edge_index=edges, y=labels)
    compute_losses = torch.nn.CrossEntropyLoss(reduction="none")
    losses = compute_losses(module(features, edges), labels.long())
    expected = np.average(losses.detach().numpy()[graph.train_index], weights=weights[graph.train_index])

    for name, loss in [("built-in", None), ("captured", compute_losses)]:
        model = halograph.export_model(module, data, tmp_path / name, loss=loss)
        flags = ["--model", model, "--batch-size", -(-len(graph.train_index) // 12), "--steps", 12]
        batch_losses = run_job(dataset, *flags, *FROZEN_FLAGS, worker_count=2).read_losses()
        assert np.mean(batch_losses) == pytest.approx(expected, rel=1e-4)
        assert np.std(batch_losses) > 1e-3
