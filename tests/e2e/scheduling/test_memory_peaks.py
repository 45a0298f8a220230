"""The reservation against the peaks of uneven partitions, large model states, moves and recoveries."""

import json
import re
from pathlib import Path

import numpy as np
import pytest
from e2e_support import EndlessJob, RunDirectory, run_halograph, wait_until
from e2e_support.disks import mount_tmpfs


def make_ring_arrays(node_count, feature_count):
    nodes, generator = np.arange(node_count), np.random.default_rng(0)
    sources = np.repeat(nodes, 2)
    return {
        "edge_index": np.stack([sources, (sources + generator.integers(1, 10, len(sources))) % node_count]),
        "features": generator.random((node_count, feature_count), np.float32),
        "labels": nodes % 4,
    }


def prepare_arrays(directory, arrays):
    np.savez(directory / "graph.npz", **arrays)
    run_halograph("prepare", directory / "graph.npz", "--output", directory / "dataset")
    return directory / "dataset"


def assert_training_within_reservation(directory, arrays, flags):
    dataset = prepare_arrays(directory, arrays)
    run_halograph("train", dataset, "--output", directory / "run", "--threads", 1, *flags.split())
    summary = RunDirectory(directory / "run").read_summary()
    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]


def list_peak_bytes(cluster):
    statuses = (
        Path(f"/proc/{cluster.processes[name]['pid']}/status").read_text()
        for name in cluster.get_process_names("worker")
    )
    return [int(re.search(r"VmHWM:\s*(\d+)", status)[1]) << 10 for status in statuses]


def read_peak_bytes(cluster):
    """The highest peak of the running workers."""
    return max(list_peak_bytes(cluster))


def get_reserved_bytes(cluster, job_id):
    return cluster.get_json(f"/v1/jobs/{job_id}")["summary"]["estimated_worker_memory_bytes"]


def test_owner_of_the_sources_of_all_pairs_stays_within_the_reservation(tmp_path):
    node_count, generator = 120_000, np.random.default_rng(1)
    arrays = make_ring_arrays(node_count, 4)
    del arrays["labels"]
    sources = generator.integers(0, node_count // 24, node_count)
    arrays["edge_label_index"] = np.stack([sources, np.arange(node_count)])
    arrays["edge_labels"] = generator.normal(size=node_count)

    assert_training_within_reservation(
        tmp_path, arrays, "--workers 24 --hidden 256 --layers 2 --decoder dot --steps 3"
    )


def test_owner_of_the_only_pairs_with_distant_sources_stays_within_the_reservation(tmp_path):
    node_count, generator = 120_000, np.random.default_rng(1)
    arrays = make_ring_arrays(node_count, 4)
    del arrays["labels"]
    distant_pairs = np.stack([np.arange(node_count), generator.integers(0, 200, node_count)])
    arrays["edge_label_index"] = np.hstack([np.tile(arrays["edge_index"], 4), distant_pairs])
    arrays["edge_labels"] = generator.normal(size=arrays["edge_label_index"].shape[1])

    assert_training_within_reservation(
        tmp_path, arrays, "--workers 8 --hidden 128 --layers 2 --decoder dot --steps 3"
    )


def make_arrays_with_a_core(node_count):
    """Every node also reads two nodes of the first sixteenth of the graph."""
    arrays, generator = make_ring_arrays(node_count, 16), np.random.default_rng(1)
    nodes = np.tile(np.arange(node_count), 8)
    ring_edges = np.stack([nodes, (nodes + np.arange(1, 9).repeat(node_count)) % node_count])
    sources = generator.integers(0, node_count // 16, 2 * node_count)
    arrays["edge_index"] = np.hstack([ring_edges, ring_edges[::-1], [sources, nodes[: len(sources)]]])
    return arrays


def announce_memory_limit(request, byte_count):
    """Processes that start later read it as the limit of their common cgroup. Nothing enforces it."""
    mount_tmpfs(request, Path("/sys/fs/cgroup"), "1m")
    Path("/sys/fs/cgroup/memory").mkdir()
    for name in ("memory.max", "memory/memory.limit_in_bytes"):
        Path("/sys/fs/cgroup", name).write_text(str(int(byte_count)))


@pytest.fixture
def start_job_with_paused_member(start_cluster, request, small_dataset):
    def start_job(reservation_count, machine_count):
        """The workers share `reservation_count` times the reservation of one of the job's two members."""
        flags = ("--workers", 2, "--threads", 1, "--loopback", "--skip-timing", "--json")
        plan = json.loads(run_halograph("plan", small_dataset, *flags).stdout)
        announce_memory_limit(request, reservation_count * plan["reserved_memory_bytes"])
        cluster = start_cluster("--failure-timeout", 3, machines=machine_count)
        job = EndlessJob(cluster, small_dataset, 2, "--rebalance", "off")
        job.advance_steps(2)
        paused_worker = job.get_workers()[0]
        cluster.pause_process(paused_worker)
        return cluster, job, paused_worker

    return start_job


def assert_job_waits_for_paused_worker(cluster, job_id, paused_worker):
    progress = cluster.wait_for_progress(
        job_id, lambda progress: progress["state"] == "running" or "memory" in progress["reason"]
    )
    assert progress["state"] != "running"

    cluster.kill_process(paused_worker)
    cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "running")


@pytest.mark.private_namespaces
def test_paused_member_keeps_its_memory_until_it_ends(start_job_with_paused_member):
    cluster, job, paused_worker = start_job_with_paused_member(reservation_count=2.5, machine_count=3)

    progress = cluster.wait_for_progress(
        job.job_id, lambda progress: progress["recovery_count"] or "no spare" in progress["reason"]
    )
    cluster.kill_process(paused_worker)

    assert progress["recovery_count"] == 0
    job.wait_for_fields(state="running", recovery_count=1)


@pytest.mark.private_namespaces
def test_new_leader_charges_the_memory_of_a_paused_worker(start_job_with_paused_member, small_dataset):
    cluster, job, paused_worker = start_job_with_paused_member(reservation_count=3.5, machine_count=5)
    job.wait_for_fields(state="running", recovery_count=1)
    cluster.kill_process("coordinator-0")
    cluster.restart_process("coordinator-0")
    job.advance_steps(10)

    assert_job_waits_for_paused_worker(cluster, EndlessJob(cluster, small_dataset, 1).job_id, paused_worker)


@pytest.mark.private_namespaces
def test_paused_member_of_a_cancelled_job_keeps_its_memory(start_job_with_paused_member, small_dataset):
    cluster, job, paused_worker = start_job_with_paused_member(reservation_count=2.5, machine_count=4)
    cluster.run_command("cancel", job.job_id, "--no-save")
    wait_until(
        lambda: any(worker["state"] == "lost" for worker in cluster.get_json("/v1/workers")["workers"]),
        "the loss of the paused worker",
    )

    assert_job_waits_for_paused_worker(cluster, EndlessJob(cluster, small_dataset, 2).job_id, paused_worker)


@pytest.mark.private_namespaces
def test_host_admits_a_job_whose_partitions_fit_together(start_cluster, request, tmp_path):
    dataset = prepare_arrays(tmp_path, make_arrays_with_a_core(96_000))
    flags = (
        "--workers",
        16,
        "--hidden",
        128,
        "--threads",
        1,
        "--steps",
        100,
        "--recompute-activations",
        "on",
    )
    flags += ("--checkpoint-interval", 3)
    plan = json.loads(run_halograph("plan", dataset, *flags, "--loopback", "--skip-timing", "--json").stdout)
    total_bytes = sum(partition["reserved_memory_bytes"] for partition in plan["partitions"])
    announce_memory_limit(request, 1.1 * total_bytes)
    cluster = start_cluster(workers_per_machine=8)

    job_id = cluster.run_command("submit", dataset, *flags).stdout.strip()
    cluster.wait_for_progress(job_id, lambda progress: (progress["saved_step"] or 0) >= 3)

    assert sum(list_peak_bytes(cluster)) <= total_bytes


@pytest.mark.private_namespaces
def test_large_job_gets_the_planned_blocks_only_if_they_fit(start_cluster, request, tmp_path):
    run_halograph(
        "generate", "road-sensor", "--nodes", 1_000_000, "--features", 8, "--output", tmp_path / "graph"
    )
    dataset = tmp_path / "dataset"
    run_halograph("prepare", tmp_path / "graph", "--output", dataset)
    flags = ("--workers", 2, "--threads", 1, "--steps", 1, "--recompute-activations", "off")

    def plan_job(*settings):
        plan = json.loads(run_halograph("plan", dataset, *flags, *settings, "--skip-timing", "--json").stdout)
        return plan["block_count"], sum(
            partition["reserved_memory_bytes"] for partition in plan["partitions"]
        )

    def count_blocks(name, *settings):
        job_id = cluster.run_command("submit", dataset, *flags, *settings).stdout.strip()
        summary = cluster.finish_job(job_id, tmp_path / name).read_summary()
        assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]
        return summary["block_count"]

    wide_count, wide_bytes = plan_job("--hidden", 48)
    _, min_wide_bytes = plan_job("--hidden", 48, "--blocks", 2)
    narrow_count, _ = plan_job("--hidden", 8)
    assert min(wide_count, narrow_count) > 2
    announce_memory_limit(request, (wide_bytes + min_wide_bytes) / 2)
    cluster = start_cluster(machines=2, coordinators=1)

    assert count_blocks("narrow", "--hidden", 8) == narrow_count
    assert count_blocks("wide", "--hidden", 48) == 2


def test_owner_of_rows_that_all_partitions_read_stays_within_the_reservation(tmp_path):
    arrays = make_arrays_with_a_core(96_000)
    flags = "--workers 16 --hidden 128 --steps 12 --synchronous-steps 4 --guard off"

    assert_training_within_reservation(
        tmp_path, arrays, f"{flags} --checkpoint-interval 3 --evaluation-interval 5"
    )


def test_whitened_job_with_checkpoints_stays_within_its_reservation(tmp_path):
    flags = "--workers 4 --optimizer whitened --hidden 512 --steps 30 --synchronous-steps 8"

    assert_training_within_reservation(
        tmp_path, make_ring_arrays(2000, 32), f"{flags} --checkpoint-interval 6"
    )


def test_replay_of_a_long_job_stays_within_its_reservation(start_cluster, tmp_path):
    """The record is extended with digests that no step has, so the replay ends after the real steps."""
    step_count = 1_000_000
    dataset = prepare_arrays(tmp_path, make_ring_arrays(24, 2))
    cluster = start_cluster()
    job_id = cluster.submit_job(
        dataset, 1, "--steps", 200, "--hidden", 2, "--threads", 1, "--checkpoint-interval", 5
    )
    run = cluster.finish_job(job_id, tmp_path / "run")
    summary = run.read_summary()
    summary["config"]["steps"] = summary["steps"] = step_count
    (tmp_path / "run/summary.json").write_text(json.dumps(summary))
    digest = run.read_history()[-1]["weights_digest"]
    with (tmp_path / "run/history.jsonl").open("a") as history:
        history.writelines(
            f'{{"step": {step}, "weights_digest": "{digest}"}}\n' for step in range(201, step_count + 1)
        )

    job_id = cluster.run_command("submit", dataset, "--replay", tmp_path / "run").stdout.strip()
    cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "failed")

    assert read_peak_bytes(cluster) <= get_reserved_bytes(cluster, job_id)


def test_members_stay_within_the_reservation_while_a_move_is_prepared(start_cluster, tmp_path):
    dataset = prepare_arrays(tmp_path, make_ring_arrays(100_000, 768))
    cluster = start_cluster(machines=5)
    job = EndlessJob(cluster, dataset, 4, "--hidden", 16)
    job.advance_steps(2)
    reserved_bytes = get_reserved_bytes(cluster, job.job_id)

    cluster.run_command("update", job.job_id, "--workers", 5)
    job.wait_for_fields(state="running", workers=5)

    assert read_peak_bytes(cluster) <= max(reserved_bytes, get_reserved_bytes(cluster, job.job_id))


def test_survivors_of_a_crash_stay_within_the_reservation(start_cluster, tmp_path):
    dataset = prepare_arrays(tmp_path, make_ring_arrays(600, 16))
    cluster = start_cluster(machines=4)
    job = EndlessJob(cluster, dataset, 4, "--hidden", 1024, "--evaluation-interval", 5)
    job.advance_steps(6)
    job.save_checkpoint()
    job.advance_steps(3)

    cluster.kill_process("worker-1")
    cluster.restart_process("worker-1")
    job.wait_for_fields(state="running", recovery_count=1)
    job.advance_steps(6)
    job.save_checkpoint()

    assert read_peak_bytes(cluster) <= get_reserved_bytes(cluster, job.job_id)


def test_job_with_a_high_staleness_stays_within_its_reservation_in_a_recovery(start_cluster, tmp_path):
    """The drift predictors have a sample for each phase, and make up most of the cache state."""
    arrays = make_ring_arrays(1000, 16)
    arrays["edge_index"] = np.random.default_rng(0).integers(0, 1000, (2, 4000))
    cluster = start_cluster(machines=4)
    flags = ("--hidden", 384, "--staleness", 64, "--guard", "off")
    job = EndlessJob(cluster, prepare_arrays(tmp_path, arrays), 4, *flags)
    job.advance_steps(70)
    job.save_checkpoint()

    cluster.kill_process("worker-1")
    cluster.restart_process("worker-1")
    job.wait_for_fields(state="running", recovery_count=1)
    job.advance_steps(20)
    job.save_checkpoint()

    assert read_peak_bytes(cluster) <= get_reserved_bytes(cluster, job.job_id)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="docs/known-issues.md")
def test_holder_of_the_metadata_of_many_jobs_stays_within_its_reservation(start_cluster, tmp_path):
    dataset = prepare_arrays(tmp_path, make_ring_arrays(24, 2))
    cluster = start_cluster()
    job = EndlessJob(cluster, dataset, 2, "--hidden", 2)
    # The cluster has too few workers, so none of these jobs starts.
    body = {"dataset": str(dataset), "workers": 3, "sweep": {"seed": list(range(500))}}
    for index in range(4):
        reply = cluster.send_request("POST", "/v1/sweeps", body=body, headers={"Idempotency-Key": str(index)})
        cluster.run_command("cancel", reply.parse_json()["sweep_id"])
    job.save_checkpoint()

    assert read_peak_bytes(cluster) <= get_reserved_bytes(cluster, job.job_id)
