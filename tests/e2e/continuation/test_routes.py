"""Each stopping rule gives the same result by each route, and each export of it describes its weights."""

import signal

import pytest
from continued_jobs import MODEL, Jobs, assert_describes_its_weights, describe_result, get_job_id
from e2e_support import RunDirectory, run_halograph, start_halograph, wait_until

# The settings other than the steps, the steps, the stop_reason and the exported_model.
RULES = {
    "steps": ((), 62, "steps", "final"),
    "early_stopping": (("--early-stopping-evaluations", 3), 1000, "early_stopping", "final"),
    "whitened": (
        ("--optimizer", "whitened", "--early-stopping-evaluations", 3),
        1000,
        "early_stopping",
        "best",
    ),
    "target": (("--target-metric", 0.9, "--learning-rate", 0.003), 1000, "target_metric", "unaveraged"),
}
# It is no multiple of the evaluation interval, and precedes each early stop.
FIRST_STEP_COUNT = 11


def continue_by_resume(jobs, flags, step_count, directory):
    return jobs.resume_job(jobs.run_job(*flags, "--steps", FIRST_STEP_COUNT), "--steps", step_count)


def continue_by_recovery(jobs, flags, step_count, directory):
    """The extension returns to the workers that have its partitions, so the paused one blocks it."""
    cluster, job_id = jobs.cluster, get_job_id(jobs.run_job(*flags, "--steps", FIRST_STEP_COUNT))
    member = cluster.get_progress(job_id)["partitions"][0]["worker"]
    cluster.pause_process(member)
    # The reply may wait for the paused worker's copy of the manifest.
    command = ("resume", job_id, "--steps", step_count, "--cluster", cluster.cluster_file)
    with start_halograph(*command, log_path=directory / "resume.log") as process:
        progress = wait_until(
            lambda: (progress := cluster.get_progress(job_id))["state"] == "starting" and progress,
            "the generation",
        )
        cluster.kill_process(member)
        cluster.restart_process(member)
        assert process.wait() == 0
    run = jobs.finish_job(job_id)
    assert run.read_history()[-1]["generation"] > progress["generation"]
    return run


def continue_by_train(jobs, flags, step_count, directory):
    """The signal may follow the last step. The second command then finds the finished run."""
    run = RunDirectory(directory / "trained")
    command = ("train", jobs.dataset, "--output", run.path, "--workers", 2, "--threads", 1, *MODEL, *flags)
    with start_halograph(*command, "--steps", step_count, log_path=directory / "train.log") as process:
        wait_until((run.path / ".halograph/settings.json").exists, "the submission")
        process.send_signal(signal.SIGINT)
        assert process.wait() in (0, 130)
    run_halograph(*command, "--steps", step_count, "--export-best")
    return run


def continue_from_run_directory(jobs, flags, step_count, directory):
    first = jobs.run_job(*flags, "--steps", FIRST_STEP_COUNT)
    return jobs.run_job("--resume-from", first.path, "--steps", step_count)


def continue_from_backup(jobs, flags, step_count, directory):
    first = jobs.run_job(*flags, "--steps", FIRST_STEP_COUNT)
    backup = jobs.export_queued_job("--resume-from", first.path, "--steps", step_count)
    return jobs.run_job("--resume-from", backup.path)


def continue_from_archive(jobs, flags, step_count, directory):
    """The third job only restores the result of the second."""
    archives = directory / "first", directory / "second"
    jobs.run_job(*flags, "--steps", FIRST_STEP_COUNT, "--archive-directory", archives[0])
    jobs.run_job("--resume-from", archives[0], "--steps", step_count, "--archive-directory", archives[1])
    return jobs.run_job("--resume-from", archives[1], "--archive-directory", "")


def repeat_by_replay(jobs, flags, step_count, directory):
    return jobs.run_job("--replay", jobs.run_job(*flags, "--steps", step_count).path)


@pytest.fixture(scope="module", params=RULES)
def undisturbed_job(request, shared_cluster, small_dataset, tmp_path_factory):
    """The rule's entry of RULES, and the export of its job."""
    flags, step_count, *_ = RULES[request.param]
    jobs = Jobs(shared_cluster, small_dataset, tmp_path_factory.mktemp("undisturbed"))
    return RULES[request.param], jobs.run_job(*flags, "--steps", step_count)


def test_an_undisturbed_job_reports_why_it_stopped(undisturbed_job, shared_cluster, small_graph):
    (_, _, stop_reason, model), run = undisturbed_job

    summary = run.read_summary()

    assert summary["steps"] > FIRST_STEP_COUNT
    assert (summary["stopped_early"], summary["exported_model"]) == (stop_reason != "steps", model)
    assert shared_cluster.get_progress(get_job_id(run))["stop_reason"] == stop_reason
    assert_describes_its_weights(run, small_graph)


@pytest.mark.parametrize(
    "run_route",
    [
        continue_by_resume,
        continue_by_recovery,
        continue_by_train,
        continue_from_run_directory,
        continue_from_backup,
        continue_from_archive,
        repeat_by_replay,
    ],
)
def test_each_route_has_the_undisturbed_result(undisturbed_job, run_route, jobs, small_graph, tmp_path):
    (flags, step_count, _, model), expected = undisturbed_job

    run = run_route(jobs, flags, step_count, tmp_path)

    assert describe_result(run) == describe_result(expected)
    summary = run.read_summary()
    assert (summary["exported_model"], summary["digest_comparable"]) == (model, True)
    assert summary["config"] == expected.read_summary()["config"]
    assert_describes_its_weights(run, small_graph)
    if run_route is continue_by_train:
        best = RunDirectory(run.path / "best")
    else:
        best = jobs.export_job(get_job_id(run), "--model", "best")
        scored = jobs.export_job(get_job_id(run), "--scores")
        assert scored.read_digest() == run.read_digest()
        assert_describes_its_weights(scored, small_graph)
    is_result_best = model == "unaveraged" and summary["best_step"] == summary["steps"]
    best_record = summary if is_result_best else run.read_history()[summary["best_step"] - 1]
    assert best.read_digest() == best_record["weights_digest"]
    assert_describes_its_weights(best, small_graph)
