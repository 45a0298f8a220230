"""A quick part of the accuracy matrix, on the project's own graphs."""

import statistics
from dataclasses import replace

import numpy as np
import pytest
from e2e_support import BINARY

from bench.accuracy.baseline import (
    PairedResult,
    compute_p_value,
    format_baseline_report,
    has_more_frequent_misses,
)
from bench.accuracy.cells import Cell
from bench.accuracy.comparison import compare_cells, equals_reference, make_reference, measure_final_gaps
from bench.accuracy.graphs import write_graph
from bench.accuracy.report import format_report
from bench.accuracy.results import CellResult, Comparison
from bench.accuracy.runner import Job, Runner

SHORT_JOB = {"hidden": 32, "steps": 150}


@pytest.fixture(scope="module")
def runner(tmp_path_factory):
    return Runner(BINARY.parent, tmp_path_factory.mktemp("accuracy"), graph_directory=None)


def run_cell(runner, cell):
    assert runner.prepare_graph(cell.graph)
    return compare_cells(runner, [cell])[0]


def measure_gap(runner, graph, worker_count, settings):
    assert runner.prepare_graph(graph)
    job = Job(graph, worker_count, settings)
    score, expected = (
        runner.graphs[graph].get_score(runner.run_job(run)["metrics"]) for run in (job, make_reference(job))
    )
    return score - expected


def test_guard_and_correction_repair_a_graph_that_plain_staleness_fails(runner):
    settings = {**SHORT_JOB, "staleness": 20}
    cell = Cell("axes", "river-network", {**settings, "synchronous_steps": 0}, first_compared_step=None)
    protected = run_cell(runner, cell)
    unprotected_settings = {**settings, "guard": False, "correction": False}
    unprotected = run_cell(runner, replace(cell, section="ablations", settings=unprotected_settings))

    assert protected.get_worst_gap() > -1
    assert protected.get_fresh_share() < 0.5
    assert statistics.median(unprotected.list_final_gaps()["validation"]) < -5
    assert format_report([protected, unprotected, replace(unprotected, cell=cell)]).count("fails") == 1


def test_job_that_staleness_does_not_harm_stays_stale(runner):
    settings = {"hidden": 32, "learning_rate": 0.003, "synchronous_steps": 0}
    result = run_cell(runner, Cell("axes", "critical-bridges", settings, first_compared_step=None))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.01


@pytest.mark.parametrize("variant", [{}, {"dropout": 0.1}])
def test_short_job_with_a_low_cut_is_within_the_limit(runner, variant):
    """The last steps include those around the end of the synchronous start."""
    settings = {"hidden": 32, "steps": 170, "evaluation_interval": 10, "synchronous_steps": 128, **variant}
    result = run_cell(
        runner, Cell("last-steps", "critical-bridges", settings, 16, first_compared_step=10, seed_count=1)
    )

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 1


def test_job_whose_stale_rows_slowly_destabilize_it_is_within_the_limit_at_any_last_step(runner):
    settings = {"hidden": 16, "steps": 350, "evaluation_interval": 5}
    result = run_cell(
        runner, Cell("last-steps", "critical-bridges", settings, first_compared_step=5, seed_count=1)
    )

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.9


@pytest.mark.parametrize(
    ("graph", "variant"),
    [("payments", {"synchronous_steps": 128}), ("river-network", {"synchronous_steps": 128})],
)
def test_job_reads_stale_rows_after_its_start_on_a_graph_that_plain_staleness_fails(runner, graph, variant):
    result = run_cell(
        runner, Cell("last-steps", graph, {"hidden": 32, "steps": 300, **variant}, seed_count=1)
    )

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.9


def test_job_on_half_of_the_validation_nodes_of_purchases_is_within_the_limit(tmp_path):
    write_graph("purchases", tmp_path / "purchases-half")
    index_path = tmp_path / "purchases-half/valid_index.npy"
    np.save(index_path, np.array_split(np.load(index_path), 2)[0])
    runner = Runner(BINARY.parent, tmp_path / "output", graph_directory=tmp_path)

    assert measure_gap(runner, "purchases-half", 12, {"seed": 8815}) > -1


@pytest.mark.parametrize(("dropout", "seed_count"), [(0.1, 1), (0.5, 3)])
def test_job_with_many_labels_ends_its_start_early_unless_its_loss_rises(runner, dropout, seed_count):
    """With dropout 0.5, it needs denoised rows, and the masks raise the loss with most seeds."""
    settings = {**SHORT_JOB, "dropout": dropout, "evaluation_interval": 10}
    result = run_cell(runner, Cell("large", "road-sensor-200k", settings, 8, seed_count=seed_count))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 1
    for seed in range(seed_count):
        outcome = runner.run_job(Job("road-sensor-200k", 8, {**settings, "seed": seed}))
        has_loss_risen = np.diff(outcome["losses"][8:64]).max() > 0
        first_rise_step = 10 + np.argmax(np.diff(outcome["losses"][8:64]) > 0)
        assert outcome["guard_decisions"][0][0] == (first_rise_step if has_loss_risen else 64)
        fresh_share = outcome["fresh_step_count"] / settings["steps"]
        assert fresh_share == 1 if has_loss_risen else fresh_share < 0.7


def test_job_whose_first_updates_overshoot_is_within_the_limit(runner):
    settings = {
        "hidden": 128,
        "layers": 2,
        "dropout": 0.1,
        "learning_rate": 0.03,
        "steps": 150,
        "synchronous_steps": 128,
    }
    result = run_cell(runner, Cell("last-steps", "keyword-links", settings, 4, seed_count=1))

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


@pytest.mark.parametrize("seed", range(1, 5))
def test_job_that_becomes_unstable_after_its_synchronous_start_is_within_the_limit(runner, seed):
    assert measure_gap(runner, "rare-labels", 8, {"seed": seed, "steps": 175}) > -1


@pytest.mark.parametrize(
    ("graph", "worker_count", "settings"),
    [
        ("payments", 8, SHORT_JOB),
        ("critical-bridges", 16, SHORT_JOB),
        ("keyword-links", 4, {**SHORT_JOB, "layer_norm": True, "weight_decay": 5e-4}),
    ],
)
def test_default_job_without_evidence_of_stability_has_the_bits_of_its_reference(
    runner, graph, worker_count, settings
):
    assert runner.prepare_graph(graph)
    job = Job(graph, worker_count, settings)

    assert runner.run_job(job)["evaluations"] == runner.run_job(make_reference(job))["evaluations"]


@pytest.mark.xfail(
    reason="docs/known-issues.md; the gap depends on the instruction set", strict=False, raises=AssertionError
)
def test_narrow_captured_gat_is_within_the_limit(tmp_path):
    captured = pytest.importorskip("bench.accuracy.captured")
    runner = captured.CapturingRunner(BINARY.parent, tmp_path, graph_directory=None)
    runner.prepare_graph("relay-ring")
    settings = {"layer": captured.STOCK_GAT_NAME, "seed": 3, "steps": 230}
    job = Job("relay-ring", runner.graphs["relay-ring"].partition_count, settings)
    assert min(measure_final_gaps(runner, job).values()) > -1


def test_job_with_another_staleness_bound_starts_with_the_bits_of_its_reference(runner):
    assert runner.prepare_graph("river-network")
    job = Job("river-network", 8, {"hidden": 32, "steps": 20, "staleness": 5})
    assert runner.run_job(job)["metrics"] == runner.run_job(make_reference(job))["metrics"]


def test_reduced_precision_on_heavy_tailed_counts_is_within_the_limit(runner):
    settings = {"hidden": 32, "steps": 10, "precision": "int8"}
    assert (
        run_cell(runner, Cell("last-steps", "heavy-tailed-counts", settings, 2, seed_count=1)).get_worst_gap()
        > -1
    )


def test_job_whose_reference_is_skipped_has_its_bits(runner):
    assert runner.prepare_graph("supply-tiers")
    job = Job("supply-tiers", 12, SHORT_JOB)
    outcome = runner.run_job(job)
    stale_job = replace(job, graph="payments", settings={**SHORT_JOB, "synchronous_steps": 128})

    assert equals_reference(job, outcome)
    assert outcome["evaluations"] == runner.run_job(make_reference(job))["evaluations"]
    assert runner.prepare_graph("payments")
    assert not equals_reference(stale_job, runner.run_job(stale_job))


def make_result(gaps, spread=0):
    runs = [
        Comparison(seed, {"validation": 0, "test": gap}, gap, 400, "test", 90, 0, spread)
        for seed, gap in enumerate(gaps)
    ]
    return CellResult(Cell("axes", "graph"), runs)


def test_misses_are_more_frequent_only_if_the_seeds_that_differ_between_builds_show_it():
    def make_pair(candidate_count, baseline_count, shared_count=0):
        return PairedResult(
            make_result([-2] * candidate_count + [0] * baseline_count + [-2] * shared_count),
            make_result([0] * candidate_count + [-2] * baseline_count + [-2] * shared_count),
        )

    assert compute_p_value([make_pair(3, 1, shared_count=5)]) == 5 / 16
    assert not has_more_frequent_misses([make_pair(3, 0, shared_count=10)])
    assert has_more_frequent_misses([make_pair(2, 0), make_pair(2, 0)])
    assert not has_more_frequent_misses([make_pair(6, 0), make_pair(0, 10)])
    assert has_more_frequent_misses([make_pair(7, 0), make_pair(0, 10)])
    assert "| all | 8, 6 |" in format_baseline_report([make_pair(3, 1, shared_count=5)])


def test_miss_is_tolerated_only_with_an_unstable_reference_and_ten_seeds_without_a_bias():
    assert not make_result([0, 0, -0.9], spread=0).is_failure()
    assert not make_result([1, -1.1] * 5, spread=1.1).is_failure()
    assert make_result([1, -1.1] * 5, spread=0.9).is_failure()
    assert make_result([1, -1.1] * 4, spread=1.1).is_failure()
    assert make_result([-0.3, -1.1] * 5, spread=1.1).is_failure()
