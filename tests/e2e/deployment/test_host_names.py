"""Clusters whose machines have names, and whose name servers and addresses fail or change."""

import contextlib
import socket
import socketserver
import struct
import subprocess
import threading

import pytest
from e2e_support import wait_until
from e2e_support.deployed_cluster import add_local_address, deploy_cluster

from bench.main_job.namespaces import INTERFACE, create_topology

pytestmark = pytest.mark.private_namespaces

ADDRESSES = {f"node{index}": f"10.9.0.{index}" for index in (1, 2, 3)}


class NameQueryHandler(socketserver.BaseRequestHandler):
    """Answers a query for one of ADDRESSES, as in RFC 1035."""

    def handle(self):
        query, server_socket = self.request
        question = query[12 : query.index(0, 12) + 5]
        address = ADDRESSES.get(question[1 : 1 + question[0]].decode())
        answer = b""
        if address and question.endswith(b"\0\1\0\1"):
            answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 30, 4) + socket.inet_aton(address)
        header = query[:2] + struct.pack(">HHHHH", 0x8580, 1, bool(answer), 0, 0)
        server_socket.sendto(header + question + answer, self.client_address)


@contextlib.contextmanager
def run_name_server(address):
    """After `shutdown`, the server's socket stays open and is silent."""
    with socketserver.UDPServer((address, 53), NameQueryHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


@pytest.fixture
def replace_system_file(tmp_path):
    def replace_file(name, text):
        (tmp_path / name).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / name, f"/etc/{name}"], check=True)

    for address in ADDRESSES.values():
        add_local_address(address)
    replace_file("resolv.conf", "nameserver 127.0.0.51\nnameserver 127.0.0.52\n")
    return replace_file


def test_workers_and_clients_follow_a_new_leader_while_a_name_server_is_silent(replace_system_file, tmp_path):
    with (
        run_name_server("127.0.0.51") as first_server,
        run_name_server("127.0.0.52"),
        deploy_cluster(tmp_path / "lab", list(ADDRESSES), tmp_path) as cluster,
    ):
        for name in ("worker-0", "worker-1"):
            cluster.start_node(name)
        cluster.wait_for_workers(2)
        first_server.shutdown()
        cluster.kill_process(cluster.get_leader_name())
        assert "worker-1" in cluster.run_command("workers", "--retry-timeout", 60).stdout
        cluster.wait_for_workers(2)
        assert cluster.search_coordinator_logs(" is lost: ") == []


def test_worker_starts_without_the_first_coordinators_name(replace_system_file, tmp_path):
    hosts = [f"{address} {name}\n" for name, address in ADDRESSES.items()]
    replace_system_file("hosts", "".join(hosts))
    with deploy_cluster(tmp_path / "lab", list(ADDRESSES), tmp_path) as cluster:
        cluster.start_node("worker-0")
        cluster.wait_for_workers(1)
        (tmp_path / "hosts").write_text("".join(hosts[1:]))
        cluster.start_node("worker-1")
        log = wait_until(cluster.get_log_path("worker-1").read_text, "the worker's first message")
        assert "listens at 10.9.0.2:" in log


def test_cluster_trains_with_a_name_that_has_only_an_ipv6_address(
    replace_system_file, small_dataset, tmp_path
):
    add_local_address("2001:db8::1")
    replace_system_file("hosts", "2001:db8::1 node1\n")
    with deploy_cluster(tmp_path / "lab", ["node1"], small_dataset) as cluster:
        for name in ("worker-0", "worker-1"):
            cluster.start_node(name)
        cluster.wait_for_workers(2)
        run = cluster.finish_job(cluster.submit_job(small_dataset, 2, "--steps", 40), tmp_path / "run")
        assert run.read_summary()["validation_accuracy"] > 0.8


def test_worker_is_reachable_under_its_own_name_that_resolves_to_loopback(replace_system_file, tmp_path):
    replace_system_file("hosts", "10.9.0.1 node1\n127.0.1.1 node2\n")
    with deploy_cluster(tmp_path / "lab", ["node1"], tmp_path) as cluster:
        cluster.start_node("worker-0", "--listen", "node2:7500")
        cluster.wait_for_workers(1)
        assert cluster.list_live_workers()[0]["address"] == "node2:7500"
        socket.create_connection((ADDRESSES["node2"], 7500)).close()


def test_job_continues_after_a_workers_address_changes(small_dataset, tmp_path):
    with (
        create_topology(2, threading.get_native_id()) as topology,
        deploy_cluster(tmp_path / "lab", [topology.switch.address], small_dataset) as cluster,
    ):
        for index, machine in enumerate(topology.machines):
            cluster.start_node(f"worker-{index}", wrapper=machine.wrap_command([]))
        cluster.wait_for_workers(2)
        job_id = cluster.submit_job(
            small_dataset, 2, "--steps", 1_000_000, "--checkpoint-interval", 50, "--threads", 1
        )
        cluster.wait_for_saved_step(job_id)
        topology.machines[1].run_command(f"ip address flush dev {INTERFACE}")
        topology.machines[1].run_command(f"ip address add 10.211.1.1/16 dev {INTERFACE}")
        wait_until(
            lambda: any(
                worker["address"].startswith("10.211.1.1:") for worker in cluster.list_live_workers()
            ),
            "the new address",
            60,
        )
        progress = cluster.wait_for_progress(job_id, lambda progress: progress["generation"] > 1)
        assert cluster.wait_for_saved_step(job_id, progress["saved_step"] + 100)["workers"] == 2


def test_worker_ignores_a_default_route_that_reaches_no_coordinator(small_dataset, tmp_path):
    with (
        create_topology(1, threading.get_native_id()) as topology,
        deploy_cluster(tmp_path / "lab", [topology.switch.address], small_dataset) as cluster,
    ):
        (machine,) = topology.machines
        for command in (
            "link add uplink type veth peer name gateway",
            "link set gateway up",
            "link set uplink up",
            "address add 10.78.0.2/24 dev uplink",
            "route add default via 10.78.0.1",
            f"address flush dev {INTERFACE}",
        ):
            machine.run_command(f"ip {command}")
        cluster.start_node("worker-0", wrapper=machine.wrap_command([]))
        log_path = cluster.get_log_path("worker-0")
        wait_until(lambda: "listens at 10.78.0.2" in log_path.read_text(), "the start on the uplink")

        machine.run_command(f"ip address add {machine.address}/16 dev {INTERFACE}")

        wait_until(
            lambda: any(
                worker["address"].startswith(f"{machine.address}:") for worker in cluster.list_live_workers()
            ),
            "the address of the cluster's interface",
            60,
        )
