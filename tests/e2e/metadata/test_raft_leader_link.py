"""Faulty links between etcd members."""

import base64
import contextlib
import itertools
import subprocess

import pytest
from e2e_support import wait_until
from e2e_support.store_faults import call_etcd, kill_coordinator, wait_for_members

pytestmark = pytest.mark.private_namespaces

FIRST_GROUP_ID = 4321


def find_raft_leader(cluster):
    for coordinator in cluster.config["coordinators"]:
        with contextlib.suppress(OSError, KeyError):
            status = call_etcd(cluster, coordinator, "maintenance/status", {})
            if status["leader"] == status["header"]["member_id"]:
                return coordinator
    return None


def put_large_entry(cluster, coordinator):
    padding = base64.b64encode(b"x" * 20_000).decode()
    call_etcd(cluster, coordinator, "kv/put", {"key": padding, "value": padding})


def test_raft_leader_whose_link_drops_large_packets_is_replaced(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    coordinator = wait_until(lambda: find_raft_leader(cluster), "a Raft leader")
    # Entries and heartbeats leave the peer port on separate connections.
    rule = f"tcp sport {coordinator['etcd_peer_port']} meta length > 3000 drop"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip faults {{ {chain}; }}"], check=True)
    put_large_entry(cluster, coordinator)

    job_id = cluster.submit_job(small_dataset, 2, "--steps", 5, "--threads", 1)

    assert cluster.wait_for_saved_step(job_id, 5)["saved_step"] == 5


def restart_in_group(cluster, coordinator, group_id):
    """`group_id` then identifies the connections that the coordinator and its member open."""
    name = coordinator["name"]
    coordinator_names = cluster.get_process_names("coordinator")
    # Only while the other two vote does the member return as a learner.
    wait_for_members(cluster, coordinator_names)
    kill_coordinator(cluster, name)
    cluster.get_log_path(name).unlink()
    cluster.restart_process(name, group=group_id)
    wait_until(lambda: "caught up and votes" in cluster.get_log_path(name).read_text(), "the promotion")
    wait_for_members(cluster, coordinator_names)


def assert_service_after_restart(cluster, coordinator, dataset):
    kill_coordinator(cluster, coordinator["name"])
    cluster.restart_process(coordinator["name"])
    # The old leader may still answer reads, so only a commit shows that etcd has a quorum.
    cluster.submit_job(dataset, 4, "--retry-timeout", 30)


def test_follower_whose_link_drops_large_packets_blocks_no_restart(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    leader = wait_until(lambda: find_raft_leader(cluster), "a Raft leader")
    faulty, healthy = (entry for entry in cluster.config["coordinators"] if entry != leader)
    restart_in_group(cluster, faulty, FIRST_GROUP_ID)
    rules = f"meta skgid {FIRST_GROUP_ID} ct mark set 1; ct mark 1 meta length > 3000 meta mark set 1"
    chains = (
        f"chain output {{ type filter hook output priority 0; {rules}; }}; "
        "chain input { type filter hook input priority 0; meta mark 1 drop; }"
    )
    subprocess.run(["nft", f"table ip faults {{ {chains}; }}"], check=True)
    put_large_entry(cluster, leader)
    cluster.submit_job(small_dataset, 4)

    assert_service_after_restart(cluster, healthy, small_dataset)


def test_cut_link_between_followers_blocks_no_restart(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    leader = wait_until(lambda: find_raft_leader(cluster), "a Raft leader")
    followers = [entry for entry in cluster.config["coordinators"] if entry != leader]
    rules = ""
    for group_id, (source, target) in enumerate(itertools.permutations(followers), FIRST_GROUP_ID):
        restart_in_group(cluster, source, group_id)
        ports = ", ".join(str(port) for key, port in target.items() if key.endswith("_port"))
        rules += f"meta skgid {group_id} tcp dport {{ {ports} }} drop; "
    chain = f"chain output {{ type filter hook output priority 0; {rules}}}"
    subprocess.run(["nft", f"table ip faults {{ {chain}; }}"], check=True)
    cluster.submit_job(small_dataset, 4)

    assert_service_after_restart(cluster, leader, small_dataset)
