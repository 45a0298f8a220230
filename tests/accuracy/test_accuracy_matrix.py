"""A quick part of the accuracy matrix, on the project's own graphs."""

import statistics

import pytest
from e2e_support import BINARY

from bench.accuracy.cells import Cell
from bench.accuracy.report import format_report, summarize_cell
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
    return summarize_cell(runner, cell)


def test_guard_and_correction_repair_a_graph_that_plain_staleness_fails(runner):
    default = run_cell(runner, Cell("axes", "river-network", SHORT_JOB))
    unprotected_settings = {**SHORT_JOB, "guard": False, "correction": False}
    unprotected = run_cell(runner, Cell("axes", "river-network", unprotected_settings))

    assert default.get_gap() > -1
    assert statistics.median(unprotected.gaps) < -5
    assert unprotected.is_miss() and not default.is_miss()
    assert f"**{unprotected.get_gap():+.1f}" in format_report([default, unprotected])


def test_job_that_staleness_does_not_harm_stays_stale(runner):
    result = run_cell(runner, Cell("axes", "critical-bridges", {"hidden": 32, "learning_rate": 0.003}))

    assert result.get_gap() > -1
    assert result.fresh_share < 0.01
