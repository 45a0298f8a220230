"""Single jobs with cached rows against their references, on the project's own graphs."""

import statistics

import pytest
from e2e_support import BINARY

from bench.accuracy.runner import Job, Runner

# What the defaults are for a large graph.
APPROXIMATE = {"exchange": "corrected", "precision": "mixed"}
DEEP_GCN = {"model": "gcn", "input_projection": True, "linear_head": "on", "hidden": 32, "layers": 5}


@pytest.fixture(scope="module")
def runner(tmp_path_factory):
    return Runner(BINARY.parent, tmp_path_factory.mktemp("accuracy"), graph_directory=None)


def measure_gap(runner, graph, worker_count, settings):
    """In points. Most steps of the job must have cached rows."""
    assert runner.prepare_graph(graph)
    outcome, reference = (
        runner.run_job(Job(graph, worker_count, settings | changes))
        for changes in ({}, {"staleness": 0, "precision": "fp32"})
    )
    assert outcome["fresh_step_count"] < 0.7 * settings["steps"]
    get_score = runner.graphs[graph].get_score
    return get_score(outcome["metrics"]) - get_score(reference["metrics"])


def test_corrected_rows_are_within_the_limit_on_a_graph_that_late_rows_fail(runner):
    settings = {"hidden": 32, "steps": 150, "staleness": 16}
    corrected_gaps, late_gaps = (
        [measure_gap(runner, "river-network", 8, settings | changes | {"seed": seed}) for seed in range(3)]
        for changes in (APPROXIMATE, {"correction": False})
    )

    assert min(corrected_gaps) > -1
    assert statistics.median(late_gaps) < -5


@pytest.mark.parametrize(
    ("graph", "worker_count", "settings"),
    [
        ("payments", 8, {"hidden": 32, "steps": 300}),
        ("river-network", 8, {"hidden": 32, "steps": 300}),
        ("critical-bridges", 16, {"hidden": 32, "dropout": 0.1, "steps": 170}),
        ("critical-bridges", 8, {"hidden": 16, "steps": 350}),
        ("purchases", 12, {"steps": 400, "seed": 8815}),
        ("supply-tiers", 12, {"hidden": 32, "steps": 150}),
        (
            "keyword-links",
            4,
            {"hidden": 128, "layers": 2, "dropout": 0.1, "learning_rate": 0.03, "steps": 150},
        ),
        ("keyword-links", 4, {"hidden": 32, "layer_norm": True, "weight_decay": 5e-4, "steps": 150}),
        (
            "rare-fraud",
            4,
            {"model": "gat", "precision": "fp32", "class_weights": "balanced", "hidden": 32, "steps": 150},
        ),
        ("uncentered-tree", 4, DEEP_GCN | {"dropout": 0.3, "steps": 400, "seed": 3}),
        ("upstream-sums-18", 4, {"hidden": 32, "steps": 165, "seed": 8}),
        ("upstream-sums-10", 4, {"hidden": 16, "steps": 560, "seed": 80005}),
        ("early-plateau", 2, {"hidden": 16, "steps": 140}),
        ("late-plateau", 2, {"hidden": 16, "steps": 140}),
    ],
)
def test_approximate_job_is_within_the_limit_on_a_hard_graph(runner, graph, worker_count, settings):
    """Late rows fail these jobs, or nearly. journal/default-modes.md lists those that are too chaotic."""
    assert measure_gap(runner, graph, worker_count, APPROXIMATE | settings) > -1


def test_main_job_is_within_the_limit(runner):
    settings = {"hidden": 32, "dropout": 0.1, "steps": 150, "seed": 3}
    assert measure_gap(runner, "road:200000:8300", 8, settings | APPROXIMATE) > -1


def test_background_job_with_a_low_cut_is_within_the_limit(runner):
    settings = {"hidden": 32, "learning_rate": 0.003, "steps": 400, "exchange": "background"}
    assert measure_gap(runner, "critical-bridges", 8, settings) > -1


def test_background_job_with_denoised_rows_is_within_the_limit(runner):
    settings = {"hidden": 32, "dropout": 0.5, "steps": 120, "synchronous_steps": 64, "exchange": "background"}
    assert measure_gap(runner, "road:200000:8300", 8, settings) > -1


def test_reduced_precision_on_heavy_tailed_counts_has_the_losses_of_fp32(runner):
    """The range of the counts makes every subgraph compute in fp32."""
    assert runner.prepare_graph("heavy-tailed-counts")
    settings = {"hidden": 32, "steps": 60, "exchange": "corrected"}
    losses = [
        runner.run_job(Job("heavy-tailed-counts", 2, settings | {"precision": precision}))["losses"]
        for precision in ("fp32", "int16", "mixed")
    ]

    assert losses[0] == losses[1] == losses[2]
