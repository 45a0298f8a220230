"""Coordinators that use an etcd cluster which they do not supervise."""

import contextlib
import json
import shutil
import time
from pathlib import Path

import pytest
from e2e_support import EndlessJob, is_process_running, run_halograph, send_request, wait_until
from e2e_support.external_etcd import find_free_ports, run_external_etcd
from e2e_support.store_faults import get_directory

FAILURE_TIMEOUT = 2


@pytest.fixture
def etcd(tmp_path):
    with run_external_etcd(tmp_path / "etcd") as member:
        yield member


@pytest.fixture
def cluster(etcd, start_cluster):
    """Its coordinators are stopped, and use `etcd` when they restart."""
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=4, coordinators=3)
    for name in cluster.get_process_names("coordinator"):
        cluster.kill_process(name)
        shutil.rmtree(cluster.processes[name]["directory"])
        cluster.processes[name]["command"] += ["--etcd", etcd.url]
    return cluster


def move_http_port(cluster, name):
    """The coordinator then listens at another port than the one that all others connect to."""
    config = json.loads(cluster.cluster_file.read_text())
    (entry,) = (entry for entry in config["coordinators"] if entry["name"] == name)
    (entry["http_port"],) = find_free_ports(1)
    path = cluster.directory / f"{name}.json"
    path.write_text(json.dumps(config))
    command = cluster.processes[name]["command"]
    command[command.index("--cluster") + 1] = str(path)
    return f"http://127.0.0.1:{entry['http_port']}"


def wait_for_health(url):
    def get_health():
        with contextlib.suppress(OSError):
            response = send_request(url, "GET", "/v1/health")
            # The leader of the empty store answers too, until a worker shows it the cluster's metadata.
            return (
                response.status == 200 and response.parse_json()["worker_count"] > 0 and response.parse_json()
            )

    return wait_until(get_health, f"a leader to answer at {url}")


def test_a_leader_whose_http_port_is_unreachable_resigns(cluster, small_dataset):
    moved_url = move_http_port(cluster, "coordinator-0")
    cluster.restart_process("coordinator-0")
    assert wait_for_health(moved_url)["leader"] == "coordinator-0"
    cluster.restart_process("coordinator-1")
    cluster.restart_process("coordinator-2")
    assert cluster.get_json("/v1/health")["leader"] != "coordinator-0"
    EndlessJob(cluster, small_dataset, 2).save_checkpoint()


def test_a_leader_stays_if_no_http_port_is_reachable_between_the_coordinators(cluster):
    urls = {name: move_http_port(cluster, name) for name in cluster.get_process_names("coordinator")}
    cluster.restart_process("coordinator-0")
    term = wait_for_health(urls["coordinator-0"])["leader_term"]
    cluster.restart_process("coordinator-1")
    cluster.restart_process("coordinator-2")
    time.sleep(2 * FAILURE_TIMEOUT)
    assert wait_for_health(urls["coordinator-0"])["leader_term"] == term


def test_a_replaced_coordinator_exits_and_its_successor_leads(cluster, small_dataset, tmp_path):
    for name in ("coordinator-0", "coordinator-1"):
        cluster.restart_process(name)
    job = EndlessJob(cluster, small_dataset, 2)
    saved_step = job.save_checkpoint()["saved_step"]
    # Only the successor gets the updated cluster file.
    directory = tmp_path / "administrator"
    shutil.copytree(cluster.directory / "credentials", directory / "credentials")
    for name in ("token", "cluster.json"):
        shutil.copy(cluster.directory / name, directory)
    run_halograph(
        "cluster", "replace-coordinator", "coordinator-2", "--host", "127.0.0.2", "--directory", directory
    )

    cluster.restart_process("coordinator-2")
    wait_until(lambda: not is_process_running(cluster.processes["coordinator-2"]["pid"]), "the exit")
    assert "was replaced by the one at 127.0.0.2" in cluster.get_log_path("coordinator-2").read_text()

    process = cluster.processes["coordinator-2"]
    shutil.rmtree(process["directory"])
    process["command"][process["command"].index("--cluster") + 1] = str(directory / "cluster.json")
    for name in cluster.get_process_names("worker"):
        wait_until((get_directory(cluster, name) / "coordinators.json").exists, "the new address")
    for name in ("coordinator-0", "coordinator-1"):
        cluster.kill_process(name)
    cluster.restart_process("coordinator-2")
    successor_url = json.loads((directory / "cluster.json").read_text())["coordinator_urls"][2]
    assert wait_for_health(successor_url)["leader"] == "coordinator-2"
    # This follower knows the successor only from the store.
    shutil.rmtree(get_directory(cluster, "coordinator-0"))
    cluster.restart_process("coordinator-0")
    assert wait_for_health(cluster.config["coordinator_urls"][0])["leader"] == "coordinator-2"
    assert job.save_checkpoint()["saved_step"] > saved_step


def test_an_emptied_store_with_only_empty_workers_denies_no_job(cluster, etcd, small_dataset, tmp_path):
    coordinators = cluster.get_process_names("coordinator")
    for name in coordinators:
        cluster.restart_process(name)
    body = {"dataset": str(small_dataset), "workers": 2, "config": {"steps": 20, "threads": 1}}
    submission = {"body": body, "headers": {"Idempotency-Key": "key"}}
    job_id = cluster.send_request("POST", "/v1/jobs", **submission).parse_json()["job_id"]
    cluster.run_command("wait", job_id)
    time.sleep(FAILURE_TIMEOUT)
    for name in cluster.processes:
        cluster.kill_process(name)
    etcd.destroy_member()
    etcd.start_empty_member()
    empty_workers = ["worker-2", "worker-3"]
    for name in empty_workers:
        Path(cluster.processes[name]["directory"]).rename(tmp_path / name)
    for name in coordinators + empty_workers:
        cluster.restart_process(name)

    def is_refused(method, path, **options):
        with contextlib.suppress(OSError):
            url = cluster.config["coordinator_urls"][0]
            response = send_request(url, method, path, token=cluster.token, **options)
            assert response.status == 503, response.body
            return "waits for machines [machine-0, machine-1]" in response.body.decode()

    # The first answers come from before the failure timeout, and the last ones from after it.
    for delay in (0, 2 * FAILURE_TIMEOUT):
        time.sleep(delay)
        wait_until(lambda: is_refused("GET", f"/v1/jobs/{job_id}/progress"), "a refusal")
        wait_until(lambda: is_refused("GET", "/v1/jobs"), "a refusal")
        wait_until(lambda: is_refused("POST", "/v1/jobs", **submission), "a refusal")
    for name in empty_workers:
        cluster.kill_process(name)
        shutil.rmtree(cluster.processes[name]["directory"])
        (tmp_path / name).rename(cluster.processes[name]["directory"])
    for name in cluster.get_process_names("worker"):
        cluster.restart_process(name)
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 4, "the workers to return")
    assert cluster.send_request("POST", "/v1/jobs", **submission).parse_json()["job_id"] == job_id
