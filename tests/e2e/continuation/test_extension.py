"""Ending and extending a job changes no result, and only another stopping rule overrides an early stop."""

import numpy as np
import pytest
from continued_jobs import WHITENED, assert_describes_its_weights, describe_result, get_job_id
from e2e_support import make_community_graph, prepare_graph


@pytest.mark.parametrize("optimizer", ["adam", "whitened"])
def test_a_job_that_is_extended_at_every_other_step_ends_as_if_it_had_never_stopped(jobs, optimizer):
    flags = ("--optimizer", optimizer, "--early-stopping-evaluations", 3)
    expected = jobs.run_job(*flags, "--steps", 1000)
    last_step = expected.read_summary()["steps"]
    assert last_step < 1000

    run = jobs.run_job(*flags, "--steps", last_step - 17)
    for step_count in (*range(last_step - 15, last_step, 2), 1000):
        run = jobs.resume_job(run, "--steps", step_count)

    assert describe_result(run) == describe_result(expected)


@pytest.mark.parametrize(
    ("flag", "first_value", "second_value"),
    [
        ("--early-stopping-evaluations", 1, 4),
        ("--early-stopping-evaluations", 1, 0),
        ("--target-metric", 0.3, 0.9),
    ],
)
def test_only_another_stopping_rule_continues_a_job_that_stopped_early(jobs, flag, first_value, second_value):
    stopped = jobs.run_job(flag, first_value, "--steps", 200)
    assert stopped.read_summary()["stopped_early"]

    for command in (("resume", get_job_id(stopped)), ("submit", jobs.dataset, "--resume-from", stopped.path)):
        assert "stopped early" in jobs.cluster.run_command(*command, "--steps", 300, exit_status=1).stderr
    restored = jobs.run_job("--resume-from", stopped.path)
    continued = jobs.run_job("--resume-from", stopped.path, flag, second_value)

    assert describe_result(restored) == describe_result(stopped)
    assert continued.read_summary()["steps"] > stopped.read_summary()["steps"]


def test_ending_a_job_at_its_saved_step_keeps_its_best_model(jobs, small_graph):
    cancelled = jobs.extend_and_cancel(jobs.run_job(*WHITENED, "--steps", 150))
    while cancelled.read_summary()["steps"] % 5 == 0:
        cancelled = jobs.extend_and_cancel(cancelled)
    step_count = cancelled.read_summary()["steps"]

    run = jobs.resume_job(cancelled, "--steps", step_count)

    assert describe_result(run) == describe_result(jobs.run_job(*WHITENED, "--steps", step_count))
    assert_describes_its_weights(run, small_graph)


@pytest.mark.parametrize(("task", "target"), [("multilabel", 0.3), ("regression", 100)])
def test_a_checkpoint_of_any_task_shows_that_it_reached_its_target(jobs, tmp_path, task, target):
    graph = make_community_graph()
    is_regression = task == "regression"
    # Two of the three labels are rare, so the accuracy exceeds the F1 that selects the model.
    labels = np.stack(
        [graph.labels >= 1, *(np.arange(len(graph.labels)) % 20 == index for index in (0, 1))], 1
    )
    graph.labels = graph.labels.astype(np.float32) + 0.5 if is_regression else labels.astype(np.uint8)
    jobs.dataset = prepare_graph(graph, tmp_path)
    stopped = jobs.run_job("--target-metric", target, "--steps", 200)
    summary = stopped.read_summary()
    assert (summary["dataset_info"]["task"], summary["stopped_early"]) == (task, True)

    command = ("submit", jobs.dataset, "--resume-from", stopped.path, "--steps", 300)
    assert "stopped early" in jobs.cluster.run_command(*command, exit_status=1).stderr
    next_target = summary[summary["selection_metric"]] + (-0.001 if is_regression else 0.001)
    continued = jobs.run_job("--resume-from", stopped.path, "--target-metric", next_target)
    assert continued.read_summary()["steps"] > summary["steps"]
