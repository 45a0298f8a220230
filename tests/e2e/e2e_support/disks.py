"""Size-limited file systems, for tests with the marker `private_namespaces`."""

import subprocess
from functools import partial
from pathlib import Path

import pytest

from .cluster import LocalCluster
from .processes import wait_until
from .store_faults import get_directory, kill_processes, restart_processes


def mount_directory(request: pytest.FixtureRequest, directory: Path, *arguments: str | Path) -> None:
    """`arguments` are those of `mount`. The mount ends with the test."""
    subprocess.run(["mount", *arguments, directory], check=True)
    request.addfinalizer(partial(subprocess.run, ["umount", "--lazy", directory], check=True))


def mount_tmpfs(request: pytest.FixtureRequest, directory: Path, size: str) -> None:
    mount_directory(request, directory, "-t", "tmpfs", "-o", f"size={size}", "tmpfs")


def resize_tmpfs(directory: Path, byte_count: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={byte_count}", directory], check=True)


def wait_for_workers(cluster: LocalCluster, worker_count: int) -> None:
    wait_until(
        lambda: cluster.get_json("/v1/health")["worker_count"] == worker_count, f"{worker_count} workers"
    )


def replace_disks(request: pytest.FixtureRequest, cluster: LocalCluster, names: list[str], size: str) -> None:
    worker_count = len(cluster.get_process_names("worker"))
    kill_processes(cluster, names)
    wait_for_workers(cluster, worker_count - len(names))
    for name in names:
        mount_tmpfs(request, get_directory(cluster, name), size)
    restart_processes(cluster, names)
    wait_for_workers(cluster, worker_count)
