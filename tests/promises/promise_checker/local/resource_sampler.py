"""Samples what each node uses."""

import contextlib
import os
import threading
import time
from pathlib import Path

from ..recorder import JobRecorder
from .cluster import Cluster, Node

SAMPLE_INTERVAL_SECONDS = 5


def read_status_field(pid: int, name: str) -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split(f"\n{name}:")[1].split()[0])


def sum_file_sizes(directory: Path, pattern: str) -> int:
    return sum(path.stat().st_size for path in directory.rglob(pattern))


def sample_node(node: Node) -> dict[str, int]:
    """Omits the values of a process or file that disappears meanwhile."""
    values = {}
    with contextlib.suppress(OSError, IndexError):
        pids = node.get_pids()
        values["memory_bytes"] = read_status_field(pids[0], "VmRSS") * 1024
        values["thread_count"] = read_status_field(pids[0], "Threads")
        values["descriptor_count"] = len(os.listdir(f"/proc/{pids[0]}/fd"))
        if node.name.startswith("worker"):
            values["disk_bytes"] = sum_file_sizes(node.directory, "*")
        else:
            values["etcd_disk_bytes"] = sum_file_sizes(node.directory, "*")
            values["etcd_database_bytes"] = sum_file_sizes(node.directory, "db")
            values["etcd_memory_bytes"] = read_status_field(pids[1], "VmRSS") * 1024
    return values


def record_resources(cluster: Cluster, recorder: JobRecorder, stop_request: threading.Event) -> None:
    while not stop_request.wait(SAMPLE_INTERVAL_SECONDS):
        cluster.writer.write_record(
            "resources",
            time=time.time(),
            step=recorder.latest_progress.get("step", 0),
            nodes={node.name: sample_node(node) for node in cluster.nodes},
        )
