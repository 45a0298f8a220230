"""The generator, and the partitions that plan reports."""

import importlib
import json

import numpy as np
import pytest
from e2e_support import SHARED_DATA, prepare_graph, run_halograph


def run_plan(*arguments, is_timed=False):
    return json.loads(
        run_halograph("plan", *arguments, "--json", *[] if is_timed else ["--skip-timing"]).stdout
    )


def generate_graph(directory, node_count, *flags):
    run_halograph("generate", "road-sensor", "--nodes", node_count, "--output", directory, *flags)
    return {path.stem: np.load(path) for path in directory.glob("*.npy")}


@pytest.mark.parametrize("node_count", [1, 100, 6401])
def test_generated_graph_is_symmetric_dense_and_seeded(tmp_path, node_count):
    arrays = generate_graph(tmp_path / "graph", node_count, "--features", 5)
    sources, destinations = arrays["edge_index"].astype(np.int64)
    assert len(sources) >= 17.5 * node_count
    assert np.array_equal(np.unique(sources), np.arange(node_count))
    assert np.array_equal(np.sort(sources << 32 | destinations), np.sort(destinations << 32 | sources))
    assert arrays["features"].shape == (node_count, 5)

    repeated_arrays = generate_graph(tmp_path / "graph", node_count, "--features", 5)
    assert all(np.array_equal(arrays[name], repeated_arrays[name]) for name in arrays)
    other_arrays = generate_graph(tmp_path / "graph", node_count, "--features", 5, "--seed", 1)
    assert not np.array_equal(other_arrays["features"], arrays["features"])


def test_generated_graph_has_hubs_and_a_large_boundary(tmp_path):
    degrees = np.bincount(generate_graph(tmp_path / "graph", 1_000_000, "--features", 2)["edge_index"][1])
    assert degrees.max() > 100 * np.median(degrees)
    run_halograph("prepare", tmp_path / "graph", "--output", tmp_path / "dataset")
    plan = run_plan(tmp_path / "dataset", "--workers", 64)
    assert 0.3 <= plan["boundary_node_share"] <= 0.4
    assert plan["cut_edge_share"] >= 0.08
    assert plan["load_imbalance"] <= 1.02


def test_plan_reports_the_exact_boundary_of_its_assignment(small_graph, small_dataset, tmp_path):
    plan = run_plan(small_dataset, "--workers", 5, "--output-assignment", tmp_path)
    parts = np.load(tmp_path / "partition.npy")
    sources, destinations = small_graph.edge_index
    is_cut = parts[sources] != parts[destinations]
    halo_rows = np.unique(np.stack([sources, parts[destinations]])[:, is_cut], axis=1)

    assert plan["cut_edge_share"] == pytest.approx(is_cut.mean())
    assert plan["boundary_node_share"] == pytest.approx(len(set(sources[is_cut])) / len(parts))
    assert plan["halo_rows_per_node"] == pytest.approx(halo_rows.shape[1] / len(parts))
    assert [row["node_count"] for row in plan["partitions"]] == np.bincount(parts).tolist()
    assert [row["halo_row_count"] for row in plan["partitions"]] == np.bincount(halo_rows[1]).tolist()
    neighbor_counts = [
        len(
            set(parts[sources[is_cut & (parts[destinations] == part)]])
            | set(parts[destinations[is_cut & (parts[sources] == part)]])
        )
        for part in range(5)
    ]
    assert [row["neighbor_count"] for row in plan["partitions"]] == neighbor_counts
    assert all(row["memory_bytes"] > 0 and row["boundary_bytes_per_step"] > 0 for row in plan["partitions"])
    assert sorted(np.load(tmp_path / "order.npy")) == list(range(len(parts)))
    assert f"{plan['cut_edge_share']:.4f}" in run_halograph("plan", small_dataset, "--workers", 5).stdout


def test_plan_works_from_sizes_alone():
    sizes = ["--nodes", 300_000_000, "--edges", 6_000_000_000, "--features", 256]
    plan = run_plan(*sizes, "--workers", 64)
    assert plan["partitions"][0]["edge_count"] == 93_750_000
    assert plan["boundary_node_share"] is None
    assert plan["memory_bytes"] > run_plan(*sizes, "--workers", 256)["memory_bytes"]
    assert plan["step_seconds"] < run_plan(*sizes, "--workers", 64, "--network-mbit", 1)["step_seconds"]
    assert plan["step_seconds"] < run_plan(*sizes, "--workers", 64, "--hidden", 256)["step_seconds"]
    assert "--nodes and --edges" in run_halograph("plan", "--workers", 4, exit_status=1).stderr


@pytest.mark.parametrize(
    "flags",
    [
        "--workers 1",
        "--workers 3 --model gat --heads 2",
        "--workers 2 --layers 1",
        "--workers 2 --staleness 0 --threads 4",
    ],
)
def test_plan_times_the_trainer_for_every_kind_of_job(small_dataset, flags):
    for source in ([small_dataset], ["--nodes", 1000, "--edges", 0, "--training-share", 0]):
        plan = run_plan(*source, *flags.split(), is_timed=True)
        assert plan["is_step_time_calibrated"]
        assert plan["compute_seconds_per_step"] > 0


def test_plan_extrapolates_from_a_sample_of_a_large_partition():
    sizes = ["--nodes", 300_000_000, "--edges", 6_000_000_000, "--workers", 2]
    plan = run_plan(*sizes, is_timed=True)
    assert plan["is_step_time_calibrated"]
    assert plan["compute_seconds_per_step"] > run_plan(*sizes)["compute_seconds_per_step"] / 20


def test_plan_says_when_a_model_is_too_large_to_time():
    flags = ["--nodes", 10**6, "--edges", 10**7, "--workers", 4, "--hidden", 4096]
    assert not run_plan(*flags, is_timed=True)["is_step_time_calibrated"]
    assert "was not timed" in run_halograph("plan", *flags).stdout


def test_plan_counts_relayed_rows():
    def plan_boundary_bytes(worker_count):
        sizes = ["--nodes", 20_000 * worker_count, "--edges", 400_000 * worker_count]
        return run_plan(*sizes, "--workers", worker_count, "--hidden", 32)["boundary_bytes_per_step"]

    assert plan_boundary_bytes(1000) > 1.5 * plan_boundary_bytes(64)


def test_plan_from_sizes_gives_the_largest_hub_to_one_worker():
    sizes = ["--nodes", 20_000_000, "--edges", 352_000_000, "--workers", 1000]
    plan, plan_without_hub = run_plan(*sizes), run_plan(*sizes, "--max-degree", 0)
    assert (plan["partitions"][-1]["node_count"], plan["partitions"][-1]["halo_row_count"]) == (1, 55_499)
    # Each further halo row needs at least its 32 features and their aggregate in fp32.
    larger_plan = run_plan(*sizes, "--max-degree", 63_000)
    hub, larger_hub = plan["partitions"][-1], larger_plan["partitions"][-1]
    added_row_count = larger_hub["halo_row_count"] - hub["halo_row_count"]
    assert (larger_hub["node_count"], added_row_count) == (1, 7_438)
    assert larger_hub["memory_bytes"] - hub["memory_bytes"] > added_row_count * 2 * 32 * 4
    assert larger_plan["memory_bytes"] == larger_hub["memory_bytes"] > plan_without_hub["memory_bytes"]
    assert plan["load_imbalance"] > 1.3 > plan_without_hub["load_imbalance"] == pytest.approx(1)
    assert run_plan(*sizes[:-1], 64)["load_imbalance"] == pytest.approx(1, abs=0.001)


def test_plan_counts_the_memory_of_connections():
    def plan_tls_bytes(worker_count, exchange="background"):
        sizes = ["--nodes", 20_000 * worker_count, "--edges", 400_000 * worker_count]
        flags = [*sizes, "--workers", worker_count, "--hidden", 32, "--exchange", exchange]
        return run_plan(*flags)["memory_bytes"] - run_plan(*flags, "--loopback")["memory_bytes"]

    assert plan_tls_bytes(1) == 0
    # Relaying keeps the connections far below one per worker.
    assert 0 < plan_tls_bytes(64) < plan_tls_bytes(1000) < 5 * plan_tls_bytes(64)
    assert 0 < plan_tls_bytes(1000, "corrected") < 5 * plan_tls_bytes(64, "corrected")


@pytest.mark.parametrize(("node_count", "file_name"), [(500, "parts.txt"), (40_000, "parts.npy")])
def test_a_job_with_one_worker_per_part_gets_the_users_assignment(tmp_path, node_count, file_name):
    generate_graph(tmp_path / "graph", node_count, "--features", 2)
    parts = np.random.default_rng(0).choice([0, 1, 3], node_count, p=[0.7, 0.2, 0.1])
    np.save(tmp_path / "parts.npy", parts)
    (tmp_path / "parts.txt").write_text("# part\r\n" + "".join(f" {part}\r\n" for part in parts) + "\r\n")
    dataset = tmp_path / "dataset"
    run_halograph("prepare", tmp_path / "graph", "--output", dataset, "--assignment", tmp_path / file_name)
    run_plan(dataset, "--workers", 4, "--output-assignment", tmp_path)
    assert np.array_equal(np.load(tmp_path / "partition.npy"), parts)
    assert run_plan(dataset, "--workers", 2)["load_imbalance"] < 1.05


@pytest.mark.parametrize(
    ("text", "expected_text"), [("0\n1\n", "has 2 rows"), ("0\n1,2\n", "line 2: expected a part")]
)
def test_a_bad_assignment_is_named(small_graph, tmp_path, text, expected_text):
    (tmp_path / "parts.txt").write_text(text)
    with pytest.raises(AssertionError, match=expected_text):
        prepare_graph(small_graph, tmp_path, "--assignment", tmp_path / "parts.txt")


@pytest.mark.parametrize("name", ["cora", "minesweeper", "amazon-computers"])
def test_cut_is_close_to_that_of_metis(tmp_path, name):
    path = SHARED_DATA / f"{name}.npz"
    if not path.exists():
        pytest.skip(f"{path} is absent")
    arrays = np.load(path)
    pytest.importorskip("scipy")
    compare_cuts = importlib.import_module("bench.prepare.compare_cuts")
    edges = arrays["edge_index"].astype(np.int64)
    parts = compare_cuts.partition_with_metis(edges, len(arrays["labels"]), 16)
    run_halograph("prepare", path, "--output", tmp_path / "dataset")
    plan = run_plan(tmp_path / "dataset", "--workers", 16)
    assert plan["cut_edge_share"] <= 1.15 * np.mean(parts[edges[0]] != parts[edges[1]])
    assert plan["load_imbalance"] <= 1.03
