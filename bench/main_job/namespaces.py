"""Network namespaces that stand in for machines on one switch. Needs root."""

from __future__ import annotations

import ipaddress
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

SUBNET = ipaddress.ip_network("10.211.0.0/16")
INTERFACE = "link0"


@dataclass(frozen=True)
class Host:
    namespace: str
    address: str

    def wrap_command(self, command: Sequence[object]) -> list[str]:
        return ["ip", "netns", "exec", self.namespace, *map(str, command)]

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

    def count_sent_bytes(self) -> int:
        """Returns the bytes that the machines' interfaces have sent, with IP and TCP headers."""
        paths = [f"/sys/class/net/port{index}/statistics/rx_bytes" for index in range(len(self.machines))]
        return sum(map(int, subprocess.check_output(self.switch.wrap_command(["cat", *paths])).split()))


def configure_interface(host: Host, interface: str) -> None:
    host.run_command(f"ip address add {host.address}/{SUBNET.prefixlen} dev {interface}")
    host.run_command(f"ip link set {interface} up")
    host.run_command("ip link set lo up")


@contextmanager
def create_topology(machine_count: int) -> Iterator[Topology]:
    """Creates an isolated network with no route to the host's, and deletes it on exit."""
    hosts = [
        Host(f"halograph-{os.getpid()}-{index}", str(SUBNET[index + 1])) for index in range(machine_count + 1)
    ]
    switch, *machines = hosts
    try:
        for host in hosts:
            subprocess.run(["ip", "netns", "add", host.namespace], check=True)
        switch.run_command("ip link add bridge0 type bridge")
        configure_interface(switch, "bridge0")
        for index, machine in enumerate(machines):
            switch.run_command(
                f"ip link add port{index} type veth peer name {INTERFACE} netns {machine.namespace}"
            )
            switch.run_command(f"ip link set port{index} master bridge0 up")
            configure_interface(machine, INTERFACE)
        yield Topology(switch, machines)
    finally:
        for host in hosts:
            subprocess.run(["ip", "netns", "delete", host.namespace], check=False)
