"""Replays that are interrupted, or whose partition maps are unusual."""

import contextlib
import json
import shutil

import numpy as np
import pytest
from e2e_support import (
    EndlessJob,
    RunDirectory,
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


def test_resumed_replay_keeps_its_recorded_workers(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    original = run_with_worker_counts(cluster, small_dataset, tmp_path / "original", [(2, 40), (3, 60)])
    blocking_job = EndlessJob(cluster, small_dataset, 4)
    replay_id = submit_job(cluster, small_dataset, "--replay", original.path)
    for job_id in (replay_id, blocking_job.job_id):
        cluster.run_command("cancel", job_id, "--no-save")

    assert "is a replay" in cluster.run_command("resume", replay_id, "--workers", 4, exit_status=1).stderr
    cluster.run_command("resume", replay_id)

    assert cluster.finish_job(replay_id, tmp_path / "replay").read_digest() == original.read_digest()


@pytest.mark.parametrize("source", ["export", "archive", "replicas"])
def test_checkpoint_of_a_replay_continues_through_later_maps(start_cluster, small_dataset, tmp_path, source):
    cluster = start_cluster(machines=3)
    segments = [(2, 40), (3, 60), (2, 80)]
    original = run_with_worker_counts(cluster, small_dataset, tmp_path / "original", segments)
    cluster.run_command("drain", "machine-2")
    replay_id = submit_job(
        cluster, small_dataset, "--replay", original.path, "--archive-directory", tmp_path / "archive"
    )
    cluster.wait_for_saved_step(replay_id, 40)
    cluster.run_command("cancel", replay_id)
    cluster.export_job(replay_id, tmp_path / "export", "--checkpoint")
    (tmp_path / "replicas").mkdir()
    for path in cluster.directory.glob(f"**/jobs/{replay_id}/*.piece"):
        # The workers may still be deleting earlier checkpoints.
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(path, tmp_path / "replicas")
    cluster.run_command("drain", "machine-2", "--undo")

    job_id = submit_job(cluster, small_dataset, "--resume-from", tmp_path / source)

    assert cluster.finish_job(job_id, tmp_path / "replay").read_digest() == original.read_digest()


@pytest.mark.parametrize("step_count", [20, 40, 50])
def test_shortened_replay_is_extended_along_its_record(shared_cluster, small_dataset, tmp_path, step_count):
    cluster = shared_cluster
    original = run_with_worker_counts(cluster, small_dataset, tmp_path / "original", [(3, 40), (2, 60)])
    replay_id = submit_job(cluster, small_dataset, "--replay", original.path, "--steps", step_count)
    cluster.run_command("wait", replay_id)
    cluster.export_job(replay_id, tmp_path / "export", "--checkpoint")

    cluster.run_command("resume", replay_id, "--steps", 60)
    copy_id = submit_job(cluster, small_dataset, "--resume-from", tmp_path / "export", "--steps", 60)

    for job_id in (replay_id, copy_id):
        assert cluster.finish_job(job_id, tmp_path / job_id).read_digest() == original.read_digest()
    # After its record, the job accepts another worker count.
    cluster.run_command("resume", replay_id, "--steps", 65, "--workers", 4)
    cluster.run_command("wait", replay_id)


def finish_on_two_workers(cluster, dataset, directory, evaluation_interval):
    """All steps run on three workers."""
    flags = ("--hidden", 8, "--rebalance", "off", "--evaluation-interval", evaluation_interval)
    job = EndlessJob(cluster, dataset, 3, *flags)
    job.advance_steps(20)
    saved_step = len(job.stop_and_export(directory / "cancelled").read_history())
    cluster.run_command("resume", job.job_id, "--workers", 2, "--steps", saved_step)
    return cluster.finish_job(job.job_id, directory / "original")


@pytest.mark.parametrize("evaluation_interval", [1, 100_000])
def test_replay_repeats_a_new_map_at_the_last_step(
    evaluation_interval, shared_cluster, small_dataset, tmp_path
):
    cluster = shared_cluster
    original = finish_on_two_workers(cluster, small_dataset, tmp_path, evaluation_interval)
    saved_step = len(original.read_history())
    assert original.read_summary()["workers"] == 2

    replay_id = submit_job(cluster, small_dataset, "--replay", original.path)

    replay = cluster.finish_job(replay_id, tmp_path / "replay")
    assert replay.read_digest() == original.read_digest()
    for key in ("workers", "train_loss", "validation_loss", "test_loss"):
        assert replay.read_summary()[key] == original.read_summary()[key], key
    assert (
        replay.read_history()[-1]["result_partition_map"]
        == original.read_history()[-1]["result_partition_map"]
    )
    longer_id = submit_job(cluster, small_dataset, "--replay", original.path, "--steps", saved_step + 5)
    assert cluster.finish_job(longer_id, tmp_path / "longer").read_summary()["steps"] == saved_step


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the two maps' rounding may cancel out")
def test_replay_keeps_the_scheduled_evaluation_before_a_last_map(shared_cluster, tmp_path):
    cluster, dataset = shared_cluster, tmp_path / "dataset"
    run_halograph("generate", "road-sensor", "--nodes", 2000, "--features", 8, "--output", tmp_path / "input")
    run_halograph("prepare", tmp_path / "input", "--output", dataset)
    original = finish_on_two_workers(cluster, dataset, tmp_path, evaluation_interval=1)

    replay = cluster.finish_job(submit_job(cluster, dataset, "--replay", original.path), tmp_path / "replay")

    for key in ("train_loss", "validation_loss"):
        assert replay.read_history()[-1][key] == original.read_history()[-1][key], key


def test_replay_reads_a_last_map_that_its_submission_omits(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    segments = [(2 + index % 2, 2 * index) for index in range(1, 9)]
    job_id = run_with_worker_counts(cluster, small_dataset, tmp_path / "first", segments).read_summary()[
        "job_id"
    ]
    cluster.run_command("resume", job_id, "--steps", 1_000_000)
    cluster.wait_for_progress(job_id, lambda progress: progress["step"] > 16)
    cluster.run_command("cancel", job_id)
    cluster.run_command(
        "resume", job_id, "--workers", 4, "--steps", cluster.get_progress(job_id)["saved_step"]
    )
    original = cluster.finish_job(job_id, tmp_path / "original")

    replay = cluster.finish_job(
        submit_job(cluster, small_dataset, "--replay", original.path), tmp_path / "replay"
    )

    assert (replay.read_digest(), replay.read_summary()["workers"]) == (original.read_digest(), 4)


@pytest.mark.parametrize("is_extended", [False, True])
def test_replay_is_resumed_after_a_cancellation_at_its_last_step(
    is_extended, start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster(machines=3)
    job = EndlessJob(cluster, small_dataset, 2, "--hidden", 8, "--rebalance", "off")
    job.advance_steps(20)
    last_step = len(job.stop_and_export(tmp_path / "cancelled").read_history())
    cluster.run_command("resume", job.job_id, "--workers", 3, "--steps", last_step)
    original = cluster.finish_job(job.job_id, tmp_path / "original")
    # The replay then waits at its last step for the third worker.
    cluster.run_command("drain", "machine-2")
    replay_id = submit_job(cluster, small_dataset, "--replay", original.path, "--steps", last_step + 5)
    cluster.wait_for_saved_step(replay_id, last_step)
    cluster.run_command("cancel", replay_id)
    cluster.run_command("drain", "machine-2", "--undo")

    cluster.run_command("resume", replay_id, *(["--steps", last_step + 10] if is_extended else []))

    replay = cluster.finish_job(replay_id, tmp_path / "replay", "--checkpoint")
    assert replay.read_summary()["steps"] == last_step + (10 if is_extended else 0)
    copy_id = submit_job(cluster, small_dataset, "--resume-from", replay.path, "--steps", last_step + 15)
    assert cluster.finish_job(copy_id, tmp_path / "copy").read_summary()["steps"] == last_step + 15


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


def test_replay_follows_more_maps_than_its_submission_holds(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    segments = [(2 + index % 2, 10 * index) for index in range(1, 11)] + [(4, 110)]
    original = run_with_worker_counts(cluster, small_dataset, tmp_path / "original", segments)
    # The first map that the submission omits starts at step 80.
    replay_id = submit_job(cluster, small_dataset, "--replay", original.path, "--steps", 80)
    cluster.finish_job(replay_id, tmp_path / "export", "--checkpoint")

    cluster.run_command("resume", replay_id, "--steps", 110)
    copy_id = submit_job(cluster, small_dataset, "--resume-from", tmp_path / "export", "--steps", 110)
    whole_id = submit_job(cluster, small_dataset, "--replay", original.path)

    for job_id in (replay_id, copy_id, whole_id):
        assert cluster.finish_job(job_id, tmp_path / job_id).read_digest() == original.read_digest()


def test_replay_with_many_moved_shards_is_accepted(shared_cluster, small_dataset, tmp_path):
    original = run_with_worker_counts(shared_cluster, small_dataset, tmp_path / "original", [(2, 600)])
    records = original.read_history()
    shard_count = len(records[0]["partition_map"]["shard_partitions"])
    random = np.random.default_rng(0)
    for record in records:
        partitions = random.integers(2, size=shard_count).tolist()
        record["partition_map"] = {"partition_count": 2, "shard_partitions": partitions}
    (original.path / "history.jsonl").write_text("\n".join(map(json.dumps, records)))

    replay_id = submit_job(shared_cluster, small_dataset, "--replay", original.path)

    shared_cluster.run_command("cancel", replay_id, "--no-save", exit_status=None)
    assert replay_id.startswith("job-")


def test_train_starts_the_workers_of_a_resumed_replays_deferred_map(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--hidden", 8, "--threads", 1, "--steps", 5)
    for index, worker_count in enumerate([1, 2] * 4 + [3]):
        shared_cluster.run_command("wait", job_id)
        shared_cluster.run_command("resume", job_id, "--workers", worker_count, "--steps", 10 + 5 * index)
    original = shared_cluster.finish_job(job_id, tmp_path / "original")
    partial, replay = tmp_path / "partial", tmp_path / "replay"
    train = ("train", small_dataset)
    run_halograph(*train, "--replay", original.path, "--steps", 7, "--checkpoint", "--output", partial)

    run_halograph(*train, "--resume-from", partial, "--steps", 50, "--output", replay, timeout=90)

    assert RunDirectory(replay).read_digest() == original.read_digest()
