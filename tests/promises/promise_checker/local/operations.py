"""Planned interruptions by administrators and users, none of which may cost a step."""

import contextlib
import signal
import time

from e2e_support import wait_until

from ..api_client import Reply
from ..records import Record
from .faults import Injection, Targets, drain_machine, replace_directories, stop_nodes

CONGESTED_MEGABITS_PER_SECOND = (2, 5, 10)


def shut_down_cluster(targets: Targets) -> Injection:
    """Follows the steps of an upgrade."""
    cluster = targets.cluster
    for _ in stop_nodes(targets, cluster.workers, signal.SIGTERM):
        for _ in stop_nodes(targets, cluster.coordinators, signal.SIGTERM):
            yield cluster.nodes


def shut_down_on_congested_link(targets: Targets) -> Injection:
    """The checkpoint's replicas delay the leader's directives to one machine, or to all."""
    machines = targets.random.choice([targets.machines, [targets.random.choice(targets.machines)]])
    rate = targets.random.choice(CONGESTED_MEGABITS_PER_SECOND)
    with contextlib.ExitStack() as stack:
        # The links of the coordinators' machines also carry etcd.
        for machine in set(machines) - {node.machine for node in targets.cluster.coordinators}:
            stack.enter_context(targets.network.limit_bandwidth(machine, rate))
        time.sleep(targets.random.uniform(0, 2))
        for nodes in shut_down_cluster(targets):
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


def resize_job(targets: Targets) -> Injection:
    job = draw_running_job(targets, "elastic")
    worker_count = job["requested_workers"] + targets.random.choice([-1, 1])
    if change_job(targets, job, "update", {"workers": worker_count}).status == 200:
        wait_for_job(targets, job, "workers", worker_count)
    yield []
    change_job(targets, job, "update", {"workers": job["requested_workers"]})


def suspend_job(targets: Targets, route: str, body: Record) -> Injection:
    """The request with `route` and `body` makes a job `cancelled`."""
    job = draw_running_job(targets, "")
    change_job(targets, job, route, body)
    wait_for_job(targets, job, "state", "cancelled")
    yield []
    change_job(targets, job, "resume", {"time_limit": 0})
