"""Replays that are interrupted, or whose jobs are unusual."""

import numpy as np
import pytest
from e2e_support import (
    EndlessJob,
    make_community_graph,
    prepare_graph,
    run_halograph,
    train_graph,
    wait_until,
)

MODEL = ("--hidden", 8, "--threads", 1, "--checkpoint-interval", 20, "--synchronous-steps", 0)


def submit_job(cluster, dataset, *flags):
    return cluster.run_command("submit", dataset, *flags).stdout.strip()


def run_with_worker_counts(cluster, dataset, directory, segments):
    """Each segment is a worker count and its last step."""
    (worker_count, step_count), *later_segments = segments
    job_id = cluster.submit_job(dataset, worker_count, *MODEL, "--steps", step_count)
    for worker_count, step_count in later_segments:
        cluster.run_command("wait", job_id)
        cluster.run_command("resume", job_id, "--workers", worker_count, "--steps", step_count)
    return cluster.finish_job(job_id, directory)


def test_job_that_changed_its_block_map_is_refused(shared_cluster, small_dataset, tmp_path):
    original = run_with_worker_counts(shared_cluster, small_dataset, tmp_path, [(2, 40), (3, 60)])

    result = shared_cluster.run_command("submit", small_dataset, "--replay", original.path, exit_status=1)

    assert "changed its block map or rebuilt its caches at step 40" in result.stderr


def test_shortened_replay_is_extended_along_its_record(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    original = run_with_worker_counts(cluster, small_dataset, tmp_path / "original", [(3, 60)])
    replay_id = submit_job(cluster, small_dataset, "--replay", original.path, "--steps", 20)
    cluster.run_command("wait", replay_id)
    cluster.export_job(replay_id, tmp_path / "export", "--checkpoint")

    cluster.run_command("resume", replay_id, "--steps", 60)
    copy_id = submit_job(cluster, small_dataset, "--resume-from", tmp_path / "export", "--steps", 60)

    for job_id in (replay_id, copy_id):
        assert cluster.finish_job(job_id, tmp_path / job_id).read_digest() == original.read_digest()
    # After its record, the job accepts another worker count.
    cluster.run_command("resume", replay_id, "--steps", 65, "--workers", 4)
    cluster.run_command("wait", replay_id)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the two estimates of the ROC AUC may agree")
def test_replay_keeps_the_scheduled_evaluation_of_a_last_step(shared_cluster, tmp_path):
    cluster, dataset = shared_cluster, prepare_graph(make_community_graph(class_count=2), tmp_path)
    job = EndlessJob(cluster, dataset, 2, "--hidden", 8, "--learning-rate", 1e-5, "--evaluation-interval", 1)
    job.advance_steps(20)
    saved_step = len(job.stop_and_export(tmp_path / "cancelled").read_history())
    cluster.run_command("resume", job.job_id, "--steps", saved_step)
    original = cluster.finish_job(job.job_id, tmp_path / "original")

    replay = cluster.finish_job(submit_job(cluster, dataset, "--replay", original.path), tmp_path / "replay")

    key = "validation_roc_auc"
    assert replay.read_history()[-1][key] == original.read_history()[-1][key]


def test_replay_of_an_unfinished_whitened_job_has_its_last_model(shared_cluster, small_dataset, tmp_path):
    flags = ("--optimizer", "whitened", "--early-stopping-evaluations", 100_000, "--hidden", 8)
    job = EndlessJob(shared_cluster, small_dataset, 2, *flags)
    job.advance_steps(200)
    shared_cluster.run_command("cancel", job.job_id)
    original = shared_cluster.export_job(job.job_id, tmp_path / "original")

    replay = train_graph(small_dataset, tmp_path / "replay", 2, "--replay", original.path)

    assert replay.read_summary()["exported_model"] == "final"
    assert replay.read_digest() == original.read_digest()


def test_replay_of_an_unfinished_job_below_its_target_is_resumed(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    job = EndlessJob(cluster, small_dataset, 2, "--hidden", 8, "--learning-rate", 1e-9, "--target-metric", 1)
    job.advance_steps(20)
    original = job.stop_and_export(tmp_path / "original")
    job.job_id = submit_job(cluster, small_dataset, "--replay", original.path)
    cluster.run_command("wait", job.job_id)
    status = cluster.run_command("status", job.job_id).stdout

    cluster.run_command("resume", job.job_id)

    job.advance_steps(20)
    cluster.run_command("cancel", job.job_id, "--no-save")
    assert "the end of a replay" in status


def test_best_model_is_replayed_only_with_the_evaluations_that_selected_it(small_dataset, tmp_path):
    flags = (*MODEL, "--optimizer", "whitened", "--evaluation-interval", 50, "--rebalance", "off")
    flags += ("--learning-rate", 0.002)
    first_run = train_graph(small_dataset, tmp_path / "first", 2, *flags, "--steps", 50)
    # A target that is near at step 50 adds evaluations before step 100.
    target = first_run.read_summary()["validation_accuracy"] + 0.002
    stopped = train_graph(
        small_dataset, tmp_path / "stopped", 2, *flags, "--target-metric", target, "--checkpoint"
    )
    assert stopped.read_summary()["steps"] % 50 != 0
    replay = train_graph(small_dataset, tmp_path / "replay", 2, "--replay", stopped.path)
    assert replay.read_digest() == stopped.read_digest()
    assert stopped.read_summary()["digest_comparable"]

    continued = train_graph(
        small_dataset, tmp_path / "continued", 2, "--resume-from", stopped.path, "--target-metric", 0
    )

    replay_flags = ("--replay", continued.path, "--output", tmp_path / "refused")
    assert "target_metric" in run_halograph("train", small_dataset, *replay_flags, exit_status=1).stderr
    assert not continued.read_summary()["digest_comparable"]


def test_a_replay_follows_a_job_past_its_later_stopping_rule(jobs):
    first = jobs.run_job("--steps", 150)
    original = jobs.run_job("--resume-from", first.path, "--steps", 300, "--early-stopping-evaluations", 1)

    replay = jobs.run_job("--replay", original.path)

    assert replay.read_digest() == original.read_digest()
    assert not replay.read_summary()["digest_comparable"]


def test_checkpoint_of_a_replay_below_its_target_is_extended(shared_cluster, small_dataset, tmp_path):
    flags = (*MODEL, "--steps", 999_999, "--learning-rate", 1e-9, "--target-metric", 1)
    job_id = shared_cluster.submit_job(small_dataset, 2, *flags)
    wait_until(lambda: shared_cluster.get_progress(job_id)["saved_step"], "a saved step")
    shared_cluster.run_command("cancel", job_id)
    original = shared_cluster.export_job(job_id, tmp_path / "original")
    job_id = submit_job(shared_cluster, small_dataset, "--replay", original.path)
    replay = shared_cluster.finish_job(job_id, tmp_path / "replay", "--checkpoint")
    assert not replay.read_summary()["digest_comparable"], "a job with these settings would train on"
    step_count = replay.read_summary()["config"]["steps"] + 1

    job_id = submit_job(shared_cluster, small_dataset, "--resume-from", replay.path, "--steps", step_count)

    shared_cluster.run_command("cancel", job_id, "--no-save")


def test_job_with_an_empty_partition_is_replayed(tmp_path):
    graph = make_community_graph(node_count=3000)
    nodes = np.arange(3000)
    destinations = ((nodes + 1) % 3000, (nodes - 1) % 3000, np.zeros_like(nodes))
    graph.edge_index = np.stack([np.tile(nodes, 3), np.concatenate(destinations)])
    dataset = prepare_graph(graph, tmp_path)
    original = train_graph(dataset, tmp_path / "original", 16, *MODEL, "--steps", 5)
    assert len(set(original.read_history()[0]["partition_map"]["shard_partitions"])) < 16

    replay = train_graph(dataset, tmp_path / "replay", 16, "--replay", original.path)

    assert replay.read_digest() == original.read_digest()
