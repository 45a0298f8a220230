"""Restarts of coordinators beside a faulty one, after replacements, and with another coordinator count."""

import base64
import contextlib
import json
import os
import shutil
import subprocess

import pytest
from e2e_support import is_process_running, run_halograph, send_request, wait_until
from e2e_support.disks import mount_tmpfs
from e2e_support.store_faults import (
    add_firewall,
    back_up_directories,
    call_etcd,
    get_directory,
    kill_processes,
    restart_processes,
    restore_directories,
    wait_for_members,
    wait_for_running_voters,
)

pytestmark = pytest.mark.private_namespaces

COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]
FAULTY_GROUP_ID = 4321


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(machines=3, coordinators=3)
    wait_for_members(cluster, COORDINATORS)
    return cluster


def wait_for_commit(cluster, indices, timeout=120):
    """Waits until one of the coordinators with these indices confirms a change."""

    def add_user(index):
        with contextlib.suppress(OSError):
            url = cluster.config["coordinator_urls"][index]
            options = {"body": {"name": "ada"}, "token": cluster.token, "timeout": 5}
            return send_request(url, "POST", "/v1/users", **options).status == 200

    wait_until(lambda: any(map(add_user, indices)), "a confirmed change", timeout)


def count_voters(cluster):
    """Of the members that etcd lists at the coordinators' present addresses."""
    coordinators = cluster.config["coordinators"]
    urls = [[f"https://{entry['host']}:{entry['etcd_peer_port']}"] for entry in coordinators]
    # The certificate names only this address.
    kept_coordinator = next(entry for entry in coordinators if entry["host"] == "127.0.0.1")
    with contextlib.suppress(OSError):
        members = call_etcd(cluster, kept_coordinator, "cluster/member/list", {}).get("members", [])
        return sum(member["peerURLs"] in urls and not member.get("isLearner") for member in members)
    return 0


def restart_coordinators(cluster, names):
    kill_processes(cluster, names)
    restart_processes(cluster, names)


def rejoin_coordinator(cluster, name, **options):
    """Restarts it and waits until its new member votes. The options are those of subprocess.Popen."""
    kill_processes(cluster, [name])
    cluster.get_log_path(name).unlink()
    cluster.restart_process(name, **options)
    wait_until(lambda: "caught up and votes" in cluster.get_log_path(name).read_text(), "the promotion", 60)


def replace_coordinator(cluster, index, host, *flags):
    name = COORDINATORS[index]
    kill_processes(cluster, [name])
    run_halograph(
        "cluster", "replace-coordinator", name, "--host", host, *flags, "--directory", cluster.directory
    )
    cluster.config = json.loads(cluster.cluster_file.read_text())
    shutil.rmtree(get_directory(cluster, name))
    cluster.get_log_path(name).unlink()
    cluster.restart_process(name)
    wait_until(lambda: "caught up and votes" in cluster.get_log_path(name).read_text(), "the promotion")
    wait_for_members(cluster, COORDINATORS)


def test_coordinator_whose_disk_access_blocks_prevents_no_restart(cluster):
    # Paused supervisors remove no member, so all three remain voters.
    for name in COORDINATORS:
        cluster.pause_process(name)
    # Reading a FIFO blocks like a disk that completes no request.
    path = get_directory(cluster, "coordinator-2") / "etcd/current/members.json"
    path.unlink()
    os.mkfifo(path)

    restart_coordinators(cluster, COORDINATORS[:2])
    cluster.resume_process("coordinator-2")

    wait_for_commit(cluster, [0, 1])


def transfer_raft_leadership(cluster, index):
    coordinators = cluster.config["coordinators"]

    def is_raft_leader():
        status = call_etcd(cluster, coordinators[index], "maintenance/status", {})
        member_id = status["header"]["member_id"]
        for coordinator in coordinators:
            call_etcd(cluster, coordinator, "maintenance/transfer-leadership", {"targetID": member_id})
        return status.get("leader") == member_id

    wait_until(is_raft_leader, f"the Raft leadership of {COORDINATORS[index]}")


@pytest.mark.parametrize("raft_leader_index", [0, 1])
def test_link_that_drops_handshakes_prevents_no_restart(cluster, raft_leader_index, request):
    """Connections that were established earlier still pass small messages."""
    if raft_leader_index == 0 and b"etcd Version: 3.5." in subprocess.check_output(["etcd", "--version"]):
        request.applymarker(
            pytest.mark.xfail(raises=TimeoutError, strict=False, reason="docs/known-issues.md")
        )
    rejoin_coordinator(cluster, "coordinator-0", group=FAULTY_GROUP_ID)
    wait_for_members(cluster, COORDINATORS)
    # Its supervisor then has a connection to that of coordinator-0.
    rejoin_coordinator(cluster, "coordinator-1")
    wait_for_members(cluster, COORDINATORS)
    transfer_raft_leadership(cluster, raft_leader_index)
    faulty = cluster.config["coordinators"][0]
    ports = ", ".join(str(port) for key, port in faulty.items() if key.endswith("_port"))
    add_firewall(
        "ct mark 1 meta length > 1500 drop;",
        f"meta skgid {FAULTY_GROUP_ID} ct mark set 1; tcp dport {{ {ports} }} ct mark set 1;",
    )
    wait_for_commit(cluster, [1, 2])

    restart_coordinators(cluster, ["coordinator-2"])

    def commit_large_entry():
        padding = base64.b64encode(b"x" * 20_000).decode()
        with contextlib.suppress(OSError):
            restarted = cluster.config["coordinators"][2]
            return "header" in call_etcd(cluster, restarted, "kv/put", {"key": padding, "value": padding})

    wait_until(commit_large_entry, "a commit through the restarted member", 180)
    wait_for_commit(cluster, [1, 2])


def test_coordinators_rejoin_although_the_supervisor_port_of_the_third_is_blocked(cluster):
    add_firewall(f"tcp dport {cluster.config['coordinators'][0]['etcd_supervisor_port']} drop;")

    for name in COORDINATORS[1:]:
        rejoin_coordinator(cluster, name)
        wait_for_members(cluster, COORDINATORS)

    wait_for_commit(cluster, [1, 2])


# Of two equal logs, the first coordinator's restarts etcd.
@pytest.mark.parametrize("verdict", ["drop", "reject"])
@pytest.mark.parametrize("blocked_index", [0, 2])
def test_overlapping_restarts_end_although_the_supervisor_port_of_the_third_is_blocked(
    cluster, blocked_index, verdict
):
    add_firewall(
        f"tcp dport {cluster.config['coordinators'][blocked_index]['etcd_supervisor_port']} {verdict};"
    )
    second_name = COORDINATORS[2 - blocked_index]
    kill_processes(cluster, ["coordinator-1"])
    wait_for_members(cluster, ["coordinator-0", "coordinator-2"])
    kill_processes(cluster, [second_name])

    restart_processes(cluster, ["coordinator-1", second_name])

    wait_for_commit(cluster, range(3))


def test_emptied_member_of_two_restarts_although_the_supervisor_port_of_the_other_is_blocked(cluster):
    kill_processes(cluster, ["coordinator-2"])
    wait_for_members(cluster, COORDINATORS[:2])
    add_firewall(f"tcp dport {cluster.config['coordinators'][0]['etcd_supervisor_port']} reject;")
    kill_processes(cluster, ["coordinator-1"])
    shutil.rmtree(get_directory(cluster, "coordinator-1"))

    cluster.restart_process("coordinator-1")

    wait_for_commit(cluster, [0, 1])
    wait_for_members(cluster, COORDINATORS[:2])


def test_coordinator_that_accepts_no_connection_is_omitted_from_a_restart(cluster):
    ports = [str(port) for key, port in cluster.config["coordinators"][0].items() if key.endswith("_port")]
    # Paused supervisors remove no member, so all three remain voters.
    for name in COORDINATORS:
        cluster.pause_process(name)
    kill_processes(cluster, COORDINATORS)
    add_firewall("", f"meta skgid != {FAULTY_GROUP_ID} tcp dport {{ {', '.join(ports)} }} drop;")

    cluster.restart_process("coordinator-0", group=FAULTY_GROUP_ID)
    restart_processes(cluster, COORDINATORS[1:])

    wait_for_commit(cluster, [1, 2])


def test_coordinator_that_opens_no_connection_is_omitted_from_a_restart(cluster):
    rejoin_coordinator(cluster, "coordinator-0", group=FAULTY_GROUP_ID)
    wait_for_members(cluster, COORDINATORS)
    peers = cluster.config["coordinators"][1:]
    ports = [str(port) for peer in peers for key, port in peer.items() if key.endswith("_port")]
    # Paused supervisors remove no member, so all three remain voters.
    for name in COORDINATORS:
        cluster.pause_process(name)
    kill_processes(cluster, COORDINATORS[1:])
    add_firewall("", f"meta skgid {FAULTY_GROUP_ID} tcp dport {{ {', '.join(ports)} }} drop;")

    cluster.resume_process("coordinator-0")
    restart_processes(cluster, COORDINATORS[1:])

    wait_for_commit(cluster, [1, 2])


@pytest.mark.xfail(raises=TimeoutError, strict=False, reason="docs/known-issues.md")
@pytest.mark.parametrize("index", [0, 1])
def test_voter_that_cannot_connect_to_the_other_stops_no_change_beside_a_full_disk(cluster, index, request):
    rejoin_coordinator(cluster, COORDINATORS[index], group=FAULTY_GROUP_ID)
    wait_for_members(cluster, COORDINATORS)
    kill_processes(cluster, ["coordinator-2"])
    mount_tmpfs(request, get_directory(cluster, "coordinator-2"), "50m")
    cluster.restart_process("coordinator-2")
    wait_for_members(cluster, COORDINATORS[:2])
    other = cluster.config["coordinators"][1 - index]
    ports = [str(port) for key, port in other.items() if key.endswith("_port")]

    add_firewall("", f"meta skgid {FAULTY_GROUP_ID} tcp dport {{ {', '.join(ports)} }} drop;")

    log_path = cluster.get_log_path(COORDINATORS[index])
    wait_until(lambda: "no quorum" in log_path.read_text(), "the loss of the quorum", 40)
    wait_for_commit(cluster, [0, 1], 60)


def take_snapshot(cluster):
    """Returns once any coordinator may stop again."""
    back_up_directories(cluster, COORDINATORS)
    wait_for_commit(cluster, range(3))
    wait_for_running_voters(cluster)


def restore_snapshot_after_replacements(cluster, replaced_indices, emptied_indices=()):
    """Returns the token of a user that only the holders then know."""
    take_snapshot(cluster)
    for index in replaced_indices:
        replace_coordinator(cluster, index, f"127.0.0.{10 + index}")
    token = cluster.run_command("user", "add", "bob").stdout.strip()
    kill_processes(cluster, COORDINATORS)

    restore_directories(cluster, COORDINATORS)
    for index in emptied_indices:
        shutil.rmtree(get_directory(cluster, COORDINATORS[index]))
    restart_processes(cluster, COORDINATORS)
    return token


def test_coordinators_restart_from_a_snapshot_that_has_none_of_their_addresses(cluster):
    token = restore_snapshot_after_replacements(cluster, range(3))

    wait_for_commit(cluster, range(3))
    assert cluster.send_request("GET", "/v1/jobs", token=token).status == 200


def test_coordinator_restarts_from_a_snapshot_beside_two_empty_replacements(cluster):
    token = restore_snapshot_after_replacements(cluster, (2, 1), emptied_indices=(2, 1))

    wait_for_commit(cluster, range(3))
    assert cluster.send_request("GET", "/v1/jobs", token=token).status == 200


def test_moved_coordinator_restarts_from_a_snapshot_beside_two_empty_directories(cluster):
    token = restore_snapshot_after_replacements(cluster, (0,), emptied_indices=(1, 2))

    wait_for_commit(cluster, range(3))
    assert cluster.send_request("GET", "/v1/jobs", token=token).status == 200
    # With all three running, that is the only timeout of over 30 s that could have ended the outage.
    assert "timeout of its log's replay" not in cluster.get_log_path("coordinator-0").read_text()


def test_coordinators_restart_from_a_snapshot_after_one_has_moved_to_the_address_of_another(cluster):
    first_port = cluster.config["coordinators"][2]["http_port"]
    take_snapshot(cluster)
    replace_coordinator(cluster, 2, "127.0.0.12")
    replace_coordinator(cluster, 1, "127.0.0.1", "--port", first_port)
    kill_processes(cluster, COORDINATORS)

    restore_directories(cluster, COORDINATORS)
    restart_processes(cluster, COORDINATORS)

    wait_for_commit(cluster, range(3))
    wait_until(lambda: count_voters(cluster) == 3, "three voters at the present addresses")


@pytest.mark.parametrize("replaced_indices", [(1,), (2, 1), (0, 1)], ids=str)
def test_coordinators_restart_from_a_snapshot_with_their_earlier_addresses(cluster, replaced_indices):
    token = restore_snapshot_after_replacements(cluster, replaced_indices)

    wait_for_commit(cluster, range(3))
    assert cluster.send_request("GET", "/v1/jobs", token=token).status == 200
    wait_until(lambda: count_voters(cluster) == 3, "three voters at the present addresses")


def test_emptied_coordinator_learns_the_addresses_of_both_others(cluster):
    old_cluster_file = shutil.copy(cluster.cluster_file, cluster.directory / "old-cluster.json")
    for index in (1, 2):
        replace_coordinator(cluster, index, f"127.0.0.{10 + index}")
    command = cluster.processes["coordinator-0"]["command"]
    command[command.index("--cluster") + 1] = str(old_cluster_file)
    kill_processes(cluster, ["coordinator-0"])
    shutil.rmtree(get_directory(cluster, "coordinator-0"))

    cluster.restart_process("coordinator-0")

    wait_for_members(cluster, COORDINATORS)


def test_directory_of_a_sole_coordinator_is_refused_in_a_cluster_of_three(start_cluster, cluster):
    sole_cluster = start_cluster()
    wait_for_members(sole_cluster, ["coordinator-0"])
    for owner in (cluster, sole_cluster):
        kill_processes(owner, ["coordinator-0"])
    paths = [get_directory(owner, "coordinator-0") / "etcd" for owner in (cluster, sole_cluster)]
    paths[0].rename(paths[0].with_name("exchanged"))
    paths[1].rename(paths[0])
    paths[0].with_name("exchanged").rename(paths[1])

    for owner in (cluster, sole_cluster):
        owner.restart_process("coordinator-0")
        pid = owner.processes["coordinator-0"]["pid"]
        wait_until(lambda pid=pid: not is_process_running(pid), "the refusal", 30)
        assert "or empty" in owner.get_log_path("coordinator-0").read_text()
