"""The machines' processes, deployed as docs/operations/cluster.md describes, each worker with an auditor."""

import contextlib
import fcntl
import glob
import http.client
import json
import os
import random
import signal
import ssl
import struct
import subprocess
import sys
import threading
from dataclasses import dataclass, field
from pathlib import Path

from e2e_support import BINARY, run_halograph, wait_until

from ..api_client import ApiClient, ClusterAccess
from ..records import RecordWriter, list_record_files
from .network import CHILD_PREFIX, Network

COORDINATOR_COUNT = 3
ETCD_CLIENT_PORT = 7402
FIRST_WORKER_PORT = 7500
# Only above 3 s does the leader replace a silent worker before the timeout.
FAILURE_TIMEOUT = int(os.environ.get("HALOGRAPH_PROMISES_FAILURE_TIMEOUT", "3"))
# With a failure timeout of 3 s, a loaded host can lose a healthy worker, and with it steps, at any time.
EXPECTS_GRACEFUL_STOPS = FAILURE_TIMEOUT > 3
AUDITOR_START_TIMEOUT = 600
# Graceful stops get the default of --shutdown-timeout. check_shutdown_times has the limit for each link.
SHUTDOWN_TIMEOUT = 600 if EXPECTS_GRACEFUL_STOPS else FAILURE_TIMEOUT
EXIT_TIMEOUT = max(120, SHUTDOWN_TIMEOUT + 20)
DISK_SIZE = "1g"
FREEZABLE_WORKER_INDEX = 1
# The journal is committed only by a sync.
IMAGE_OPTIONS = "nobarrier,discard,commit=600"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@dataclass(frozen=True)
class Layout:
    """The first machines also run the coordinators."""

    machine_count: int
    rack_count: int = 0
    # Such a disk can lose its unsynced writes, but cannot be filled.
    has_disk_images: bool = False

    @property
    def machines(self) -> list[str]:
        return [f"machine-{index}" for index in range(self.machine_count)]

    @property
    def worker_machines(self) -> list[str]:
        """Further workers share a machine, so that two replicas are not always on two machines."""
        return [*self.machines, *self.machines[COORDINATOR_COUNT:]]

    @property
    def racks(self) -> dict[str, str]:
        """By machine. Empty without racks."""
        machines = self.machines if self.rack_count else []
        return {machine: f"rack-{index % self.rack_count}" for index, machine in enumerate(machines)}


LAYOUTS = {"machines": Layout(5), "racks": Layout(8, rack_count=4, has_disk_images=True)}


@dataclass
class Node:
    name: str
    machine: str
    directory: Path
    command: list[str]
    process: subprocess.Popen[bytes] | None = None
    has_disk_image: bool = False
    # Keeps the SIGCONT of a slowdown from ending a pause.
    pause_lock: threading.RLock = field(default_factory=threading.RLock)

    def get_pids(self) -> list[int]:
        """The node's own, then that of a coordinator's etcd member. Empty while the node is stopped."""
        process = self.process
        if process is None or process.poll() is not None:
            return []
        pids = [process.pid]
        for path in glob.glob(f"/proc/{process.pid}/task/*/children"):
            with contextlib.suppress(OSError):
                pids += map(int, Path(path).read_text().split())
        return pids


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def discard_unsynced_writes(node: Node) -> None:
    """No process may use the disk of `node`, which must be an image."""
    disk = node.directory.parent
    assert node.has_disk_image and disk.is_mount(), f"{disk} is not a mounted image"
    device = subprocess.check_output(
        ["findmnt", "--noheadings", "--output", "SOURCE", disk], text=True
    ).strip()
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)
    # The kernel detaches a loop device that is neither mounted nor open.
    with open(device, "rb"):
        subprocess.run(["umount", disk], check=True)
        subprocess.run(["mount", "-o", IMAGE_OPTIONS, device, disk], check=True)


class Cluster:
    """Runs until `stack` closes. With namespaces, each node has a disk and each machine an interface."""

    def __init__(
        self,
        directory: Path,
        layout: Layout,
        worker_count: int,
        has_namespaces: bool,
        stack: contextlib.ExitStack,
    ) -> None:
        self.layout = layout
        self.machines = layout.machines
        self._auditors: list[subprocess.Popen[bytes]] = []
        self._directory = directory
        self._records_directory = directory.parent / "records"
        self._stack = stack
        self.writer = RecordWriter(self._records_directory, "driver")
        self.network = Network(self.machines, stack) if has_namespaces else None
        # A random loopback subnet keeps concurrent runs from sharing a port.
        subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        addresses = {machine: f"{subnet}.{index + 1}" for index, machine in enumerate(self.machines)}
        self._addresses = self.network.addresses if self.network else addresses
        hosts = ",".join(self._addresses[machine] for machine in self.machines[:COORDINATOR_COUNT])
        flags = [
            "--coordinator",
            hosts,
            "--failure-timeout",
            FAILURE_TIMEOUT,
            "--dataset-root",
            directory.parent,
        ]
        run_halograph("cluster", "init", "--directory", directory, *flags)
        (directory / "logs").mkdir()
        self.access = ClusterAccess(directory / "cluster.json")
        self.client = ApiClient(self.access, self.writer)
        self.coordinators = [
            self._make_node("coordinator", index, machine)
            for index, machine in enumerate(self.machines[:COORDINATOR_COUNT])
        ]
        self.workers = [
            self._make_worker(index, layout.worker_machines[index % len(layout.worker_machines)])
            for index in range(worker_count)
        ]
        self.archive_directory = directory / "archive"
        self.archive_directory.mkdir()
        self._mount_disk(self.archive_directory)
        self.nodes = self.coordinators + self.workers
        stack.callback(self.stop_nodes, self.nodes)
        stack.callback(self.stop_auditors)
        self.writer.write_record("racks", racks=layout.racks)
        self.start_nodes(self.nodes)

    def _make_node(self, role: str, index: int, machine: str) -> Node:
        name = f"{role}-{index}"
        directory = self._directory / "disks" / name / "state"
        directory.parent.mkdir(parents=True)
        command = [*CHILD_PREFIX, *(self.network.get_command_prefix(machine) if self.network else [])]
        command += [str(BINARY), role, "--cluster", str(self.access.cluster_file)]
        command += ["--name", name, "--machine", machine, "--directory", str(directory)]
        node = Node(name, machine, directory, command)
        if self.layout.has_disk_images or (role, index) == ("worker", FREEZABLE_WORKER_INDEX):
            node.has_disk_image = self._mount_disk_image(directory.parent)
        return node

    def _make_worker(self, index: int, machine: str) -> Node:
        node = self._make_node("worker", index, machine)
        node.command += ["--listen", f"{self._addresses[machine]}:{FIRST_WORKER_PORT + index}"]
        node.command += ["--shutdown-timeout", str(SHUTDOWN_TIMEOUT)]
        if rack := self.layout.racks.get(machine):
            node.command += ["--rack", rack]
        if not node.has_disk_image:
            self._mount_disk(node.directory.parent)
        return node

    def _mount_disk_image(self, disk: Path) -> bool:
        """A tmpfs cannot be frozen. Returns False without namespaces or loop devices."""
        if not self.network:
            return False
        image = disk.with_suffix(".img")
        subprocess.run(["mkfs.ext4", "-q", image, DISK_SIZE], check=True, capture_output=True)
        is_mounted = subprocess.run(["mount", "-o", f"loop,{IMAGE_OPTIONS}", image, disk]).returncode == 0
        image.unlink()
        if is_mounted:
            self._stack.callback(lambda: subprocess.run(["umount", disk], check=True))
        return is_mounted

    def _mount_disk(self, disk: Path) -> None:
        if self.network:
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs", disk], check=True)
            self._stack.callback(lambda: subprocess.run(["umount", disk], check=True))

    def start_auditors(self) -> None:
        """Returns once each has created its record file."""

        def count_record_files() -> int:
            return len(list_record_files(self._records_directory, "audit-"))

        expected_count = count_record_files() + len(self.workers)
        for node in self.workers:
            command = [*CHILD_PREFIX, sys.executable, str(Path(__file__).parents[2]), "audit"]
            command += ["--directory", str(node.directory), "--output", str(self._records_directory)]
            command += ["--worker", node.name, "--machine", node.machine]
            self._auditors.append(subprocess.Popen(command))
        wait_until(
            lambda: count_record_files() == expected_count, "the auditors to start", AUDITOR_START_TIMEOUT
        )

    def stop_auditors(self) -> None:
        for auditor in self._auditors:
            auditor.terminate()
        while self._auditors:
            self._auditors.pop().wait()

    def start_nodes(self, nodes: list[Node]) -> None:
        """Skips those that run."""
        for node in nodes:
            self._record_unexpected_exit(node)
            if node.process is None:
                with (self._directory / "logs" / f"{node.name}.log").open("ab") as log:
                    node.process = subprocess.Popen(
                        node.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                    )

    def stop_nodes(self, nodes: list[Node], signal_number: int = signal.SIGKILL) -> None:
        """Signals all of them first, and returns when all have exited."""
        for node in nodes:
            self._record_unexpected_exit(node)
        for node in nodes:
            send_signal(node.get_pids()[:1], signal_number)
            send_signal(node.get_pids(), signal.SIGCONT)
        for node in nodes:
            if node.process:
                node.process.wait(timeout=EXIT_TIMEOUT)
                node.process = None

    def _record_unexpected_exit(self, node: Node) -> None:
        if node.process and node.process.poll() is not None:
            message = f"{node.name} exited by itself with status {node.process.returncode}"
            self.writer.write_record("incident", message=message)
            node.process = None

    def find_leader(self) -> Node:
        """The first coordinator if none knows a leader."""
        for url in self.access.urls:
            reply = self.client.send_request(url, "GET", "/v1/health")
            if reply.status == 200:
                return next(node for node in self.coordinators if node.name == reply.body["leader"])
        return self.coordinators[0]

    def count_voters(self) -> int:
        """Asks the etcd member of the first coordinator. Returns 0 if that does not answer."""
        credentials = self._directory / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
        address = self._addresses[self.machines[0]]
        connection = http.client.HTTPSConnection(address, ETCD_CLIENT_PORT, timeout=5, context=context)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("POST", "/v3/cluster/member/list", "{}")
            members = json.load(connection.getresponse()).get("members", [])
            return sum("name" in member and not member.get("isLearner") for member in members)
        return 0

    def get_live_worker_count(self) -> int:
        return int(self.client.retry_request("GET", "/v1/health").body["worker_count"])
