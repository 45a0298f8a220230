"""Size-limited and hidden file systems, for tests with the marker `private_namespaces`."""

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


def unshare_mounts(cluster: LocalCluster, names: list[str]) -> None:
    """Restarts each of the processes in its own mount namespace."""
    kill_processes(cluster, names)
    for name in names:
        cluster.processes[name]["command"][:0] = ["unshare", "--mount"]
    restart_processes(cluster, names)


def run_in_mount_namespace(cluster: LocalCluster, name: str, *command: str | Path) -> None:
    subprocess.run(
        ["nsenter", f"--mount=/proc/{cluster.processes[name]['pid']}/ns/mnt", *command], check=True
    )


def hide_directory(cluster: LocalCluster, name: str, directory: Path, mode: str) -> None:
    """Gives a process of unshare_mounts an empty `directory`. `mode` is "ro" or "rw"."""
    program = Path(f"/proc/{cluster.processes[name]['pid']}/comm")
    wait_until(lambda: program.read_text().startswith("halograph"), f"the mount namespace of {name}")
    run_in_mount_namespace(cluster, name, "mount", "-o", mode, "-t", "tmpfs", "tmpfs", directory)
