"""Blocks move while a job trains, which starts no generation and changes no bit."""

import re

import halograph
import numpy as np
import pytest
from e2e_support import EndlessJob, make_community_graph, prepare_graph, run_halograph
from e2e_support.series import make_sensor_graph

BLOCK_COUNT = 12
BLOCK_FLAGS = ["--blocks", BLOCK_COUNT, "--hidden", 8, "--dropout", 0.2]
FORECAST_FLAGS = ["--window", 4, "--horizon", 3, "--batch-size", 2, "--evaluation-windows", 2]


@pytest.fixture
def start_moving_cluster(start_cluster, monkeypatch):
    """Its jobs move their blocks at random, unless they have --rebalance off."""
    monkeypatch.setenv("HALOGRAPH_RANDOM_MOVE_SEED", "61")
    return lambda machines: start_cluster("--failure-timeout", 3, machines=machines, coordinators=1)


def export_batch_normalization(graph, path):
    torch = pytest.importorskip("torch")
    geometric = pytest.importorskip("torch_geometric")
    data = geometric.data.Data(
        x=torch.as_tensor(graph.features),
        edge_index=torch.as_tensor(graph.edge_index),
        y=torch.as_tensor(graph.labels),
    )
    torch.manual_seed(0)
    class_count = int(graph.labels.max()) + 1
    module = geometric.nn.GraphSAGE(data.num_features, 8, 3, class_count, dropout=0.2, norm="batch_norm")
    return halograph.export_model(module, data, path)


@pytest.fixture(params=["exact", "corrected", "captured", "links", "forecast", "batches"])
def dataset_and_flags(request, small_graph, small_dataset, tmp_path):
    if request.param == "captured":
        model = export_batch_normalization(small_graph, tmp_path / "model")
        return small_dataset, ["--blocks", BLOCK_COUNT, "--model", model, "--exchange", "corrected"]
    if request.param == "links":
        links = tmp_path / "links"
        run_halograph(
            "prepare", small_dataset.parent / "input", "--task", "link-prediction", "--output", links
        )
        return links, [*BLOCK_FLAGS, "--exchange", "corrected"]
    if request.param == "forecast":
        dataset = make_sensor_graph(node_count=400, sensor_count=200).prepare_dataset(tmp_path)
        return dataset, [*BLOCK_FLAGS, *FORECAST_FLAGS, "--exchange", "corrected"]
    if request.param == "batches":
        return small_dataset, [*BLOCK_FLAGS, "--batch-size", 40]
    exchange_flags = ["--staleness", 0] if request.param == "exact" else ["--exchange", "corrected"]
    return small_dataset, [*BLOCK_FLAGS, *exchange_flags]


def wait_for_further_moves(job):
    count = job.wait_for_fields(state="running")["moved_block_count"]
    return job.cluster.wait_for_progress(
        job.job_id, lambda progress: progress["moved_block_count"] >= count + BLOCK_COUNT
    )


def test_moves_and_faults_change_no_bit(start_moving_cluster, dataset_and_flags, tmp_path):
    cluster = start_moving_cluster(4)
    dataset, flags = dataset_and_flags
    job = EndlessJob(cluster, dataset, 3, *flags, "--checkpoint-interval", 21)
    assert wait_for_further_moves(job)["generation"] == 1

    # A spare takes the first one's blocks, and the survivors those of the second.
    for recovery_count, worker_count in [(1, 3), (2, 2)]:
        job.save_checkpoint()
        lost_worker = job.get_workers()[0]
        cluster.kill_process(lost_worker)
        job.wait_for_fields(state="running", recovery_count=recovery_count, workers=worker_count)
        wait_for_further_moves(job)
    cluster.restart_process(lost_worker)

    assert job.assert_matches_undisturbed_run(tmp_path).read_summary()["cache_rebuild_count"] == 0


def test_results_and_archives_follow_the_blocks(start_moving_cluster, small_dataset, tmp_path):
    cluster = start_moving_cluster(3)
    flags = [*BLOCK_FLAGS, "--exchange", "corrected", "--scores", "--threads", 1, "--steps", 1000]
    archive_flags = ["--archive-directory", tmp_path / "archive", "--keep-checkpoints", 9]

    def train_job(name, worker_count, *further_flags):
        job_id = cluster.submit_job(small_dataset, worker_count, *flags, *further_flags)
        return cluster.finish_job(job_id, tmp_path / name)

    expected = train_job("fixed", 3, "--rebalance", "off")
    moved = train_job("moved", 3, "--checkpoint-interval", 499, *archive_flags)
    checkpoint = min((tmp_path / "archive").glob("*/step-*"))
    resumed = train_job("resumed", 2, "--resume-from", checkpoint, "--archive-directory", "")

    assert expected.read_summary()["moved_block_count"] == 0 < moved.read_summary()["moved_block_count"]
    for run in (moved, resumed):
        assert run.read_digest() == expected.read_digest()
        np.testing.assert_array_equal(run.read_array("scores"), expected.read_array("scores"))


def test_progress_shows_the_share_of_each_partition(start_moving_cluster, small_dataset):
    cluster = start_moving_cluster(3)
    job = EndlessJob(cluster, small_dataset, 3, *BLOCK_FLAGS, "--staleness", 0)

    def has_uneven_partition(progress):
        return any(
            partition["block_count"] <= 2 and 0 < partition["work_share"] < 0.75
            for partition in progress["partitions"]
        )

    cluster.wait_for_progress(job.job_id, has_uneven_partition)


def test_background_exchange_moves_no_block_within_a_generation(
    start_moving_cluster, small_dataset, tmp_path
):
    job = EndlessJob(start_moving_cluster(3), small_dataset, 3, *BLOCK_FLAGS, "--exchange", "background")
    progress = job.advance_steps(200)

    assert progress["moved_block_count"] == 0
    assert sum(partition["block_count"] for partition in progress["partitions"]) == BLOCK_COUNT


def test_blocks_with_wide_features_are_rebuilt_after_a_fault(start_moving_cluster, tmp_path):
    # Each block sends over 4 MiB of features, so it keeps no set-up log.
    graph = make_community_graph(node_count=2000, feature_count=1500)
    graph.edge_index = np.random.default_rng(0).integers(2000, size=graph.edge_index.shape)
    dataset = prepare_graph(graph, tmp_path)
    flags = ["--blocks", 4, "--hidden", 8, "--layers", 2, "--staleness", 0]
    cluster = start_moving_cluster(3)
    job = EndlessJob(cluster, dataset, 2, *flags)
    job.advance_steps(10)

    cluster.kill_process(job.get_workers()[1])
    job.wait_for_fields(state="running", recovery_count=1)
    job.advance_steps(5)

    summary = job.assert_matches_undisturbed_run(tmp_path).read_summary()
    assert (summary["moved_block_count"], summary["loaded_block_count"]) == (0, 2 * 4)


def test_survivors_keep_their_blocks_and_their_last_keyframe(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--failure-timeout", 3, machines=4, coordinators=1)
    flags = [
        *BLOCK_FLAGS,
        "--exchange",
        "corrected",
        "--checkpoint-interval",
        1_000_000,
        "--rebalance",
        "off",
    ]
    job = EndlessJob(cluster, small_dataset, 3, *flags)
    progress = job.advance_steps(50)
    lost_partition = progress["partitions"][1]

    cluster.kill_process(lost_partition["worker"])
    job.wait_for_fields(state="running", recovery_count=1)

    (step,) = re.findall(r"continuing from the survivors' step (\d+)", "\n".join(job.get_events()))
    assert int(step) % 8 == 0 and int(step) > progress["step"] - 8
    summary = job.assert_matches_undisturbed_run(tmp_path).read_summary()
    assert summary["loaded_block_count"] == BLOCK_COUNT + lost_partition["block_count"]
