"""Stock layers and unusual modules train as in PyTorch, unless export_model refuses them."""

import copy
import random

import halograph
import numpy as np
import pytest
import test_user_models
from e2e_support import RunDirectory, prepare_graph, run_halograph
from test_model_capture import ReversedGradient
from test_user_models import (
    CLASS_COUNT,
    DATA,
    GRADIENT_FLAGS,
    GRAPH,
    NODE_COUNT,
    assert_close,
    assert_first_step,
    compute_cross_entropy,
    compute_scores,
    convert_graph,
    functional,
    geometric,
    load_weights,
    safetensors,
    torch,
    user_models,
)

dataset = test_user_models.dataset
nn, layers = torch.nn, geometric.nn
WIDTH = 12
STEP_COUNT = 6


class FunctionLayer(nn.Module):
    """Computes `function(self, x, edge_index)`. The gate is a scalar parameter."""

    def __init__(self, function, gate=0.5):
        super().__init__()
        self.function, self.step_count, self.counters = function, 0, {"steps": 0}
        self.linear, self.gate = nn.Linear(WIDTH, WIDTH), nn.Parameter(torch.tensor([gate]))
        self.register_buffer("average", torch.zeros(WIDTH))

    def forward(self, x, edge_index):
        return self.function(self, x, edge_index)


def build_network(build_layer, layer_count=1):
    torch.manual_seed(0)
    random.seed(0)
    stack = [build_layer() for _ in range(layer_count)]
    return user_models.PreNormNetwork(stack, DATA.num_features, WIDTH, CLASS_COUNT, uses_edge_weights=True)


def aggregate_messages(messages, x, edge_index, reduction="mean"):
    return geometric.utils.scatter(messages, edge_index[1], dim_size=len(x), reduce=reduction)


def compute_tied_maxima(layer, x, edge_index):
    return aggregate_messages(functional.hardtanh(3 * layer.linear(x))[edge_index[0]], x, edge_index, "max")


def normalize_by_reciprocal(layer, x, edge_index):
    """The reciprocal is infinite on nodes without in-edges, whose rows no edge reads."""
    weights = layer.linear(x)[edge_index[0]].exp()
    reciprocal = 1 / aggregate_messages(weights, x, edge_index, "sum")
    return aggregate_messages(weights * reciprocal[edge_index[1]] * x[edge_index[0]], x, edge_index, "sum")


def project_log_degree(layer, x, edge_index):
    """The logarithm is infinite on nodes without in-edges, whose rows no edge reads."""
    logarithm = geometric.utils.degree(edge_index[1], len(x)).log()[:, None].repeat(1, WIDTH)
    return aggregate_messages(layer.linear(logarithm[edge_index[1]]) * x[edge_index[0]], x, edge_index)


def weight_by_cosine(layer, x, edge_index):
    similarity = functional.cosine_similarity(layer.linear(x)[edge_index[0]], x[edge_index[1]])
    return layer.gate * aggregate_messages(similarity[:, None] * x[edge_index[0]], x, edge_index)


def apply_functions_near_zero(layer, x, _):
    """The columns' arguments range from far below the resolution of 1 + x to about 1."""
    scales = torch.logspace(-9, 0, WIDTH)
    arguments = layer.linear(x).tanh() * scales
    return (arguments.expm1() + (0.9 * arguments).log1p()) / scales


def subtract_moving_average(layer, x, _):
    if layer.training:
        layer.average = 0.5 * layer.average + 0.5 * x.mean(dim=0).detach()
    return x - layer.average


def scale_during_warmup(layer, x, _):
    layer.step_count += layer.training
    return x if layer.step_count > STEP_COUNT - 2 else 0.1 * x


def scale_by_dictionary_counter(layer, x, _):
    layer.counters["steps"] += layer.training
    return x if layer.counters["steps"] > STEP_COUNT - 2 else 0.1 * x


def skip_layer_randomly(layer, x, _):
    """With seed 0, the first two draws are above the probability, and the fourth is below it."""
    return 0 * x if layer.training and random.random() < 0.3 else x


def clamp_gate_in_place(layer, x, _):
    layer.gate.data.clamp_(0.49, 0.51)
    return layer.gate * x


def assign_clamped_gate(layer, x, _):
    layer.gate.data = layer.gate.data.clamp(0.49, 0.51)
    return layer.gate * x


def build_layer_with_gradient_hook():
    layer = FunctionLayer(lambda layer, x, _: layer.linear(x))
    layer.linear.weight.register_hook(lambda gradient: gradient * torch.eye(WIDTH))
    return layer


def build_layer_with_shared_storage():
    layer = FunctionLayer(lambda layer, x, _: functional.linear(layer.linear(x).tanh(), layer.transposed))
    layer.transposed = nn.Parameter(layer.linear.weight.data.t())
    return layer


def build_pna_layer():
    histogram = DATA.edge_index[1].bincount(minlength=NODE_COUNT).bincount()
    scalers = ["identity", "amplification", "attenuation"]
    return layers.PNAConv(WIDTH, WIDTH, ["mean", "min", "std"], scalers, histogram, edge_dim=3, towers=2)


SUPPORTED_LAYERS = {
    "pna": build_pna_layer,
    "gen": lambda: layers.GENConv(WIDTH, WIDTH, learn_t=True, msg_norm=True, edge_dim=3),
    "tag": lambda: layers.TAGConv(WIDTH, WIDTH),
    "arma": lambda: layers.ARMAConv(WIDTH, WIDTH, num_stacks=2, num_layers=2),
    "gaussian_mixture": lambda: layers.GMMConv(WIDTH, WIDTH, dim=3, kernel_size=2),
    "efficient_graph": lambda: layers.EGConv(WIDTH, WIDTH, ["symnorm", "max", "std"], num_heads=2),
    "reversed_gcn": lambda: layers.GCNConv(WIDTH, WIDTH, improved=True, flow="target_to_source"),
    "reversed_gat": lambda: layers.GATConv(WIDTH, WIDTH // 2, 2, edge_dim=3, flow="target_to_source"),
    "graph_norm": lambda: layers.GraphNorm(WIDTH),
    "pair_norm": layers.PairNorm,
    "functions_near_zero": lambda: FunctionLayer(apply_functions_near_zero),
    "tied_maxima": lambda: FunctionLayer(compute_tied_maxima),
    "unread_infinite_factor": lambda: FunctionLayer(normalize_by_reciprocal),
    "unread_infinite_linear_input": lambda: FunctionLayer(project_log_degree),
}
# One pass with the initial weights on a small graph does not determine how these train.
REFUSABLE_LAYERS = {
    "cosine_behind_zero_gate": lambda: FunctionLayer(weight_by_cosine, gate=0.0),
    "custom_gradient_behind_zero_gate": lambda: FunctionLayer(
        lambda layer, x, _: layer.gate * ReversedGradient.apply(layer.linear(x)), gate=0.0
    ),
    "parameter_as_array": lambda: FunctionLayer(
        lambda layer, x, _: layer.gate * x / float(np.linalg.norm(layer.gate.detach().numpy()))
    ),
    "parameter_as_list": lambda: FunctionLayer(lambda layer, x, _: layer.gate * x / sum(layer.gate.tolist())),
    "constraint_in_place": lambda: FunctionLayer(clamp_gate_in_place),
    "constraint_by_assignment": lambda: FunctionLayer(assign_clamped_gate),
    "gradient_hook": build_layer_with_gradient_hook,
    "shared_storage": build_layer_with_shared_storage,
    "python_step_counter": lambda: FunctionLayer(scale_during_warmup),
    "step_counter_in_dictionary": lambda: FunctionLayer(scale_by_dictionary_counter),
    "stochastic_depth": lambda: FunctionLayer(skip_layer_randomly),
    "branch_on_node_count": lambda: FunctionLayer(lambda _, x, __: x if len(x) < NODE_COUNT else 2 * x),
}


def assert_refused_or_trained_as_in_pytorch(module, dataset, run_job, directory, loss=None):
    try:
        model = halograph.export_model(module, DATA, directory, loss=loss)
    except halograph.UnsupportedModelError:
        assert not directory.exists()
        # The refusal is not that of a module which fails in PyTorch too.
        train_module(module, loss)
    else:
        assert_trained_as_in_pytorch(run_job(dataset, "--model", model, "--steps", STEP_COUNT), module, loss)


def train_module(module, loss):
    optimizer, rows = torch.optim.Adam(module.parameters(), lr=0.01), GRAPH.train_index
    for _ in range(STEP_COUNT):
        (loss or functional.cross_entropy)(compute_scores(module)[rows], DATA.y[rows]).mean().backward()
        optimizer.step()
        optimizer.zero_grad()


def assert_trained_as_in_pytorch(run, module, loss=None):
    train_module(module, loss)
    torch.testing.assert_close(load_weights(module, run).state_dict(), module.state_dict(), rtol=0, atol=3e-4)
    assert_close(run.read_array("scores"), compute_scores(module.eval()), tolerance=1e-3)


@pytest.mark.parametrize("name", SUPPORTED_LAYERS)
def test_layer_has_the_outputs_and_gradients_of_pytorch(name, dataset, run_job, tmp_path):
    module = build_network(SUPPORTED_LAYERS[name], layer_count=2)
    run = run_job(dataset, "--model", halograph.export_model(module, DATA, tmp_path), *GRADIENT_FLAGS)
    assert_first_step(run, module, compute_cross_entropy(module))


class LogarithmOfNeighbors(torch.nn.Module):
    """Many of its hidden values are far below the codec's error, so their corrected copies are negative."""

    def __init__(self):
        super().__init__()
        self.conv, self.output = layers.SAGEConv(DATA.num_features, 16), torch.nn.Linear(16, CLASS_COUNT)

    def forward(self, x, edge_index):
        source, destination = edge_index
        hidden = (10 * self.conv(x, edge_index).tanh()).exp()
        messages = (hidden[source] + hidden[destination]).log()
        return self.output(geometric.utils.scatter(messages, destination, dim_size=len(x), reduce="mean"))


def test_pass_whose_cached_rows_give_no_finite_gradient_is_repeated(dataset, run_job, tmp_path):
    torch.manual_seed(0)
    module = LogarithmOfNeighbors()
    flags = ("--model", halograph.export_model(module, DATA, tmp_path), "--steps", 10, "--threads", 1)
    run = run_job(dataset, *flags, "--synchronous-steps", 8)

    assert run.read_summary()["config"]["exchange"] == "corrected"
    assert [record["exchange_mode"] for record in run.read_history()] == ["fresh"] * 10
    assert run.read_losses() == run_job(dataset, *flags, "--staleness", 0).read_losses()


class FeatureWeightedConv(layers.GCNConv):
    def forward(self, x, edge_index, edge_attr):
        return super().forward(x, edge_index, edge_attr[:, 0].abs())


@pytest.mark.parametrize(
    ("build_layer", "message"),
    [
        (lambda: layers.GCNConv(WIDTH, WIDTH), "different weights"),
        (lambda: FeatureWeightedConv(WIDTH, WIDTH), "different edge features"),
        (lambda: layers.PDNConv(WIDTH, WIDTH, edge_dim=3, hidden_channels=5), "learned or random weights"),
    ],
)
def test_ambiguous_self_loops_are_refused_until_merged(
    build_layer, message, shared_cluster, run_job, tmp_path, monkeypatch
):
    graph, module = copy.deepcopy(GRAPH), build_network(build_layer, layer_count=2)
    loop_indices = np.flatnonzero(graph.edge_index[0] == graph.edge_index[1])
    graph.edge_weight[loop_indices] = np.linspace(2, 1, len(loop_indices))
    ambiguous_dataset = prepare_graph(graph, tmp_path / "ambiguous")
    with pytest.raises(halograph.UnsupportedModelError, match="several self-loops"):
        halograph.export_model(module, convert_graph(graph), tmp_path / "model")
    unique_indices = np.unique(graph.edge_index, axis=1, return_index=True)[1]
    graph.edge_index = graph.edge_index[:, unique_indices]
    graph.edge_weight = graph.edge_weight[unique_indices]
    graph.edge_features = graph.edge_features[unique_indices]
    monkeypatch.setattr(test_user_models, "DATA", convert_graph(graph))
    model = halograph.export_model(module, convert_graph(graph), tmp_path / "model")

    job_id = shared_cluster.submit_job(ambiguous_dataset, 4, "--model", model)
    result = shared_cluster.run_command("wait", job_id, exit_status=3)
    assert f"several self-loops with {message}" in result.stderr
    run = run_job(prepare_graph(graph, tmp_path / "merged"), "--model", model, *GRADIENT_FLAGS)
    assert_first_step(run, module, compute_cross_entropy(module))


def test_module_that_retains_an_activation_is_exported_after_a_forward_pass(tmp_path):
    def retain_activation(layer, x, _):
        layer.activation = layer.linear(x)
        return layer.activation

    module = build_network(lambda: FunctionLayer(retain_activation))
    expected = halograph.export_model(module, DATA, tmp_path / "before")
    compute_scores(module)
    actual = halograph.export_model(module, DATA, tmp_path / "after")
    assert (actual / "program.json").read_text() == (expected / "program.json").read_text()


def test_reassigned_buffer_changes_as_in_pytorch(dataset, run_job, tmp_path):
    module = build_network(lambda: FunctionLayer(subtract_moving_average))
    run = run_job(dataset, "--model", halograph.export_model(module, DATA, tmp_path), "--steps", STEP_COUNT)
    assert_trained_as_in_pytorch(run, module)


@pytest.mark.parametrize("name", REFUSABLE_LAYERS)
def test_layer_is_refused_or_trains_as_in_pytorch(name, dataset, run_job, tmp_path):
    module = build_network(REFUSABLE_LAYERS[name])
    assert_refused_or_trained_as_in_pytorch(module, dataset, run_job, tmp_path / "model")


def compute_balanced_loss(scores, labels):
    indicators = (labels[:, None] == torch.arange(CLASS_COUNT)).float()
    weights = (indicators / indicators.mean(dim=0)).sum(dim=1)
    return weights * functional.cross_entropy(scores, labels, reduction="none")


def compute_row_count_loss(scores, labels):
    penalty = 100 * scores.square().sum(dim=1) / len(labels)
    return penalty + functional.cross_entropy(scores, labels, reduction="none")


@pytest.mark.parametrize("loss", [compute_balanced_loss, compute_row_count_loss])
def test_loss_reads_no_row_outside_the_training_split(loss, dataset, run_job, tmp_path):
    module = build_network(lambda: layers.SAGEConv(WIDTH, WIDTH))
    assert_refused_or_trained_as_in_pytorch(module, dataset, run_job, tmp_path / "model", loss)


def test_optional_parameter_for_an_unsupported_attribute_of_the_example_is_refused(tmp_path):
    class PositionalConv(layers.SAGEConv):
        def forward(self, x, edge_index, pos=None):
            return super().forward(x if pos is None else x + pos, edge_index)

    example = DATA.clone().update({"pos": DATA.x})
    with pytest.raises(halograph.UnsupportedModelError, match=r"\bpos\b"):
        halograph.export_model(PositionalConv(DATA.num_features, CLASS_COUNT), example, tmp_path)


def test_module_with_the_keys_of_a_built_in_model_predicts(dataset, shared_cluster, run_job, tmp_path):
    model = halograph.export_model(test_user_models.build_dropout_model(), DATA, tmp_path / "model")
    run, output = run_job(dataset, "--model", model, "--steps", 2), tmp_path / "predicted"
    shared_cluster.run_command("predict", run.path, dataset, "--output", output, "--workers", 2, "--scores")
    assert_close(np.load(output / "scores.npy"), torch.tensor(run.read_array("scores")))


@pytest.mark.parametrize(
    "build_module",
    [
        lambda: layers.GraphSAGE(DATA.num_features, WIDTH, 2, CLASS_COUNT, norm="batch_norm"),
        lambda: build_network(SUPPORTED_LAYERS["tag"]),
    ],
)
def test_state_dict_saved_by_pytorch_serves_as_initial_weights(build_module, dataset, run_job, tmp_path):
    torch.manual_seed(0)
    module = build_module()
    model, weights_path = halograph.export_model(module, DATA, tmp_path), tmp_path / "trained.safetensors"
    train_module(module, loss=None)
    safetensors.save_file(module.state_dict(), weights_path)
    run = run_job(dataset, "--model", model, "--initial-weights", weights_path, *GRADIENT_FLAGS)
    assert_first_step(run, module, compute_cross_entropy(module))


def test_compare_starts_each_run_from_the_exported_weights(dataset, tmp_path):
    module = build_network(SUPPORTED_LAYERS["tag"])
    model, output_directory = halograph.export_model(module, DATA, tmp_path), tmp_path / "runs"
    run_halograph(
        "compare", dataset, "--workers", 2, "--model", model, "--steps", 1, "--output", output_directory
    )
    losses = [RunDirectory(path.parent).read_losses()[0] for path in output_directory.rglob("summary.json")]
    assert len(losses) >= 2
    assert losses == pytest.approx([compute_cross_entropy(module).item()] * len(losses), rel=1e-5)
