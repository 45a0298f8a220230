"""Sample weights in the built-in and captured losses, against PyTorch."""

import copy

import halograph
import numpy as np
import pytest
import test_user_models
from e2e_support import prepare_graph
from test_user_models import (
    GRADIENT_FLAGS,
    GRAPH,
    NODE_COUNT,
    assert_first_step,
    build_model,
    compute_scores,
    convert_graph,
    functional,
    load_weights,
    torch,
)

dataset = test_user_models.dataset
# Their sum is below 1, and every fifth is 0.
WEIGHTS = 1e-5 * (torch.arange(NODE_COUNT) % 5) ** 2


def compute_row_losses(scores, labels):
    return functional.cross_entropy(scores, labels, reduction="none")


def compute_weighted_mean(scores, labels, weights):
    return (weights * compute_row_losses(scores, labels)).sum() / weights.sum()


def compute_balanced_mean(scores, labels, weights):
    class_sizes = torch.as_tensor(GRAPH.labels[GRAPH.train_index]).bincount(WEIGHTS[GRAPH.train_index])
    return compute_weighted_mean(scores, labels, weights / class_sizes[labels])


def make_value_mean(function):
    def compute_mean(scores, labels, weights):
        weights = weights[:, None] * ~labels.isnan()
        return (weights * function(scores, labels.nan_to_num(), reduction="none")).sum() / weights.sum()

    return compute_mean


def make_graph(task):
    graph = copy.deepcopy(GRAPH)
    graph.sample_weights, graph.edge_features = WEIGHTS.numpy(), None
    if task != "multiclass":
        values = graph.features[:, :3]
        graph.labels = (values > 0 if task == "multilabel" else values).astype(np.float32)
        graph.labels[::7, 1] = np.nan
    return graph


def assert_weighted_step(run, module, graph, compute_mean):
    def compute_split_loss(module, rows):
        return compute_mean(compute_scores(module)[rows], torch.as_tensor(graph.labels[rows]), WEIGHTS[rows])

    assert_first_step(run, module, compute_split_loss(module, graph.train_index))
    expected = compute_split_loss(load_weights(module, run), graph.valid_index).item()
    assert run.read_summary()["validation_loss"] == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize(
    ("task", "flags", "compute_mean"),
    [
        ("multiclass", (), compute_weighted_mean),
        ("multiclass", ("--class-weights", "balanced", "--pre-norm"), compute_balanced_mean),
        ("multilabel", (), make_value_mean(functional.binary_cross_entropy_with_logits)),
        ("regression", (), make_value_mean(functional.mse_loss)),
    ],
)
def test_built_in_loss_is_the_weighted_mean(task, flags, compute_mean, run_job, tmp_path, monkeypatch):
    graph = make_graph(task)
    monkeypatch.setattr(test_user_models, "DATA", convert_graph(graph))
    arguments = (prepare_graph(graph, tmp_path, "--task", task), "--model", "gcn", "--hidden", 12, *flags)
    module = halograph.Results(run_job(*arguments, "--steps", 0).path).load_model()
    assert_weighted_step(run_job(*arguments, *GRADIENT_FLAGS), module, graph, compute_mean)


def compute_tempered_losses(scores, labels, exposures):
    return compute_row_losses(1e4 * exposures[:, None] * scores, labels)


def compute_optionally_tempered_losses(scores, labels, *, sample_weight=None):
    return compute_tempered_losses(scores, labels, sample_weight)


@pytest.mark.parametrize(
    ("loss", "compute_mean"),
    [
        (torch.nn.CrossEntropyLoss(reduction="none"), compute_weighted_mean),
        (compute_tempered_losses, lambda *arguments: compute_tempered_losses(*arguments).mean()),
        (compute_optionally_tempered_losses, lambda *arguments: compute_tempered_losses(*arguments).mean()),
    ],
)
def test_captured_loss_is_weighted_unless_it_reads_the_weights(loss, compute_mean, run_job, tmp_path):
    graph, module = make_graph("multiclass"), build_model("sage")
    example = convert_graph(graph).update({"sample_weight": WEIGHTS})
    model = halograph.export_model(module, example, tmp_path / "model", loss=loss)
    run = run_job(prepare_graph(graph, tmp_path), "--model", model, *GRADIENT_FLAGS)
    assert_weighted_step(run, module, graph, compute_mean)


def test_loss_that_reads_sample_weights_needs_them_only_for_training(
    dataset, shared_cluster, run_job, tmp_path
):
    model = halograph.export_model(
        build_model("sage"), convert_graph(GRAPH), tmp_path / "model", compute_tempered_losses
    )
    result = shared_cluster.run_command("submit", dataset, "--workers", 2, "--model", model, exit_status=1)
    assert "reads sample weights, but the dataset has none" in result.stderr
    assert np.isfinite(run_job(dataset, "--model", model, "--steps", 0).read_array("scores")).all()
