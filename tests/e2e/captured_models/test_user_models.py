"""Captured models on a cluster, against the same modules in PyTorch."""

import copy
import json
import re

import halograph
import numpy as np
import pytest
from e2e_support import EndlessJob, make_community_graph, prepare_graph, run_halograph
from e2e_support.binary import REPOSITORY

torch = pytest.importorskip("torch")
safetensors = pytest.importorskip("safetensors.torch")
geometric = pytest.importorskip("torch_geometric")
user_models = pytest.importorskip("bench.models.user_models")

functional = torch.nn.functional
NODE_COUNT = 600
# Clipping to this norm puts the gradient far below Adam's epsilon of 1e-8. With the learning rate, the first
# update is then the gradient divided by its norm, instead of its sign.
GRADIENT_FLAGS = ("--steps", 1, "--max-gradient-norm", 1e-13, "--learning-rate", 1e5)
STALE_FLAGS = ("--guard", "off", "--staleness", 4)


def make_graph():
    """A directed graph with isolated nodes, duplicate edges, self-loops and a hub."""
    random = np.random.default_rng(1)
    graph = make_community_graph(NODE_COUNT, degree=5)
    edges = graph.edge_index[:, (graph.edge_index >= 10).all(axis=0)]
    edges = edges[:, random.random(edges.shape[1]) < 0.7]
    hub_edges = np.stack([np.arange(100, NODE_COUNT), np.full(NODE_COUNT - 100, 50)])
    loops = np.tile(np.arange(5, 25), (2, 2))
    graph.edge_index = np.hstack([edges, edges[:, :60], loops, hub_edges, hub_edges[::-1, ::3]])
    graph.edge_weight = random.uniform(0.1, 2, graph.edge_index.shape[1]).astype(np.float32)
    graph.edge_weight[graph.edge_index[0] == graph.edge_index[1]] = 0.5
    graph.edge_features = random.normal(size=(len(graph.edge_weight), 3)).astype(np.float32)
    return graph


def convert_graph(graph):
    arrays = {"x": graph.features, "edge_index": graph.edge_index, "y": graph.labels}
    arrays |= {"edge_weight": graph.edge_weight, "edge_attr": graph.edge_features}
    return geometric.data.Data(
        **{name: torch.as_tensor(array) for name, array in arrays.items() if array is not None}
    )


GRAPH = make_graph()
DATA = convert_graph(GRAPH)
CLASS_COUNT = int(GRAPH.labels.max()) + 1


def build_model(name, output_count=CLASS_COUNT):
    torch.manual_seed(0)
    module = user_models.build_model(name, DATA.num_features, 3, output_count)
    # A bias of 0 before a batch normalization gets only rounding errors, which Adam amplifies.
    for parameter in module.norms.parameters():
        torch.nn.init.uniform_(parameter, 0.2, 1)
    return module


def build_dropout_model():
    torch.manual_seed(0)
    return geometric.nn.GAT(DATA.num_features, 16, 3, CLASS_COUNT, dropout=0.3, norm="batch_norm", heads=2)


def compute_scores(module):
    return module(DATA.x, DATA.edge_index, edge_attr=DATA.edge_attr, edge_weight=DATA.edge_weight)


def compute_cross_entropy(module):
    return functional.cross_entropy(compute_scores(module)[GRAPH.train_index], DATA.y[GRAPH.train_index])


def load_weights(module, run):
    trained = copy.deepcopy(module)
    trained.load_state_dict(safetensors.load_file(run.path / "model.safetensors"), strict=True)
    return trained.eval()


def assert_close(actual, expected, tolerance=1e-4):
    expected = expected.detach()
    torch.testing.assert_close(
        torch.tensor(np.array(actual)), expected, rtol=0, atol=tolerance * expected.abs().max()
    )


def assert_first_step(run, module, loss):
    """`run` has GRADIENT_FLAGS, and `loss` is that of the only forward pass of `module` since its export."""
    loss.backward()
    assert run.read_losses() == pytest.approx([loss.item()], rel=1e-5)
    trained = load_weights(module, run)
    flatten = torch.nn.utils.parameters_to_vector
    gradient = flatten(
        torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
        for parameter in module.parameters()
    )
    update = flatten(module.parameters()) - flatten(trained.parameters())
    assert_close(update.detach().numpy(), gradient / gradient.norm())
    torch.testing.assert_close(dict(trained.named_buffers()), dict(module.named_buffers()))
    assert_close(run.read_array("scores"), compute_scores(trained))


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    torch.set_num_threads(1)
    return prepare_graph(GRAPH, tmp_path_factory.mktemp("graph"))


@pytest.mark.parametrize("name", user_models.LAYERS)
def test_outputs_and_gradients_equal_those_of_pytorch(name, dataset, run_job, tmp_path):
    module = build_model(name)
    model = halograph.export_model(module, DATA, tmp_path / "model")
    run = run_job(dataset, "--model", model, "--threads", 3, *GRADIENT_FLAGS)
    assert_first_step(run, module, compute_cross_entropy(module))


@pytest.mark.parametrize("name", ["row_functions", "edge_batch_norm"])
def test_weight_decay_changes_only_the_parameters_with_a_gradient(name, dataset, run_job, tmp_path):
    module = build_model(name)
    model = halograph.export_model(module, DATA, tmp_path / "model")
    run = run_job(dataset, "--model", model, "--steps", 4, "--weight-decay", 0.1, "--threads", 1)
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01, weight_decay=0.1)
    for _ in range(4):
        optimizer.zero_grad()
        compute_cross_entropy(module).backward()
        optimizer.step()
    torch.testing.assert_close(load_weights(module, run).state_dict(), module.state_dict(), rtol=0, atol=2e-4)


def compute_smoothed_loss(scores, labels):
    weights = torch.linspace(1, 3, CLASS_COUNT)
    return functional.cross_entropy(scores, labels, weights, reduction="none", label_smoothing=0.1)


def compute_poisson_loss(scores, labels):
    return functional.poisson_nll_loss(scores, labels, reduction="none").mean(dim=1)


def compute_saturated_loss(scores, labels):
    """Half of the probabilities are exactly 0 or 1."""
    factors = torch.tensor([1, 1, 1e9, 1e9])
    indicators = functional.one_hot(labels, CLASS_COUNT).to(scores.dtype)
    return functional.binary_cross_entropy((factors * scores).sigmoid(), indicators, reduction="none").sum(
        dim=1
    )


@pytest.mark.parametrize("loss", [compute_smoothed_loss, compute_poisson_loss, compute_saturated_loss])
def test_captured_loss_trains_and_evaluates_as_in_pytorch(loss, run_job, tmp_path):
    graph = copy.deepcopy(GRAPH)
    is_regression = loss is compute_poisson_loss
    if is_regression:
        graph.labels = np.abs(graph.features[:, :CLASS_COUNT])
    graph.labels[graph.test_index[:20]] = np.nan if is_regression else -1
    graph.test_index = graph.test_index[20:]
    data, module = convert_graph(graph), build_model("sage")
    model = halograph.export_model(module, data, tmp_path / "model", loss=loss)
    run = run_job(prepare_graph(graph, tmp_path), "--model", model, *GRADIENT_FLAGS)

    def compute_mean_loss(module, rows):
        return loss(compute_scores(module)[rows], data.y[rows]).mean()

    assert_first_step(run, module, compute_mean_loss(module, graph.train_index))
    expected = compute_mean_loss(load_weights(module, run), graph.valid_index).item()
    assert run.read_summary()["validation_loss"] == pytest.approx(expected, rel=1e-5)


def test_dropout_depends_on_the_seed_and_step_but_not_on_workers_or_threads(dataset, run_job, tmp_path):
    module = build_dropout_model()
    model = halograph.export_model(module, DATA, tmp_path / "model")
    flags = ("--model", model, "--steps", 40, "--learning-rate", 1e-12)
    losses = run_job(dataset, *flags, "--threads", 2).read_losses()
    assert run_job(dataset, *flags, "--threads", 1, worker_count=1).read_losses() == pytest.approx(
        losses, rel=1e-5
    )
    assert run_job(dataset, *flags, "--seed", 1).read_losses() != pytest.approx(losses, rel=1e-3)
    expected = [compute_cross_entropy(module).item() for _ in losses]
    assert np.mean(losses) == pytest.approx(np.mean(expected), abs=np.std(expected))
    assert np.std(losses) == pytest.approx(np.std(expected), rel=0.5)


@pytest.mark.parametrize("name", ["changing_widths", "gated_graph", "directional"])
def test_caches_of_slowly_changing_weights_give_the_synchronous_result(name, dataset, run_job, tmp_path):
    module = build_model(name)
    model = halograph.export_model(module, DATA, tmp_path / "model")
    flags = ("--model", model, *GRADIENT_FLAGS, "--steps", 24, "--learning-rate", 10, "--wire-bits", 32)
    stale, fresh = run_job(dataset, *flags, *STALE_FLAGS), run_job(dataset, *flags, "--staleness", 0)
    # Messages against the edges are never cached.
    assert stale.read_history()[-1]["max_staleness"] == (0 if name == "directional" else 4)
    flatten = torch.nn.utils.parameters_to_vector
    stale_update, fresh_update = (
        flatten(load_weights(module, run).parameters()) - flatten(module.parameters())
        for run in (stale, fresh)
    )
    assert_close(stale_update.detach().numpy(), fresh_update, tolerance=0.005)


def plan_traffic(module, dataset, output_directory):
    flags = ("--model", halograph.export_model(module, DATA, output_directory), "--json", "--skip-timing")
    plan = json.loads(run_halograph("plan", dataset, "--workers", 4, *flags).stdout)
    return plan["boundary_bytes_per_step"], plan["boundary_bytes_per_fresh_step"]


@pytest.mark.parametrize("activation", ["elu", "prelu", "relu6", "softplus"])
def test_piecewise_activation_has_the_exchange_points_of_relu(activation, dataset, tmp_path):
    """Later points would cache the next layer's linear map of earlier weights, which costs accuracy."""
    modules = {
        name: geometric.nn.GAT(DATA.num_features, 16, 3, CLASS_COUNT, act=name)
        for name in (activation, "relu")
    }
    traffic = {name: plan_traffic(module, dataset, tmp_path / name) for name, module in modules.items()}

    assert traffic[activation] == traffic["relu"]


@pytest.mark.parametrize(("activation", "is_v2"), [("relu", False), ("elu", True)])
def test_averaged_attention_heads_are_exchanged_as_their_mean(activation, is_v2, dataset, tmp_path):
    options = {"act": activation, "v2": is_v2, "concat": False, "edge_dim": 3}
    modules = {
        count: geometric.nn.GAT(DATA.num_features, 16, 3, CLASS_COUNT, heads=count, **options)
        for count in (1, 8)
    }
    traffic = {
        count: plan_traffic(module, dataset, tmp_path / str(count)) for count, module in modules.items()
    }

    assert traffic[8] == traffic[1]


def test_killed_worker_changes_no_bit(dataset, start_cluster, tmp_path):
    model = halograph.export_model(build_dropout_model(), DATA, tmp_path / "model")
    cluster = start_cluster(machines=3)
    job = EndlessJob(cluster, dataset, 2, "--model", model, *STALE_FLAGS)
    job.advance_steps(20)
    job.save_checkpoint()
    worker, generation = job.get_workers()[1], job.wait_for_fields(state="running")["generation"]
    cluster.kill_process(worker)
    cluster.restart_process(worker)
    cluster.wait_for_progress(job.job_id, lambda progress: progress["generation"] > generation)
    job.advance_steps(20)
    assert job.assert_matches_undisturbed_run(tmp_path).read_history()[-1]["max_staleness"] == 4


def test_run_directory_serves_prediction_and_fine_tuning(dataset, shared_cluster, run_job, tmp_path):
    module = build_model("transformer")
    model = halograph.export_model(module, DATA, tmp_path / "model")
    (tmp_path / "job.toml").write_text('model = "model"\nsteps = 5\n')
    run = run_job(dataset, "--config", tmp_path / "job.toml")
    model.rename(tmp_path / "moved")
    trained, embeddings = load_weights(module, run), []
    trained.decoder.register_forward_pre_hook(lambda _, inputs: embeddings.extend(inputs))

    output = tmp_path / "predicted"
    shared_cluster.run_command(
        "predict", run.path, dataset, "--output", output, "--workers", 2, "--scores", "--embeddings"
    )
    assert_close(np.load(output / "scores.npy"), compute_scores(trained))
    assert_close(np.load(output / "embeddings.npy"), embeddings[0])
    tuned = run_job(dataset, "--initial-weights", run.path / "model.safetensors", "--steps", 1)
    assert tuned.read_losses() == pytest.approx([compute_cross_entropy(trained).item()], rel=1e-5)
    with pytest.raises(ValueError, match=r"PreNormNetwork.*as encoder"):
        halograph.Results(run.path).load_model()


def test_large_program_resumes_and_replays(dataset, shared_cluster, run_job, tmp_path):
    model = halograph.export_model(build_dropout_model(), DATA, tmp_path / "model")
    (model / "program.json").write_text((model / "program.json").read_text().ljust(128 << 10))
    job_id = shared_cluster.submit_job(dataset, 4, "--model", model, "--steps", 2)
    saved = shared_cluster.finish_job(job_id, tmp_path / "saved", "--checkpoint")
    run = run_job(dataset, "--model", model, "--steps", 4)

    assert run_job(dataset, "--resume-from", saved.path, "--steps", 4).read_digest() == run.read_digest()
    assert run_job(dataset, "--replay", run.path, "--model", model).read_digest() == run.read_digest()
    result = shared_cluster.run_command("submit", dataset, "--replay", run.path, exit_status=1)
    assert "needs --model DIR" in result.stderr


def test_planned_step_of_a_large_captured_model_is_corrected(tmp_path):
    model = halograph.export_model(
        geometric.nn.GraphSAGE(DATA.num_features, 64, 8, CLASS_COUNT), DATA, tmp_path
    )
    sizes = ("--nodes", 10**8, "--edges", 10**9, "--features", DATA.num_features, "--classes", CLASS_COUNT)
    command = ("plan", *sizes, "--workers", 64, "--threads", 64, "--model", model, "--json", "--skip-timing")
    default_plan, corrected_plan = (
        json.loads(run_halograph(*command, *flags).stdout) for flags in ((), ("--exchange", "corrected"))
    )
    assert (default_plan["exchange"], default_plan["precision"]) == ("corrected", "fp32")
    assert default_plan == corrected_plan


def test_planned_memory_has_no_term_of_edges_times_width(tmp_path):
    def plan_memory(width, edge_count):
        module = user_models.build_model("transformer", DATA.num_features, 3, CLASS_COUNT, width)
        flags = (
            "--model",
            halograph.export_model(module, DATA, tmp_path / "model"),
            "--workers",
            1,
            "--json",
        )
        sizes = ("--features", DATA.num_features, "--classes", CLASS_COUNT, "--edge-feature-count", 3)
        result = run_halograph(
            "plan", "--nodes", 10**6, "--edges", edge_count, *sizes, *flags, "--skip-timing"
        )
        return json.loads(result.stdout)["memory_bytes"]

    assert plan_memory(256, 10**7) > plan_memory(64, 10**7) + 10 * 192 * 4 * 10**6
    assert plan_memory(256, 2 * 10**7) < plan_memory(256, 10**7) + 100 * 10**7


@pytest.mark.parametrize(
    ("output_count", "flags", "message"),
    [
        (CLASS_COUNT + 1, (), f"has {CLASS_COUNT + 1} outputs, but the dataset has {CLASS_COUNT}"),
        (CLASS_COUNT, ("--hidden", 32), "hidden does not apply to a captured model"),
        (CLASS_COUNT, ("--dropout", 0.5), "dropout does not apply to a captured model"),
        (CLASS_COUNT, ("--optimizer", "whitened"), "does not support a captured model"),
    ],
)
def test_conflicting_settings_are_refused(output_count, flags, message, dataset, shared_cluster, tmp_path):
    model = halograph.export_model(build_model("sage", output_count), DATA, tmp_path / "model")
    result = shared_cluster.run_command(
        "submit", dataset, "--workers", 2, "--model", model, *flags, exit_status=1
    )
    assert message in result.stderr


@pytest.mark.usefixtures("python_package_environment")
def test_examples_of_the_guide_run():
    guide, names = (REPOSITORY / "docs/guide/your-own-models.md").read_text(), {"__name__": __name__}
    torch.manual_seed(0)
    for example in re.findall(r"```python\n(.*?)```", guide, re.DOTALL):
        exec(example, names)
    data = names["data"]
    assert_close(names["results"].read_scores(), names["module"](data.x, data.edge_index, data.edge_attr))
    assert names["results"].read_summary()["validation_accuracy"] > 0.8
