"""`cluster up` and `cluster down`."""

import fcntl
import json
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from e2e_support import BINARY, LocalCluster, find_processes_using, is_process_running, run_halograph


def test_up_describes_every_process_and_down_ends_them_all(start_cluster):
    cluster = start_cluster(machines=3, workers_per_machine=2, coordinators=3)

    assert len(cluster.config["coordinator_urls"]) == len(cluster.get_process_names("coordinator")) == 3
    assert cluster.get_process_names("worker", "machine-1") == ["worker-2", "worker-3"]
    for name, process in cluster.processes.items():
        assert process["command"][:2] == [str(BINARY.resolve()), process["role"]]
        assert Path(f"/proc/{process['pid']}/cmdline").read_text().split("\0")[:-1] == process["command"]
        assert process["directory"] == str(cluster.directory / name)
    assert Path(cluster.config["token_file"]).stat().st_mode & 0o077 == 0
    assert len(cluster.get_json("/v1/workers")["workers"]) == 6
    assert "simulated on one host" in cluster.run_command("workers").stdout

    cluster.stop_cluster()
    assert find_processes_using(cluster.directory) == []
    cluster.stop_cluster()
    assert "no coordinator" in cluster.run_command("list", exit_status=5).stderr


def test_down_ends_restarted_and_paused_processes_and_those_without_a_directory(start_cluster):
    cluster = start_cluster(machines=3)
    for name in ("worker-0", "coordinator-0"):
        cluster.kill_process(name)
        cluster.restart_process(name)
    cluster.pause_process("worker-1")
    shutil.rmtree(cluster.processes["worker-2"]["directory"])

    cluster.stop_cluster("--timeout", 1)

    assert find_processes_using(cluster.directory) == []


def test_down_does_not_signal_a_process_that_has_a_recorded_pid(start_cluster):
    cluster = start_cluster()
    cluster.kill_process("worker-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated:
        cluster.processes["worker-0"]["pid"] = unrelated.pid
        cluster.cluster_file.write_text(json.dumps(cluster.config))
        (cluster.directory / "worker-0/lock").write_text(f"{unrelated.pid}\n")

        cluster.stop_cluster()

        assert is_process_running(unrelated.pid)


@pytest.mark.parametrize("command", ["down", "up"])
def test_a_node_of_another_host_is_reported_and_its_pid_is_not_signaled(command, start_cluster):
    cluster = start_cluster()
    cluster.stop_cluster()
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated,
        (cluster.directory / "worker-0/lock").open("w") as lock_file,
    ):
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        print(unrelated.pid, file=lock_file, flush=True)

        result = run_halograph("cluster", command, "--directory", cluster.directory, exit_status=1)

        assert "is running on another host" in result.stderr
        assert unrelated.poll() is None


def test_up_brings_back_a_stopped_cluster_and_its_running_job(start_cluster, small_dataset):
    cluster = start_cluster(coordinators=3)
    urls = cluster.config["coordinator_urls"]
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 1_000_000, "--threads", 1)
    step = cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 20)["step"]

    cluster.stop_cluster()
    run_halograph("cluster", "up", "--directory", cluster.directory)

    cluster.read_cluster_file()
    assert cluster.config["coordinator_urls"] == urls
    saved_step = cluster.get_progress(job_id)["saved_step"]
    assert saved_step >= step
    cluster.wait_for_progress(job_id, lambda progress: progress["step"] > saved_step)


@pytest.mark.parametrize("is_restart", [False, True])
def test_up_returns_a_cluster_that_tolerates_the_loss_of_a_coordinator(start_cluster, is_restart):
    """After a restart, the third etcd member always joins as a learner; in a new cluster, only if late."""
    cluster = start_cluster(coordinators=3)
    if is_restart:
        cluster.stop_cluster()
        run_halograph("cluster", "up", "--directory", cluster.directory)
        cluster.read_cluster_file()

    cluster.kill_process("coordinator-0")

    assert cluster.get_json("/v1/jobs")["jobs"] == []


def test_up_names_a_conflict_at_once_and_starts_nothing(start_cluster):
    cluster = start_cluster()
    up = ("cluster", "up", "--directory", cluster.directory)
    assert "is running" in run_halograph(*up, exit_status=1).stderr
    assert all(is_process_running(process["pid"]) for process in cluster.processes.values())
    cluster.stop_cluster()

    assert "--machines 2" in run_halograph(*up, "--machines", 3, exit_status=1).stderr
    port = cluster.config["coordinators"][0]["http_port"]
    with socket.create_server(("127.0.0.1", port)):
        assert f"port {port}" in run_halograph(*up, exit_status=1).stderr
    assert find_processes_using(cluster.directory) == []


def test_up_reports_why_a_node_ended_and_leaves_no_process(start_cluster):
    cluster = start_cluster()
    cluster.stop_cluster()
    (cluster.directory / "credentials/secret").unlink()

    result = run_halograph("cluster", "up", "--directory", cluster.directory, exit_status=1)

    assert "credentials/secret" in result.stderr
    assert find_processes_using(cluster.directory) == []


def test_init_never_replaces_credentials_and_up_never_adopts_a_real_cluster(tmp_path):
    init = ("cluster", "init", "--directory", tmp_path, "--coordinator", "a,b,c", "--dataset-root", "/data")
    run_halograph(*init)
    token = (tmp_path / "token").read_text()

    assert json.loads((tmp_path / "cluster.json").read_text())["coordinator_urls"][1] == "https://b:7400"
    assert "exists already" in run_halograph(*init, exit_status=1).stderr
    assert "local cluster" in run_halograph("cluster", "up", "--directory", tmp_path, exit_status=1).stderr
    assert (tmp_path / "token").read_text() == token


def test_up_can_be_repeated_after_a_crash_before_its_cluster_file(tmp_path):
    up = [BINARY, "cluster", "up", "--directory", tmp_path, "--machines=2"]
    assert subprocess.run(["prlimit", "--fsize=100", "--core=0", *up], capture_output=True).returncode != 0
    assert (tmp_path / "credentials").exists()
    cluster = LocalCluster(tmp_path)
    try:
        cluster.start_cluster()
        assert cluster.get_json("/v1/jobs")["jobs"] == []
    finally:
        cluster.stop_cluster()
