"""One network namespace per machine, on a bridge that exists only in this process's own namespace."""

import contextlib
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator

from bench.main_job.namespaces import INTERFACE, create_topology

UNSHARE_COMMAND = ["unshare", "--net", "--mount"]
NAMESPACE_VARIABLE = "HALOGRAPH_PROMISES_HAS_NAMESPACES"
# The kernel ends such a child with the thread that started it, even after a SIGKILL.
CHILD_PREFIX = ["setpriv", "--pdeathsig", "KILL"]


def can_create_namespaces() -> bool:
    if not all(map(shutil.which, ("unshare", "nsenter", "ip", "nft", "tc"))):
        return False
    probe = "ip link add name switch type bridge && nft add table ip probe && mount -t tmpfs tmpfs /tmp"
    return subprocess.run([*UNSHARE_COMMAND, "sh", "-c", probe], capture_output=True).returncode == 0


def enter_namespaces() -> None:
    """Executes this program again in new namespaces, unless it is in them."""
    if NAMESPACE_VARIABLE in os.environ:
        return
    if not can_create_namespaces():
        sys.exit("Cannot create namespaces. Run as root, or pass --no-namespaces to skip their faults.")
    os.execvpe("unshare", [*UNSHARE_COMMAND, *sys.orig_argv], os.environ | {NAMESPACE_VARIABLE: "1"})


class Network:
    """This process reaches every machine, whatever is cut between them."""

    def __init__(self, machines: list[str], stack: contextlib.ExitStack) -> None:
        topology = stack.enter_context(create_topology(len(machines), switch_pid=os.getpid()))
        self._hosts = dict(zip(machines, topology.machines, strict=True))
        self._ports = {machine: f"port{index}" for index, machine in enumerate(machines)}
        self.addresses = {machine: host.address for machine, host in self._hosts.items()}
        self._table_count = 0

    def get_command_prefix(self, machine: str) -> list[str]:
        return self._hosts[machine].wrap_command([])

    def _run_command(self, machine: str, *command: str) -> None:
        subprocess.run([*self.get_command_prefix(machine), *command], check=True)

    @contextlib.contextmanager
    def drop_packets(self, sources: list[str], destinations: list[str], match: str = "") -> Iterator[None]:
        """Silently drops one direction. `match` is an nftables expression that narrows the rule."""
        self._table_count += 1
        table = f"table ip cut{self._table_count}"
        addresses = ", ".join(self.addresses[source] for source in sources)
        chain = f"type filter hook input priority 0; ip saddr {{ {addresses} }} {match} drop;"
        for machine in destinations:
            self._run_command(machine, "nft", f"{table} {{ chain input {{ {chain} }}; }}")
        yield
        for machine in destinations:
            self._run_command(machine, "nft", f"delete {table}")

    @contextlib.contextmanager
    def congest_link(self, machine: str, megabits_per_second: int, queue_seconds: float) -> Iterator[None]:
        """Limits both directions, and queues the excess, so that a transfer delays every other message."""
        limit = ["tbf", "rate", f"{megabits_per_second}mbit", "burst", "16kb", "latency", f"{queue_seconds}s"]
        devices = (([], self._ports[machine]), (self.get_command_prefix(machine), INTERFACE))
        for prefix, device in devices:
            subprocess.run([*prefix, "tc", "qdisc", "add", "dev", device, "root", *limit], check=True)
        yield
        for prefix, device in devices:
            subprocess.run([*prefix, "tc", "qdisc", "delete", "dev", device, "root"], check=True)

    @contextlib.contextmanager
    def limit_bandwidth(self, machine: str, megabits_per_second: int) -> Iterator[None]:
        """Limits what `machine` receives, so that replicas arrive long after the local copy is written."""
        limit = ["tbf", "rate", f"{megabits_per_second}mbit", "burst", "16kb", "latency", "400ms"]
        subprocess.run(["tc", "qdisc", "add", "dev", self._ports[machine], "root", *limit], check=True)
        yield
        subprocess.run(["tc", "qdisc", "delete", "dev", self._ports[machine], "root"], check=True)
