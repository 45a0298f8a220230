"""The judgment of approximate jobs against their controls."""

import numpy as np
from e2e_support import BINARY

from bench.accuracy.controls import (
    EARLIER_STEPS,
    RESULT,
    STEP_GROUPS,
    CellGaps,
    SeedGaps,
    find_chaotic_groups,
    list_failures,
    measure_miss_shares,
)
from bench.accuracy.gate import (
    APPROXIMATE_SETTINGS,
    CLASSIFICATION_SEED_OFFSET,
    Gate,
    MemoryBudget,
    list_exported_metrics,
)
from bench.accuracy.gate_cells import GateCell
from bench.accuracy.gate_records import RecordStore
from bench.accuracy.runner import Job, Runner


def make_gaps(final_gap, earlier_gap=0.0):
    return {(0, "validation"): final_gap, (0, "test"): 0.0, (100, "validation"): earlier_gap}


def make_cell(job_gaps, control_gaps, chaotic_groups=()):
    seeds = [
        SeedGaps(seed, make_gaps(*job), [make_gaps(*control)])
        for seed, (job, control) in enumerate(zip(job_gaps, control_gaps, strict=True))
    ]
    return CellGaps("cell", frozenset(chaotic_groups), seeds, 1)


def test_steps_are_chaotic_only_if_controls_deviate_in_two_seeds():
    calm = [[make_gaps(1.0, -1.0)]] * 8
    assert find_chaotic_groups([*calm, [make_gaps(-2), make_gaps(3)], [make_gaps(0, 2)]]) == []
    assert find_chaotic_groups([*calm, [make_gaps(-2, 2)], [make_gaps(1.1)]]) == [RESULT]
    assert find_chaotic_groups([*calm, [make_gaps(0, 2)], [make_gaps(0), make_gaps(0, -2)]]) == [
        EARLIER_STEPS
    ]


def test_any_miss_at_a_calm_step_fails_whatever_its_control_does():
    assert list_failures([make_cell([(-1.0, -1.0)], [(0,)])]) == []
    assert "its result" in list_failures([make_cell([(-1.1,)] * 20, [(-5,)] * 20, [EARLIER_STEPS])])[0]
    assert "step 100" in list_failures([make_cell([(0, -1.1)] * 20, [(0, -5)] * 20, [RESULT])])[0]


def test_chaotic_cells_are_judged_by_their_mean_and_their_controls_misses():
    swings = [(gap, gap) for gap in np.linspace(-3, 3, 20)]
    assert list_failures([make_cell(swings, swings, STEP_GROUPS)]) == []
    assert "expected 20" in list_failures([make_cell(swings[:19], swings[:19], STEP_GROUPS)])[0]
    (failure,) = list_failures([make_cell([(-0.5,), (-0.7,)] * 10, swings, STEP_GROUPS)])
    assert "mean validation gap is -0.60 at its result" in failure
    (failure,) = list_failures([make_cell(swings, [(0, -3), *swings[1:]], STEP_GROUPS)])
    assert "chaotic result" in failure
    (failure,) = list_failures([make_cell(swings, [(-3, 0), *swings[1:]], STEP_GROUPS)])
    assert "chaotic earlier steps" in failure


def test_a_cell_without_seeds_or_with_a_diverged_job_fails():
    assert "has 0 seeds" in list_failures([make_cell([], [])])[0]
    assert "not finite" in list_failures([make_cell([(0, float("nan"))], [(0,)])])[0]
    assert "not finite" in list_failures([make_cell([(0,)], [(float("nan"),)])])[0]


def test_a_consistent_lag_at_the_earlier_steps_of_a_chaotic_cell_fails():
    (failure,) = list_failures([make_cell([(0, -9), (0, -11)] * 10, [(0, -2)] * 20, STEP_GROUPS)])
    assert "-10.00 at its earlier steps" in failure


def test_a_cell_with_two_controls_per_seed_has_no_greater_weight():
    missing, calm = make_gaps(0, -2), make_gaps(0)
    cells = [
        CellGaps("dropout", frozenset(STEP_GROUPS), [SeedGaps(0, missing, [missing, missing])], 1),
        CellGaps("no dropout", frozenset(STEP_GROUPS), [SeedGaps(0, calm, [calm])], 1),
    ]
    assert measure_miss_shares(cells, EARLIER_STEPS) == (0.5, 0.5)


def test_controls_run_first_and_differ_from_their_reference(tmp_path):
    settings = {"hidden": 16, "dropout": 0.1, "steps": 3, "learning_rate": 1e-5}
    cell = GateCell("skewed-targets", 2_000, "sage", settings, 1, has_controls=True, block_count=2)
    runner, store = Runner(BINARY.parent, tmp_path, None), RecordStore(tmp_path)
    Gate(runner, store, 0, APPROXIMATE_SETTINGS, 1, MemoryBudget(1)).measure_cells([cell])

    stored = RecordStore(tmp_path)
    name = cell.describe_cell()
    assert stored.chaotic_groups == {name: []}
    assert [role for _, _, role in stored.records] == [
        *["reference", "weights", "masks"] * 10,
        "reference",
        "job",
    ]
    assert list_failures([stored.collect_cell(name, 1)]) == []
    assert stored.records[name, 0, "job"].boundary_bytes < stored.records[name, 0, "reference"].boundary_bytes
    (perturbed_gaps,) = stored.compute_gaps(name, CLASSIFICATION_SEED_OFFSET, ("weights",))
    (mask_gaps,) = stored.compute_gaps(name, CLASSIFICATION_SEED_OFFSET, ("masks",))
    assert all(0 < abs(gap) < 1 for gap in (*perturbed_gaps.values(), *mask_gaps.values()))


def test_an_earlier_last_step_has_the_metrics_of_a_job_that_ends_there(tmp_path):
    runner, graph = Runner(BINARY.parent, tmp_path, None), "skewed-targets:2000:0"
    assert runner.prepare_graph(graph)
    settings = {"hidden": 16, "learning_rate": 0.05, "evaluation_interval": 5, **APPROXIMATE_SETTINGS}
    outcome = runner.run_job(Job(graph, 2, {**settings, "steps": 150}))
    exported_metrics = list_exported_metrics(outcome)
    averaged_metrics = {row["step"]: row["metrics"] for row in outcome["evaluations"]}
    steps_by_choice = {exported_metrics[step] == averaged_metrics[step]: step for step in range(100, 150, 5)}

    assert steps_by_choice.keys() == {False, True}
    for step in steps_by_choice.values():
        assert runner.run_job(Job(graph, 2, {**settings, "steps": step}))["metrics"] == exported_metrics[step]
