"""Planned interruptions by administrators and users, none of which may cost a step."""

import contextlib
import json
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from e2e_support import BINARY, wait_until
from e2e_support.series import read_manifest

from ..api_client import Reply
from ..recorder import compute_weights_digest
from ..records import Record
from .cluster import COORDINATOR_COUNT, FAILURE_TIMEOUT, Node
from .faults import Injection, Targets, drain_machine, replace_directories, stop_nodes

CONGESTED_MEGABITS_PER_SECOND = (2, 5, 10)
QUEUE_SECONDS = (0.1, FAILURE_TIMEOUT / 3)


def shut_down_cluster(targets: Targets, megabits_per_second: int | None = None) -> Injection:
    """Follows the steps of an upgrade. `megabits_per_second` is the rate of the congested links, if any."""
    cluster = targets.cluster
    start_time = time.monotonic()
    for _ in stop_nodes(targets, cluster.workers, signal.SIGTERM):
        seconds = time.monotonic() - start_time
        cluster.writer.write_record("shutdown", seconds=seconds, megabits_per_second=megabits_per_second)
        for _ in stop_nodes(targets, cluster.coordinators, signal.SIGTERM):
            yield cluster.nodes


def shut_down_on_congested_link(targets: Targets) -> Injection:
    """The checkpoint's replicas delay the leader's directives to some machines."""
    # The links of the coordinators' machines also carry etcd.
    candidates = targets.machines[COORDINATOR_COUNT:]
    machines = targets.random.sample(candidates, targets.random.randint(1, len(candidates)))
    rate = targets.random.choice(CONGESTED_MEGABITS_PER_SECOND)
    queue_seconds = targets.random.choice(QUEUE_SECONDS)
    with contextlib.ExitStack() as stack:
        for machine in machines:
            stack.enter_context(targets.network.congest_link(machine, rate, queue_seconds))
        time.sleep(targets.random.uniform(0, 2))
        for nodes in shut_down_cluster(targets, rate):
            stack.close()
            yield nodes


def restart_workers_in_turn(targets: Targets) -> Injection:
    cluster = targets.cluster
    for node in targets.random.sample(cluster.workers, len(cluster.workers)):
        for _ in stop_nodes(targets, [node], signal.SIGTERM):
            pass
        wait_until(lambda: cluster.get_live_worker_count() == len(cluster.workers), f"{node.name} to join")
    yield cluster.workers


def drain_and_empty_machine(targets: Targets) -> Injection:
    """No file may depend on a drained machine, so the loss of its disks excuses nothing."""
    client = targets.cluster.client
    nodes = targets.draw_stoppable_workers()
    path = f"/v1/machines/{nodes[0].machine}/drain"
    for _ in drain_machine(targets, nodes[0].machine):
        wait_until(lambda: client.retry_request("POST", path).body["is_drained"], f"POST {path} to complete")
        for _ in replace_directories(targets, nodes, with_old_copy=False):
            yield []


def draw_running_job(targets: Targets, name_prefix: str) -> Record:
    """Returns the progress of a job with a saved step, after which a new worker count changes the digest."""

    def list_jobs() -> list[Record]:
        jobs = targets.cluster.client.retry_request("GET", "/v1/jobs?state=running").body["jobs"]
        return [job for job in jobs if job["name"].startswith(name_prefix) and job["saved_step"]]

    return targets.random.choice(wait_until(list_jobs, f"a running job named {name_prefix}*"))


def change_job(targets: Targets, job: Record, route: str, body: Record) -> Reply:
    path = f"/v1/jobs/{job['job_id']}/{route}"
    return targets.cluster.client.retry_request("POST", path, body, numbers_attempts=True)


def wait_for_job(targets: Targets, job: Record, field: str, expected: object) -> None:
    """Also returns if the job succeeds first."""

    def is_wait_over() -> bool:
        reply = targets.cluster.client.retry_request("GET", f"/v1/jobs/{job['job_id']}/progress")
        return reply.status == 404 or reply.body["state"] == "succeeded" or reply.body[field] == expected

    wait_until(is_wait_over, f"{job['job_id']} to have {field} {expected}")


def crash_nodes(targets: Targets, nodes: list[Node]) -> None:
    """Kills and restarts them during the operation that has just begun."""
    if nodes:
        time.sleep(targets.random.uniform(0, 0.5))
        for _ in stop_nodes(targets, nodes):
            time.sleep(targets.random.uniform(0, 1))


def resize_job(targets: Targets, killed_nodes: list[Node]) -> Injection:
    job = draw_running_job(targets, "elastic")
    worker_count = job["requested_workers"] + targets.random.choice([-1, 1])
    if change_job(targets, job, "update", {"workers": worker_count}).status == 200:
        crash_nodes(targets, killed_nodes)
        wait_for_job(targets, job, "workers", worker_count)
    yield killed_nodes
    change_job(targets, job, "update", {"workers": job["requested_workers"]})


def export_running_job(targets: Targets, killed_nodes: list[Node]) -> Injection:
    """The scores need a short job, which preempts others. A forecast has no scores."""
    job_id = draw_running_job(targets, "")["job_id"]
    with tempfile.TemporaryDirectory() as directory:
        run_directory = Path(directory, "run")
        command = [BINARY, "export", job_id, "--checkpoint", "--output", run_directory]
        command += [] if "series" in read_manifest(targets.dataset) else ["--scores"]
        command += ["--cluster", targets.cluster.access.cluster_file]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as export:
            crash_nodes(targets, killed_nodes)
            message = export.communicate()[0]
        lines = (run_directory / "history.jsonl").read_text().splitlines() if export.returncode == 0 else []
        targets.cluster.writer.write_record(
            "early_export",
            job_id=job_id,
            end_time=time.time(),
            message=message,
            digests=[json.loads(line)["weights_digest"] for line in lines],
            model_digest=compute_weights_digest(run_directory / "model.safetensors"),
        )
    yield killed_nodes


def suspend_job(targets: Targets, route: str, body: Record) -> Injection:
    """The request with `route` and `body` makes a job `cancelled`."""
    job = draw_running_job(targets, "")
    change_job(targets, job, route, body)
    wait_for_job(targets, job, "state", "cancelled")
    yield []
    change_job(targets, job, "resume", {"time_limit": 0})
