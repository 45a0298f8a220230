"""The faults. Each is a generator that injects it, yields the affected nodes, and then undoes it."""

import contextlib
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from e2e_support import freeze_file_system, wait_until

from ..recorder import start_thread
from .cluster import DISK_SIZE, FAILURE_TIMEOUT, FIRST_WORKER_PORT, Cluster, Node, send_signal
from .network import Network
from .thread_suspension import suspend_thread

Injection = Iterator[list[Node]]
# The API and the control port. Blocking etcd's too would end the quorum while the third member is a learner.
COORDINATOR_PORTS = "7400-7401"
HTTP_PORT = "7400"


class Targets:
    """Draws the nodes that a fault hits. Those on `protected_machines` are never stopped."""

    def __init__(
        self, cluster: Cluster, dataset: Path, generator: random.Random, protected_machines: list[str]
    ) -> None:
        self.cluster = cluster
        self.machines = cluster.machines
        self.dataset = dataset
        self.random = generator
        self._protected_machines = protected_machines
        # Only one coordinator's directory may be lost at a time, and the API does not say when it is rebuilt.
        self.unreliable_coordinator = generator.choice(self.exclude_protected(cluster.coordinators))

    @property
    def network(self) -> Network:
        assert self.cluster.network, "this fault needs namespaces"
        return self.cluster.network

    def exclude_protected(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if node.machine not in self._protected_machines]

    def get_nodes(self, *machines: str) -> list[Node]:
        return [node for node in self.cluster.nodes if node.machine in machines]

    def draw_worker(self) -> Node:
        return self.random.choice(self.cluster.workers)

    def draw_machine(self) -> list[Node]:
        return self.get_nodes(self.random.choice(self.machines))

    def draw_stoppable_workers(self) -> list[Node]:
        """All workers of one machine."""
        machine = self.random.choice(self.exclude_protected(self.cluster.workers)).machine
        return [node for node in self.cluster.workers if node.machine == machine]


def stop_nodes(targets: Targets, nodes: list[Node], signal_number: int = signal.SIGKILL) -> Injection:
    nodes = targets.exclude_protected(nodes)
    targets.cluster.stop_nodes(nodes, signal_number)
    yield nodes
    targets.cluster.start_nodes(nodes)


def pause_nodes(nodes: list[Node], includes_etcd: bool = True) -> Injection:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.pause_lock)
        pids = [pid for node in nodes for pid in node.get_pids()[: None if includes_etcd else 1]]
        send_signal(pids, signal.SIGSTOP)
        yield nodes
        for node in nodes:
            send_signal(node.get_pids(), signal.SIGCONT)


def slow_worker(node: Node) -> Injection:
    """The worker runs a quarter of the time."""
    stop_request = threading.Event()

    def throttle_process() -> None:
        while not stop_request.wait(0.01):
            for _ in pause_nodes([node]):
                time.sleep(0.03)

    thread = start_thread(throttle_process)
    yield [node]
    stop_request.set()
    thread.join()


def copy_directories(targets: Targets, nodes: list[Node]) -> None:
    """Returns once the copies are outdated."""
    for node in nodes:
        for _ in pause_nodes([node]):
            # A file may vanish while the signal takes effect; the copy is then merely a damaged one.
            command = ["cp", "-a", "--sparse=always", str(node.directory), f"{node.directory}.old"]
            subprocess.run(command, capture_output=True)
    time.sleep(targets.random.uniform(1, FAILURE_TIMEOUT))


def replace_directory(node: Node, with_old_copy: bool) -> None:
    node.directory.mkdir(exist_ok=True)
    discarded_directory = node.directory.rename(f"{node.directory}.discarded")
    if with_old_copy:
        Path(f"{node.directory}.old").rename(node.directory)
    shutil.rmtree(discarded_directory)


def replace_directories(targets: Targets, nodes: list[Node], with_old_copy: bool) -> Injection:
    if with_old_copy:
        copy_directories(targets, nodes)
    for stopped_nodes in stop_nodes(targets, nodes):
        for node in stopped_nodes:
            replace_directory(node, with_old_copy)
        yield stopped_nodes


def kill_coordinators_in_turn(targets: Targets) -> Injection:
    """The later ones die while they react to the death of the first."""
    nodes = targets.exclude_protected(targets.cluster.coordinators)
    targets.random.shuffle(nodes)
    targets.cluster.stop_nodes(nodes[:1])
    time.sleep(targets.random.uniform(0, 0.25))
    yield from stop_nodes(targets, nodes)


def roll_back_quorum(targets: Targets) -> Injection:
    """All coordinators die. The one with an old directory returns with one other, and the third later."""
    old = targets.unreliable_coordinator
    others = [node for node in targets.cluster.coordinators if node is not old]
    targets.random.shuffle(others)
    for _ in replace_directories(targets, [old], with_old_copy=True):
        targets.cluster.stop_nodes(others)
    targets.cluster.start_nodes(others[:1])
    yield []
    targets.cluster.start_nodes(others)


def empty_store_with_empty_workers(targets: Targets) -> Injection:
    """Each coordinator keeps only its list of holders, and the only live workers have empty directories."""
    cluster = targets.cluster
    empty_workers = targets.get_nodes(*targets.machines[3:])
    for _ in stop_nodes(targets, cluster.nodes):
        for node in cluster.coordinators + empty_workers:
            node.directory.rename(f"{node.directory}.old")
            node.directory.mkdir()
        for node in cluster.coordinators:
            shutil.copy(f"{node.directory}.old/machine_list", node.directory)
            shutil.rmtree(f"{node.directory}.old")
        cluster.start_nodes(cluster.coordinators + empty_workers)
        yield empty_workers
        cluster.stop_nodes(empty_workers)
        for node in empty_workers:
            shutil.rmtree(node.directory)
            Path(f"{node.directory}.old").rename(node.directory)


def damage_pieces(targets: Targets, damage_file: Callable[[int, int], object]) -> Injection:
    """Damages every piece of one machine. Then a worker dies, so that a recovery reads them."""
    nodes = targets.draw_stoppable_workers()
    for _ in pause_nodes(nodes):
        for path in [path for node in nodes for path in node.directory.glob("jobs/*/*.piece")]:
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if size := os.fstat(file.fileno()).st_size:
                    damage_file(file.fileno(), random.Random(path.name).randrange(size))
    for _ in stop_nodes(targets, [targets.draw_worker()]):
        pass
    yield nodes


def flip_bit(descriptor: int, offset: int) -> None:
    os.pwrite(descriptor, bytes([os.pread(descriptor, 1, offset)[0] ^ 4]), offset)


def lose_cache(targets: Targets) -> Injection:
    for nodes in stop_nodes(targets, targets.cluster.workers):
        for node in nodes:
            for path in node.directory.glob("jobs/*/cache-0.*"):
                path.unlink()
        yield nodes


def fill_disk(disk: Path, writers: list[Node]) -> Injection:
    """Shrinks the tmpfs `disk` to what it holds. The remount fails if `writers` wrote more meanwhile."""

    def resize_disk(size: object) -> bool:
        command = ["mount", "-o", f"remount,size={size}", str(disk)]
        return subprocess.run(command, capture_output=True).returncode == 0

    for _ in pause_nodes(writers):
        while not resize_disk(max(shutil.disk_usage(disk).used, 1)):
            time.sleep(0.01)
    yield writers
    assert resize_disk(DISK_SIZE)


def fill_worker_disks(targets: Targets, disk_count: int) -> Injection:
    nodes = targets.random.sample(
        [node for node in targets.cluster.workers if not node.has_disk_image], disk_count
    )
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(contextlib.contextmanager(fill_disk)(node.directory.parent, [node]))
        yield nodes


def freeze_disk(targets: Targets) -> Injection:
    nodes = [node for node in targets.cluster.workers if node.has_disk_image][:1]
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(freeze_file_system(node.directory.parent))
        yield nodes


def flap_worker(targets: Targets) -> Injection:
    """The worker is killed and restarted twice per failure timeout."""
    nodes = targets.exclude_protected([targets.draw_worker()])
    stop_request = threading.Event()

    def restart_repeatedly() -> None:
        targets.cluster.stop_nodes(nodes)
        while not stop_request.is_set():
            targets.cluster.start_nodes(nodes)
            stop_request.wait(FAILURE_TIMEOUT / 2)
            targets.cluster.stop_nodes(nodes)

    thread = start_thread(restart_repeatedly)
    try:
        yield nodes
    finally:
        stop_request.set()
        thread.join()
    targets.cluster.start_nodes(nodes)


def damage_dataset_copy(targets: Targets) -> Injection:
    """One worker restarts in a mount namespace in which the dataset's nodes.bin is empty."""
    node = targets.random.choice(targets.exclude_protected(targets.cluster.workers))
    intact_command = node.command
    script = 'mount --bind /dev/null "$0" && exec "$@"'
    for _ in stop_nodes(targets, [node]):
        node.command = [
            "unshare",
            "--mount",
            "sh",
            "-c",
            script,
            str(targets.dataset / "nodes.bin"),
            *intact_command,
        ]
    # A spare has taken its partition, so the loss of another worker makes it load one.
    time.sleep(FAILURE_TIMEOUT / 2)
    other_node = targets.draw_worker()
    for _ in stop_nodes(targets, [other_node]):
        pass
    yield [node, other_node]
    for _ in stop_nodes(targets, [node]):
        node.command = intact_command


def fill_archive(targets: Targets) -> Injection:
    """No node counts as affected, because a failed archive excuses nothing else."""
    for _ in fill_disk(targets.cluster.archive_directory, targets.cluster.workers):
        yield []


def isolate_machines(targets: Targets, machines: list[str], directions: str = "in out") -> Injection:
    others = [machine for machine in targets.machines if machine not in machines]
    with contextlib.ExitStack() as stack:
        if "in" in directions:
            stack.enter_context(targets.network.drop_packets(others, machines))
        if "out" in directions:
            stack.enter_context(targets.network.drop_packets(machines, others))
        yield targets.get_nodes(*machines)


def block_leader_ports(targets: Targets, ports: str = COORDINATOR_PORTS) -> Injection:
    """The leader keeps its quorum and its lease. Another coordinator must take over while that lasts."""
    cluster = targets.cluster
    leader = cluster.find_leader()
    others = [machine for machine in targets.machines if machine != leader.machine]
    with targets.network.drop_packets(others, [leader.machine], f"tcp dport {ports}"):
        wait_until(
            lambda: cluster.client.retry_request("GET", "/v1/health").body["leader"] != leader.name,
            f"{leader.name} to resign",
        )
        yield [leader]


def cut_worker_link(targets: Targets) -> Injection:
    """Cuts the workers of two machines from each other, preferably two that share a job."""
    workers = targets.cluster.client.retry_request("GET", "/v1/workers").body["workers"]
    pairs = [(a, b) for a in workers for b in workers if a["machine"] != b["machine"]]
    busy_pairs = [(a, b) for a, b in pairs if a["job_id"] and a["job_id"] == b["job_id"]]
    first, second = ([worker["machine"]] for worker in targets.random.choice(busy_pairs or pairs))
    yield from block_worker_ports(targets, first, second)


def block_worker_ports(targets: Targets, first: list[str], second: list[str]) -> Injection:
    """Cuts the workers on the machines `first` from those on the machines `second`."""
    match = f"tcp dport {FIRST_WORKER_PORT}-{FIRST_WORKER_PORT + len(targets.cluster.workers)}"
    with (
        targets.network.drop_packets(first, second, match),
        targets.network.drop_packets(second, first, match),
    ):
        yield targets.get_nodes(*first, *second)


def draw_busy_worker(targets: Targets, candidates: list[Node]) -> Node:
    """Draws any of `candidates` if none runs a partition."""
    workers = targets.cluster.client.retry_request("GET", "/v1/workers").body["workers"]
    busy_names = {worker["name"] for worker in workers if worker["job_id"]}
    return targets.random.choice([node for node in candidates if node.name in busy_names] or candidates)


def cut_worker_from_peers(targets: Targets) -> Injection:
    """The only worker of a machine reaches the leader and no peer, so jobs recover only if it is blamed."""
    workers = targets.cluster.workers
    machines = [node.machine for node in workers]
    candidates = [node for node in workers if machines.count(node.machine) == 1]
    if not candidates:
        yield []
        return
    node = draw_busy_worker(targets, candidates)
    others = [machine for machine in targets.machines if machine != node.machine]
    for _ in block_worker_ports(targets, [node.machine], others):
        yield [node]


def hang_training_thread(targets: Targets) -> Injection:
    """The worker's other threads keep sending heartbeats."""
    node = draw_busy_worker(targets, targets.cluster.workers)
    with node.pause_lock, suspend_thread(node.get_pids()[0], "training"):
        yield [node]


def limit_bandwidth(targets: Targets, node: Node) -> Injection:
    with targets.network.limit_bandwidth(node.machine, 20):
        yield [node]


def stop_spare(targets: Targets, inject_fault: Callable[[Node], Injection]) -> Injection:
    """Kills the spare, then injects a fault into the elastic job, which can only respond by moving shards."""
    workers = targets.cluster.client.retry_request("GET", "/v1/workers").body["workers"]
    jobs = targets.cluster.client.retry_request("GET", "/v1/jobs").body["jobs"]
    elastic_job_ids = {job["job_id"] for job in jobs if job["name"].startswith("elastic")}
    nodes = {node.name: node for node in targets.cluster.workers}
    spares = [nodes[worker["name"]] for worker in workers if worker["state"] == "idle"]
    members = [nodes[worker["name"]] for worker in workers if worker["job_id"] in elastic_job_ids]
    for stopped_nodes in stop_nodes(targets, spares[:1]):
        for affected_nodes in inject_fault(targets.random.choice(members or targets.cluster.workers)):
            yield stopped_nodes + affected_nodes


def drain_machine(targets: Targets, machine: str) -> Injection:
    path = f"/v1/machines/{machine}/drain"
    targets.cluster.client.retry_request("POST", path)
    yield []
    targets.cluster.client.retry_request("DELETE", path)


def preempt_jobs(targets: Targets, killed_nodes: list[Node]) -> Injection:
    """Submits an urgent job that needs more than the spare, and kills `killed_nodes` while others save."""
    client = targets.cluster.client
    workers = client.retry_request("GET", "/v1/workers").body["workers"]
    usable_count = sum(worker["state"] in ("idle", "busy") for worker in workers)
    body = {
        "dataset": str(targets.dataset),
        "workers": max(1, usable_count - 1),
        "priority": "high",
        "config": {"steps": 1_000_000, "hidden": 8, "threads": 1, "checkpoint_interval": 1_000_000},
    }
    key = f"urgent-{targets.random.getrandbits(64)}"
    reply = client.retry_request("POST", "/v1/jobs", body, key)
    path = "/v1/jobs/" + reply.body["job_id"]
    yield from stop_nodes(targets, killed_nodes)

    def is_queued() -> bool:
        return bool(client.retry_request("GET", f"{path}/progress").body["state"] == "queued")

    wait_until(lambda: not is_queued(), "the urgent job to leave the queue")
    client.retry_request("POST", f"{path}/cancel", {"save": False})
    client.retry_request("DELETE", path)
