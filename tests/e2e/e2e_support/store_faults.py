"""Old copies and losses of the directories of a local cluster's processes."""

import contextlib
import json
import shutil
import ssl
import subprocess
from collections.abc import Iterable
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from .cluster import LocalCluster
from .http_client import HttpResponse, send_request
from .processes import find_processes_using, wait_until


def get_directory(cluster: LocalCluster, name: str) -> Path:
    return Path(cluster.processes[name]["directory"])


def kill_coordinator(cluster: LocalCluster, name: str) -> None:
    cluster.kill_process(name)
    # Its etcd member follows it.
    etcd_directory = get_directory(cluster, name) / "etcd"
    wait_until(lambda: not find_processes_using(etcd_directory), "etcd to end")


def kill_processes(cluster: LocalCluster, names: Iterable[str]) -> None:
    """Coordinators end first, so that they record no worker as lost."""
    for name in sorted(names):
        if cluster.processes[name]["role"] == "coordinator":
            kill_coordinator(cluster, name)
        else:
            cluster.kill_process(name)


def restart_processes(cluster: LocalCluster, names: Iterable[str]) -> None:
    for name in names:
        cluster.restart_process(name)


def add_firewall(input_rules: str, output_rules: str = "") -> None:
    """For a test in private namespaces."""
    chains = (
        f"chain {hook} {{ type filter hook {hook} priority 0; {rules} }};"
        for hook, rules in (("input", input_rules), ("output", output_rules))
    )
    subprocess.run(["nft", f"table ip faults {{ {' '.join(chains)} }}"], check=True)


def back_up_directories(cluster: LocalCluster, names: list[str]) -> None:
    """Restarts the processes."""
    kill_processes(cluster, names)
    for name in names:
        shutil.copytree(get_directory(cluster, name), cluster.directory / f"old-{name}")
    restart_processes(cluster, names)


def restore_directories(cluster: LocalCluster, names: list[str]) -> None:
    """The processes must have ended."""
    for name in names:
        shutil.rmtree(get_directory(cluster, name))
        (cluster.directory / f"old-{name}").rename(get_directory(cluster, name))


def get_first_reply(cluster: LocalCluster, path: str) -> HttpResponse:
    """The first coordinator's reply, also if its status is 503."""

    def try_request() -> HttpResponse | None:
        with contextlib.suppress(OSError):
            return send_request(cluster.config["coordinator_urls"][0], "GET", path, token=cluster.token)
        return None

    return wait_until(try_request, f"a reply to GET {path}")


def wait_for_metadata_copies(cluster: LocalCluster, text: str, worker_names: list[str] | None = None) -> None:
    def has_text(name: str) -> bool:
        path = get_directory(cluster, name) / "cluster/metadata.log"
        return path.exists() and text.encode() in path.read_bytes()

    names = worker_names or cluster.get_process_names("worker")
    wait_until(lambda: all(map(has_text, names)), f"{text} in every copy of the metadata", 30)


def wait_for_members(cluster: LocalCluster, names: list[str], observers: Iterable[str] = ()) -> None:
    """Waits until `observers`, by default these coordinators, have recorded them as etcd's only members."""

    def has_recorded_members(name: str) -> bool:
        path = get_directory(cluster, name) / "etcd/current/members.json"
        with contextlib.suppress(FileNotFoundError):
            return list(json.loads(path.read_text())) == names
        return False

    wait_until(lambda: all(map(has_recorded_members, observers or names)), f"the members {names}", 60)


def call_etcd(cluster: LocalCluster, coordinator: dict[str, Any], method: str, request: object) -> Any:
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
    connection = HTTPSConnection(
        coordinator["host"], coordinator["etcd_client_port"], timeout=60, context=context
    )
    with contextlib.closing(connection):
        connection.request("POST", f"/v3/{method}", json.dumps(request))
        return json.load(connection.getresponse())


def wait_for_running_voters(cluster: LocalCluster) -> None:
    """Asks every coordinator, because the others list a stopped member as a voter until it joins again."""
    coordinators = cluster.config["coordinators"]

    def lists_only_voters(coordinator: dict[str, Any]) -> bool:
        with contextlib.suppress(OSError):
            members = call_etcd(cluster, coordinator, "cluster/member/list", {}).get("members", [])
            return sum(not member.get("isLearner") for member in members) == len(coordinators)
        return False

    wait_until(lambda: all(map(lists_only_voters, coordinators)), "a running voter on every coordinator")
