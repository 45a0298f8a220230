"""Faults of whole racks and of the power supply. They need the layout `racks`."""

import subprocess

from .cluster import Node, discard_unsynced_writes
from .faults import Injection, Targets, copy_directories, replace_directories, replace_directory, stop_nodes


def draw_rack(targets: Targets) -> list[str]:
    """Returns its machines."""
    racks = targets.cluster.layout.racks
    rack = racks[targets.random.choice(targets.machines)]
    return [machine for machine in targets.machines if racks[machine] == rack]


def lose_rack(targets: Targets) -> Injection:
    """Its machines return with empty disks."""
    yield from replace_directories(targets, targets.get_nodes(*draw_rack(targets)), with_old_copy=False)


def cut_power(targets: Targets) -> Injection:
    cluster = targets.cluster
    for nodes in stop_nodes(targets, cluster.nodes):
        cluster.stop_auditors()
        for node in nodes:
            discard_unsynced_writes(node)
        cluster.start_auditors()
        yield nodes


def sync_disks(nodes: list[Node]) -> None:
    for node in nodes:
        subprocess.run(["sync", "--file-system", node.directory.parent], check=True)


def cut_power_and_keep_rack_off(targets: Targets) -> Injection:
    """One rack and one coordinator stay off, and another machine returns with an old disk."""
    cluster = targets.cluster
    absent_nodes = targets.get_nodes(*draw_rack(targets))
    if not any(node in absent_nodes for node in cluster.coordinators):
        absent_nodes.append(targets.random.choice(cluster.coordinators))
    returning_nodes = [node for node in cluster.nodes if node not in absent_nodes]
    old_machine = targets.random.choice(returning_nodes).machine
    old_nodes = [node for node in returning_nodes if node.machine == old_machine]
    copy_directories(targets, old_nodes)
    sync_disks(old_nodes)
    for _ in cut_power(targets):
        for node in old_nodes:
            replace_directory(node, with_old_copy=True)
        cluster.start_nodes(returning_nodes)
        yield absent_nodes + old_nodes
