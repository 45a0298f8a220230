"""Network namespaces that stand in for machines on one switch. Needs root."""

from __future__ import annotations

import ipaddress
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

SUBNET = ipaddress.ip_network("10.211.0.0/16")
INTERFACE = "link0"
HTB_OPTIONS = "burst 256kb cburst 256kb quantum 65536"


@dataclass(frozen=True)
class Host:
    # A process in the host's namespace.
    pid: int
    address: str

    def wrap_command(self, command: Sequence[object]) -> list[str]:
        return ["nsenter", "--net", "--target", str(self.pid), *map(str, command)]

    def run_command(self, command: str) -> None:
        subprocess.run(self.wrap_command(command.split()), check=True)


@dataclass(frozen=True)
class Topology:
    """The switch's namespace holds the bridge, the coordinator and the client."""

    switch: Host
    machines: list[Host]

    def set_link_rate(self, machine_index: int, megabits_per_second: float) -> None:
        """Caps both directions of a machine's link. A rate of 0 removes the cap."""
        discipline = (
            f"tbf rate {megabits_per_second}mbit burst 256kb latency 50ms"
            if megabits_per_second
            else "noqueue"
        )
        self.machines[machine_index].run_command(f"tc qdisc replace dev {INTERFACE} root {discipline}")
        self.switch.run_command(f"tc qdisc replace dev port{machine_index} root {discipline}")

    def set_pair_rates(
        self, sender_index: int, receiver_indices: Sequence[int], pair_megabits: float, link_megabits: float
    ) -> None:
        """Caps what a machine sends to each of the receivers, and in all."""
        commands = [
            f"qdisc replace dev {INTERFACE} root handle 1: htb default 2",
            f"class add dev {INTERFACE} parent 1: classid 1:1 htb rate {link_megabits}mbit {HTB_OPTIONS}",
        ]
        for number, megabits in enumerate([link_megabits] + [pair_megabits] * len(receiver_indices), start=2):
            commands.append(
                f"class add dev {INTERFACE} parent 1:1 classid 1:{number} htb rate 1mbit"
                f" ceil {megabits}mbit {HTB_OPTIONS}"
            )
        for number, index in enumerate(receiver_indices, start=3):
            commands.append(
                f"filter add dev {INTERFACE} parent 1: protocol ip u32"
                f" match ip dst {self.machines[index].address} flowid 1:{number}"
            )
        for command in commands:
            self.machines[sender_index].run_command(f"tc {command}")

    def count_sent_bytes(self) -> int:
        """Returns the bytes that the machines' interfaces have sent, with IP and TCP headers."""
        rows = [line.split() for line in Path(f"/proc/{self.switch.pid}/net/dev").read_text().splitlines()]
        return sum(int(row[1]) for row in rows if row[0].startswith("port"))


def configure_interface(host: Host, interface: str) -> None:
    host.run_command(f"ip address add {host.address}/{SUBNET.prefixlen} dev {interface}")
    host.run_command(f"ip link set {interface} up")
    host.run_command("ip link set lo up")


def create_namespace(stack: ExitStack) -> int:
    """Returns the pid of its first process, which ends when `stack` closes or this process dies."""
    command = ["unshare", "--net", "sh", "-c", "echo && exec cat"]
    # In its own session, Ctrl-C does not end it before the processes that enter its namespace.
    process = stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    )
    stack.callback(process.kill)
    assert process.stdout is not None
    if not process.stdout.readline():
        raise subprocess.CalledProcessError(process.wait(), command)
    return process.pid


@contextmanager
def create_topology(machine_count: int, switch_pid: int | None = None) -> Iterator[Topology]:
    """Creates an isolated network with no route to the host's. The kernel deletes it with its last process.

    With `switch_pid`, the bridge is in that process's namespace, which must not be the host's.
    """
    with ExitStack() as stack:
        switch = Host(switch_pid or create_namespace(stack), str(SUBNET[1]))
        switch.run_command("ip link add bridge0 type bridge")
        configure_interface(switch, "bridge0")
        machines = [Host(create_namespace(stack), str(SUBNET[index + 2])) for index in range(machine_count)]
        for index, machine in enumerate(machines):
            switch.run_command(f"ip link add port{index} type veth peer name {INTERFACE} netns {machine.pid}")
            switch.run_command(f"ip link set port{index} master bridge0 up")
            configure_interface(machine, INTERFACE)
        yield Topology(switch, machines)
