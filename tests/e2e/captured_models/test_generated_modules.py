"""Seeded random modules, in which every weight, bias and factor is computed, train as in PyTorch."""

import random

import halograph
import pytest
import test_user_models
from e2e_support import prepare_graph
from test_user_models import (
    CLASS_COUNT,
    DATA,
    GRAPH,
    assert_close,
    compute_cross_entropy,
    compute_scores,
    convert_graph,
    functional,
    geometric,
    make_graph,
    torch,
)

dataset = test_user_models.dataset
WIDTH, HEAD_COUNT, STEP_COUNT = 6, 2, 30


class GeneratedModule(torch.nn.Module):
    """Each `generate` method returns a closure over the module. All functions are smooth."""

    def __init__(self, seed):
        super().__init__()
        self.tensors, self.activation = torch.nn.ParameterList(), torch.nn.Tanh()
        choices = random.Random(seed)
        self.encoder = torch.nn.Linear(DATA.num_features, WIDTH)
        self.layers = [self.generate_layer(choices) for _ in range(2)]
        self.head = self.generate_operand(choices, CLASS_COUNT, WIDTH)

    def add_parameter(self, *shape):
        index = len(self.tensors)
        self.tensors.append(torch.randn(shape) / shape[-1] ** 0.5)
        return lambda _: self.tensors[index]

    def generate_operand(self, choices, row_count, column_count):
        """Returns a function from the node rows to a global matrix."""
        left, right = self.add_parameter(row_count, WIDTH), self.add_parameter(WIDTH, column_count)
        return choices.choice(
            [
                lambda x: left(x) @ right(x),
                lambda x: (right(x).t() @ left(x).t()).t().sin(),
                lambda x: self.activation(left(x)) @ right(x).softmax(dim=0),
                lambda x: left(x) @ (x.t() @ x / len(x)) @ right(x),
                lambda x: (left(x) + x.mean(dim=0)) @ right(x).exp() / WIDTH,
                lambda x: functional.linear(
                    torch.cat([left(x), left(x).square()], 1), right(x).t().repeat(1, 2).cos()
                ),
            ]
        )

    def generate_row_function(self, choices):
        weight = self.generate_operand(choices, WIDTH, 2 * WIDTH)
        vector = self.generate_operand(choices, 1, WIDTH)

        def compute_scores(x, left, right):
            return (
                ((left + right) * vector(x)).view(-1, HEAD_COUNT, WIDTH // HEAD_COUNT).sum(-1, keepdim=True)
            )

        return choices.choice(
            [
                lambda x, left, right: functional.linear(
                    torch.cat([left, right], 1), weight(x), vector(x)[0]
                ),
                lambda x, left, right: (
                    torch.cat([left * right, vector(x).expand_as(left)], 1) @ weight(x).t()
                ),
                lambda x, left, right: ((left + right) * vector(x)).sum(-1, keepdim=True).expand_as(left),
                lambda x, left, right: (left * right).sum(-1, keepdim=True) * vector(x),
                lambda x, left, right: (vector(x) - left) / (1 + vector(x).exp()) * right,
                lambda x, left, right: (
                    compute_scores(x, left, right).sigmoid() * left.view(len(left), HEAD_COUNT, -1)
                ).flatten(1),
            ]
        )

    def generate_layer(self, choices):
        compute_messages, update_nodes = (self.generate_row_function(choices) for _ in range(2))
        has_loops, is_reversed = choices.random() < 0.3, choices.random() < 0.3

        def apply_layer(x, edge_index):
            if has_loops:
                edge_index = geometric.utils.add_self_loops(edge_index, num_nodes=len(x))[0]
            sources, destinations = edge_index.flip(0) if is_reversed else edge_index
            messages = compute_messages(x, x[sources], x[destinations])
            means = geometric.utils.scatter(messages, destinations, dim_size=len(x), reduce="mean")
            return self.activation(x + update_nodes(x, means, x))

        return apply_layer

    def forward(self, x, edge_index, **_):
        x = self.activation(self.encoder(x))
        for apply_layer in self.layers:
            x = apply_layer(x, edge_index)
        return functional.linear(x, self.head(x))


def assert_equal_training(run, module, step_count):
    optimizer, expected_losses = torch.optim.Adam(module.parameters(), lr=0.01), []
    for _ in range(step_count):
        optimizer.zero_grad()
        loss = compute_cross_entropy(module)
        loss.backward()
        optimizer.step()
        expected_losses.append(loss.item())
    assert run.read_losses() == pytest.approx(expected_losses, rel=1e-3)
    assert_close(run.read_array("scores"), compute_scores(module.eval()), tolerance=1e-2)


@pytest.mark.parametrize("seed", range(12))
def test_module_with_computed_weights_trains_as_in_pytorch(seed, dataset, run_job, tmp_path):
    torch.manual_seed(seed)
    module = GeneratedModule(seed)
    flags = (
        "--model",
        halograph.export_model(module, DATA, tmp_path),
        "--steps",
        STEP_COUNT,
        "--staleness",
        0,
    )
    run = run_job(dataset, *flags, "--threads", 1 + seed % 2, worker_count=1 + seed % 3)
    assert_equal_training(run, module, STEP_COUNT)


class EdgeFunctionModule(torch.nn.Module):
    def __init__(self, compute_messages, selects_loops):
        super().__init__()
        self.linear, self.norm = (
            torch.nn.Linear(DATA.num_features, CLASS_COUNT),
            torch.nn.BatchNorm1d(CLASS_COUNT),
        )
        self.vector = torch.nn.Parameter(torch.randn(CLASS_COUNT))
        self.compute_messages, self.selects_loops = compute_messages, selects_loops

    def forward(self, x, edge_index, **_):
        sources, destinations = (
            edge_index[:, edge_index[0] == edge_index[1]] if self.selects_loops else edge_index
        )
        x = self.linear(x)
        messages = self.compute_messages(self, x[sources], x[destinations])
        return x + geometric.utils.scatter(messages, destinations, dim_size=len(x))


def test_parameter_vector_scores_edges_as_in_pytorch(dataset, run_job, tmp_path):
    torch.manual_seed(0)
    module = EdgeFunctionModule(
        lambda self, left, right: ((left + right) * self.vector).sum(-1, keepdim=True).sigmoid() * left, False
    )
    run = run_job(dataset, "--model", halograph.export_model(module, DATA, tmp_path), "--steps", 5)
    assert_equal_training(run, module, 5)


@pytest.mark.parametrize(
    "compute_messages",
    [
        lambda self, rows, _: self.norm(rows),
        lambda _, rows, __: rows * rows.square().mean(dim=0),
        lambda _, left, right: left * right * left.mean(dim=0),
    ],
)
def test_mean_over_no_edges_affects_no_node(compute_messages, run_job, tmp_path, monkeypatch):
    torch.manual_seed(0)
    module, graph = EdgeFunctionModule(compute_messages, selects_loops=True), make_graph()
    model = halograph.export_model(module, DATA, tmp_path / "model")
    graph.edge_index = GRAPH.edge_index[:, GRAPH.edge_index[0] != GRAPH.edge_index[1]]
    graph.edge_weight = graph.edge_features = None
    monkeypatch.setattr(test_user_models, "DATA", convert_graph(graph))
    assert_equal_training(run_job(prepare_graph(graph, tmp_path), "--model", model, "--steps", 5), module, 5)
