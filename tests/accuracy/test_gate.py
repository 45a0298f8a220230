"""The judgment of approximate jobs against their controls."""

import json

import numpy as np
import pytest
from e2e_support import BINARY

from bench.accuracy.cells import Cell
from bench.accuracy.comparison import make_job, make_reference
from bench.accuracy.controls import CellGaps, SeedGaps, find_chaotic_steps, list_failures
from bench.accuracy.runner import Runner


def make_gaps(final_gap, earlier_gap=0.0):
    return {(0, "validation"): final_gap, (0, "test"): 0.0, (100, "validation"): earlier_gap}


def make_cell(job_gaps, control_gaps, chaotic_steps=()):
    seeds = [
        SeedGaps(seed, make_gaps(*job), [make_gaps(*control)])
        for seed, (job, control) in enumerate(zip(job_gaps, control_gaps, strict=True))
    ]
    return CellGaps("cell", frozenset(chaotic_steps), seeds)


def test_a_step_is_chaotic_only_if_controls_deviate_in_two_seeds():
    calm = [[make_gaps(1.0, -1.0)]] * 8
    assert find_chaotic_steps([*calm, [make_gaps(-2), make_gaps(3)], [make_gaps(0)]]) == []
    assert find_chaotic_steps([*calm, [make_gaps(-2, 2)], [make_gaps(1.1)]]) == [0]
    assert find_chaotic_steps([*calm, [make_gaps(0, 2)], [make_gaps(0), make_gaps(0, -2)]]) == [100]


def test_any_miss_at_a_calm_step_fails_whatever_its_control_does():
    assert list_failures([make_cell([(-1.0, -1.0)], [(0,)])]) == []
    assert "its result" in list_failures([make_cell([(-1.1,)], [(-5,)], [100])])[0]
    assert "step 100" in list_failures([make_cell([(0, -1.1)], [(0, -5)])])[0]


def test_chaotic_cells_are_judged_by_their_mean_and_their_controls_misses():
    swings = [(gap,) for gap in np.linspace(-3, 3, 20)]
    assert list_failures([make_cell(swings, swings, [0])]) == []
    assert "expected 20" in list_failures([make_cell(swings[:19], swings[:19], [0])])[0]
    (failure,) = list_failures([make_cell([(-0.5,), (-0.7,)] * 10, swings, [0])])
    assert "mean validation gap is -0.60" in failure
    (failure,) = list_failures([make_cell(swings, [(0,), *swings[1:]], [0])])
    assert "chaotic results" in failure
    (failure,) = list_failures([make_cell([(0, -2)], [(0, 2)], [100])])
    assert "chaotic earlier steps" in failure


def test_controls_differ_from_their_reference_and_a_small_cell_passes(tmp_path):
    pytest.importorskip("torch_geometric")
    from bench.accuracy.gate import classify_cells, list_controls, measure_cells

    runner = Runner(BINARY.parent, tmp_path, None)
    assert runner.prepare_graph("river-network")
    settings = {"hidden": 16, "dropout": 0.1, "steps": 3, "learning_rate": 1e-5, "exchange": "corrected"}
    cell = Cell("corrected", "river-network", settings, worker_count=2, seed_count=1)
    path = tmp_path / "chaotic_steps.json"
    results = measure_cells(runner, [cell], classify_cells(runner, [cell], path), first_seed=0)
    assert json.loads(path.read_text()) == {cell.describe_cell(): []}
    assert list_failures(results) == []

    job = make_job(runner, cell, 0)
    outcomes = [runner.run_job(run) for run in (make_reference(job), job, *list_controls(job))]
    assert [outcome["fresh_step_count"] for outcome in outcomes] == [3, 0, 3, 3]
    assert len({outcome["losses"][0] for outcome in outcomes}) == 4
    losses = [outcome["metrics"]["validation_loss"] for outcome in outcomes]
    assert losses == pytest.approx([losses[0]] * 4, rel=3e-3)
