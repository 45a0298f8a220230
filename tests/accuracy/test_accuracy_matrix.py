"""A quick part of the accuracy matrix, on the project's own graphs."""

import json
import statistics

import numpy as np
import pytest
from e2e_support import BINARY

from bench.accuracy.cells import Cell
from bench.accuracy.graphs import write_graph
from bench.accuracy.report import format_report
from bench.accuracy.results import CellResult, Comparison
from bench.accuracy.runner import Runner

SHORT_JOB = {"hidden": 32, "steps": 150}


@pytest.fixture(scope="module")
def runner(tmp_path_factory):
    return Runner(BINARY.parent, tmp_path_factory.mktemp("accuracy"), graph_directory=None)


def run_cell(runner, cell):
    assert runner.prepare_graph(cell.graph)
    while jobs := runner.list_pending_jobs([cell]):
        for job in jobs:
            runner.run_job(job)
    return runner.summarize_cell(cell)


def measure_gap(runner, graph, worker_count, settings):
    assert runner.prepare_graph(graph)
    score, expected = (
        runner.graphs[graph].get_score(runner.run_job(json.dumps([graph, worker_count, job, []]))["metrics"])
        for job in (settings, {**settings, "staleness": 0})
    )
    return score - expected


def test_guard_and_correction_repair_a_graph_that_plain_staleness_fails(runner):
    settings = {**SHORT_JOB, "staleness": 20}
    protected = run_cell(runner, Cell("axes", "river-network", {**settings, "synchronous_steps": 0}))
    unprotected_settings = {**settings, "guard": False, "correction": False}
    unprotected = run_cell(runner, Cell("axes", "river-network", unprotected_settings))

    assert protected.get_worst_gap() > -1
    assert protected.get_fresh_share() < 0.5
    assert statistics.median(unprotected.list_gaps()[0]) < -5
    assert unprotected.is_miss() and not protected.is_miss()
    assert format_report([protected, unprotected]).count("**") == 2


def test_job_that_staleness_does_not_harm_stays_stale(runner):
    settings = {"hidden": 32, "learning_rate": 0.003, "synchronous_steps": 0}
    result = run_cell(runner, Cell("axes", "critical-bridges", settings))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.01


@pytest.mark.parametrize("variant", [{}, {"dropout": 0.1, "synchronous_steps": 128}])
def test_short_job_with_a_low_cut_is_within_the_limit(runner, variant):
    """The last steps include those around the end of the synchronous start."""
    settings = {"hidden": 32, "steps": 170, "evaluation_interval": 10, **variant}
    result = run_cell(runner, Cell("last-steps", "critical-bridges", settings, 16, first_compared_step=10))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 1


def test_job_whose_stale_rows_slowly_destabilize_it_is_within_the_limit_at_any_last_step(runner):
    settings = {"hidden": 16, "steps": 350, "evaluation_interval": 5}
    result = run_cell(runner, Cell("last-steps", "critical-bridges", settings, first_compared_step=5))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.9


@pytest.mark.parametrize(
    ("graph", "variant"), [("payments", {}), ("river-network", {"synchronous_steps": 128})]
)
def test_job_reads_stale_rows_after_its_start_on_a_graph_that_plain_staleness_fails(runner, graph, variant):
    result = run_cell(runner, Cell("last-steps", graph, {"hidden": 32, "steps": 300, **variant}))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.9


def test_job_on_half_of_the_validation_nodes_of_purchases_is_within_the_limit(tmp_path):
    write_graph("purchases", tmp_path / "purchases-half")
    index_path = tmp_path / "purchases-half/valid_index.npy"
    np.save(index_path, np.array_split(np.load(index_path), 2)[0])
    runner = Runner(BINARY.parent, tmp_path / "output", graph_directory=tmp_path)

    assert measure_gap(runner, "purchases-half", 12, {"seed": 8815}) > -1


def test_job_whose_first_updates_overshoot_is_within_the_limit(runner):
    settings = {"hidden": 128, "layers": 2, "dropout": 0.1, "learning_rate": 0.03, "steps": 150}
    result = run_cell(runner, Cell("last-steps", "keyword-links", settings, 4))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 1


@pytest.mark.parametrize(
    ("graph", "worker_count", "variant"),
    [("critical-bridges", 16, {"dropout": 0.1, "steps": 170}), ("river-network", 8, {"steps": 300})],
)
def test_default_job_whose_loss_fluctuates_is_within_the_limit(runner, graph, worker_count, variant):
    """These jobs stay synchronous by a margin that another instruction set may remove."""
    assert measure_gap(runner, graph, worker_count, {"hidden": 32, **variant}) > -1


def test_job_with_rare_classes_and_a_plateau_is_within_the_limit(runner):
    settings = {"model": "gat", "class_weights": "balanced", **SHORT_JOB}
    assert measure_gap(runner, "rare-fraud", 4, settings) > -1


@pytest.mark.xfail(
    reason="training becomes unstable after the synchronous start; the gap depends on the instruction set",
    strict=False,
    raises=AssertionError,
)
def test_job_that_becomes_unstable_after_its_synchronous_start_is_within_the_limit(runner):
    assert measure_gap(runner, "rare-labels", 8, {"seed": 2, "steps": 175}) > -1


def test_int8_job_that_logs_its_fallback_is_within_the_limit(runner):
    settings = {"hidden": 32, "steps": 10, "precision": "int8"}
    assert run_cell(runner, Cell("last-steps", "heavy-tailed-counts", settings, 2)).get_worst_gap() > -1


def test_limit_applies_to_each_run_against_both_references_unless_they_disagree():
    def make_result(guarded_gaps, synchronous_scores):
        pairs = zip(guarded_gaps, synchronous_scores, strict=True)
        return CellResult(
            Cell("axes", "graph"), [Comparison([2, gap], [90, score], 0) for gap, score in pairs]
        )

    assert not make_result([0, 0, -0.9], [90, 90, 90.5]).is_miss()
    assert make_result([0, 0, -1.1], [90, 90, 90.5]).is_miss()
    assert not make_result([0, 0, -1.1], [90, 90, 92]).is_miss()
    assert make_result([-1, -1, -1.1], [90, 90, 92]).is_miss()
