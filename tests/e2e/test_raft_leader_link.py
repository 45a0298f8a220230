"""A link passes the heartbeats of the Raft leader, but not its entries."""

import base64
import contextlib
import json
import ssl
import subprocess
from http.client import HTTPSConnection

import pytest
from e2e_support import wait_until
from e2e_support.store_faults import kill_coordinator

pytestmark = pytest.mark.private_namespaces


def call_etcd(cluster, coordinator, method, request):
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
    connection = HTTPSConnection(
        coordinator["host"], coordinator["etcd_client_port"], timeout=60, context=context
    )
    with contextlib.closing(connection):
        connection.request("POST", f"/v3/{method}", json.dumps(request))
        return json.load(connection.getresponse())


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


@pytest.mark.xfail(reason="a member that lacks entries remains a voter", raises=AssertionError)
def test_follower_whose_link_drops_large_packets_blocks_no_restart(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    leader = wait_until(lambda: find_raft_leader(cluster), "a Raft leader")
    faulty, healthy = (entry["name"] for entry in cluster.config["coordinators"] if entry != leader)
    # The group identifies the connections that this coordinator and its member open.
    group_id = 4321
    kill_coordinator(cluster, faulty)
    cluster.restart_process(faulty, group=group_id)
    wait_until(lambda: "caught up and votes" in cluster.get_log_path(faulty).read_text(), "the promotion")
    rules = f"meta skgid {group_id} ct mark set 1; ct mark 1 meta length > 3000 meta mark set 1"
    chains = (
        f"chain output {{ type filter hook output priority 0; {rules}; }}; "
        "chain input { type filter hook input priority 0; meta mark 1 drop; }"
    )
    subprocess.run(["nft", f"table ip faults {{ {chains}; }}"], check=True)
    put_large_entry(cluster, leader)
    cluster.submit_job(small_dataset, 4)

    kill_coordinator(cluster, healthy)
    cluster.restart_process(healthy)

    submission = ("submit", small_dataset, "--workers", 4, "--retry-timeout", 30)
    assert cluster.run_command(*submission, exit_status=None).returncode == 0
