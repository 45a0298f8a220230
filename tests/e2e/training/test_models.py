"""Every model, option and task on several workers, against PyTorch Geometric and scikit-learn."""

import dataclasses
import itertools
import json

import numpy as np
import pytest
from e2e_support import (
    EndlessJob,
    RunDirectory,
    make_community_graph,
    prepare_graph,
    run_halograph,
    train_graph,
)
from e2e_support.graphs import prepare_task_graphs

torch = pytest.importorskip("torch")
safetensors = pytest.importorskip("safetensors.torch")
metrics = pytest.importorskip("sklearn.metrics")
pytest.importorskip("torch_geometric")
torch_models = pytest.importorskip("halograph.torch_models")

MODEL_FLAGS = {
    "sage": ("--model", "sage"),
    "gcn": ("--model", "gcn"),
    "gat": ("--model", "gat", "--heads", 4),
    "gin": ("--model", "gin"),
}
TASKS = ("multiclass", "multilabel", "regression")
NODE_COUNT = 300
EXACT = ("--staleness", 0, "--hidden", 12, "--threads", 1)


def make_graph(task):
    """A weighted graph with duplicate edges, self-loops, isolated nodes and missing target values."""
    random = np.random.default_rng(1)
    graph = make_community_graph(NODE_COUNT, degree=5)
    edges = graph.edge_index[:, (graph.edge_index >= 10).all(axis=0)]
    graph.edge_index = np.hstack([edges, edges[:, :60], np.tile(np.arange(5, 25), (2, 2))])
    graph.edge_weight = random.uniform(0.1, 2, graph.edge_index.shape[1]).astype(np.float32)
    graph.edge_weight[graph.edge_index[0] == graph.edge_index[1]] = 0.5
    graph.edge_weight[graph.edge_index[1] == 30] = 0
    # The first column needs a standardization.
    graph.edge_features = random.normal([900, 0, 0], [300, 1, 1], (len(graph.edge_weight), 3)).astype(
        np.float32
    )
    if task == "binary":
        graph.labels = (graph.labels == 0).astype(np.int64)
    elif task != "multiclass":
        values = graph.features[:, :3] + graph.labels[:, None] - 2
        graph.labels = (values > 0 if task == "multilabel" else values).astype(np.float32)
        graph.labels[::7, 1] = np.nan
    return graph


@pytest.fixture(scope="module")
def datasets(tmp_path_factory):
    """The graph and the prepared dataset of each task."""
    torch.set_num_threads(1)
    return prepare_task_graphs(make_graph, (*TASKS, "binary"), tmp_path_factory)


def read_description(run):
    return json.loads((run.path / "model.json").read_text())


def compute_scores(model, run, graph):
    edge_weight = torch.as_tensor(graph.edge_weight) if read_description(run)["uses_edge_weights"] else None
    has_edge_features = "edge_dim" in read_description(run)["arguments"]
    edge_attr = torch.as_tensor(graph.edge_features) if has_edge_features else None
    return model(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index), edge_weight, edge_attr)


def compute_loss(task, scores, labels, class_weights=None, config=None):
    functional = torch.nn.functional
    labels = torch.as_tensor(labels)
    targets = labels.nan_to_num()
    loss_name = config["loss"] if config else "auto"
    if task in ("multiclass", "binary"):
        log_probabilities = scores.log_softmax(dim=1)
        if loss_name == "focal":
            log_probabilities = log_probabilities * (1 - scores.softmax(dim=1)) ** config["focal_gamma"]
        return functional.nll_loss(log_probabilities, labels, weight=class_weights)
    if task == "multilabel":
        losses = functional.binary_cross_entropy_with_logits(
            scores, targets, pos_weight=class_weights, reduction="none"
        )
        if loss_name == "focal":
            losses = losses * (targets - scores.sigmoid()).abs() ** config["focal_gamma"]
    elif loss_name == "huber":
        losses = functional.huber_loss(scores, targets, reduction="none", delta=config["huber_delta"])
    else:
        function = functional.l1_loss if loss_name == "mae" else functional.mse_loss
        losses = function(scores, targets, reduction="none")
    return losses[~labels.isnan()].mean()


def train_reference(model, run, graph, class_weights=None, learning_rates=None):
    """Trains `model` in PyTorch with the settings of `run`, and returns its losses."""
    config = run.read_summary()["config"]
    optimizer = torch.optim.Adam(
        model.parameters(), lr=config["learning_rate"], weight_decay=config["weight_decay"]
    )
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, config["steps"])
    losses = []
    for step in range(config["steps"]):
        if learning_rates:
            optimizer.param_groups[0]["lr"] = learning_rates[step]
        optimizer.zero_grad()
        scores = compute_scores(model, run, graph)[graph.train_index]
        loss = compute_loss(
            read_description(run)["task"], scores, graph.labels[graph.train_index], class_weights, config
        )
        loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), config["max_gradient_norm"] or np.inf)
        optimizer.step()
        if config["learning_rate_schedule"] == "cosine":
            schedule.step()
        losses.append(loss.item())
    return losses


def assert_exported_scores(run, graph, weights="final", scores=None):
    """Asserts that the model built from model.json computes `scores`, which default to those of `run`."""
    with torch.no_grad():
        expected = compute_scores(torch_models.load_model(run.path, weights), run, graph).numpy()
    actual = run.read_array("scores") if scores is None else scores
    np.testing.assert_allclose(actual.reshape(expected.shape), expected, atol=1e-4 * np.abs(expected).max())


def list_combinations():
    """Every accepted combination of a layer type and its four switches. The tasks take turns."""
    names = ("layer-norm", "residual", "linear-head", "edge-weights")
    tasks = itertools.cycle(TASKS)
    for model, *values in itertools.product(MODEL_FLAGS, *[("off", "on")] * len(names)):
        settings = dict(zip(names, values, strict=True))
        if (model, settings["edge-weights"]) != ("gat", "on"):
            task = next(tasks)
            flags = (*MODEL_FLAGS[model], *(f"--{name}={value}" for name, value in settings.items()))
            enabled = [name for name in names if settings[name] == "on"]
            yield pytest.param(task, flags, id="+".join([model, task, *enabled]))
    for options in [
        "--model sage --linear-residual",
        "--model sage --input-projection --layers 1",
        "--model gcn --input-projection --residual --layers 2",
        "--model gcn --input-projection --linear-residual --layer-norm --linear-head on",
        "--model gin --linear-residual --linear-head off",
        "--model gat --heads 4 --edge-weights off --edge-features off --linear-residual",
        "--model gat --edge-weights off",
        "--model gat --heads 4 --edge-weights off --input-projection --residual",
        "--model gine --edge-weights off",
        "--model gine --edge-weights off --layers 1 --linear-head off",
        "--model gine --edge-weights off --input-projection --residual --layer-norm",
        "--model gatv2 --edge-weights off --heads 4 --linear-residual",
        "--model gatv2 --edge-weights off --edge-features off --residual --layer-norm --linear-head on",
        "--model transformer --edge-weights off --heads 3 --pre-norm --input-projection",
        "--model transformer --edge-weights off --edge-features off --layers 1",
        "--model sage --pre-norm --layers 4",
        "--model sage --pre-norm --edge-weights off --linear-head on",
        "--model gcn --pre-norm --input-projection --linear-head on",
        "--model gcn --pre-norm --edge-weights off",
        "--model gat --pre-norm --edge-weights off --heads 4 --layers 4",
        "--model gin --pre-norm",
        "--model gine --pre-norm --edge-weights off",
    ]:
        yield pytest.param(next(tasks), options.split(), id=options.replace(" ", ""))


@pytest.mark.parametrize(("task", "flags"), list(list_combinations()))
def test_outputs_and_gradients_match_pytorch_geometric(task, flags, datasets, run_job):
    """Clipping far below Adam's epsilon makes the update proportional to the gradient instead of its sign."""
    graph, dataset = datasets[task]
    initial = run_job(dataset, *EXACT, *flags, "--steps", 0)
    run = run_job(dataset, *EXACT, *flags, "--steps", 1, "--max-gradient-norm", 1e-11, "--learning-rate", 1e3)

    model = torch_models.load_model(initial.path)
    assert run.read_losses() == pytest.approx(train_reference(model, run, graph), rel=1e-5)
    weights = safetensors.load_file(run.path / "model.safetensors")
    torch.testing.assert_close(weights, dict(model.state_dict()), rtol=0, atol=5e-6)
    initial_weights = safetensors.load_file(initial.path / "model.safetensors")
    assert sum(((weights[key] - initial_weights[key]) ** 2).sum() for key in weights) == pytest.approx(
        1, abs=0.01
    )
    assert_exported_scores(run, graph)


def test_weights_of_a_program_carry_its_architecture(datasets, run_job):
    dataset = datasets["multiclass"][1]
    flags = ("--model", "transformer", "--heads", 2, "--pre-norm", "--edge-weights", "off")
    run = run_job(
        dataset, *EXACT, *flags, "--dropout", 0.2, "--staleness", 4, "--guard", "off", "--steps", 40
    )
    restored = run_job(dataset, "--initial-weights", run.path / "model.safetensors", "--steps", 0)

    assert run.read_history()[-1]["max_staleness"] == 4
    assert run.read_summary()["validation_accuracy"] > 0.7
    np.testing.assert_allclose(restored.read_array("scores"), run.read_array("scores"), atol=1e-4)


def get_default_flags(model):
    return (*MODEL_FLAGS[model], "--edge-weights", "off" if model == "gat" else "on")


@pytest.mark.parametrize("model_name", MODEL_FLAGS)
def test_optimizer_options_from_initial_weights_match_pytorch(model_name, datasets, run_job, tmp_path):
    graph, dataset = datasets["multiclass"]
    flags = (*EXACT, *get_default_flags(model_name), "--layer-norm", "on")
    torch.manual_seed(0)
    model = torch_models.build_model(read_description(run_job(dataset, *flags, "--steps", 0)))
    safetensors.save_file(model.state_dict(), tmp_path / "initial.safetensors")

    flags += ("--initial-weights", tmp_path / "initial.safetensors", "--allow-foreign-weights")
    flags += ("--steps", 12, "--weight-decay", 0.01)
    flags += ("--residual=off", "--standardize=on")
    run = run_job(dataset, *flags, "--max-gradient-norm", 0.3, "--learning-rate-schedule", "cosine")

    assert run.read_losses() == pytest.approx(train_reference(model, run, graph), rel=2e-4)


@pytest.mark.parametrize(
    "flags",
    [
        "--model sage --input-projection --linear-residual",
        "--model sage --linear-residual --precision int8",
        "--model gine --linear-residual",
        "--model gine --input-projection --layers 1",
    ],
)
def test_the_whitened_optimizer_fits_a_model_with_additional_maps(flags, datasets, run_job):
    run = run_job(
        datasets["multiclass"][1], *flags.split(), "--edge-weights=off", "--optimizer=whitened", "--steps=40"
    )

    assert run.read_summary()["train_accuracy"] > 0.95


def test_a_resumed_job_keeps_its_moments_at_a_lower_learning_rate(
    datasets, run_job, shared_cluster, tmp_path
):
    graph, dataset = datasets["multiclass"]
    model = torch_models.load_model(run_job(dataset, *EXACT, "--steps", 0).path)
    job_id = shared_cluster.submit_job(dataset, 4, *EXACT, "--steps", 5, "--learning-rate", 0.02)
    first = shared_cluster.finish_job(job_id, tmp_path / "first", "--checkpoint")
    flags = ("--steps", 10, "--learning-rate", 0.002)

    for rate in (-1, "nan"):
        result = shared_cluster.run_command(
            "resume", job_id, "--steps=10", f"--learning-rate={rate}", exit_status=1
        )
        assert "learning_rate" in result.stderr
    shared_cluster.run_command("resume", job_id, *flags)
    run = shared_cluster.finish_job(job_id, tmp_path / "resumed")

    expected = train_reference(model, run, graph, learning_rates=[0.02] * 5 + [0.002] * 5)
    assert run.read_losses() == pytest.approx(expected, rel=1e-4)
    assert run_job(dataset, "--resume-from", first.path, *flags).read_digest() == run.read_digest()


@pytest.mark.parametrize("rates", [(0.05, 0.005), (0.005, 0.05)])
def test_the_learning_rate_may_change_during_the_warm_up_of_stale_rows(
    rates, datasets, shared_cluster, tmp_path
):
    job_id = shared_cluster.submit_job(
        datasets["multiclass"][1], 4, "--steps", 3, "--exchange", "background", "--learning-rate", rates[0]
    )
    shared_cluster.run_command("wait", job_id)

    shared_cluster.run_command("resume", job_id, "--steps", 60, "--learning-rate", rates[1])

    losses = shared_cluster.finish_job(job_id, tmp_path / "run").read_losses()
    assert losses[-1] < losses[0] / 4


@pytest.mark.parametrize("model_name", MODEL_FLAGS)
def test_default_training_stops_early_and_predicts_with_the_best_model(
    model_name, datasets, run_job, shared_cluster, tmp_path
):
    graph, dataset = datasets["regression"]
    flags = (
        *get_default_flags(model_name),
        "--dropout",
        0.1,
        "--residual",
        "on",
        "--metric",
        "mae",
        "--threads",
        2,
        "--synchronous-steps",
        0,
    )
    run = run_job(
        dataset, *flags, "--steps", 2000, "--evaluation-interval", 5, "--early-stopping-evaluations", 3
    )
    shared_cluster.run_command(
        "predict", run.path, dataset, "--output", tmp_path / "best", "--workers", 3, "--model", "best"
    )

    summary = run.read_summary()
    errors = {line["step"]: line["validation_mae"] for line in run.read_history() if "validation_mae" in line}
    assert min(errors, key=errors.get) == summary["steps"] - 15
    if summary["exported_model"] == "unaveraged":
        errors[summary["steps"]] = summary["validation_mae"]
    assert summary["best_step"] == min(errors, key=errors.get)
    assert run.read_losses()[-1] < run.read_losses()[0] / 2
    assert_exported_scores(run, graph)
    assert_exported_scores(run, graph, "best", RunDirectory(tmp_path / "best").read_array())


@pytest.mark.parametrize("model_name", ["gcn", "gat", "gin"])
def test_exact_losses_with_dropout_do_not_depend_on_the_worker_count(model_name, datasets, tmp_path):
    flags = (
        *get_default_flags(model_name),
        "--staleness",
        0,
        "--hidden",
        12,
        "--dropout",
        0.3,
        "--steps",
        10,
    )
    runs = [
        train_graph(datasets["multiclass"][1], tmp_path / str(count), count, *flags) for count in (1, 4, 16)
    ]
    for run in runs[1:]:
        assert run.read_losses() == pytest.approx(runs[0].read_losses(), rel=1e-4)


@pytest.mark.parametrize(
    ("task", "setting"),
    [
        ("multiclass", "balanced"),
        ("multiclass", "0.5, 2,0,1"),
        ("multilabel", "balanced"),
        ("multilabel", "3,1,0.25"),
    ],
)
def test_class_weights_match_pytorch(task, setting, datasets, run_job):
    graph, dataset = datasets[task]
    labels = graph.labels[graph.train_index]
    if setting != "balanced":
        class_weights = json.loads(f"[{setting}]")
    elif task == "multiclass":
        class_weights = len(labels) / (4 * np.bincount(labels))
    else:
        class_weights = (labels == 0).sum(axis=0) / (labels == 1).sum(axis=0)
    class_weights = torch.tensor(class_weights, dtype=torch.float32)
    model = torch_models.load_model(run_job(dataset, *EXACT, "--steps", 0).path)

    run = run_job(dataset, *EXACT, "--steps", 10, "--class-weights", setting)

    assert run.read_losses() == pytest.approx(train_reference(model, run, graph, class_weights), rel=1e-4)
    scores = torch.as_tensor(run.read_array("scores")[graph.valid_index])
    expected_loss = compute_loss(task, scores, graph.labels[graph.valid_index], class_weights)
    assert run.read_summary()["validation_loss"] == pytest.approx(expected_loss.item(), rel=1e-5)


@pytest.mark.parametrize(
    ("task", "flags", "class_weights"),
    [
        ("regression", "--loss mae", None),
        ("regression", "--loss huber --huber-delta 0.6", None),
        ("multiclass", "--loss focal", None),
        ("multiclass", "--loss focal --focal-gamma 0.5 --class-weights 1,3,1,2", [1.0, 3, 1, 2]),
        ("multilabel", "--loss focal --class-weights 3,1,0.25", [3, 1, 0.25]),
    ],
)
def test_losses_match_pytorch(task, flags, class_weights, datasets, run_job):
    graph, dataset = datasets[task]
    class_weights = class_weights and torch.tensor(class_weights)
    model = torch_models.load_model(run_job(dataset, *EXACT, "--steps", 0).path)

    run = run_job(dataset, *EXACT, "--steps", 10, *flags.split())

    assert run.read_losses() == pytest.approx(train_reference(model, run, graph, class_weights), rel=1e-4)
    summary = run.read_summary()
    scores, labels = run.read_array("scores")[graph.valid_index], graph.labels[graph.valid_index]
    expected = compute_expected_metrics(task, labels, scores)
    expected["loss"] = compute_loss(
        task, torch.as_tensor(scores), labels, class_weights, summary["config"]
    ).item()
    for name in expected.keys() - {"roc_auc"}:
        assert summary[f"validation_{name}"] == pytest.approx(expected[name], rel=1e-5), name


def compute_expected_metrics(task, labels, scores):
    expected = {"loss": compute_loss(task, torch.as_tensor(scores), labels).item()}
    if task in ("multiclass", "binary"):
        probabilities = torch.as_tensor(scores).softmax(dim=1).numpy()
        ranked = probabilities[:, 1] if task == "binary" else probabilities
        return expected | {
            "accuracy": metrics.accuracy_score(labels, scores.argmax(axis=1)),
            "f1": metrics.f1_score(labels, scores.argmax(axis=1), average="macro"),
            "roc_auc": pytest.approx(metrics.roc_auc_score(labels, ranked, multi_class="ovr"), abs=1e-3),
        }
    is_labeled = ~np.isnan(labels)
    if task == "regression":
        errors = (scores - labels)[is_labeled]
        return expected | {"mae": np.abs(errors).mean(), "rmse": np.sqrt((errors**2).mean())}
    columns = [(labels[rows, index], scores[rows, index]) for index, rows in enumerate(is_labeled.T)]
    return expected | {
        "accuracy": metrics.accuracy_score(labels[is_labeled], scores[is_labeled] > 0),
        "f1": metrics.f1_score(labels[is_labeled], scores[is_labeled] > 0),
        "macro_f1": np.mean([metrics.f1_score(actual, values > 0) for actual, values in columns]),
        "roc_auc": pytest.approx(np.mean([metrics.roc_auc_score(*column) for column in columns]), abs=1e-3),
    }


@pytest.mark.parametrize(
    ("task", "metric"),
    [("multiclass", "roc_auc"), ("binary", "f1"), ("multilabel", "auto"), ("regression", "auto")],
)
def test_metrics_of_the_whole_graph_match_scikit_learn(task, metric, datasets, run_job):
    graph, dataset = datasets[task]
    run = run_job(dataset, *EXACT, "--steps", 15, "--metric", metric)

    summary, scores = run.read_summary(), run.read_array("scores")
    for split, nodes in [
        ("train", graph.train_index),
        ("validation", graph.valid_index),
        ("test", graph.test_index),
    ]:
        for name, expected in compute_expected_metrics(task, graph.labels[nodes], scores[nodes]).items():
            if name != "roc_auc":
                expected = pytest.approx(expected, rel=1e-5)
            assert summary[f"{split}_{name}"] == expected, f"{split}_{name}"


@pytest.mark.parametrize(
    ("task", "flags", "message"),
    [
        ("multiclass", "--model gat", "pass --edge-weights off"),
        ("multiclass", "--model gine", "pass --edge-weights off"),
        ("multiclass", "--loss mae", "expected cross_entropy or focal"),
        ("regression", "--loss focal", "expected mse, mae or huber"),
        ("multiclass", "--hidden 1 --layer-norm on", "into a constant"),
        ("multiclass", "--metric rmse", "expected accuracy, f1 or roc_auc"),
        ("multiclass", "--class-weights 1,2,3", "or 4 numbers"),
        ("multiclass", "--class-weights 1,2,3,-1", "or 4 numbers"),
        ("multiclass", "--class-weights 0,0,0,0", "not all 0"),
        ("multiclass", "--class-weights balance", "expected 'balanced'"),
        ("regression", "--class-weights balanced", "regression has no classes"),
        ("regression", "--metric accuracy", "expected mae or rmse"),
    ],
)
def test_a_setting_that_would_be_ignored_is_refused(task, flags, message, datasets, shared_cluster):
    result = shared_cluster.run_command(
        "submit", datasets[task][1], "--workers", 2, *flags.split(), exit_status=1
    )
    assert message in result.stderr


def test_a_sweep_may_include_settings_that_one_depth_does_not_use(
    datasets, run_job, shared_cluster, tmp_path
):
    graph, dataset = datasets["multiclass"]
    flags = (*EXACT, "--layers", 1, "--steps", 3)
    unused_flags = ("--dropout=0.5", "--layer-norm", "--residual")

    result = shared_cluster.run_command("submit", dataset, "--workers", 4, *flags, *unused_flags, "--scores")

    for flag in unused_flags:
        assert f"{flag.split('=')[0]} has no effect" in result.stderr
    run = shared_cluster.finish_job(result.stdout.strip(), tmp_path / "run", "--scores")
    assert run.read_digest() == run_job(dataset, *flags).read_digest()
    assert_exported_scores(run, graph)


@pytest.mark.parametrize(
    ("old_head", "new_head", "new_prefixes"),
    [("off", "off", ("convs.2.",)), ("on", "on", ("lin.",)), ("off", "on", ("lin.", "convs.2.", "norms.2."))],
)
def test_initial_weights_get_a_new_output_layer_for_other_labels(
    old_head, new_head, new_prefixes, datasets, run_job, shared_cluster
):
    def read_weights(task, head, *flags):
        path = run_job(datasets[task][1], *EXACT, "--layer-norm", "--linear-head", head, *flags).path
        return path / "model.safetensors", safetensors.load_file(path / "model.safetensors")

    path, trained = read_weights("multiclass", old_head, "--steps", 3)
    _, untrained = read_weights("regression", new_head, "--steps", 0)
    _, weights = read_weights(
        "regression", new_head, "--steps", 0, "--initial-weights", path, "--new-output-layer"
    )

    expected = {key: (untrained if key.startswith(new_prefixes) else trained)[key] for key in untrained}
    torch.testing.assert_close(weights, expected, rtol=0, atol=0)
    flags = (*EXACT, "--layer-norm", "--linear-head", new_head, "--initial-weights", path)
    result = shared_cluster.run_command(
        "submit", datasets["regression"][1], "--workers", 2, *flags, exit_status=1
    )
    assert "--new-output-layer" in result.stderr


def test_early_stopping_without_validation_nodes_is_refused(shared_cluster, tmp_path):
    dataset = prepare_graph(dataclasses.replace(make_graph("multiclass"), valid_index=None), tmp_path)

    result = shared_cluster.run_command(
        "submit", dataset, "--workers", 2, "--early-stopping-evaluations", 2, exit_status=1
    )

    assert "no validation nodes" in result.stderr


@pytest.mark.parametrize(
    ("model_name", "task"), [("gcn", "multiclass"), ("gat", "multilabel"), ("gin", "regression")]
)
def test_a_crash_changes_no_weight(model_name, task, datasets, start_cluster, tmp_path):
    cluster = start_cluster(machines=3)
    flags = (*get_default_flags(model_name), "--dropout", 0.2, "--layer-norm", "on", "--residual", "on")
    job = EndlessJob(cluster, datasets[task][1], 2, *flags, "--hidden", 16)
    job.advance_steps(20)
    job.save_checkpoint()

    worker = job.get_workers()[1]
    generation = job.wait_for_fields(state="running")["generation"]
    cluster.kill_process(worker)
    cluster.restart_process(worker)
    cluster.wait_for_progress(job.job_id, lambda progress: progress["generation"] > generation)
    job.advance_steps(20)

    job.assert_matches_undisturbed_run(tmp_path)


def test_gin_learns_one_regression_target_and_refuses_it_without_the_head(datasets, run_job, tmp_path):
    graph = datasets["regression"][0]
    dataset = prepare_graph(dataclasses.replace(graph, labels=graph.labels[:, 0]), tmp_path)

    run = run_job(dataset, *EXACT, "--model", "gin", "--steps", 100)
    result = run_halograph(
        "plan", dataset, "--workers", 2, "--model", "gin", "--linear-head", "off", exit_status=1
    )

    assert run.read_summary()["train_rmse"] < 0.75 * graph.labels[:, 0].std()
    assert "pass --linear-head on" in result.stderr


@pytest.mark.parametrize(
    ("model_name", "flag", "key"),
    [("gin", "--layer-norm=off", "norms.0.weight"), ("gcn", "--linear-head=off", "lin.weight")],
)
def test_default_layers_yield_to_a_flag_and_to_initial_weights(model_name, flag, key, datasets, run_job):
    dataset = datasets["regression"][1]
    flags = (*EXACT, "--model", model_name, "--steps", 0)
    for run, has_layer in ((run_job(dataset, *flags), True), (run_job(dataset, *flags, flag), False)):
        weights_path = run.path / "model.safetensors"
        assert (key in safetensors.load_file(weights_path)) == has_layer
        assert (
            run_job(dataset, *flags, "--seed", 1, "--initial-weights", weights_path).read_digest()
            == run.read_digest()
        )


def test_initial_weights_with_a_trained_gin_eps_are_refused(datasets, run_job, shared_cluster, tmp_path):
    dataset = datasets["multiclass"][1]
    flags = (*EXACT, "--model", "gin", "--steps", 0, "--residual=off", "--edge-weights=on")
    weights = safetensors.load_file(run_job(dataset, *flags).path / "model.safetensors")
    safetensors.save_file(weights | {"convs.1.eps": torch.tensor([0.25])}, tmp_path / "weights")

    result = shared_cluster.run_command(
        "submit", dataset, "--workers", 2, *flags, "--initial-weights", tmp_path / "weights", exit_status=1
    )

    assert "0.25 in 'convs.1.eps', expected 0" in result.stderr


def test_gcn_fails_on_duplicate_self_loops_with_different_weights(shared_cluster, tmp_path):
    graph = make_graph("multiclass")
    graph.edge_weight[-1] = 3

    job_id = shared_cluster.submit_job(prepare_graph(graph, tmp_path), 4, "--model", "gcn")

    assert "self-loops with weights" in shared_cluster.run_command("wait", job_id, exit_status=3).stderr


def test_negative_edge_weights_work_in_sage_and_are_refused_for_gcn(run_job, shared_cluster, tmp_path):
    graph = make_graph("multiclass")
    graph.edge_weight[::3] *= -1
    dataset = prepare_graph(graph, tmp_path, "--allow-negative-weights")

    result = shared_cluster.run_command("submit", dataset, "--workers", 2, "--model", "gcn", exit_status=1)

    assert "negative edge weights" in result.stderr
    assert_exported_scores(run_job(dataset, *EXACT, "--steps", 3), graph)


@pytest.mark.parametrize("setting", ["on", "off"])
def test_the_python_model_refuses_a_call_that_disagrees_about_edge_weights(setting, datasets, run_job):
    graph, dataset = datasets["multiclass"]
    model = torch_models.load_model(run_job(dataset, *EXACT, "--edge-weights", setting, "--steps", 0).path)
    edge_weight = None if setting == "on" else torch.as_tensor(graph.edge_weight)

    with pytest.raises(ValueError, match="the model was trained with"):
        model(torch.as_tensor(graph.features), torch.as_tensor(graph.edge_index), edge_weight=edge_weight)


@pytest.mark.parametrize("exponent", [-148, 125])
def test_scores_do_not_depend_on_the_magnitude_of_edge_weights(exponent):
    torch.manual_seed(0)
    model = torch_models.ExtendedGraphSAGE(
        in_channels=4, hidden_channels=8, num_layers=2, out_channels=3
    ).eval()
    features, edge_index = torch.randn(20, 4), torch.randint(19, (2, 150))
    weights = torch.randint(1, 8, (150,)).double()

    scores = model(features, edge_index, (weights * 2.0**exponent).float())

    torch.testing.assert_close(scores, model(features, edge_index, weights.float()))
