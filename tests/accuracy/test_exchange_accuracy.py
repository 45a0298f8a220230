"""Single jobs with cached rows against their references, on the project's own graphs."""

import statistics

import pytest
from e2e_support import BINARY

from bench.accuracy.runner import Job, Runner

# What the defaults are for a large graph.
APPROXIMATE = {"exchange": "corrected", "precision": "mixed"}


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
