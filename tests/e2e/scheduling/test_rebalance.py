"""Slow, lost and draining workers. Slowdowns are imposed from outside the process."""

import os
import shutil
import time

import numpy as np
import pytest
from e2e_support import (
    EndlessJob,
    make_community_graph,
    make_high_cut_graph,
    prepare_graph,
    start_halograph,
    wait_until,
)

from bench.slowdown import stop_periodically

FAILURE_TIMEOUT = ("--failure-timeout", 3)
# A step must span many periods of the slowdown's duty cycle, which needs a wide model.
WIDE_MODEL = ("--hidden", 256, "--guard", "off")


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return prepare_graph(make_community_graph(node_count=30_000), tmp_path_factory.mktemp("medium"))


@pytest.fixture
def two_cores():
    """Restricts the processes that the test starts."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[-2:])
    yield
    os.sched_setaffinity(0, cores)


def slow_down_worker(cluster, name):
    return stop_periodically([cluster.processes[name]["pid"]], slowdown=10)


def wait_for_partition(job, index, is_reached):
    def is_progress_reached(progress):
        return progress["state"] == "running" and is_reached(progress["partitions"][index])

    return job.cluster.wait_for_progress(job.job_id, is_progress_reached, timeout=240)


def compute_late_accuracy(run):
    """The mean of the last five evaluations."""
    records = [record for record in run.read_history() if "validation_accuracy" in record]
    return np.mean([record["validation_accuracy"] for record in records[-5:]])


def list_replica_machines(job):
    pieces = job.cluster.get_json(f"/v1/jobs/{job.job_id}/checkpoint")["pieces"]
    return [{replica["machine"] for replica in piece["replicas"]} for piece in pieces]


def test_straggler_is_named_but_not_moved_with_rebalance_off(start_cluster, dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=4)
    job = EndlessJob(cluster, dataset, 3, *WIDE_MODEL, "--rebalance", "off")
    job.advance_steps(5)
    with slow_down_worker(cluster, job.get_workers()[1]):
        wait_for_partition(job, 1, lambda partition: partition["straggler_cause"] == "compute")
        assert job.advance_steps(25)["generation"] == 1
    job.assert_matches_undisturbed_run(tmp_path)


def test_spare_replaces_a_straggler_without_changing_the_weights(start_cluster, dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=4)
    job = EndlessJob(cluster, dataset, 3, *WIDE_MODEL)
    workers = job.get_workers()
    with slow_down_worker(cluster, workers[1]):
        progress = wait_for_partition(job, 1, lambda partition: partition["worker"] != workers[1])
    assert job.get_workers()[::2] == workers[::2]
    assert (progress["rebalance_count"], progress["recovery_count"]) == (1, 0)
    job.advance_steps(10)
    job.assert_matches_undisturbed_run(tmp_path)


def test_shards_leave_a_straggler_and_return_when_it_recovers(start_cluster, dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3)
    job = EndlessJob(cluster, dataset, 3, *WIDE_MODEL)
    with slow_down_worker(cluster, job.get_workers()[1]):
        progress = wait_for_partition(job, 1, lambda partition: partition["work_share"] < 0.6)
    assert [partition["work_share"] for partition in progress["partitions"][::2]] == [1, 1]
    wait_for_partition(job, 1, lambda partition: partition["work_share"] == 1)
    summary = job.stop_and_export(tmp_path).read_summary()
    assert summary["rebalance_count"] >= 2
    assert summary["recovery_count"] == 0
    assert not summary["digest_comparable"]


@pytest.mark.usefixtures("two_cores")
def test_oversubscribed_host_moves_only_a_real_straggler(start_cluster, dataset):
    cluster = start_cluster(machines=6)
    job = EndlessJob(cluster, dataset, 6, *WIDE_MODEL)
    assert job.advance_steps(80)["generation"] == 1
    with slow_down_worker(cluster, job.get_workers()[1]):
        progress = wait_for_partition(job, 1, lambda partition: partition["work_share"] < 1)
    assert [partition["work_share"] for partition in progress["partitions"]].count(1) == 5


def test_short_pauses_move_nothing(start_cluster, dataset):
    # With the default timeout, a spare replaces a worker that is silent for just over these pauses.
    cluster = start_cluster("--failure-timeout", 600, machines=4)
    job = EndlessJob(cluster, dataset, 3, *WIDE_MODEL)
    worker = job.get_workers()[0]
    for _ in range(2):
        job.advance_steps(10)
        cluster.pause_process(worker)
        time.sleep(3)
        cluster.resume_process(worker)
    assert job.advance_steps(30)["generation"] == 1


def test_job_continues_without_a_lost_worker_and_takes_it_back(start_cluster, dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3)
    job = EndlessJob(cluster, dataset, 3)
    saved_step = job.save_checkpoint()["saved_step"]
    cluster.kill_process("worker-2")
    assert "worker-2 was lost" in job.wait_for_fields(state="stalled")["reason"]
    assert job.wait_for_fields(state="running", workers=2)["step"] >= saved_step
    job.save_checkpoint()
    cluster.restart_process("worker-2")
    job.wait_for_fields(state="running", workers=3)
    summary = job.stop_and_export(tmp_path).read_summary()
    assert summary["recovery_count"] == 1
    assert not summary["digest_comparable"]


def test_job_finishes_after_a_machine_is_destroyed(start_cluster, dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3, workers_per_machine=2, coordinators=3)
    job_id = cluster.submit_job(dataset, 6, "--steps", 600, "--threads", 1, "--checkpoint-interval", 20)
    cluster.wait_for_saved_step(job_id)
    names = cluster.get_process_names(machine="machine-0")
    for name in names:
        cluster.pause_process(name)
    for name in names:
        cluster.kill_process(name)
        shutil.rmtree(cluster.processes[name]["directory"])
    run = cluster.finish_job(job_id, tmp_path)
    assert [record["step"] for record in run.read_history()] == list(range(1, 601))
    summary = run.read_summary()
    assert (summary["workers"], summary["digest_comparable"]) == (4, False)
    assert summary["validation_accuracy"] > 0.9


def test_job_backs_off_after_crashes_without_progress(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--failure-timeout", 20, machines=6)
    job = EndlessJob(cluster, small_dataset, 2)
    job.advance_steps(1)
    # The paused worker keeps the later generations from running a step.
    blocking_worker = job.get_workers()[0]
    cluster.pause_process(blocking_worker)
    for generation in range(1, 5):
        progress = job.wait_for_fields(generation=generation)
        wait_until(lambda: not cluster.get_json("/v1/health")["is_holder_change_pending"], "the new holders")
        cluster.kill_process(progress["partitions"][1]["worker"])
    cluster.resume_process(blocking_worker)
    job.wait_for_fields(generation=5, state="running")
    assert any("crashed 4 times without progress" in event for event in job.get_events())
    job.assert_matches_undisturbed_run(tmp_path)


def test_job_with_rebalance_off_waits_for_a_lost_worker(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    job = EndlessJob(cluster, small_dataset, 3, "--rebalance", "off")
    job.save_checkpoint()
    cluster.kill_process("worker-2")
    job.wait_for_fields(state="stalled")
    time.sleep(7)  # Longer than the grace period of three failure timeouts.
    assert cluster.get_progress(job.job_id)["state"] == "stalled"
    cluster.restart_process("worker-2")
    job.advance_steps(20)
    job.assert_matches_undisturbed_run(tmp_path)


def test_drain_moves_work_and_replicas_to_a_spare(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    job = EndlessJob(cluster, small_dataset, 2)
    step = job.advance_steps(20)["step"]
    cluster.run_command("drain", "machine-0")
    progress = job.wait_for_fields(state="running")
    assert progress["saved_step"] >= step
    assert progress["recovery_count"] == 0
    assert sorted(job.get_workers()) == ["worker-1", "worker-2"]
    assert all(machines >= {"machine-1", "machine-2"} for machines in list_replica_machines(job))
    cluster.kill_process("worker-0")
    assert job.advance_steps(20)["generation"] == progress["generation"]
    job.assert_matches_undisturbed_run(tmp_path)


def test_drain_without_a_spare_shrinks_the_job_until_it_is_undone(start_cluster, dataset):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3)
    job = EndlessJob(cluster, dataset, 3)
    job.advance_steps(5)
    cluster.run_command("drain", "machine-1")
    assert job.get_workers() == ["worker-0", "worker-2"]
    cluster.run_command("drain", "machine-1", "--undo")
    assert job.wait_for_fields(state="running", workers=3)["recovery_count"] == 0


def test_accuracy_on_a_high_cut_graph_survives_ten_moves(start_cluster, tmp_path):
    high_cut_dataset = prepare_graph(make_high_cut_graph(), tmp_path)
    cluster = start_cluster(machines=12)
    # The narrow model does not overfit, so its accuracy is stable however many steps the moves take.
    flags = ("--hidden", 8, "--guard", "off", "--evaluation-interval", 10)
    job = EndlessJob(cluster, high_cut_dataset, 12, *flags)
    for machine_index in range(10):
        job.advance_steps(10)
        cluster.run_command("drain", f"machine-{machine_index}")
    job.advance_steps(50)
    run = job.stop_and_export(tmp_path / "moved")
    summary = run.read_summary()
    assert (summary["rebalance_count"], summary["workers"]) == (10, 2)
    flags += ("--steps", len(run.read_history()), "--threads", 1, "--staleness", 0)
    job_id = cluster.submit_job(high_cut_dataset, 2, *flags)
    expected = compute_late_accuracy(cluster.finish_job(job_id, tmp_path / "synchronous"))
    assert expected > 0.8
    assert compute_late_accuracy(run) > expected - 0.01


def test_drain_says_why_it_cannot_finish(start_cluster, small_dataset):
    cluster = start_cluster(machines=3)
    job = EndlessJob(cluster, small_dataset, 3, "--rebalance", "off")
    job.advance_steps(5)
    cluster.send_request("POST", "/v1/machines/machine-1/drain")
    job.advance_steps(200)
    time.sleep(0.5)
    reply = cluster.send_request("POST", "/v1/machines/machine-1/drain").parse_json()
    assert not reply["is_drained"]
    assert "rebalance off" in reply["reason"]


def test_undo_ends_a_waiting_drain(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    EndlessJob(cluster, small_dataset, 3, "--rebalance", "off").advance_steps(5)
    log_path = tmp_path / "drain.log"
    with start_halograph("drain", "machine-1", "--cluster", cluster.cluster_file, log_path=log_path) as drain:
        wait_until(lambda: "waiting" in log_path.read_text(), "the notice of the drain")
        cluster.run_command("drain", "machine-1", "--undo")
        assert drain.wait(timeout=60) == 1
    assert "undone the drain" in log_path.read_text()
    assert not cluster.get_json("/v1/machines/machine-1/drain")["is_draining"]


def test_resume_on_another_worker_count(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(
        small_dataset, 2, "--steps", 40, "--threads", 1, "--synchronous-steps", 0
    )
    first_history = shared_cluster.finish_job(job_id, tmp_path / "first").read_history()
    shared_cluster.run_command("resume", job_id, "--steps", 80, "--workers", 3)
    run = shared_cluster.finish_job(job_id, tmp_path / "second")
    # The extension undoes the evaluation that ended the first part.
    metric_names = run.read_summary()["best_metrics"]
    first_history[-1] = {key: value for key, value in first_history[-1].items() if key not in metric_names}
    assert run.read_history()[:40] == first_history
    assert [record["step"] for record in run.read_history()] == list(range(1, 81))
    summary = run.read_summary()
    assert (summary["workers"], summary["digest_comparable"]) == (3, False)
    assert summary["validation_accuracy"] > 0.9
