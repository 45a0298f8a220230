"""`cluster replace-coordinator`. Only the new coordinator gets the updated cluster file."""

import json
import shutil

import pytest
from e2e_support import is_process_running, run_halograph, wait_until
from e2e_support.deployed_cluster import add_local_address, deploy_cluster
from e2e_support.store_faults import get_directory, kill_processes, restart_processes, wait_for_members
from halograph.api import ApiClient

pytestmark = pytest.mark.private_namespaces

COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]
WORKERS = ["worker-0", "worker-1", "worker-2"]


def copy_cluster_files(cluster, directory):
    shutil.copytree(cluster.directory / "credentials", directory / "credentials")
    shutil.copy(cluster.directory / "token", directory)
    shutil.copy(cluster.cluster_file, directory)
    return directory / "cluster.json"


def replace_coordinator(cluster_file, *arguments, **options):
    return run_halograph(
        "cluster", "replace-coordinator", "--directory", cluster_file.parent, *arguments, **options
    )


def assert_start_is_refused(cluster, name):
    cluster.get_log_path(name).unlink()
    cluster.restart_process(name)
    wait_until(lambda: not is_process_running(cluster.processes[name]["pid"]), f"the exit of {name}")
    log = cluster.get_log_path(name).read_text()
    assert "was replaced by the one at" in log
    assert "caught up and votes" not in log


@pytest.mark.parametrize(
    ("network", "empties_member"), [("127.0.0", True), ("10.77.0", False)], ids=["loopback", "tls"]
)
def test_nodes_and_clients_keep_the_new_address_of_a_coordinator(
    network, empties_member, small_dataset, tmp_path
):
    *hosts, new_host = (f"{network}.{index}" for index in range(11, 15))
    for host in (*hosts, new_host):
        add_local_address(host)
    with deploy_cluster(tmp_path / "cluster", hosts, small_dataset.parent) as cluster:
        for name in WORKERS[:2]:
            cluster.start_node(name)
        cluster.wait_for_workers(2)
        wait_for_members(cluster, COORDINATORS)
        admin_file, client_file = (
            copy_cluster_files(cluster, tmp_path / name) for name in ("admin", "client")
        )
        client = ApiClient(cluster.cluster_file, None)

        def submit_job(worker_count, step_count):
            flags = (
                "--workers",
                worker_count,
                "--steps",
                step_count,
                "--threads",
                1,
                "--cluster",
                client_file,
            )
            return run_halograph("submit", small_dataset, *flags).stdout.strip()

        def run_job(worker_count):
            job_id = submit_job(worker_count, 5)
            run_halograph("wait", job_id, "--cluster", client_file)
            assert client.get_json(f"/v1/jobs/{job_id}/progress", 60)["saved_step"] == 5

        run_job(2)
        endless_id = submit_job(1, 1_000_000)
        progress_path = f"/v1/jobs/{endless_id}/progress"
        wait_until(lambda: client.get_json(progress_path, 60)["step"] > 0, "the first step")
        kill_processes(cluster, ["coordinator-2"])
        for _ in range(2):
            replace_coordinator(admin_file, "coordinator-2", "--host", new_host)
        assert len(json.loads(admin_file.read_text())["replaced_coordinators"]) == 1
        assert_start_is_refused(cluster, "coordinator-2")
        cluster.start_node("coordinator-new", node_name="coordinator-2", cluster_file=admin_file)
        wait_for_members(cluster, COORDINATORS, observers=[*COORDINATORS[:2], "coordinator-new"])
        promotion_step = client.get_json(progress_path, 60)["step"]
        wait_until(lambda: client.get_json(progress_path, 60)["step"] > promotion_step, "a further step")
        progress = client.get_json(progress_path, 60)
        assert (progress["state"], progress["generation"]) == ("running", 1)
        run_halograph("cancel", endless_id, "--cluster", client_file)
        assert new_host in json.loads(client_file.read_text())["coordinator_urls"][2]
        assert new_host not in cluster.cluster_file.read_text()
        shutil.rmtree(get_directory(cluster, "coordinator-2"))
        assert_start_is_refused(cluster, "coordinator-2")

        # The quorum now needs the new coordinator, also after a restart of every node.
        kill_processes(cluster, ["coordinator-0"])
        wait_for_members(cluster, COORDINATORS[1:], observers=["coordinator-1", "coordinator-new"])
        kill_processes(cluster, ["coordinator-1", "coordinator-new", *WORKERS[:2]])
        cluster.restart_process("coordinator-1")
        cluster.start_node("worker-2")
        wait_until(
            (get_directory(cluster, "worker-2") / "coordinators.json").exists, "a follower's addresses"
        )
        if empties_member:  # Only the new coordinator then has a log, and its own address.
            kill_processes(cluster, ["coordinator-1"])
            shutil.rmtree(get_directory(cluster, "coordinator-1"))
            cluster.restart_process("coordinator-1")
        restart_processes(cluster, ["coordinator-new", *WORKERS[:2]])
        run_job(3)

        # No address in the workers' cluster file answers any more.
        replace_coordinator(admin_file, "coordinator-0", "--host", new_host, "--port", 7500)
        cluster.start_node("coordinator-newer", node_name="coordinator-0", cluster_file=admin_file)
        wait_for_members(cluster, COORDINATORS, observers=["coordinator-new", "coordinator-newer"])
        kill_processes(cluster, ["coordinator-1", *WORKERS])
        restart_processes(cluster, WORKERS)
        run_job(3)


def test_a_replacement_that_could_cost_the_quorum_is_refused(start_cluster):
    cluster = start_cluster(coordinators=3)
    original_text = cluster.cluster_file.read_text()
    used_port = cluster.config["coordinators"][0]["control_port"]
    wait_for_members(cluster, COORDINATORS)
    for arguments, message in [
        (("coordinator-2", "--host", "127.0.0.2"), "still runs"),
        (("coordinator-3", "--host", "127.0.0.2"), "no coordinator named"),
        (("coordinator-2", "--host", "10.77.0.1"), "one is a loopback address"),
        (("coordinator-2", "--host", "127.0.0.2:7400"), "expected a DNS name or an IP address"),
        (("coordinator-2", "--host", "127.0.0.1", "--port", used_port), "choose another host or port"),
    ]:
        assert message in replace_coordinator(cluster.cluster_file, *arguments, exit_status=1).stderr
    kill_processes(cluster, ["coordinator-2"])
    alias_arguments = ("coordinator-2", "--host", "localhost", "--port", used_port)
    assert (
        "already listens" in replace_coordinator(cluster.cluster_file, *alias_arguments, exit_status=1).stderr
    )
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    path = "/v1/coordinators/coordinator-2/replace"
    assert cluster.send_request("POST", path, body={"host": "127.0.0.2"}, token=token).status == 403
    assert cluster.cluster_file.read_text() == original_text


def test_a_host_that_is_no_machine_is_refused(small_dataset, tmp_path):
    """No name server is reachable from the test's network namespace."""
    hosts = [f"10.77.0.{index}" for index in range(11, 14)]
    for host in hosts:
        add_local_address(host)
    with deploy_cluster(tmp_path / "cluster", hosts, small_dataset.parent) as cluster:
        wait_for_members(cluster, COORDINATORS)
        kill_processes(cluster, ["coordinator-2"])
        original_text = cluster.cluster_file.read_text()
        for host in ("0.0.0.0", "0", "::", "224.0.0.1", "255.255.255.255", "coordinator.invalid"):
            result = replace_coordinator(cluster.cluster_file, "coordinator-2", "--host", host, exit_status=1)
            message = "does not resolve" if host.endswith(".invalid") else "expected that of one machine"
            assert message in result.stderr
        assert cluster.cluster_file.read_text() == original_text
        cluster.restart_process("coordinator-2")
        wait_for_members(cluster, COORDINATORS)
