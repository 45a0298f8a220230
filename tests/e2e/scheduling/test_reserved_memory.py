"""A worker's peak memory against what admission reserves for it."""

import json
import os

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph, wait_until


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


def test_job_submitted_before_a_worker_joins_reserves_for_its_threads(start_cluster, small_dataset, tmp_path):
    cores = sorted(os.sched_getaffinity(0))
    cluster = start_cluster(machines=3)
    (worker,) = cluster.get_process_names("worker", "machine-2")
    cluster.kill_process(worker)
    wait_until(lambda: cluster.send_request("DELETE", "/v1/machines/machine-2").status == 200, "the removal")
    job_id = cluster.submit_job(small_dataset, 3, "--steps", 1)
    cluster.restart_process(worker, preexec_fn=lambda: os.sched_setaffinity(0, cores[:2]))

    automatic = cluster.finish_job(job_id, tmp_path / "automatic").read_summary()
    thread_count = automatic["config"]["threads"]
    if thread_count == 1:
        pytest.skip("the host has only one core for each worker")
    job_id = cluster.submit_job(small_dataset, 3, "--steps", 1, "--threads", thread_count)
    explicit = cluster.finish_job(job_id, tmp_path / "explicit").read_summary()

    assert automatic["estimated_worker_memory_bytes"] == explicit["estimated_worker_memory_bytes"]


def test_int16_job_with_a_high_cut_stays_within_its_reservation(tmp_path):
    node_count, generator = 100_000, np.random.default_rng(0)
    arrays = {
        "edge_index": generator.integers(0, node_count, (2, 3 * node_count)),
        "features": generator.standard_normal((node_count, 16)),
        "labels": generator.integers(0, 6, node_count),
    }
    flags = ("--workers", 3, "--threads", 1, "--undirected", "--hidden", 128, "--precision", "int16")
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


@pytest.mark.parametrize(
    "flags", ["--model transformer --heads 4 --threads 2", "--model gcn --pre-norm --layers 6 --threads 1"]
)
def test_program_with_a_high_cut_stays_within_its_reservation(tmp_path, flags):
    node_count, generator = 30_000, np.random.default_rng(0)
    arrays = {
        "edge_index": generator.integers(0, node_count, (2, 4 * node_count)),
        "edge_features": generator.standard_normal((4 * node_count, 24), np.float32),
        "features": generator.standard_normal((node_count, 200), np.float32),
        "labels": generator.integers(0, 6, node_count),
    }
    flags += " --workers 2 --dropout 0.1 --guard off --steps 5 --checkpoint-interval 2"

    assert_within_reservation(tmp_path, arrays, *flags.split())


@pytest.mark.parametrize("exchange", ["corrected", "background"])
def test_job_stays_within_its_reservation_when_stale_rows_begin(exchange, tmp_path):
    generator, nodes = np.random.default_rng(0), np.arange(60_000)
    arrays = {
        "edge_index": np.stack([np.roll(nodes, 1), nodes]),
        "features": generator.standard_normal((len(nodes), 16), np.float32),
        "labels": generator.integers(0, 172, len(nodes)),
        "train_mask": nodes % 5 > 0,
        "valid_mask": nodes % 5 == 0,
    }
    flags = ("--workers", 2, "--threads", 1, "--hidden", 256, "--synchronous-steps", 8, "--steps", 12)

    assert_within_reservation(tmp_path, arrays, *flags, "--exchange", exchange)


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


def make_random_arrays(labels, degree, feature_count, max_edge_distance, training_share):
    node_count, generator = len(labels), np.random.default_rng(0)
    sources = generator.integers(0, node_count, degree * node_count)
    destinations = (sources + generator.integers(1, max_edge_distance, len(sources))) % node_count
    is_training = generator.random(node_count) < training_share
    return {
        "edge_index": np.stack([sources, destinations]),
        "features": generator.standard_normal((node_count, feature_count), np.float32),
        "labels": labels,
        "train_mask": is_training,
        "valid_mask": ~is_training,
    }


@pytest.mark.parametrize("linear_head", ["auto", "on"])
def test_job_with_a_head_and_without_steps_stays_within_its_reservation(tmp_path, linear_head):
    arrays = make_random_arrays(np.linspace(0, 1, 100_000), 8, 16, 100_000, training_share=0.05)
    flags = ("--workers", 2, "--threads", 1, "--hidden", 256, "--layers", 2, "--steps", 0, "--model", "gcn")

    assert_within_reservation(tmp_path, arrays, *flags, "--linear-head", linear_head)


def test_plan_includes_the_default_head(tmp_path):
    np.savez(
        tmp_path / "graph.npz", **make_random_arrays(np.linspace(0, 1, 1000), 4, 8, 60, training_share=0.6)
    )
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    plan = ("plan", tmp_path / "dataset", "--workers", 2, "--model", "gcn", "--skip-timing", "--json")

    automatic, explicit = (
        json.loads(run_halograph(*plan, "--linear-head", value).stdout) for value in ("auto", "on")
    )

    assert automatic["partitions"] == explicit["partitions"]


@pytest.mark.parametrize(
    ("labels", "graph_shape", "flags"),
    [
        (np.arange(30_000) % 200, (2, 8, 30_000, 0.05), "--hidden 128 --layers 4 --dropout 0.2"),
        (
            np.arange(160_000).reshape(-1, 2) % 3 > 0,
            (8, 300, 50, 0.9),
            "--hidden 256 --layers 2 --embeddings",
        ),
    ],
    ids=["many_classes", "embeddings"],
)
def test_int16_job_stays_within_its_reservation(tmp_path, labels, graph_shape, flags):
    job = ("--workers", 2, "--threads", 1, "--precision", "int16", "--steps", 4, "--synchronous-steps", 0)
    job += ("--checkpoint-interval", 2)

    assert_within_reservation(tmp_path, make_random_arrays(labels, *graph_shape), *job, *flags.split())


def test_int16_job_with_wide_features_and_many_threads_stays_within_its_reservation(tmp_path):
    generator = np.random.default_rng(0)
    arrays = {
        "edge_index": generator.integers(0, 500, (2, 2000)),
        "features": generator.standard_normal((500, 4096), np.float32),
        "labels": generator.integers(0, 4, 500),
    }
    flags = ("--workers", 2, "--threads", 64, "--hidden", 128, "--precision", "int16", "--guard", "off")

    assert_within_reservation(tmp_path, arrays, *flags, "--steps", 12, "--synchronous-steps", 0)


def test_job_with_more_features_than_nodes_stays_within_its_reservation(tmp_path):
    arrays = make_random_arrays(np.arange(600) % 4, 4, 32_768, 3, training_share=0.5)

    assert_within_reservation(tmp_path, arrays, "--workers", 2, "--threads", 1, "--hidden", 2, "--steps", 2)


def test_job_with_many_cut_edges_stays_within_its_reservation(tmp_path):
    arrays = make_random_arrays(np.arange(30_000) % 4, 300, 16, 30_000, training_share=0.01)

    assert_within_reservation(tmp_path, arrays, "--workers", 4, "--threads", 1, "--hidden", 16, "--steps", 2)


def test_plan_and_reservation_hold_when_one_partition_has_the_training_nodes(tmp_path):
    nodes = np.arange(100_000)
    arrays = make_random_arrays(nodes % 4, 4, 16, 50, training_share=0)
    arrays |= {"train_mask": nodes < 25_000, "valid_mask": nodes >= 25_000}
    np.savez(tmp_path / "graph.npz", **arrays)
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    job = (
        tmp_path / "dataset",
        "--workers",
        6,
        "--threads",
        1,
        "--model",
        "gin",
        "--layer-norm",
        "--layers",
        2,
    )
    job += ("--hidden", 128, "--exchange", "background", "--synchronous-steps", 8, "--steps", 10)

    plan = json.loads(run_halograph("plan", *job, "--loopback", "--skip-timing", "--json").stdout)
    run_halograph("train", *job, "--output", tmp_path / "run")

    summary = RunDirectory(tmp_path / "run").read_summary()
    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]
    assert plan["memory_bytes"] == pytest.approx(summary["peak_worker_memory_bytes"], rel=0.15)
    assert plan["reserved_memory_bytes"] == pytest.approx(summary["estimated_worker_memory_bytes"], rel=0.02)


def test_job_after_larger_jobs_stays_within_its_reservation(start_cluster, tmp_path):
    np.savez(
        tmp_path / "graph.npz", **make_random_arrays(np.arange(60_000) % 4, 4, 8, 60, training_share=0.6)
    )
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    cluster = start_cluster(machines=2)
    flags = ("--threads", 1, "--steps", 3, "--synchronous-steps", 0, "--embeddings")

    for hidden_width in [256] * 8 + [16]:
        job_id = cluster.submit_job(tmp_path / "dataset", 2, *flags, "--hidden", hidden_width)
        cluster.run_command("wait", job_id)
        summary = cluster.export_job(job_id, tmp_path / "run", "--overwrite").read_summary()

    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]


@pytest.mark.parametrize("model_flags", ["--residual --layer-norm", "--model gatv2"])
def test_recomputation_saves_memory_as_planned_and_changes_no_weight(tmp_path, model_flags):
    np.savez(
        tmp_path / "graph.npz", **make_random_arrays(np.arange(40_000) % 4, 2, 16, 500, training_share=0.5)
    )
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    flags = f"--workers 2 --threads 1 --layers 16 --steps 2 --staleness 0 {model_flags}".split()
    summaries = {}

    for value in ("auto", "on"):
        job = (tmp_path / "dataset", *flags, "--recompute-activations", value)
        plan = json.loads(run_halograph("plan", *job, "--loopback", "--skip-timing", "--json").stdout)
        run_halograph("train", *job, "--output", tmp_path / value)
        summary = summaries[value] = RunDirectory(tmp_path / value).read_summary()
        assert summary["recomputes_activations"] == (value == "on")
        assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]
        assert plan["memory_bytes"] == pytest.approx(summary["peak_worker_memory_bytes"], rel=0.15)

    assert summaries["on"]["weights_digest"] == summaries["auto"]["weights_digest"]
    assert summaries["on"]["peak_worker_memory_bytes"] <= 0.6 * summaries["auto"]["peak_worker_memory_bytes"]


def test_job_with_more_weights_than_activations_stays_within_its_reservation(tmp_path):
    arrays = make_random_arrays(np.arange(600) % 4, 4, 16, 3, training_share=0.5)
    flags = "--workers 2 --threads 1 --layers 8 --hidden 512 --staleness 0 --steps 2"

    assert_within_reservation(tmp_path, arrays, *flags.split())


def test_synchronous_job_with_a_high_cut_needs_no_more_memory_than_in_0_3_0(tmp_path):
    # Three runs of this job with that release peaked at 349 to 362 MiB.
    released_peak_bytes = 362 << 20
    node_count, generator = 50_000, np.random.default_rng(0)
    np.savez(
        tmp_path / "graph.npz",
        edge_index=generator.integers(0, node_count, (2, 10 * node_count)),
        features=generator.standard_normal((node_count, 512), np.float32),
        labels=generator.integers(0, 6, node_count),
    )
    run = train_graph(tmp_path / "graph.npz", tmp_path / "run", 2, "--steps", 3)

    assert run.read_summary()["peak_worker_memory_bytes"] <= 1.02 * released_peak_bytes
