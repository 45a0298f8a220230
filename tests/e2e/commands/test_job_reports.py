"""What `train`, `status`, `list`, `cancel` and the history tell about jobs."""

import json
import re

import numpy as np
import pytest
from e2e_support import EndlessJob, RunDirectory, run_halograph, send_request, wait_until


def test_list_shows_the_differing_settings_and_sorts_by_the_best_metric(
    shared_cluster, small_dataset, tmp_path
):
    flags = ("--steps", 30, "--evaluation-interval", 5, "--threads", 1)
    job_ids = {
        rate: shared_cluster.submit_job(small_dataset, 2, "--learning-rate", rate, *flags)
        for rate in ("0.0001", "0.02", "0.0003")
    }
    summaries = {
        rate: shared_cluster.finish_job(job_ids[rate], tmp_path / rate).read_summary() for rate in job_ids
    }

    def list_jobs(*flags, **options):
        return shared_cluster.run_command("list", *job_ids.values(), *flags, **options)

    headings, *lines = (line.split() for line in list_jobs("--sort", "best_metric").stdout.splitlines())
    rows = [dict(zip(headings, line, strict=True)) for line in lines]
    assert [row["LEARNING_RATE"] for row in rows] == ["0.02", "0.0003", "0.0001"]
    for row in rows:
        summary = summaries[row["LEARNING_RATE"]]
        assert float(row["BEST_METRIC"]) == pytest.approx(
            summary["best_metrics"]["validation_accuracy"], rel=1e-3
        )
        assert int(row["BEST_STEP"]) == summary["best_step"]
    assert json.loads(list_jobs("--json").stdout)["differing_settings"] == ["learning_rate"]
    assert "expected a column" in list_jobs("--sort", "speed", exit_status=None).stderr


def test_status_shows_the_selection_metric_and_early_stopping(shared_cluster, small_dataset):
    flags = ("--metric", "f1", "--early-stopping-evaluations", 2, "--evaluation-interval", 5, "--threads", 1)
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 10_000, *flags)
    shared_cluster.run_command("wait", job_id)
    step = shared_cluster.get_progress(job_id)["step"]
    status = shared_cluster.run_command("status", job_id).stdout
    for expected in ("val_f1 ", f" at step {step - 10}\n", f"stopped at step {step}, after 2 evaluations"):
        assert expected in status


def test_status_names_the_target_metric_as_the_cause_of_a_stop(shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--target-metric", 0.5, "--threads", 1)
    shared_cluster.run_command("wait", job_id)
    assert "on reaching target_metric" in shared_cluster.run_command("status", job_id).stdout


def test_cancel_saves_first_or_names_the_lost_steps(shared_cluster, small_dataset):
    job = EndlessJob(shared_cluster, small_dataset, 2)
    step = job.advance_steps(10)["step"]
    output = shared_cluster.run_command("cancel", job.job_id).stdout
    progress = shared_cluster.get_progress(job.job_id)
    assert progress["saved_step"] == progress["step"] >= step
    assert f"cancelled by admin. Step {progress['step']} is saved." in output

    shared_cluster.run_command("resume", job.job_id)
    step = job.advance_steps(10)["step"]
    output = shared_cluster.run_command("cancel", job.job_id, "--no-save").stdout
    first_step, last_step = map(int, re.search(r"steps (\d+) to (\d+) were not saved", output).groups())
    assert first_step - 1 == progress["step"] == shared_cluster.get_progress(job.job_id)["step"]
    assert last_step >= step


@pytest.mark.parametrize(("victim", "staleness"), [("coordinator-0", 8), ("worker-1", 8), ("worker-1", 0)])
def test_a_cancellation_outlasts_the_leader_and_ends_when_it_cannot_save(
    victim, staleness, start_cluster, small_dataset
):
    cluster = start_cluster("--failure-timeout", 600, machines=3)
    # The survivors of a corrected job can save a keyframe.
    job = EndlessJob(cluster, small_dataset, 3, "--guard", "off", "--staleness", staleness)
    job.advance_steps(10)
    cluster.pause_process("worker-1")
    reply = cluster.send_request("POST", f"/v1/jobs/{job.job_id}/cancel?wait_seconds=0").parse_json()
    assert reply["state"] == "running"
    assert reply["reason"].split("; by ")[0] == "saving a checkpoint, because admin cancelled the job"
    cluster.kill_process(victim)
    cluster.restart_process(victim)
    cluster.resume_process("worker-1")
    progress = job.wait_for_fields(state="cancelled")
    if victim == "coordinator-0":
        # Workers do not pause while they have no leader, so they may run steps that nobody needs any more.
        assert progress["saved_step"] > reply["step"]
    elif staleness == 0:
        assert progress["saved_step"] >= reply["step"]
    else:
        assert progress["saved_step"] is None


def test_a_cancellation_saves_after_a_stall(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 4)
    job = EndlessJob(cluster, small_dataset, 2, "--checkpoint-interval", 1_000_000)
    job.advance_steps(10)
    cluster.pause_process("worker-1")
    step = job.wait_for_fields(state="stalled")["step"]
    url, path = cluster.config["coordinator_urls"][0], f"/v1/jobs/{job.job_id}/cancel?wait_seconds=0"
    response = send_request(url, "POST", path, token=cluster.token)
    assert (response.status, response.parse_json()["condition"]) == (503, "unconfirmed")
    cluster.resume_process("worker-1")
    progress = job.wait_for_fields(state="cancelled")
    assert progress["saved_step"] == progress["step"] >= step


def test_a_new_leader_has_the_evaluations_since_the_last_checkpoint(start_cluster, small_dataset):
    cluster = start_cluster()
    job = EndlessJob(cluster, small_dataset, 2, "--evaluation-interval", 100)
    job.advance_steps(450)
    cluster.kill_process("coordinator-0")
    cluster.restart_process("coordinator-0")

    def list_evaluated_steps():
        history = cluster.get_json(f"/v1/jobs/{job.job_id}/history")["history"]
        return [point["step"] for point in history if "validation_accuracy" in point]

    wait_until(lambda: list_evaluated_steps()[:4] == [100, 200, 300, 400], "the earlier evaluations")


def test_train_names_a_better_step_and_exports_it_without_training_again(tmp_path):
    # Most labels are random, so the last step overfits. The others let an earlier step beat a constant.
    generator = np.random.default_rng(0)
    (tmp_path / "graph").mkdir()
    np.save(tmp_path / "graph/edge_index.npy", generator.integers(1000, size=(2, 3000)))
    features = generator.normal(size=(1000, 8)).astype(np.float32)
    np.save(tmp_path / "graph/features.npy", features)
    labels = np.where(
        generator.random(1000) < 0.4, features[:, :4].argmax(1), generator.integers(4, size=1000)
    )
    np.save(tmp_path / "graph/labels.npy", labels)
    run, best = RunDirectory(tmp_path / "run"), RunDirectory(tmp_path / "run/best")
    command = ("train", tmp_path / "graph", "--output", run.path, "--workers", 2, "--threads", 1)
    command += ("--steps", 100, "--evaluation-interval", 2)

    output = run_halograph(*command).stdout
    summary = run.read_summary()
    accuracy = summary["best_metrics"]["validation_accuracy"]
    assert f"Step {summary['best_step']} was better: validation_accuracy {accuracy:.4f}" in output
    assert "--export-best" in output

    run_halograph(*command, "--export-best")
    run_halograph(
        "predict",
        run.path,
        tmp_path / "graph",
        "--model",
        "best",
        "--workers",
        2,
        "--output",
        tmp_path / "expected",
    )
    expected = RunDirectory(tmp_path / "expected")
    assert run.read_summary() == summary
    assert best.read_summary()["validation_accuracy"] == pytest.approx(accuracy, abs=0.011)
    assert best.read_summary()["final_metrics"]["validation_accuracy"] == summary["validation_accuracy"]
    assert best.read_digest() == expected.read_summary()["weights_digest"] != run.read_digest()
    np.testing.assert_array_equal(best.read_array(), expected.read_array())

    run_halograph(*command, "--overwrite")
    assert not best.path.exists()


def test_a_job_that_ends_without_a_checkpoint_has_no_best_step(shared_cluster, small_dataset):
    flags = ("--evaluation-interval", 5, "--checkpoint-interval", 1_000_000, "--rebalance", "off")
    job = EndlessJob(shared_cluster, small_dataset, 2, *flags)
    shared_cluster.wait_for_progress(job.job_id, lambda progress: progress["best_step"])
    shared_cluster.run_command("cancel", job.job_id, "--no-save")
    progress = job.wait_for_fields(state="cancelled")
    assert (progress["saved_step"], progress["best_step"], progress["best_metric"]) == (None, None, None)


def test_progress_and_status_explain_the_exchange_mode(shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 2, "--staleness", 0, "--threads", 1)
    shared_cluster.run_command("wait", job_id)
    reason = shared_cluster.get_progress(job_id)["exchange_reason"]
    assert "staleness" in reason
    assert reason in shared_cluster.run_command("status", job_id).stdout


def test_reports_of_a_waiting_job_promise_no_more_than_is_known(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 20, machines=3)
    job = EndlessJob(cluster, small_dataset, 2, "--time-limit", 100, "--hidden", 256)
    queued_id = cluster.submit_job(small_dataset, 3)

    running = cluster.wait_for_progress(job.job_id, lambda progress: progress["remaining_seconds"])
    queued = cluster.wait_for_progress(queued_id, lambda progress: "idle" in progress["reason"])
    worker = job.get_workers()[1]
    cluster.pause_process(worker)
    waiting = cluster.wait_for_progress(job.job_id, lambda progress: "unresponsive" in progress["reason"])
    cluster.resume_process(worker)

    assert (
        running["remaining_seconds"] <= 100,
        "1 is idle" in queued["reason"],
        "at worst from step" in waiting["reason"],
    ) == (True, True, True)


def test_a_job_that_was_cancelled_without_saving_reports_its_saved_model(
    start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster()
    job = EndlessJob(
        cluster, small_dataset, 2, "--checkpoint-interval", 1_000_000, "--evaluation-interval", 1
    )
    job.save_checkpoint()
    job.advance_steps(100)
    cluster.run_command("cancel", job.job_id, "--no-save")

    progress = cluster.get_progress(job.job_id)

    losses = cluster.export_job(job.job_id, tmp_path).read_losses()
    assert (progress["step"], progress["loss"]) == (len(losses), losses[-1])
