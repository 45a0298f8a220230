"""The best model is a trained one, although a rare class makes the selection metric that of a constant."""

import json

import numpy as np
import pytest
from e2e_support import Graph, prepare_graph


def make_graph(form):
    """Features 0 and 1 rank the nodes of the rare classes, but hardly any is more likely than not."""
    random = np.random.default_rng(3)
    features = random.normal(size=(9000, 4)).astype(np.float32)
    risks = features[:, :2] + 1.3 * random.normal(size=(9000, 2))
    is_rare = risks > np.quantile(risks, 0.96 if form == "multilabel" else 0.99, axis=0)
    labels = {"binary": is_rare[:, 0], "multiclass": np.max(is_rare * [1, 2], axis=1), "multilabel": is_rare}[
        form
    ]
    edges = random.integers(9000, size=(2, 27000))
    return Graph(edges, features, labels.astype(np.int64), *np.split(np.arange(9000), 3))


@pytest.mark.parametrize(
    ("form", "flags"),
    [
        ("binary", []),
        ("binary", ["--early-stopping-evaluations=8"]),
        ("multiclass", []),
        ("multiclass", ["--metric=f1"]),
        ("multilabel", []),
    ],
)
def test_best_model_has_a_low_validation_loss(form, flags, run_job, tmp_path):
    dataset = prepare_graph(make_graph(form), tmp_path, "--task", form.replace("binary", "multiclass"))

    run = run_job(dataset, "--hidden=8", "--steps=80", "--evaluation-interval=2", *flags, worker_count=2)

    losses = [record["validation_loss"] for record in run.read_history() if "validation_loss" in record]
    assert run.read_summary()["best_metrics"]["validation_loss"] < 1.05 * min(losses)
    assert run.read_summary()["steps"] > 40


def test_sweep_ranks_its_jobs_by_their_validation_loss(shared_cluster, tmp_path):
    dataset = prepare_graph(make_graph("binary"), tmp_path)
    (tmp_path / "sweep.toml").write_text("steps = [1, 60, 3]\n")
    flags = ("--workers=1", "--hidden=8", "--learning-rate=0.05", "--sweep", tmp_path / "sweep.toml")
    sweep_id = shared_cluster.run_command("submit", dataset, *flags).stdout.strip()
    shared_cluster.run_command("wait", sweep_id)

    jobs = json.loads(shared_cluster.run_command("list", sweep_id, "--sort=best_metric", "--json").stdout)[
        "jobs"
    ]

    assert [job["total_steps"] for job in jobs] == [60, 3, 1]
    assert jobs[0]["best_metric"] <= jobs[1]["best_metric"]
