"""No route lets a job finish with a learning rate or a stopping rule that it never used."""

import pytest
from continued_jobs import get_job_id
from e2e_support import EndlessJob, run_halograph

REFUSAL = "no step would use"


@pytest.mark.parametrize("flags", [("--steps", 12), ("--steps", 1000, "--target-metric", 0.5)])
def test_a_finished_checkpoint_refuses_them_from_every_source(jobs, tmp_path, flags):
    finished = jobs.run_job(*flags, "--archive-directory", tmp_path / "archive")
    backup = jobs.export_queued_job("--resume-from", finished.path)

    for source in (finished.path, backup.path, tmp_path / "archive"):
        for name, value in {
            "learning_rate": 0.5,
            "early_stopping_evaluations": 9,
            "target_metric": 0.4,
        }.items():
            command = ("submit", jobs.dataset, "--resume-from", source, "--" + name.replace("_", "-"), value)
            error = jobs.cluster.run_command(*command, exit_status=1).stderr
            assert REFUSAL in error
            assert f"{name}={value}" in error


def test_train_refuses_them_and_then_accepts_the_same_output_directory(jobs, tmp_path):
    finished = jobs.run_job("--steps", 3)
    command = ("train", jobs.dataset, "--resume-from", finished.path, "--output", tmp_path / "trained")

    assert REFUSAL in run_halograph(*command, "--learning-rate", 0.123, exit_status=1).stderr
    run_halograph(*command)


def test_a_cancelled_job_ends_at_its_saved_step_only_with_the_rate_of_that_step(jobs):
    job = EndlessJob(jobs.cluster, jobs.dataset, 2, "--hidden", 8, "--learning-rate", 0.01)
    job.advance_steps(1)
    jobs.cluster.run_command("cancel", job.job_id)
    ending = ("--steps", jobs.cluster.get_progress(job.job_id)["saved_step"], "--workers", 2)
    # The cluster lacks the workers, so this rate becomes the job's without a step.
    jobs.cluster.run_command("resume", job.job_id, "--learning-rate", 0.5, "--workers", 5)
    jobs.cluster.run_command("cancel", job.job_id)
    backup = jobs.export_job(job.job_id)

    for command in (("resume", job.job_id), ("submit", jobs.dataset, "--resume-from", backup.path)):
        assert REFUSAL in jobs.cluster.run_command(*command, *ending, exit_status=1).stderr
    summary = jobs.resume_job(backup, *ending, "--learning-rate", 0.01).read_summary()

    assert (summary["is_finished"], summary["config"]["learning_rate"]) == (True, 0.01)


def test_the_workers_refuse_them_if_the_leader_has_never_seen_the_model_state(jobs):
    queued = jobs.export_queued_job("--resume-from", jobs.run_job("--steps", 3, "--learning-rate", 0.01).path)

    jobs.cluster.run_command("resume", get_job_id(queued), "--workers", 2, "--learning-rate", 0.5)

    assert REFUSAL in jobs.cluster.run_command("wait", get_job_id(queued), exit_status=3).stderr
    assert jobs.resume_job(queued, "--learning-rate", 0.01).read_digest() == queued.read_digest()
