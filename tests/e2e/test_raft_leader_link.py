"""A Raft leader whose heartbeats arrive, but whose entries do not, is replaced."""

import base64
import contextlib
import json
import ssl
import subprocess
from http.client import HTTPSConnection

import pytest
from e2e_support import wait_until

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


def test_raft_leader_whose_link_drops_large_packets_is_replaced(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    coordinator = wait_until(lambda: find_raft_leader(cluster), "a Raft leader")
    # Entries and heartbeats leave the peer port on separate connections.
    rule = f"tcp sport {coordinator['etcd_peer_port']} meta length > 3000 drop"
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip faults {{ {chain}; }}"], check=True)
    padding = base64.b64encode(b"x" * 20_000).decode()
    call_etcd(cluster, coordinator, "kv/put", {"key": padding, "value": padding})

    job_id = cluster.submit_job(small_dataset, 2, "--steps", 5, "--threads", 1)

    assert cluster.wait_for_saved_step(job_id, 5)["saved_step"] == 5
