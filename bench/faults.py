"""Times a job with one faulty machine, against the same job with that machine dead. Needs root.

Run it from the repository's root as `PYTHONPATH=tests/e2e unshare --mount python -m bench.faults DATASET`.
"""

import argparse
import contextlib
import ctypes
import os
import resource
import signal
import statistics
import subprocess
import tempfile
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from e2e_support import LocalCluster, freeze_file_system

FAULTY_WORKER = "worker-1"
WORKER_COUNT = 4
CHECKPOINT_INTERVAL = 100
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207


def leave_undisturbed(_cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    yield


def kill_worker(cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    cluster.kill_process(FAULTY_WORKER)
    yield


def silence_worker(cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    """As after a power loss, no connection is closed or refused."""
    cluster.pause_process(FAULTY_WORKER)
    try:
        yield
    finally:
        cluster.kill_process(FAULTY_WORKER)


def hang_training_thread(cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    """Stops that one thread, as a debugger does, so the heartbeats continue."""
    tasks = Path(f"/proc/{cluster.processes[FAULTY_WORKER]['pid']}/task").iterdir()
    thread_id = min(int(task.name) for task in tasks if (task / "comm").read_text() == "training\n")

    def call_ptrace(request: int) -> None:
        if ctypes.CDLL(None, use_errno=True).ptrace(request, thread_id, None, None) != 0:
            raise OSError(ctypes.get_errno(), f"ptrace with request={request} failed for thread {thread_id}")

    call_ptrace(PTRACE_SEIZE)
    call_ptrace(PTRACE_INTERRUPT)
    try:
        yield
    finally:
        call_ptrace(PTRACE_DETACH)


def freeze_disk(cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    with freeze_file_system(cluster.directory / FAULTY_WORKER):
        yield


def fill_disk(cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    """Every write fails, also after old checkpoints are deleted."""
    resource.prlimit(cluster.processes[FAULTY_WORKER]["pid"], resource.RLIMIT_FSIZE, (0, 0))
    yield


def flap_worker(cluster: LocalCluster, _dataset: Path) -> Iterator[None]:
    """It crashes every 4 s, and restarts after 1 s."""
    stop_request = threading.Event()

    def crash_repeatedly() -> None:
        while not stop_request.is_set():
            cluster.kill_process(FAULTY_WORKER)
            stop_request.wait(1)
            cluster.restart_process(FAULTY_WORKER)
            stop_request.wait(3)
        cluster.kill_process(FAULTY_WORKER)

    thread = threading.Thread(target=crash_repeatedly)
    thread.start()
    try:
        yield
    finally:
        stop_request.set()
        thread.join()


def damage_dataset_copy(cluster: LocalCluster, dataset: Path) -> Iterator[None]:
    """The worker restarts in a mount namespace in which nodes.bin is empty."""
    cluster.kill_process(FAULTY_WORKER)
    script = 'mount --bind /dev/null "$0" && exec "$@"'
    cluster.processes[FAULTY_WORKER]["command"][:0] = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        script,
        dataset / "nodes.bin",
    ]
    cluster.restart_process(FAULTY_WORKER)
    yield


FAULTS: dict[str, Callable[[LocalCluster, Path], Iterator[None]]] = {
    "none": leave_undisturbed,
    "killed": kill_worker,
    "silent": silence_worker,
    "hung-thread": hang_training_thread,
    "blocked-disk": freeze_disk,
    "full-disk": fill_disk,
    "flapping": flap_worker,
    "damaged-dataset": damage_dataset_copy,
}


@contextlib.contextmanager
def start_cluster(machine_count: int) -> Iterator[LocalCluster]:
    """The faulty worker's directory is a file system of its own."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        cluster = LocalCluster(Path(directory) / "cluster", machines=machine_count)
        cluster.start_cluster()
        cluster.stop_cluster()
        image, mount_point = Path(directory) / "disk.img", cluster.directory / FAULTY_WORKER
        subprocess.run(["mkfs.ext4", "-q", image, "2g"], check=True, capture_output=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
        stack.callback(lambda: subprocess.run(["umount", mount_point], check=True))
        stack.callback(cluster.stop_cluster)
        cluster.start_cluster()
        yield cluster


def time_job(dataset: Path, step_count: int, spare_count: int, fault: str) -> float:
    """The fault starts when the first checkpoint is saved, and lasts until the job has succeeded."""
    with start_cluster(WORKER_COUNT + spare_count) as cluster:
        flags = [
            "--threads",
            1,
            "--hidden",
            32,
            "--steps",
            step_count,
            "--checkpoint-interval",
            CHECKPOINT_INTERVAL,
        ]
        job_id = cluster.submit_job(dataset, WORKER_COUNT, *flags)
        cluster.wait_for_saved_step(job_id)
        with contextlib.contextmanager(FAULTS[fault])(cluster, dataset):
            cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "succeeded", timeout=900)
        return float(cluster.get_json(f"/v1/jobs/{job_id}")["summary"]["job_seconds"])


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", type=Path, help="a prepared dataset")
    parser.add_argument("--steps", type=int, default=2000, help="steps per job")
    parser.add_argument("--spares", type=int, default=0, help="idle workers")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each fault")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="to run")
    arguments = parser.parse_args()
    seconds: dict[str, list[float]] = {fault: [] for fault in arguments.faults}
    for _ in range(arguments.repeats):
        for fault, values in seconds.items():
            values.append(time_job(arguments.dataset.resolve(), arguments.steps, arguments.spares, fault))
            runs = ", ".join(f"{value:.1f}" for value in values)
            print(
                f"{fault:16}{statistics.median(values):6.1f} s ({runs}), load {os.getloadavg()[0]:.0f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
