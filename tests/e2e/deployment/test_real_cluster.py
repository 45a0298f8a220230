"""A cluster from `cluster init` whose machines are network namespaces, so all of its traffic needs TLS."""

import contextlib
import json
import re
import shutil
import subprocess
import sys

import pytest
from e2e_support import BINARY, REPOSITORY, RunDirectory, run_halograph, wait_until

from bench.main_job.namespaces import create_topology

HANDSHAKE = """
import socket, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1] + "/ca.pem")
context.load_cert_chain(sys.argv[1] + "/node.pem", sys.argv[1] + "/node-key.pem")
context.check_hostname = False
for address in sys.argv[2:]:
    connection = socket.create_connection(address.split(":"), timeout=60)
    names = context.wrap_socket(connection).getpeercert()["subjectAltName"]
    assert ("DNS", "worker.halograph") in names
"""
SEND_REQUEST = """
import http.client, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1] + "/ca.pem")
context.load_cert_chain(sys.argv[1] + "/node.pem", sys.argv[1] + "/node-key.pem")
connection = http.client.HTTPSConnection(sys.argv[2], context=context, timeout=60)
connection.request("GET", "/version")
assert connection.getresponse().status == 200
"""
LIST_JOBS = "import halograph, sys; print(halograph.Cluster(sys.argv[1]).list_jobs())"


@pytest.fixture
def topology():
    with contextlib.ExitStack() as stack:
        try:
            topology = stack.enter_context(create_topology(3))
        except (FileNotFoundError, subprocess.CalledProcessError):
            pytest.skip("creating network namespaces needs iproute2 and root")
        yield topology


@contextlib.contextmanager
def start_node(host, role, name, cluster_file, directory):
    arguments = [role, "--cluster", cluster_file, "--name", name, "--machine", host.address]
    with subprocess.Popen(
        host.wrap_command([BINARY, *arguments, "--directory", directory / name])
    ) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_cluster_off_loopback_trains_with_tls_on_every_port(topology, small_dataset, tmp_path):
    hosts = ",".join(machine.address for machine in topology.machines)
    init = ("cluster", "init", "--coordinator", hosts, "--dataset-root", small_dataset, "--directory")
    run_halograph(*init, tmp_path / "initial")
    run_halograph(*init, tmp_path / "foreign")
    directory = shutil.move(tmp_path / "initial", tmp_path / "copied")
    (directory / "credentials/ca-key.pem").unlink()
    shutil.copytree(directory / "worker-credentials", tmp_path / "worker/credentials")
    shutil.copy(directory / "cluster.json", tmp_path / "worker")
    cluster_files = {"coordinator": directory / "cluster.json", "worker": tmp_path / "worker/cluster.json"}

    def run_client(*arguments, cluster_directory=directory):
        command = [BINARY, *arguments, "--cluster", cluster_directory / "cluster.json"]
        return subprocess.run(
            topology.switch.wrap_command(command), capture_output=True, text=True, timeout=300
        )

    def list_jobs_in_python(cluster_directory):
        command = topology.switch.wrap_command(
            [sys.executable, "-c", LIST_JOBS, cluster_directory / "cluster.json"]
        )
        return subprocess.run(
            command, cwd=REPOSITORY / "python/src", capture_output=True, text=True, timeout=300
        )

    def list_workers():
        return json.loads(run_client("workers", "--json").stdout or '{"workers": []}')["workers"]

    with contextlib.ExitStack() as stack:
        for index, host in enumerate(topology.machines):
            for role in ("coordinator", "worker"):
                stack.enter_context(start_node(host, role, f"{role}-{index}", cluster_files[role], tmp_path))
        foreign_file = tmp_path / "foreign/cluster.json"
        stack.enter_context(start_node(topology.switch, "worker", "foreign-worker", foreign_file, tmp_path))
        wait_until(lambda: len(list_workers()) >= 3, "the workers to join")

        user = {"cluster_directory": tmp_path / "user"}
        assert run_client("user", "add", "user", "--output", tmp_path / "user").returncode == 0
        job_id = run_client(
            "submit", small_dataset, "--workers", 3, "--steps", 40, "--threads", 1, **user
        ).stdout.strip()
        for command in [("wait", job_id), ("export", job_id, "--output", tmp_path / "run")]:
            result = run_client(*command, **user)
            assert result.returncode == 0, result.stderr
        assert RunDirectory(tmp_path / "run").read_summary()["validation_accuracy"] > 0.8

        assert sorted(worker["name"] for worker in list_workers()) == ["worker-0", "worker-1", "worker-2"]
        assert "certificate" in run_client("list", cluster_directory=tmp_path / "foreign").stderr
        assert job_id in list_jobs_in_python(tmp_path / "user").stdout
        assert "CERTIFICATE_VERIFY_FAILED" in list_jobs_in_python(tmp_path / "foreign").stderr
        machine = topology.machines[0]
        listeners = subprocess.check_output(
            machine.wrap_command(["ss", "--tcp", "--listening", "--numeric"]), text=True
        )
        ports = re.findall(r"LISTEN +\d+ +\d+ +(?!127\.)\S+:(\d+)", listeners)
        assert len(ports) >= 4
        probe = [sys.executable, "-c", HANDSHAKE, directory / "credentials"]
        subprocess.run(
            topology.switch.wrap_command(probe + [f"{machine.address}:{port}" for port in ports]), check=True
        )
        for role, cluster_file in cluster_files.items():
            for etcd_port in (7402, 7403, 7404):
                command = [sys.executable, "-c", SEND_REQUEST, cluster_file.parent / "credentials"]
                result = subprocess.run(
                    topology.switch.wrap_command([*command, f"{machine.address}:{etcd_port}"])
                )
                assert (result.returncode == 0) == (role == "coordinator"), (role, etcd_port)


def test_a_worker_advertises_its_host_name_if_that_resolves_to_loopback(topology, tmp_path):
    # Like a Debian machine's own name, this is no loopback literal but resolves to 127.0.1.1.
    host_name = "127.257"
    run_halograph(
        "cluster",
        "init",
        "--coordinator",
        host_name,
        "--dataset-root",
        tmp_path,
        "--directory",
        tmp_path / "lab",
    )
    cluster_file = tmp_path / "lab/cluster.json"
    machine = topology.machines[0]

    def list_workers():
        command = machine.wrap_command([BINARY, "workers", "--json", "--cluster", cluster_file])
        output = subprocess.run(command, capture_output=True, text=True, timeout=300).stdout
        return json.loads(output or '{"workers": []}')["workers"]

    with (
        start_node(machine, "coordinator", "coordinator-0", cluster_file, tmp_path),
        start_node(machine, "worker", "worker-0", cluster_file, tmp_path),
    ):
        wait_until(list_workers, "the worker to join")
        advertised_host, port = list_workers()[0]["address"].split(":")
        assert advertised_host == host_name
        connect = f"import socket; socket.create_connection(('{machine.address}', {port}), timeout=60)"
        subprocess.run(topology.switch.wrap_command([sys.executable, "-c", connect]), check=True)
