"""A worker's peak memory against what admission reserves for it."""

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph


def assert_within_reservation(directory, arrays, *flags):
    np.savez(directory / "graph.npz", **arrays)
    run_halograph("train", directory / "graph.npz", "--output", directory / "run", *flags)
    summary = RunDirectory(directory / "run").read_summary()
    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]


def test_automatic_threads_reserve_as_much_as_explicit_ones(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=2)

    def run_job(*flags):
        job_id = cluster.submit_job(small_dataset, 1, "--steps", 1, *flags)
        return cluster.finish_job(job_id, tmp_path / job_id).read_summary()

    automatic = run_job()
    thread_count = automatic["config"]["threads"]
    if thread_count == 1:
        pytest.skip("the host has only one core for each worker")
    explicit = run_job("--threads", thread_count)

    assert automatic["estimated_worker_memory_bytes"] == explicit["estimated_worker_memory_bytes"]


def test_int8_job_with_a_high_cut_stays_within_its_reservation(tmp_path):
    node_count, generator = 100_000, np.random.default_rng(0)
    arrays = {
        "edge_index": generator.integers(0, node_count, (2, 3 * node_count)),
        "features": generator.standard_normal((node_count, 16)),
        "labels": generator.integers(0, 6, node_count),
    }
    flags = ("--workers", 3, "--threads", 1, "--undirected", "--hidden", 128, "--precision", "int8")
    flags += ("--steps", 20, "--synchronous-steps", 8, "--checkpoint-interval", 5)

    assert_within_reservation(tmp_path, arrays, *flags)


@pytest.mark.parametrize(
    ("node_count", "feature_count", "class_count", "flags"),
    [
        (4_000, 4096, 16, "--hidden 128 --threads 64"),
        (100_000, 16, 172, "--model gin --hidden 32 --threads 1 --linear-head off"),
        (60_000, 16, 349, "--model gin --hidden 32 --threads 1"),
        (60_000, 16, 349, "--model gat --hidden 16 --threads 1"),
    ],
)
def test_job_with_many_threads_or_classes_stays_within_its_reservation(
    tmp_path, node_count, feature_count, class_count, flags
):
    generator = np.random.default_rng(0)
    sources = generator.integers(0, node_count, 8 * node_count)
    arrays = {
        "edge_index": np.stack([sources, (sources + generator.integers(1, 50, len(sources))) % node_count]),
        "features": generator.standard_normal((node_count, feature_count), np.float32),
        "labels": generator.integers(0, class_count, node_count),
    }

    assert_within_reservation(tmp_path, arrays, "--workers", 2, "--steps", 3, *flags.split())


def test_job_stays_within_its_reservation_when_stale_rows_begin(tmp_path):
    generator, nodes = np.random.default_rng(0), np.arange(60_000)
    arrays = {
        "edge_index": np.stack([np.roll(nodes, 1), nodes]),
        "features": generator.standard_normal((len(nodes), 16), np.float32),
        "labels": generator.integers(0, 172, len(nodes)),
        "train_mask": nodes % 5 > 0,
        "valid_mask": nodes % 5 == 0,
    }
    flags = ("--workers", 2, "--threads", 1, "--hidden", 256, "--synchronous-steps", 8, "--steps", 12)

    assert_within_reservation(tmp_path, arrays, *flags)


def test_job_with_wide_halo_features_stays_within_its_reservation(tmp_path):
    node_count, generator = 120_000, np.random.default_rng(0)
    arrays = {
        "edge_index": generator.integers(0, node_count, (2, 8 * node_count)),
        "features": generator.standard_normal((node_count, 256), np.float32),
        "labels": generator.integers(0, 6, node_count),
    }

    assert_within_reservation(tmp_path, arrays, "--workers", 2, "--threads", 1, "--layers", 1, "--steps", 3)


@pytest.mark.parametrize(
    ("degree", "flags"),
    [
        (2, "--hidden 256 --layers 2 --layer-norm --linear-head on --linear-residual"),
        (400, "--model gcn --hidden 16"),
    ],
)
def test_job_with_a_head_or_edge_weights_stays_within_its_reservation(tmp_path, degree, flags):
    generator, nodes = np.random.default_rng(0), np.arange(60_000)
    sources = np.repeat(nodes, degree).astype(np.int32)
    arrays = {
        "edge_index": np.stack(
            [sources, (sources + generator.integers(1, 50, len(sources), np.int32)) % len(nodes)]
        ),
        "features": generator.standard_normal((len(nodes), 16), np.float32),
        "labels": generator.integers(0, 4, len(nodes)),
        "train_mask": nodes % 10 > 0,
        "valid_mask": nodes % 10 == 0,
    }
    job = ("--workers", 2, "--threads", 1, "--synchronous-steps", 4, "--steps", 12)

    assert_within_reservation(tmp_path, arrays, *job, *flags.split())
