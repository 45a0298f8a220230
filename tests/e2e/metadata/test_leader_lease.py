"""A coordinator that cannot serve must not hold the leader's lease."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from e2e_support import EndlessJob, find_processes_using, is_process_running, send_request, wait_until
from e2e_support.blocked_mount import block_directory
from e2e_support.store_faults import get_directory, kill_processes


def wait_for_leader_other_than(cluster, name):
    def has_other_leader():
        for url in cluster.config["coordinator_urls"]:
            with contextlib.suppress(OSError):
                response = send_request(url, "GET", "/v1/health", timeout=2)
                if response.status == 200 and response.parse_json()["leader"] not in (name, ""):
                    return True
        return False

    wait_until(has_other_leader, "another leader", 50)


def test_stopping_leader_with_a_blocked_request_gives_way_and_exits(start_cluster):
    with ThreadPoolExecutor() as executor, socket.create_server(("127.0.0.1", 0)) as dataset_server:
        body = {"dataset": f"http://127.0.0.1:{dataset_server.getsockname()[1]}/dataset", "workers": 2}
        cluster = start_cluster("--dataset-root", body["dataset"], machines=3, coordinators=3)
        leader = cluster.get_json("/v1/health")["leader"]
        url = cluster.config["coordinator_urls"][cluster.get_process_names("coordinator").index(leader)]
        executor.submit(send_request, url, "POST", "/v1/jobs", token=cluster.token, body=body)
        dataset_server.settimeout(60)
        with dataset_server.accept()[0]:
            os.kill(cluster.processes[leader]["pid"], signal.SIGTERM)
            wait_for_leader_other_than(cluster, leader)
            wait_until(lambda: not is_process_running(cluster.processes[leader]["pid"]), "its exit", 30)


def test_leader_whose_log_blocks_is_replaced(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    pipes = {name: os.pipe() for name in cluster.get_process_names("coordinator")}
    kill_processes(cluster, pipes)
    try:
        for name, (_, write_descriptor) in pipes.items():
            cluster.get_log_path(name).unlink()
            cluster.get_log_path(name).symlink_to(f"/proc/self/fd/{write_descriptor}")
            cluster.restart_process(name)
            cluster.get_log_path(name).unlink()
        job = EndlessJob(cluster, small_dataset, 2, "--checkpoint-interval", 500)
        cluster.wait_for_saved_step(job.job_id)
        leader = cluster.get_json("/v1/health")["leader"]
        os.set_blocking(pipes[leader][1], False)
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipes[leader][1], b"\n")
        wait_for_leader_other_than(cluster, leader)
        job.save_checkpoint()
    finally:
        for descriptors in pipes.values():
            for descriptor in descriptors:
                os.close(descriptor)


@pytest.mark.private_namespaces
def test_blocked_planner_does_not_delay_the_next_term(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    dataset = shutil.copytree(small_dataset, tmp_path / "dataset")
    EndlessJob(cluster, dataset, 3, "--checkpoint-interval", 200).advance_steps(1)
    term = cluster.get_json("/v1/health")["leader_term"]

    def has_planner_thread():
        threads = Path(f"/proc/{cluster.processes['coordinator-0']['pid']}/task")
        with contextlib.suppress(OSError):
            return any("planner" in path.read_text() for path in threads.glob("*/comm"))

    with block_directory(dataset):
        cluster.send_request("POST", "/v1/machines/machine-2/drain")
        wait_until(has_planner_thread, "the planner")
        (etcd_pid,) = find_processes_using(get_directory(cluster, "coordinator-0") / "etcd")
        os.kill(etcd_pid, signal.SIGSTOP)
        try:
            wait_until(
                lambda: " ends: " in cluster.get_log_path("coordinator-0").read_text(), "a failed commit"
            )
        finally:
            os.kill(etcd_pid, signal.SIGCONT)
        assert cluster.get_json("/v1/health")["leader_term"] > term
        wait_until(has_planner_thread, "the planner, which is still blocked")


@pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")
def test_leader_is_elected_on_slow_disks(start_cluster):
    """Each write outlasts the timeout of a request's first attempt."""
    cluster = start_cluster(machines=3, coordinators=3)
    leader = cluster.get_json("/v1/health")["leader"]
    flags = [
        "-f",
        "-o",
        "/dev/null",
        "-e",
        "trace=fdatasync",
        "-e",
        "inject=fdatasync:delay_enter=350000",
    ]
    with contextlib.ExitStack() as stack:
        for name in cluster.get_process_names("coordinator"):
            (etcd_pid,) = find_processes_using(get_directory(cluster, name) / "etcd")
            tracer = stack.enter_context(
                subprocess.Popen(["strace", *flags, "-p", str(etcd_pid)], stderr=subprocess.PIPE)
            )
            stack.callback(tracer.kill)
            assert b"attached" in tracer.stderr.readline()

        cluster.kill_process(leader)

        wait_for_leader_other_than(cluster, leader)
