"""Forecasting models, whose tensors have an axis of time, against the same modules in PyTorch."""

import json

import halograph
import numpy as np
import pytest
from e2e_support import prepare_graph
from test_user_models import (
    assert_close,
    convert_graph,
    functional,
    geometric,
    load_weights,
    make_graph,
    torch,
)

nn = torch.nn
WINDOW, CHANNEL_COUNT, HORIZON, WIDTH = 6, 2, 3, 16


def make_temporal_graph(window=WINDOW):
    graph, random = make_graph(), np.random.default_rng(2)
    graph.features = random.normal(size=(len(graph.labels), window * CHANNEL_COUNT)).astype(np.float32)
    graph.labels, graph.edge_features = np.sin(graph.features[:, -HORIZON:]), None
    return graph


GRAPH = make_temporal_graph()
DATA = convert_graph(GRAPH)


class WindowOfColumns(nn.Module):
    """Passes the columns of `x` as [batch, time, node, channel]."""

    def __init__(self, model):
        super().__init__()
        self.model = model

    def forward(self, x, edge_index, edge_weight):
        window = x.view(len(x), -1, CHANNEL_COUNT).transpose(0, 1)[None]
        return self.model(window, edge_index, edge_weight)[0]


class DiffusionConvolution(geometric.nn.MessagePassing):
    """Two steps of a random walk along the edges, and two against them."""

    def __init__(self, input_width, output_width):
        super().__init__(aggr="sum", node_dim=-2)
        self.linear = nn.Linear(5 * input_width, output_width)

    def message(self, x_j, probability):
        return probability[:, None] * x_j

    def forward(self, x, edge_index, edge_weight):
        terms = [x]
        for edges in (edge_index, edge_index.flip(0)):
            degree = geometric.utils.scatter(edge_weight, edges[1], dim_size=x.size(-2))
            probability = edge_weight / degree[edges[1]]
            terms.append(self.propagate(edges, x=x, probability=probability))
            terms.append(self.propagate(edges, x=terms[-1], probability=probability))
        return self.linear(torch.cat(terms, dim=-1))


class DiffusionRecurrentNetwork(nn.Module):
    """The encoder of DCRNN, with a linear head."""

    def __init__(self):
        super().__init__()
        self.encoder, self.head = nn.Linear(CHANNEL_COUNT, WIDTH), nn.Linear(WIDTH, HORIZON)
        self.gates = DiffusionConvolution(2 * WIDTH, 2 * WIDTH)
        self.candidate = DiffusionConvolution(2 * WIDTH, WIDTH)

    def forward(self, x, *graph):
        state = x.new_zeros(x.size(0), x.size(2), WIDTH)
        for rows in self.encoder(x).unbind(1):
            reset, update = self.gates(torch.cat([rows, state], -1), *graph).sigmoid().chunk(2, -1)
            candidate = self.candidate(torch.cat([rows, reset * state], -1), *graph).tanh()
            state = update * state + (1 - update) * candidate
        return self.head(state)


class RecurrentGraphNetwork(nn.Module):
    """A recurrent network over each node's window, and then a GCN."""

    def __init__(self, network_type, **options):
        super().__init__()
        self.recurrence = network_type(CHANNEL_COUNT, WIDTH, **options)
        self.layer, self.head = geometric.nn.GCNConv(-1, WIDTH), nn.Linear(WIDTH, HORIZON)

    def forward(self, x, edge_index, edge_weight):
        sequences = x.transpose(1, 2).flatten(0, 1)
        if self.recurrence.batch_first:
            state = self.recurrence(sequences)[0][:, -1]
        else:
            state = self.recurrence(sequences.transpose(0, 1))[0].mean(dim=0)
        return self.head(functional.softplus(self.layer(state[None], edge_index, edge_weight)))


class GraphWaveNet(nn.Module):
    """Without the learned adjacency. Its tensors are [batch, channel, node, time]."""

    def __init__(self):
        super().__init__()
        self.encoder, self.head = nn.Conv2d(CHANNEL_COUNT, WIDTH, 1), nn.Linear(2 * WIDTH, HORIZON)
        self.blocks = nn.ModuleList(
            nn.ModuleList(
                [
                    nn.Conv2d(WIDTH, 2 * WIDTH, (1, 2), dilation=(1, dilation)),
                    nn.Conv2d(WIDTH, 2 * WIDTH, 1),
                    DiffusionConvolution(WIDTH, WIDTH),
                    nn.BatchNorm2d(WIDTH),
                ]
            )
            for dilation in (1, 2, 1, 2)
        )

    def forward(self, x, *graph):
        x, skip_sum = self.encoder(functional.pad(x.transpose(1, 3), (1, 0))), 0
        for temporal, skip, spatial, norm in self.blocks:
            filters, gates = temporal(x).chunk(2, dim=1)
            hidden = filters.tanh() * gates.sigmoid()
            skip_sum = skip_sum + skip(hidden)[..., -1]
            x = norm(spatial(hidden.transpose(1, 3), *graph).transpose(1, 3) + x[..., -hidden.size(3) :])
        return self.head(skip_sum.relu().transpose(1, 2))


class SequenceNetwork(nn.Module):
    """Applies `layers` to [node, channel, time], or with `is_channel_last` to [node, time, channel]."""

    def __init__(self, *layers, is_channel_last=False):
        super().__init__()
        self.layers, self.is_channel_last = nn.Sequential(*layers), is_channel_last
        self.head = geometric.nn.SAGEConv(-1, HORIZON)

    def forward(self, x, edge_index, _):
        sequences = x[0].transpose(0, 1) if self.is_channel_last else x[0].permute(1, 2, 0)
        return self.head(self.layers(sequences).flatten(1), edge_index)[None]


class MaskedAttention(nn.Module):
    """Attends to the time steps whose first channel exceeds 0.5. About a tenth of the nodes have none."""

    def __init__(self):
        super().__init__()
        self.projection = nn.Linear(CHANNEL_COUNT, 4)

    def forward(self, sequences):
        rows, mask = self.projection(sequences), sequences[:, None, :, 0] > 0.5
        return functional.scaled_dot_product_attention(rows, rows, rows, attn_mask=mask)


MODELS = {
    "dcrnn": DiffusionRecurrentNetwork,
    "gru": lambda: RecurrentGraphNetwork(nn.GRU, batch_first=True),
    "graph_wavenet": GraphWaveNet,
    "lstm": lambda: RecurrentGraphNetwork(nn.LSTM, num_layers=2, bidirectional=True),
    "convolutions": lambda: SequenceNetwork(
        nn.Conv1d(CHANNEL_COUNT, 8, 3, padding=2, dilation=2),
        nn.Tanh(),
        nn.Conv1d(8, 16, 2, groups=8, padding="same"),
        nn.Conv1d(16, 6, 3, groups=2, stride=2, bias=False),
    ),
    "padding_modes": lambda: SequenceNetwork(
        nn.Conv1d(CHANNEL_COUNT, 4, 3, padding=2, padding_mode="reflect"),
        nn.Conv1d(4, 4, 3, padding=2, stride=2, padding_mode="replicate"),
        nn.Conv1d(4, 4, 2, padding=1, padding_mode="circular"),
    ),
    "masked_attention": lambda: SequenceNetwork(MaskedAttention(), is_channel_last=True),
    "transformer": lambda: SequenceNetwork(
        nn.Linear(CHANNEL_COUNT, 8),
        nn.TransformerEncoderLayer(8, 2, 16, dropout=0, activation="gelu", batch_first=True),
        is_channel_last=True,
    ),
}


def assert_equal_losses(module, graph, run_job, directory, step_count=8):
    data = convert_graph(graph)
    model = halograph.export_model(module, data, directory / "model")
    flags = ("--model", model, "--steps", step_count, "--learning-rate", 0.003, "--staleness", 0)
    run = run_job(prepare_graph(graph, directory), *flags, worker_count=3)

    optimizer, losses = torch.optim.Adam(module.parameters(), lr=0.003), []
    for _ in range(step_count):
        optimizer.zero_grad()
        loss = (module(data.x, data.edge_index, data.edge_weight) - data.y)[graph.train_index].square().mean()
        loss.backward()
        optimizer.step()
        losses.append(loss.item())
    assert run.read_losses() == pytest.approx(losses, rel=1e-5)
    assert_close(
        run.read_array("scores"), load_weights(module, run)(data.x, data.edge_index, data.edge_weight)
    )
    return model


@pytest.mark.parametrize("name", MODELS)
def test_first_losses_equal_those_of_pytorch(name, run_job, tmp_path):
    torch.manual_seed(0)
    assert_equal_losses(WindowOfColumns(MODELS[name]()), GRAPH, run_job, tmp_path)


def test_recurrence_over_a_long_window_has_a_short_program(run_job, tmp_path):
    torch.manual_seed(0)
    module = WindowOfColumns(MODELS["gru"]())
    model = assert_equal_losses(module, make_temporal_graph(window=288), run_job, tmp_path, step_count=2)

    assert (model / "program.json").stat().st_size < 10_000


def test_dropout_between_recurrent_layers_is_captured(tmp_path):
    module = WindowOfColumns(RecurrentGraphNetwork(nn.GRU, num_layers=2, dropout=0.25))
    program = json.loads((halograph.export_model(module, DATA, tmp_path) / "program.json").read_text())
    assert {entry[4][0] for entry in program["values"] if entry[0] == "dropout"} == {0.25}


@pytest.mark.parametrize(
    "layer",
    [nn.Conv2d(1, 1, (3, 1), padding=(1, 0)), nn.Conv2d(1, 1, 1, padding=(1, 0))],
    ids=["kernel", "padding"],
)
def test_convolution_along_the_nodes_is_refused(layer, tmp_path):
    class NodeConvolution(nn.Module):
        def __init__(self):
            super().__init__()
            self.layer = layer

        def forward(self, x):
            return self.layer(x[None, None])[0, 0]

    with pytest.raises(halograph.UnsupportedModelError, match=r"convolution.*order of the nodes"):
        halograph.export_model(NodeConvolution(), DATA, tmp_path)


def test_forward_selects_the_inputs_of_a_window_by_name(tmp_path):
    class WindowNetwork(nn.Module):
        def __init__(self):
            super().__init__()
            self.recurrence = nn.GRU(2 * CHANNEL_COUNT + 4, WIDTH, batch_first=True)
            self.head = nn.Linear(WIDTH, HORIZON * CHANNEL_COUNT)

        def forward(self, series, series_mask, time_features):
            inputs = torch.cat([series, series_mask, time_features.expand(len(series), -1, -1)], dim=2)
            return self.head(self.recurrence(inputs)[1][0]).view(-1, HORIZON, CHANNEL_COUNT)

    series = DATA.x.view(-1, WINDOW, CHANNEL_COUNT)
    data = geometric.data.Data(
        edge_index=DATA.edge_index,
        series=series,
        series_mask=series > -1,
        time_features=torch.rand(WINDOW, 4),
    )
    program = json.loads(
        (halograph.export_model(WindowNetwork(), data, tmp_path) / "program.json").read_text()
    )

    inputs = {entry[0]: entry[1:3] for entry in program["values"]}
    assert inputs["series"] == inputs["series_mask"] == ["node", WINDOW * CHANNEL_COUNT]
    assert inputs["time_features"] == ["global", WINDOW * 4]


def make_pinball_loss(*levels):
    def compute_losses(scores, targets):
        errors, factors = targets[:, :, None] - scores.view(len(scores), HORIZON, -1), torch.tensor(levels)
        return torch.maximum(factors * errors, (factors - 1) * errors).mean(dim=(1, 2))

    return compute_losses


def compute_gaussian_losses(scores, targets):
    log_variances, means = scores.chunk(2, dim=1)
    return (log_variances + (means - targets).square() * (-log_variances).exp()).mean(dim=1)


@pytest.mark.usefixtures("python_package_environment")
@pytest.mark.parametrize(
    ("loss", "score_count", "given_columns", "expected_columns"),
    [
        (make_pinball_loss(0.1, 0.5, 0.9), 9, None, [1, 4, 7]),
        (compute_gaussian_losses, 6, None, [3, 4, 5]),
        (make_pinball_loss(0.2, 0.7), 6, [1, 2, 5], [1, 2, 5]),
    ],
    ids=["quantiles", "gaussian", "given"],
)
def test_loss_may_have_more_scores_than_targets(loss, score_count, given_columns, expected_columns, tmp_path):
    torch.manual_seed(0)
    module = geometric.nn.SAGEConv(DATA.num_features, score_count)
    model = halograph.export_model(module, DATA, "model", loss, prediction_columns=given_columns)
    run = halograph.train_model(
        prepare_graph(GRAPH, tmp_path), "run", model=model, workers=3, steps=2, scores=True
    )

    first_loss = loss(module(DATA.x, DATA.edge_index), DATA.y)[GRAPH.train_index].mean()
    assert run.read_history()[0]["loss"] == pytest.approx(first_loss.item(), rel=1e-5)
    scores = run.load_model(encoder=module)(DATA.x, DATA.edge_index)
    assert_close(run.read_scores(), scores)
    assert_close(run.read_predictions(), scores[:, expected_columns])
    errors = (scores[:, expected_columns] - DATA.y)[GRAPH.test_index]
    assert run.read_summary()["test_mae"] == pytest.approx(errors.abs().mean().item(), rel=1e-5)


@pytest.mark.usefixtures("python_package_environment")
@pytest.mark.parametrize(
    ("levels", "options", "message"),
    [((0.2, 0.7), {}, "pass prediction_columns"), ((0.2, 0.5), {"standardize": True}, "--standardize off")],
)
def test_further_scores_need_predictions_and_the_units_of_the_targets(levels, options, message, tmp_path):
    module = geometric.nn.SAGEConv(DATA.num_features, 2 * HORIZON)
    model = halograph.export_model(module, DATA, "model", make_pinball_loss(*levels))
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=DATA.edge_index, features=DATA.x, labels=1000 + 50 * DATA.y
    )
    with pytest.raises(halograph.HalographError, match=message):
        halograph.train_model(dataset, "run", model=model, workers=1, steps=1, **options)
