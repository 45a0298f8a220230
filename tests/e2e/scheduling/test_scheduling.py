"""Priorities, preemption, time slices, time limits and `update`, on clusters of real processes."""

import datetime
import json

import halograph
import pytest
from e2e_support import EndlessJob, run_halograph

SMALL_JOB = ("--steps", 5, "--hidden", 8, "--threads", 1)
NO_PERIODIC_CHECKPOINT = ("--checkpoint-interval", 1_000_000)


def add_user(cluster, directory, name, *flags):
    """Returns the flags with which a command runs as that user."""
    token_file = directory / f"{name}.token"
    token_file.write_text(cluster.run_command("user", "add", name, *flags).stdout)
    return ("--token-file", token_file)


def expect_refusal(cluster, message, *arguments, status=1):
    assert message in cluster.run_command(*arguments, exit_status=status).stderr


def test_preempted_job_loses_no_step_and_keeps_its_digest(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    job = EndlessJob(cluster, small_dataset, 2, "--rebalance", "off", *NO_PERIODIC_CHECKPOINT)
    step = job.advance_steps(20)["step"]

    urgent_job = EndlessJob(cluster, small_dataset, 2, "--priority", "high")
    urgent_job.advance_steps(1)

    progress = job.wait_for_fields(state="queued", preemption_count=1)
    assert progress["saved_step"] == progress["step"] >= step
    assert f"preempted by {urgent_job.job_id}" in progress["reason"]
    assert "preemption_count 1" in cluster.run_command("status", job.job_id).stdout
    assert " high " in cluster.run_command("list", urgent_job.job_id).stdout

    cluster.stop_cluster()
    cluster.start_cluster()
    assert urgent_job.advance_steps(1)["priority"] == "high"
    cluster.run_command("cancel", urgent_job.job_id)
    job.advance_steps(20)
    summary = job.assert_matches_undisturbed_run(tmp_path).read_summary()
    assert (summary["preemption_count"], summary["recovery_count"]) == (1, 0)


@pytest.mark.parametrize("role", ["coordinator", "worker"])
def test_preemption_survives_a_crash(start_cluster, small_dataset, tmp_path, role):
    cluster = start_cluster("--failure-timeout", 60, machines=3, coordinators=3)
    job = EndlessJob(cluster, small_dataset, 3, "--rebalance", "off", *NO_PERIODIC_CHECKPOINT)
    job.advance_steps(20)
    job.save_checkpoint()
    job.advance_steps(20)
    crashed_name = cluster.get_json("/v1/health")["leader"] if role == "coordinator" else "worker-1"
    # The checkpoint of the preemption cannot complete before the crash.
    cluster.pause_process("worker-1")
    urgent_id = cluster.submit_job(small_dataset, 2, "--priority", "high", *SMALL_JOB)
    job.wait_for_fields(pending_stop="preemption")

    cluster.kill_process(crashed_name)
    cluster.restart_process(crashed_name)
    cluster.resume_process("worker-1")

    cluster.run_command("wait", urgent_id)
    progress = job.advance_steps(20)
    assert progress["preemption_count"] == 1
    assert (progress["recovery_count"] == 0) == (role == "coordinator")
    job.assert_matches_undisturbed_run(tmp_path)


def test_two_users_alternate_in_time_slices(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--time-slice", 1)
    flags = ("--hidden", 8, "--rebalance", "off")
    jobs = [
        EndlessJob(cluster, small_dataset, 2, *flags, *add_user(cluster, tmp_path, name))
        for name in ("first", "second")
    ]

    # A slice is 100 times the set-up, which a loaded machine prolongs.
    progress = cluster.wait_for_progress(jobs[0].job_id, lambda reply: reply["preemption_count"], timeout=600)

    assert progress["run_seconds"] >= 1
    assert progress["recovery_count"] == 0
    assert any("time slice has ended" in event for event in jobs[0].get_events())
    jobs[1].advance_steps(1)


@pytest.mark.parametrize("priority", ["normal", "high"])
def test_export_of_a_running_job_does_not_wait_for_its_end(start_cluster, small_dataset, tmp_path, priority):
    cluster = start_cluster()
    as_owner = add_user(
        cluster, tmp_path, "owner", "--allow-high-priority", "on" if priority == "high" else "off"
    )
    job = EndlessJob(cluster, small_dataset, 2, "--priority", priority, *as_owner)
    job.save_checkpoint()

    cluster.export_job(job.job_id, tmp_path / "run", "--scores", *as_owner)

    assert (tmp_path / "run/scores.npy").exists()
    assert job.advance_steps(1)["preemption_count"] == 1


def test_time_limit_ends_with_a_checkpoint_and_restarts_at_a_resumption(
    shared_cluster, small_dataset, tmp_path
):
    config = tmp_path / "job.toml"
    config.write_text('priority = "high"\ntime-limit = "0:00:01"\n')
    job = EndlessJob(
        shared_cluster, small_dataset, 2, "--config", config, "--priority", "low", *NO_PERIODIC_CHECKPOINT
    )

    expect_refusal(shared_cluster, "time limit of 1 s", "wait", job.job_id, status=4)
    first = job.wait_for_fields(state="cancelled", priority="low", time_limit_seconds=1)
    assert first["saved_step"] == first["step"] > 0

    shared_cluster.run_command("resume", job.job_id, "--time-limit", "0.5", "--priority", "normal")
    second = job.wait_for_fields(
        state="cancelled", priority="normal", reason="reached its time limit of 0.5 s"
    )
    assert second["saved_step"] == second["step"] > first["step"]


def test_train_continues_after_its_time_limit(small_dataset, tmp_path):
    command = (
        "train",
        small_dataset,
        "--workers",
        2,
        "--steps",
        1_000_000,
        "--threads",
        1,
        "--output",
        tmp_path,
    )
    assert "time limit of 0.5 s" in run_halograph(*command, "--time-limit", 0.5, exit_status=4).stderr
    output = run_halograph(*command, "--time-limit", 0.25, exit_status=4).stderr
    assert "time limit of 0.25 s" in output
    assert "Resuming from step" in output
    assert "Resuming from step 0" not in output


def test_administrators_decide_who_may_use_high(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    as_user = add_user(cluster, tmp_path, "user")
    job = EndlessJob(cluster, small_dataset, 1, *as_user)
    job_count = cluster.get_json("/v1/jobs")["job_count"]
    message = "may not use priority high"
    expect_refusal(cluster, message, "submit", small_dataset, "--workers", 1, "--priority", "high", *as_user)
    expect_refusal(cluster, message, "update", job.job_id, "--priority", "high", "--workers", 2, *as_user)
    expect_refusal(cluster, "administrator", "user", "update", "user", "--allow-high-priority", *as_user)
    assert cluster.get_json("/v1/jobs")["job_count"] == job_count
    progress = cluster.get_progress(job.job_id)
    assert (progress["priority"], progress["requested_workers"]) == ("normal", 1)

    cluster.run_command("user", "update", "user", "--allow-high-priority", "on")
    cluster.run_command("update", job.job_id, "--priority", "high", *as_user)
    cluster.run_command("cancel", job.job_id)
    add_user(cluster, tmp_path, "user")
    users = json.loads(cluster.run_command("user", "list", "--json").stdout)["users"]
    assert {"name": "user", "is_administrator": False, "may_use_high_priority": True} in users

    cluster.run_command("user", "update", "user", "--allow-high-priority", "off")
    expect_refusal(cluster, message, "resume", job.job_id, *as_user)
    expect_refusal(cluster, "does not exist", "user", "update", "absent", "--allow-high-priority")
    expect_refusal(cluster, "may always", "user", "update", "admin", "--allow-high-priority", "off")


def test_owner_needs_the_permission_to_enlarge_a_job_of_priority_high(
    shared_cluster, small_dataset, tmp_path
):
    cluster = shared_cluster
    as_owner = add_user(cluster, tmp_path, "owner")
    job = EndlessJob(cluster, small_dataset, 2, *as_owner)
    cluster.run_command("update", job.job_id, "--priority", "high", "--time-limit", "1h")

    for flags in (("--workers", 4), ("--time-limit", "2h"), ("--time-limit", 0)):
        expect_refusal(cluster, "may not use priority high", "update", job.job_id, *flags, *as_owner)

    job.wait_for_fields(priority="high", requested_workers=2, time_limit_seconds=3600)
    cluster.run_command("update", job.job_id, "--workers", 1, "--time-limit", "30m", *as_owner)
    cluster.run_command("update", job.job_id, "--workers", 4, "--priority", "normal", *as_owner)
    cluster.run_command("cancel", job.job_id)


def test_invalid_updates_change_nothing(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    body = {"dataset": str(small_dataset), "workers": 5, "config": {"priority": "low", "time_limit": "2h"}}
    job_id = cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]
    for status, changes in (
        (400, {}),
        (400, {"priority": "urgent"}),
        (400, {"priority": "high", "time_limit": -1}),
        (400, {"priority": "high", "workers": 0}),
        (400, {"priority": "high", "steps": 1}),
        (409, {"priority": "high", "workers": 6}),
    ):
        assert cluster.send_request("POST", f"/v1/jobs/{job_id}/update", body=changes).status == status
    expect_refusal(cluster, "is required", "update", job_id, status=2)
    expect_refusal(cluster, "expected one of low, normal, high", "update", job_id, "--priority", "urgent")
    expect_refusal(cluster, "admin", "update", job_id, "--workers", 1, *add_user(cluster, tmp_path, "other"))
    progress = cluster.get_progress(job_id)
    assert (progress["priority"], progress["time_limit_seconds"], progress["workers"]) == ("low", 7200, 5)

    cluster.run_command("cancel", job_id)
    expect_refusal(cluster, "use resume", "update", job_id, "--priority", "high")


def test_running_job_grows_and_shrinks_without_losing_a_step(shared_cluster, small_dataset, tmp_path):
    job = EndlessJob(shared_cluster, small_dataset, 2, "--rebalance", "off")
    for worker_count in (4, 1):
        job.advance_steps(10)
        shared_cluster.run_command("update", job.job_id, "--workers", worker_count)
        job.wait_for_fields(state="running", workers=worker_count, requested_workers=worker_count)
    job.advance_steps(10)
    summary = job.stop_and_export(tmp_path).read_summary()
    assert (summary["recovery_count"], summary["rebalance_count"], summary["digest_comparable"]) == (
        0,
        2,
        False,
    )


@pytest.mark.usefixtures("python_package_environment")
def test_python_updates_a_job_that_has_not_started(shared_cluster, small_dataset):
    cluster = halograph.Cluster(shared_cluster.cluster_file)
    options = {"steps": 5, "threads": 1}
    job = cluster.submit_job(small_dataset, workers=5, priority="low", time_limit="1h", **options)
    assert (job.get_status().state, job.get_status().priority) == ("stalled", "low")

    job.update_job(priority="high", workers=3, time_limit=datetime.timedelta(days=2))

    progress = job.wait_for_success()
    assert (progress.priority, progress.preemption_count) == ("high", 0)
    assert progress.details["time_limit_seconds"] == 2 * 86_400
    reference = cluster.submit_job(small_dataset, workers=3, **options)
    reference.wait_for_success()
    summary = job.export_results("updated").read_summary()
    assert summary["digest_comparable"]
    assert summary["weights_digest"] == reference.export_results("reference").read_summary()["weights_digest"]
