"""With equal --blocks, a job has one digest on any workers, and keeps it when they change."""

import json

import halograph
import numpy as np
import pytest
from e2e_support import (
    EndlessJob,
    RunDirectory,
    make_community_graph,
    prepare_graph,
    run_halograph,
    train_graph,
)

BLOCK_FLAGS = ["--blocks", 16, "--threads", 1]
JOB_FLAGS = {
    "exact": ["--hidden", 16, "--dropout", 0.2, "--staleness", 0],
    "stale": ["--hidden", 16, "--guard", "off"],
    "corrected": ["--hidden", 16, "--dropout", 0.2, "--exchange", "corrected"],
    "whitened": ["--hidden", 16, "--optimizer", "whitened"],
}


def expect_equal_runs(start_cluster, directory, dataset, *flags):
    cluster = start_cluster(machines=2, workers_per_machine=8, coordinators=1)
    runs = []
    for worker_count in (1, 3, 8, 16):
        job_id = cluster.submit_job(dataset, worker_count, *BLOCK_FLAGS, "--steps", 30, "--scores", *flags)
        runs.append(cluster.finish_job(job_id, directory / f"run-{worker_count}"))
    for run in runs:
        summary = run.read_summary()
        assert summary["block_count"] == 16
        assert summary["digest_comparable"]
        assert run.read_digest() == runs[0].read_digest()
        assert run.read_losses() == runs[0].read_losses()
        np.testing.assert_array_equal(run.read_array("scores"), runs[0].read_array("scores"))
    assert [run.read_summary()["workers"] for run in runs] == [1, 3, 8, 16]


@pytest.mark.parametrize("name", JOB_FLAGS)
def test_worker_count_changes_no_bit(start_cluster, small_dataset, tmp_path, name):
    expect_equal_runs(start_cluster, tmp_path, small_dataset, *JOB_FLAGS[name])


def test_worker_count_changes_no_bit_of_link_prediction(start_cluster, small_dataset, tmp_path):
    graph_directory = small_dataset.parent / "input"
    run_halograph("prepare", graph_directory, "--task", "link-prediction", "--output", tmp_path / "links")
    expect_equal_runs(start_cluster, tmp_path, tmp_path / "links", "--hidden", 8)


def test_worker_count_changes_no_bit_of_batch_normalization(
    start_cluster, small_graph, small_dataset, tmp_path
):
    torch = pytest.importorskip("torch")
    geometric = pytest.importorskip("torch_geometric")
    data = geometric.data.Data(
        x=torch.as_tensor(small_graph.features),
        edge_index=torch.as_tensor(small_graph.edge_index),
        y=torch.as_tensor(small_graph.labels),
    )
    torch.manual_seed(0)
    class_count = int(small_graph.labels.max()) + 1
    module = geometric.nn.GraphSAGE(data.num_features, 16, 3, class_count, dropout=0.2, norm="batch_norm")
    expect_equal_runs(
        start_cluster,
        tmp_path,
        small_dataset,
        "--model",
        halograph.export_model(module, data, tmp_path / "model"),
    )


@pytest.mark.parametrize("model", ["gat", "gine"])
def test_thread_count_changes_no_bit(shared_cluster, tmp_path, model):
    # Each block has several chunks of rows.
    graph = make_community_graph(node_count=4000, degree=4)
    graph.edge_features = np.random.default_rng(0).normal(size=(graph.edge_index.shape[1], 3))
    dataset = prepare_graph(graph, tmp_path)
    flags = ["--model", model, "--hidden", 16, "--blocks", 2, "--steps", 5]
    digests = []
    for worker_count, thread_count in [(2, 1), (1, 2)]:
        job_id = shared_cluster.submit_job(dataset, worker_count, *flags, "--threads", thread_count)
        digests.append(shared_cluster.finish_job(job_id, tmp_path / job_id).read_digest())
    assert digests[0] == digests[1]


def test_refuses_fewer_blocks_than_workers(shared_cluster, small_dataset):
    result = shared_cluster.run_command("submit", small_dataset, "--workers", 3, "--blocks", 2, exit_status=1)
    assert "blocks is 2, expected auto or at least workers=3" in result.stderr


def test_checkpoint_continues_and_replays_on_other_workers(small_dataset, tmp_path):
    flags = [*BLOCK_FLAGS, *JOB_FLAGS["stale"], "--steps", 40, "--checkpoint-interval", 20]
    archive_flags = ["--archive-directory", tmp_path / "archive", "--keep-checkpoints", 5]
    expected = train_graph(small_dataset, tmp_path / "whole", 3, *flags, *archive_flags)
    (checkpoint,) = (tmp_path / "archive").glob("*/step-0000000020-*")
    cache_names = {path.name.split(".")[0] for path in checkpoint.glob("cache-*")}
    assert cache_names == {f"cache-{block}" for block in range(16)}

    resumed = train_graph(
        small_dataset, tmp_path / "resumed", 2, "--resume-from", checkpoint, "--archive-directory", ""
    )
    assert resumed.read_digest() == expected.read_digest()
    assert resumed.read_summary()["digest_comparable"]

    run_halograph("train", small_dataset, "--replay", resumed.path, "--output", tmp_path / "replay")
    assert RunDirectory(tmp_path / "replay").read_summary()["workers"] == 2
    assert RunDirectory(tmp_path / "replay").read_digest() == expected.read_digest()


def test_replay_accepts_any_worker_count_up_to_the_block_count(small_dataset, tmp_path):
    run = train_graph(
        small_dataset, tmp_path / "run", 2, "--blocks", 4, "--steps", 10, *JOB_FLAGS["corrected"]
    )
    for worker_count in (1, 3):
        replay = train_graph(small_dataset, tmp_path / str(worker_count), worker_count, "--replay", run.path)
        assert (replay.read_summary()["workers"], replay.read_digest()) == (worker_count, run.read_digest())
    flags = ["--replay", run.path, "--workers", 5, "--output", tmp_path / "refused"]
    assert "blocks=4" in run_halograph("train", small_dataset, *flags, exit_status=2).stderr


@pytest.mark.parametrize("name", ["exact", "stale", "corrected"])
def test_shrinking_and_resizing_keep_the_digest(start_cluster, small_dataset, tmp_path, name):
    cluster = start_cluster("--failure-timeout", 3, machines=4, coordinators=1)
    job = EndlessJob(cluster, small_dataset, 3, "--blocks", 7, "--checkpoint-interval", 50, *JOB_FLAGS[name])
    job.save_checkpoint()
    cluster.run_command("update", job.job_id, "--workers", 4)
    job.wait_for_fields(state="running", workers=4)
    job.advance_steps(10)
    cluster.kill_process(job.get_workers()[1])
    job.wait_for_fields(state="running", workers=3)
    job.advance_steps(10)

    summary = job.assert_matches_undisturbed_run(tmp_path).read_summary()
    assert (summary["block_count"], summary["cache_rebuild_count"]) == (7, 0)


def test_more_workers_than_blocks_get_a_new_block_map(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3, coordinators=1)
    job = EndlessJob(cluster, small_dataset, 1, "--blocks", 2, *JOB_FLAGS["stale"])
    job.advance_steps(10)
    cluster.run_command("update", job.job_id, "--workers", 3)
    job.wait_for_fields(state="running", workers=3)
    job.advance_steps(10)
    assert any("new block map of 3 blocks, which changes the digest" in event for event in job.get_events())
    summary = job.stop_and_export(tmp_path / "run").read_summary()
    assert (summary["block_count"], summary["digest_comparable"]) == (3, False)


def test_plan_counts_the_memory_of_the_blocks(run_job, small_dataset):
    flags = ["--threads", 1, "--hidden", 256, "--steps", 3]
    plan, block_plan = (
        json.loads(
            run_halograph(
                "plan", small_dataset, "--workers", 2, "--json", "--skip-timing", *flags, *blocks
            ).stdout
        )
        for blocks in ([], ["--blocks", 16])
    )
    assert (plan["block_count"], block_plan["block_count"]) == (2, 16)
    assert len(block_plan["partitions"]) == 2
    assert block_plan["reserved_memory_bytes"] > plan["reserved_memory_bytes"]
    summary = run_job(small_dataset, *flags, "--blocks", 16, worker_count=2).read_summary()
    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]
