"""Leaders that must be replaced although their lease has not expired."""

import base64
import contextlib
import json
import os
import shutil
import subprocess

import pytest
from e2e_support import send_request, wait_until
from e2e_support.external_etcd import ExternalEtcd
from e2e_support.store_faults import (
    add_firewall,
    call_etcd,
    kill_processes,
    restart_processes,
    wait_for_running_voters,
)

PROCESS_LIMIT = 150
CUT_GROUP_ID = 4321


def find_leader(url):
    with contextlib.suppress(OSError):
        response = send_request(url, "GET", "/v1/health", timeout=1)
        return response.parse_json()["leader"] if response.status == 200 else None


def has_other_leader(cluster, leader):
    coordinators = zip(
        cluster.get_process_names("coordinator"), cluster.config["coordinator_urls"], strict=True
    )
    url = next(url for name, url in coordinators if name != leader)
    return find_leader(url) not in (None, leader)


def test_killed_leader_of_an_external_etcd_is_replaced_before_its_lease_ends(
    start_cluster, request, tmp_path
):
    etcd = ExternalEtcd(tmp_path / "etcd")
    request.addfinalizer(etcd.destroy_member)
    cluster = start_cluster(machines=3, coordinators=3)
    coordinators = cluster.get_process_names("coordinator")
    kill_processes(cluster, coordinators)
    for name in coordinators:
        shutil.rmtree(cluster.processes[name]["directory"])
        cluster.processes[name]["command"] += ["--etcd", etcd.url]
    restart_processes(cluster, coordinators)
    cluster.run_command("user", "add", "ada")
    leader = cluster.get_json("/v1/health")["leader"]
    for url in cluster.config["coordinator_urls"]:
        wait_until(lambda url=url: find_leader(url) == leader, f"the leader at {url}")
    all_keys = dict.fromkeys(("key", "range_end"), base64.b64encode(b"\0").decode())
    entries = send_request(etcd.url, "POST", "/v3/kv/range", body=all_keys).parse_json()["kvs"]
    (lease_id,) = (entry["lease"] for entry in entries if "lease" in entry)

    cluster.kill_process(leader)

    def renew_lease_and_find_successor():
        send_request(etcd.url, "POST", "/v3/lease/keepalive", body=json.dumps({"ID": lease_id}).encode())
        return has_other_leader(cluster, leader)

    wait_until(renew_lease_and_find_successor, "another leader", 60)


@pytest.mark.private_namespaces
def test_leader_that_cannot_start_a_thread_resigns(start_cluster, request):
    cluster = start_cluster("--failure-timeout", 3, machines=3, coordinators=3)
    coordinators = cluster.get_process_names("coordinator")
    kill_processes(cluster, coordinators)
    user_ids = {name: 300_000 + 3 * os.getpid() + index for index, name in enumerate(coordinators)}
    # The limit applies to neither the real user ID of root, nor a process with one of these capabilities.
    for name, user_id in user_ids.items():
        wrapper = [
            "prlimit",
            f"--nproc={PROCESS_LIMIT}",
            "setpriv",
            f"--ruid={user_id}",
            "--bounding-set=-sys_resource,-sys_admin",
        ]
        cluster.processes[name]["command"][:0] = wrapper
    restart_processes(cluster, coordinators)
    cluster.run_command("user", "add", "ada")
    leader = cluster.get_json("/v1/health")["leader"]

    for _ in range(PROCESS_LIMIT):
        process = subprocess.Popen(["sleep", "300"], user=user_ids[leader])
        request.addfinalizer(process.wait)
        request.addfinalizer(process.kill)

    wait_until(lambda: has_other_leader(cluster, leader), "another leader", 60)


@pytest.mark.private_namespaces
def test_leader_resigns_if_its_write_quorum_reaches_only_a_follower(start_cluster):
    """Half of the six workers still reach the leader, and a change needs four."""
    cluster = start_cluster("--failure-timeout", 2, machines=6, coordinators=3)
    cut_workers = cluster.get_process_names("worker")[:3]
    kill_processes(cluster, cut_workers)
    for name in cut_workers:
        cluster.restart_process(name, group=CUT_GROUP_ID)

    def has_six_holders():
        workers = cluster.get_json("/v1/workers")["workers"]
        return sum(worker["holds_metadata"] and worker["state"] == "idle" for worker in workers) == 6

    cluster.run_command("user", "add", "ada")
    wait_until(has_six_holders, "six live holders")
    leader = cluster.get_json("/v1/health")["leader"]
    (port,) = (entry["control_port"] for entry in cluster.config["coordinators"] if entry["name"] == leader)

    add_firewall("", f"meta skgid {CUT_GROUP_ID} tcp dport {port} drop;")

    wait_until(lambda: has_other_leader(cluster, leader), "another leader", 60)
    cluster.run_command("user", "add", "bob")


def test_idle_leader_proves_to_a_restarted_follower_that_it_runs(start_cluster):
    """Otherwise that follower's failover would wait for the holders like a restart of the store."""
    cluster = start_cluster(machines=3, coordinators=3)
    cluster.run_command("user", "add", "ada")
    wait_for_running_voters(cluster)
    leader = cluster.get_json("/v1/health")["leader"]
    follower, observer = sorted(cluster.config["coordinators"], key=lambda entry: entry["name"] == leader)[:2]
    key = base64.b64encode(f"halograph/{cluster.config['cluster_id']}/election/commit".encode()).decode()

    def read_latest_commit():
        with contextlib.suppress(OSError, KeyError):
            return call_etcd(cluster, observer, "kv/range", {"key": key})["kvs"][0]["value"]

    kill_processes(cluster, [follower["name"]])
    commit = wait_until(read_latest_commit, "the latest commit")

    cluster.restart_process(follower["name"])

    wait_until(lambda: read_latest_commit() not in (None, commit), "a further commit")
