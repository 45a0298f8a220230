"""A quick part of the accuracy matrix, on the project's own graphs."""

import statistics
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from e2e_support import BINARY

from bench.accuracy.cells import Cell
from bench.accuracy.comparison import (
    compare_cells,
    equals_reference,
    make_reference,
    measure_final_gaps,
    measure_reference_spread,
    run_references,
)
from bench.accuracy.datasets import PreparedGraph
from bench.accuracy.graphs import write_graph
from bench.accuracy.report import format_report
from bench.accuracy.results import CellResult, Comparison
from bench.accuracy.runner import Job, Runner, map_on_cores

SHORT_JOB = {"hidden": 32, "steps": 150}


@pytest.fixture(scope="module")
def runner(tmp_path_factory):
    return Runner(BINARY.parent, tmp_path_factory.mktemp("accuracy"), graph_directory=None)


@pytest.fixture(scope="module")
def split_runner(tmp_path_factory):
    return Runner(BINARY.parent, tmp_path_factory.mktemp("split"), graph_directory=None, adds_test_split=True)


def run_cell(runner, cell, first_seed=0):
    assert runner.prepare_graph(cell.graph)
    return compare_cells(runner, [cell], first_seed)[0]


def measure_gap(runner, graph, worker_count, settings):
    assert runner.prepare_graph(graph)
    job = Job(graph, worker_count, settings)
    score, expected = (
        runner.graphs[graph].get_score(runner.run_job(run)["metrics"]) for run in (job, make_reference(job))
    )
    return score - expected


def assert_has_bits_of_reference(runner, job):
    assert runner.prepare_graph(job.graph)
    assert runner.run_job(job)["evaluations"] == runner.run_job(make_reference(job))["evaluations"]


def assert_stale_steps_are_within_limit(runner, job):
    """Judges the history besides the result, because a default job this short returns synchronous weights."""
    assert runner.prepare_graph(job.graph)
    outcome = runner.run_job(job)
    runs = (outcome, *run_references(runner, job))
    get_score = runner.graphs[job.graph].get_score

    assert outcome["fresh_step_count"] == 129
    for split in ("validation", "test"):
        scores, *expected = (
            np.array([get_score(row["metrics"], split) for row in (*run["evaluations"], run)]) for run in runs
        )
        assert np.min(scores - expected) > -1, split


def assert_within_limit_with_either_start(runner, cell):
    """By default, these jobs lack the evidence for stale rows. With a set start, they must read some."""
    result = run_cell(runner, replace(cell, settings={**cell.settings, "synchronous_steps": 128}))

    assert result.get_worst_gap() > -1
    assert run_cell(runner, cell).get_worst_gap() > -1
    return result.get_fresh_share()


def test_guard_and_correction_repair_a_graph_that_plain_staleness_fails(runner):
    settings = {**SHORT_JOB, "staleness": 16}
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
    settings = {"hidden": 32, "steps": 170, "evaluation_interval": 10, **variant}
    cell = Cell("last-steps", "critical-bridges", settings, 16, first_compared_step=10, seed_count=1)
    assert assert_within_limit_with_either_start(runner, cell) < 1


def test_job_whose_stale_rows_would_slowly_destabilize_it_has_the_bits_of_its_reference(runner):
    settings = {"hidden": 16, "steps": 350, "evaluation_interval": 5}
    assert_has_bits_of_reference(runner, Job("critical-bridges", 8, settings))


@pytest.mark.parametrize("graph", ["payments", "river-network"])
def test_job_reads_stale_rows_after_its_start_on_a_graph_that_plain_staleness_fails(runner, graph):
    cell = Cell("last-steps", graph, {"hidden": 32, "steps": 300}, seed_count=1)
    assert assert_within_limit_with_either_start(runner, cell) < 0.9


@pytest.mark.parametrize("variant", [{"dropout": 0.01}, {"precision": "int16", "wire_bits": 4}])
def test_default_job_with_evidence_reads_stale_rows_and_is_within_the_limit(split_runner, variant):
    settings = {"hidden": 32, "steps": 180, "evaluation_interval": 10, "seed": 0, **variant}
    assert_stale_steps_are_within_limit(split_runner, Job("upstream-sums-2", 4, settings))


def test_job_with_the_default_rate_and_no_dropout_reads_stale_rows_and_is_within_the_limit(split_runner):
    """Its loss oscillates from step 100, so rounding denies the evidence to about one job in six."""
    settings = {"hidden": 32, "steps": 180, "evaluation_interval": 10, "seed": 0}
    assert split_runner.prepare_graph("upstream-sums-2")
    for worker_count in (4, 3, 2):
        job = Job("upstream-sums-2", worker_count, settings)
        if split_runner.run_job(job)["fresh_step_count"] < 180:
            break
        assert_has_bits_of_reference(split_runner, job)
    assert_stale_steps_are_within_limit(split_runner, job)


def test_each_reduced_format_changes_the_stale_steps_of_a_default_job(runner):
    assert runner.prepare_graph("upstream-sums-2")
    variants = [{}, {"precision": "fp32"}, {"wire_bits": 4}]
    settings = {"hidden": 32, "steps": 135, "precision": "int16"}
    jobs = (Job("upstream-sums-2", 4, settings | variant) for variant in variants)

    assert len({runner.run_job(job)["losses"][-1] for job in jobs}) == len(variants)


def test_default_job_that_ends_just_after_an_alarm_has_the_result_of_its_reference(runner):
    """The stale steps' own weights are 1.4 points behind at this step."""
    assert runner.prepare_graph("upstream-sums-18")
    job = Job("upstream-sums-18", 4, {"hidden": 32, "steps": 165, "seed": 8})
    outcome = runner.run_job(job)

    assert outcome["guard_decisions"][-1][1].startswith("switches to fresh")
    assert outcome["metrics"] == runner.run_job(make_reference(job))["metrics"]


def test_default_job_whose_stale_rows_raise_an_alarm_is_within_the_limit_at_any_last_step(runner):
    settings = {"hidden": 32, "steps": 200, "evaluation_interval": 1}
    result = run_cell(runner, Cell("last-steps", "upstream-sums-18", settings, seed_count=1), first_seed=7)

    assert result.get_worst_gap() > -1
    assert 129 / 200 < result.get_fresh_share() < 1


def test_job_on_half_of_the_validation_nodes_of_purchases_is_within_the_limit(tmp_path):
    write_graph("purchases", tmp_path / "purchases-half")
    index_path = tmp_path / "purchases-half/valid_index.npy"
    np.save(index_path, np.array_split(np.load(index_path), 2)[0])
    runner = Runner(BINARY.parent, tmp_path / "output", graph_directory=tmp_path)

    assert measure_gap(runner, "purchases-half", 12, {"seed": 8815}) > -1


def test_job_that_moves_to_a_high_cut_after_its_start_stays_fresh_from_its_next_step(runner):
    assert runner.prepare_graph("upstream-sums-77")
    outcome = runner.run_job(Job("upstream-sums-77", 1, {"hidden": 32, "steps": 145}, moves=((136, 4),)))

    ((step, decision),) = outcome["guard_decisions"]
    assert step == 137
    assert "of the edges are cut" in decision
    assert outcome["fresh_step_count"] == 145


def test_main_job_reads_stale_rows_in_every_step_after_its_start(runner):
    """On a graph this small, some seeds lack the evidence. This one has it with a margin."""
    settings = {**SHORT_JOB, "dropout": 0.1, "evaluation_interval": 10, "seed": 3}
    assert_stale_steps_are_within_limit(runner, Job("road-sensor-200k", 8, settings))


def test_job_with_denoised_rows_is_within_the_limit(runner):
    """On a graph of this size, the masks raise the loss, so an automatic start would not end."""
    settings = {"hidden": 32, "dropout": 0.5, "steps": 120, "synchronous_steps": 64}
    result = run_cell(runner, Cell("large", "road-sensor-200k", settings, 8, seed_count=1))

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.7


def test_job_whose_first_updates_overshoot_is_within_the_limit(runner):
    settings = {"hidden": 128, "layers": 2, "dropout": 0.1, "learning_rate": 0.03, "steps": 150}
    cell = Cell("last-steps", "keyword-links", settings, 4, seed_count=1)
    assert assert_within_limit_with_either_start(runner, cell) < 1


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
        ("upstream-sums-25", 4, SHORT_JOB),
        ("critical-bridges", 16, SHORT_JOB),
        ("keyword-links", 4, {**SHORT_JOB, "layer_norm": True, "weight_decay": 5e-4}),
    ],
)
def test_default_job_without_evidence_of_stability_has_the_bits_of_its_reference(
    runner, graph, worker_count, settings
):
    assert_has_bits_of_reference(runner, Job(graph, worker_count, settings))


@pytest.mark.parametrize(("graph", "seed"), [("early-plateau", 0), ("early-plateau", 1), ("late-plateau", 0)])
def test_job_whose_plateau_begins_late_in_its_start_has_the_bits_of_its_reference(runner, graph, seed):
    assert_has_bits_of_reference(runner, Job(graph, 2, {"hidden": 16, "steps": 140, "seed": seed}))


@pytest.mark.parametrize(("seed", "step_count"), [(1, 430), (7, 340)])
def test_job_that_reaches_a_plateau_with_stale_rows_returns_to_the_bits_of_its_reference(
    runner, seed, step_count
):
    """Without the rollback, these jobs end 2.8 and 2.9 points behind."""
    assert runner.prepare_graph("plateau-after-start")
    job = Job("plateau-after-start", 4, {"hidden": 16, "steps": step_count, "seed": seed})
    outcome, expected = runner.run_job(job), runner.run_job(make_reference(job))

    _, (decision_step, decision) = outcome["guard_decisions"]
    assert "plateau" in decision
    assert outcome["fresh_step_count"] < step_count
    assert outcome["losses"][decision_step:] == expected["losses"][decision_step:]
    assert outcome["metrics"] == expected["metrics"]


def test_job_whose_plateau_begins_long_after_its_start_is_within_the_limit(runner):
    assert measure_gap(runner, "upstream-sums-10", 4, {"hidden": 16, "steps": 560, "seed": 80005}) > -1


def test_job_that_ends_while_its_accuracy_rises_steeply_is_within_the_limit(runner):
    assert measure_gap(runner, "upstream-sums-10", 4, {"hidden": 16, "steps": 270, "seed": 80020}) > -1


def test_job_whose_plateau_begins_after_its_speculative_period_has_the_bits_of_its_reference(split_runner):
    """The limit on the validation error rolls back at least one of these jobs.

    Without it, seed 95003 kept its stale steps with the rounding of 0.4.1, and missed at step 564. Rounding
    decides whether that seed has the evidence for stale rows, so seeds 95004 and 95005 run too.
    """
    assert split_runner.prepare_graph("plateau-after-speculation")
    settings = ({"hidden": 16, "steps": 390, "seed": seed} for seed in (95003, 95004, 95005))
    jobs = [Job("plateau-after-speculation", 4, values) for values in settings]
    outcomes = list(map_on_cores(split_runner.run_job, jobs))
    references = map_on_cores(split_runner.run_job, map(make_reference, jobs))

    assert any(
        outcome["fresh_step_count"] < 390 and "validation error" in outcome["guard_decisions"][-1][1]
        for outcome in outcomes
    )
    assert [outcome["metrics"] for outcome in outcomes] == [outcome["metrics"] for outcome in references]


@pytest.mark.xfail(
    reason="docs/known-issues.md; the gap depends on the instruction set", strict=False, raises=AssertionError
)
def test_job_on_a_late_plateau_with_a_small_validation_error_is_within_the_limit(split_runner):
    assert measure_gap(split_runner, "rare-parity", 4, {"hidden": 16, "steps": 464, "seed": 18}) > -1


@pytest.mark.xfail(
    reason="docs/known-issues.md; the gap depends on the instruction set", strict=False, raises=AssertionError
)
def test_job_with_a_number_of_synchronous_steps_is_within_the_limit_on_a_plateau(runner):
    settings = {"hidden": 16, "steps": 340, "seed": 7, "synchronous_steps": 128}
    assert measure_gap(runner, "plateau-after-start", 4, settings) > -1


def test_narrow_captured_gat_is_within_the_limit(tmp_path):
    """With stale rows, about one seed in five misses, so the job must have the bits of its reference."""
    captured = pytest.importorskip("bench.accuracy.captured")
    runner = captured.CapturingRunner(BINARY.parent, tmp_path, graph_directory=None)
    job = Job("relay-ring", 4, {"layer": captured.STOCK_GAT_NAME, "seed": 3, "steps": 230})
    runner.prepare_graph(job.graph)
    job = replace(job, worker_count=runner.graphs[job.graph].partition_count)

    assert_has_bits_of_reference(runner, job)
    assert min(measure_final_gaps(runner, job).values()) > -1


def test_job_with_another_staleness_bound_starts_with_the_bits_of_its_reference(runner):
    assert runner.prepare_graph("river-network")
    job = Job("river-network", 8, {"hidden": 32, "steps": 20, "staleness": 5})
    assert runner.run_job(job)["metrics"] == runner.run_job(make_reference(job))["metrics"]


def test_reduced_precision_on_heavy_tailed_counts_has_the_losses_of_fp32(runner):
    """The range of the counts makes every subgraph compute in fp32."""
    settings = {"hidden": 32, "steps": 60, "synchronous_steps": 16, "precision": "int16"}
    result = run_cell(runner, Cell("last-steps", "heavy-tailed-counts", settings, 2, seed_count=1))
    reduced, exact = (
        runner.run_job(Job("heavy-tailed-counts", 2, {**settings, "precision": precision, "seed": 0}))
        for precision in ("int16", "fp32")
    )

    assert result.get_worst_gap() > -1
    assert result.get_fresh_share() < 0.9
    assert reduced["losses"] == exact["losses"]


def test_job_whose_reference_is_skipped_has_its_bits(runner):
    assert runner.prepare_graph("supply-tiers")
    job = Job("supply-tiers", 12, SHORT_JOB)
    outcome = runner.run_job(job)
    stale_job = Job("upstream-sums-2", 4, {"hidden": 32, "learning_rate": 0.008, "steps": 180})

    assert equals_reference(job, outcome)
    assert outcome["evaluations"] == runner.run_job(make_reference(job))["evaluations"]
    assert runner.prepare_graph(stale_job.graph)
    assert not equals_reference(stale_job, runner.run_job(stale_job))


def make_result(gaps, fresh_share=0.5, **cell_fields):
    runs = [
        Comparison(
            seed, {"validation": 0, "test": gap}, gap, 400, "test", 90, fresh_share, reference_spread=5
        )
        for seed, gap in enumerate(gaps)
    ]
    return CellResult(Cell("axes", "graph", **cell_fields), runs)


def test_cell_fails_with_any_miss_or_without_its_required_stale_rows():
    assert not make_result([0, 0, -0.9], min_stale_job_share=1).is_failure()
    assert make_result([1] * 9 + [-1.1]).is_failure()
    assert make_result([0, 0, 0], fresh_share=1, min_stale_job_share=0.1).is_failure()


def make_mock_runner(get_accuracy):
    """Every job has stale steps, and `get_accuracy(job, step)` on the validation split."""

    def run_job(job):
        evaluations = [
            {"step": step, "metrics": {"validation_loss": 1, "validation_accuracy": get_accuracy(job, step)}}
            for step in (100, 200, 300)
        ]
        outcome = {"evaluations": evaluations, "metrics": evaluations[-1]["metrics"]}
        return outcome | {"losses": [1] * 300, "fresh_step_count": 129}

    return SimpleNamespace(run_job=run_job, graphs={"graph": PreparedGraph(BINARY, 4, {})})


def test_spread_of_a_reference_is_that_of_the_missed_step():
    runner = make_mock_runner(lambda job, step: job.worker_count / 100 if step == 100 else 0.5)
    arguments = (runner, Cell("axes", "graph"), Job("graph", 4, {}))

    assert measure_reference_spread(*arguments, 100, "validation") == 15
    assert measure_reference_spread(*arguments, 200, "validation") == 0


def test_gain_of_damping_and_averaging_does_not_mask_a_loss_from_stale_rows():
    runner = make_mock_runner(lambda job, _: {0: 0.25, 1: 0.75}.get(job.settings.get("staleness"), 0.5))
    assert measure_final_gaps(runner, Job("graph", 4, {})) == {"validation": -25}
