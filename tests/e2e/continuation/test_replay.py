"""Replays, and the staleness bound under a paused worker, with real processes."""

import json
import shutil

import pytest
from e2e_support import RunDirectory, make_community_graph, prepare_graph, run_halograph, train_graph

STALE_JOB = ("--hidden", 128, "--guard", "off", "--threads", 1, "--steps", 100_000)
STALENESS = 8


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return prepare_graph(make_community_graph(node_count=30_000), tmp_path_factory.mktemp("medium"))


def find_partition(progress, worker):
    return next((item for item in progress["partitions"] if item["worker"] == worker), {})


def test_replay_repeats_a_shrink_despite_a_crash(start_cluster, dataset, tmp_path):
    cluster = start_cluster(machines=4)
    job_id = cluster.submit_job(dataset, 4, *STALE_JOB, "--checkpoint-interval", 20)
    cluster.wait_for_saved_step(job_id)
    cluster.run_command("drain", "machine-3")
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["workers"] < 4)
    cluster.wait_for_saved_step(job_id, progress["step"] + 60)
    cluster.run_command("cancel", job_id)
    cluster.run_command("drain", "machine-3", "--undo")
    original = cluster.export_job(job_id, tmp_path / "original", "--checkpoint")
    summary = original.read_summary()
    assert not summary["digest_comparable"]

    replay_id = cluster.run_command("submit", dataset, "--replay", original.path).stdout.strip()
    cluster.wait_for_saved_step(replay_id)
    cluster.kill_process("worker-2")
    cluster.restart_process("worker-2")
    replay = cluster.finish_job(replay_id, tmp_path / "replay")
    assert replay.read_digest() == original.read_digest()
    expected = [record.get("partition_map") for record in original.read_history()]
    assert sum(map(bool, expected)) >= 2
    assert [record.get("partition_map") for record in replay.read_history()] == expected


def test_paused_worker_stops_the_job_within_the_bound_and_is_named(start_cluster, dataset):
    cluster = start_cluster("--failure-timeout", 3, machines=4)
    job_id = cluster.submit_job(dataset, 4, *STALE_JOB, "--rebalance", "off", "--trace-rows")
    cluster.wait_for_progress(job_id, lambda progress: progress["step"] > 2 * STALENESS)
    cluster.pause_process("worker-1")
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "stalled")
    assert "worker-1" in progress["reason"]
    paused_partition = find_partition(progress, "worker-1")["partition"]
    events = [
        json.loads(line)
        for path in cluster.directory.glob(f"**/{job_id}/trace.*.jsonl")
        for line in path.read_text().split("\n")[:-1]
    ]
    cluster.resume_process("worker-1")
    last_sent_version = max(
        event["version"]
        for event in events
        if event["event"] == "send" and event["partition"] == paused_partition
    )
    assert max(event["step"] for event in events if event["event"] == "use") <= last_sent_version + STALENESS


def test_train_replays_a_default_job_and_refuses_an_incomplete_record(small_dataset, tmp_path):
    original = train_graph(small_dataset, tmp_path / "original", 16, "--steps", 60, "--synchronous-steps", 8)
    run_halograph("train", small_dataset, "--replay", original.path, "--output", tmp_path / "replay")
    assert RunDirectory(tmp_path / "replay").read_digest() == original.read_digest()

    def get_replay_error(directory, *flags):
        result = run_halograph(
            "train",
            small_dataset,
            "--replay",
            directory,
            "--output",
            tmp_path / "refused",
            *flags,
            exit_status=None,
        )
        assert result.returncode != 0
        return result.stderr

    assert "at step 1, expected" in get_replay_error(original.path, "--seed", 5)
    assert "the replayed job had 16" in get_replay_error(original.path, "--workers", 4)
    history_path = shutil.copytree(original.path, tmp_path / "recent") / "history.jsonl"
    history_path.write_text("".join(history_path.read_text().splitlines(keepends=True)[10:]))
    assert "--recent-history" in get_replay_error(history_path.parent)
    first_record = original.read_history()[0] | {"participation": [{"partition": 0, "passes": []}]}
    history_path.write_text(json.dumps(first_record))
    assert "record of a quorum" in get_replay_error(history_path.parent)
