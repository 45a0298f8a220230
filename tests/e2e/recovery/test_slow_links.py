"""Jobs over links that are slow or open slowly."""

import contextlib
import os
import re
import signal
import subprocess
import threading
import time

import numpy as np
import pytest
from e2e_support import run_halograph, start_halograph, wait_until
from e2e_support.deployed_cluster import deploy_cluster

from bench.main_job.namespaces import INTERFACE, create_topology

pytestmark = pytest.mark.private_namespaces


@pytest.fixture(scope="module")
def random_dataset(tmp_path_factory):
    """Every node is a boundary node, and every partition is a neighbor of every other."""
    input_directory = tmp_path_factory.mktemp("input")
    generator = np.random.default_rng(1)
    node_count = 5000
    np.save(input_directory / "edge_index.npy", generator.integers(0, node_count, (2, 15 * node_count)))
    np.save(input_directory / "features.npy", generator.normal(size=(node_count, 128)).astype(np.float32))
    np.save(input_directory / "labels.npy", generator.integers(0, 4, node_count))
    dataset = tmp_path_factory.mktemp("random") / "dataset"
    run_halograph("prepare", input_directory, "--undirected", "--output", dataset)
    return dataset


@contextlib.contextmanager
def deploy_machines(directory, machine_count, dataset, *init_flags):
    with (
        create_topology(machine_count, threading.get_native_id()) as topology,
        deploy_cluster(directory / "lab", [topology.switch.address], dataset, *init_flags) as cluster,
    ):
        for index, machine in enumerate(topology.machines):
            cluster.start_node(f"worker-{index}", wrapper=machine.wrap_command([]))
        cluster.wait_for_workers(machine_count)
        yield topology, cluster


def test_job_starts_although_a_chunk_takes_longer_than_the_silence_of_a_reconnection(
    random_dataset, tmp_path
):
    with deploy_machines(tmp_path, 2, random_dataset) as (topology, cluster):
        # 256 KiB take 7 s.
        topology.machines[1].run_command(
            f"tc qdisc add dev {INTERFACE} root tbf rate 300kbit burst 4kb latency 400ms"
        )
        job_id = cluster.submit_job(random_dataset, 2, "--steps", 1000, "--layers", 1, "--threads", 1)
        assert cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 1)["generation"] == 1


def test_checkpoint_avoids_a_slow_pair_of_machines(random_dataset, tmp_path):
    with deploy_machines(tmp_path, 4, random_dataset) as (topology, cluster):
        flags = ["--steps", 1, "--layers", 4, "--hidden", 256, "--wire-bits", 4, "--guard", "off"]

        def run_job():
            """Returns the first partition's worker, and the other holders of its final cache."""
            job_id = cluster.submit_job(random_dataset, 4, *flags, "--threads", 1)
            progress = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "succeeded")
            assert progress["generation"] == 1
            worker = progress["partitions"][0]["worker"]
            pieces = cluster.get_json(f"/v1/jobs/{job_id}/checkpoint")["pieces"]
            (cache,) = (piece for piece in pieces if piece["name"] == "cache-0")
            return worker, {replica["worker"] for replica in cache["replicas"]} - {worker}

        sender, (target,) = run_job()
        machines = {f"worker-{index}": machine for index, machine in enumerate(topology.machines)}
        for command in (
            f"qdisc add dev {INTERFACE} root handle 1: htb",
            f"class add dev {INTERFACE} parent 1: classid 1:1 htb rate 4mbit",
            f"filter add dev {INTERFACE} parent 1: protocol ip u32"
            f" match ip dst {machines[target].address} flowid 1:1",
        ):
            machines[sender].run_command(f"tc {command}")
        worker, holders = run_job()
        assert worker == sender
        assert holders
        assert target not in holders


def test_job_of_over_100_workers_succeeds_when_its_links_open_over_two_failure_timeouts(
    random_dataset, tmp_path
):
    worker_count = 104
    opening_seconds = 25
    with (
        deploy_machines(tmp_path, worker_count, random_dataset) as (topology, cluster),
        contextlib.ExitStack() as stack,
    ):
        machines = topology.machines
        link_addresses = [
            subprocess.check_output(
                machine.wrap_command(["ip", "-brief", "link", "show", INTERFACE]), text=True
            ).split()[2]
            for machine in machines
        ]
        editors = [
            stack.enter_context(
                subprocess.Popen(
                    machine.wrap_command(["ip", "-batch", "-"]), stdin=subprocess.PIPE, text=True, bufsize=1
                )
            )
            for machine in machines
        ]

        def set_neighbor(index, peer_index, link_address):
            print(
                f"neighbor replace {machines[peer_index].address} lladdr {link_address} dev {INTERFACE}",
                file=editors[index].stdin,
            )

        links = [
            (index, peer_index)
            for index in range(worker_count)
            for peer_index in range(worker_count)
            if index != peer_index
        ]
        # The bridge drops a frame that is addressed to its sender.
        for index, peer_index in links:
            set_neighbor(index, peer_index, link_addresses[index])
        job_id = cluster.submit_job(random_dataset, worker_count, "--steps", 5, "--hidden", 8, "--threads", 1)
        for second in range(opening_seconds):
            time.sleep(1)
            if second == opening_seconds // 2:
                assert cluster.get_progress(job_id)["step"] == 0
            for index, peer_index in links:
                if (index + peer_index) % opening_seconds == second:
                    set_neighbor(index, peer_index, link_addresses[peer_index])
        progress = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "succeeded", 300)
        assert progress["workers"] == worker_count
        assert cluster.search_coordinator_logs(" is excluded: ") == []


# Its checkpoint has over 5 MB.
UNSAVED_JOB = ("--hidden=512", "--steps=1000000", "--checkpoint-interval=1000000", "--threads=1")


@contextlib.contextmanager
def throttle_loopback():
    subprocess.run("ip link set lo mtu 1500", shell=True, check=True)
    subprocess.run("tc qdisc add dev lo root tbf rate 1mbit burst 16kb latency 400ms", shell=True, check=True)
    try:
        yield
    finally:
        subprocess.run("tc qdisc del dev lo root", shell=True, check=True)


def assert_keeps_waiting(process):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(30)


def test_cluster_down_waits_for_a_slow_checkpoint(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 1, *UNSAVED_JOB)
    step = cluster.wait_for_progress(job_id, lambda progress: progress["step"])["step"]
    with contextlib.ExitStack() as stack:
        with throttle_loopback():
            down = ("cluster", "down", "--directory", cluster.directory)
            process = stack.enter_context(start_halograph(*down, log_path=tmp_path / "log"))
            assert_keeps_waiting(process)
        assert process.wait() == 0
    run_halograph("cluster", "up", "--directory", cluster.directory)
    assert (cluster.get_progress(job_id)["saved_step"] or 0) >= step


def test_interrupted_train_waits_for_a_slow_checkpoint(small_dataset, tmp_path):
    train = ("train", small_dataset, "--workers=1", *UNSAVED_JOB, "--output", tmp_path / "run")
    log_path = tmp_path / "log"

    def wait_for_step(pattern):
        return int(wait_until(lambda: re.search(pattern, log_path.read_text()), f"{pattern!r} in the log")[1])

    with start_halograph(*train, log_path=log_path) as process:
        step = wait_for_step(r"step ([1-9]\d*)/")
        with throttle_loopback():
            os.killpg(process.pid, signal.SIGINT)
            assert_keeps_waiting(process)
        assert process.wait() == 130
    with start_halograph(*train, log_path=log_path):
        assert wait_for_step(r"Resuming from step (\d+)") >= step
