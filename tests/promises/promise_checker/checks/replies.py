"""Promises that the API's replies decide alone."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report

ENDED_STATES = ("succeeded", "failed", "cancelled")
WAITING_STATES = ("queued", "recovering", "stalled", "failed", "cancelled")


def get_saved_step(reply: Record) -> int:
    """Of a progress or a checkpoint reply; -1 before the first checkpoint."""
    step = reply["body"]["saved_step" if reply["path"].endswith("/progress") else "step"]
    return -1 if step is None else int(step)


def get_position(reply: Record) -> tuple[int, int]:
    return reply["body"]["generation"], reply["body"]["step"]


def describe_reply(reply: Record) -> str:
    fields = {key: reply["body"].get(key) for key in ("state", "generation", "step", "saved_step", "error")}
    return f"{reply['url']}{reply['path']} at {reply['request_time']:.3f}-{reply['reply_time']:.3f} {fields}"


def pair_with_earlier_maximum(
    replies: list[Record], get_key: Callable[[Record], Any]
) -> Iterator[tuple[Record, Record]]:
    """Yields each reply, with the greatest of those that had arrived before its request was sent."""
    arrivals = sorted(replies, key=lambda reply: reply["reply_time"], reverse=True)
    maximum = None
    for reply in sorted(replies, key=lambda reply: reply["request_time"]):
        while arrivals and arrivals[-1]["reply_time"] < reply["request_time"]:
            arrival = arrivals.pop()
            maximum = arrival if maximum is None else max(maximum, arrival, key=get_key)
        if maximum is not None:
            yield reply, maximum


def check_real_time_order(job: JobEvidence, report: Report) -> None:
    def check_pair(promise: Promise, is_kept: bool, reply: Record, earlier: Record) -> None:
        report.check_promise(promise, is_kept, f"{describe_reply(reply)} follows {describe_reply(earlier)}")

    progress = job.get_replies("progress")
    for reply, earlier in pair_with_earlier_maximum(progress + job.get_replies("checkpoint"), get_saved_step):
        saved_step = get_saved_step(earlier)
        check_pair(Promise.SAVED_STEP_NEVER_FALLS, get_saved_step(reply) >= saved_step, reply, earlier)
        check_pair(Promise.STEP_ORDER, reply["body"]["step"] >= saved_step, reply, earlier)
    for reply, earlier in pair_with_earlier_maximum(progress, get_position):
        check_pair(Promise.STEP_ORDER, get_position(reply) >= get_position(earlier), reply, earlier)
    for reply, earlier in pair_with_earlier_maximum(progress, lambda r: r["body"]["state"] == "succeeded"):
        if earlier["body"]["state"] == "succeeded":
            check_pair(Promise.API_CONTRACT, reply["body"]["state"] == "succeeded", reply, earlier)


def check_progress(job: JobEvidence, reply: Record, report: Report) -> None:
    progress = reply["body"]
    text = describe_reply(reply)
    staleness = [partition["max_staleness"] for partition in progress["partitions"]]
    report.check_promise(
        Promise.REPORTED_STALENESS,
        progress["staleness_bound"] == job.staleness_bound >= max(staleness, default=0),
        f"{text} has max_staleness {staleness} with S = {job.staleness_bound}",
    )
    report.check_promise(Promise.STEP_ORDER, progress["step"] >= get_saved_step(reply), text)
    report.check_promise(
        Promise.DATA_NOT_LOST, progress["data_state"] != "lost", text, progress["data_error"]
    )
    if progress["state"] in WAITING_STATES:
        report.check_promise(Promise.REASON_GIVEN, progress["reason"], text)
    if progress["state"] == "running":
        indexes = [entry["partition"] for entry in progress["partitions"] if isinstance(entry["step"], int)]
        report.check_promise(
            Promise.PARTITIONS_REPORTED,
            indexes == list(range(progress["workers"])),
            f"{text} lists {indexes}",
        )


def check_preemptions(job: JobEvidence, report: Report) -> None:
    replies = job.get_replies("progress")
    preempted = {
        reply["body"]["generation"]: reply
        for reply in replies
        if reply["body"]["reason"].startswith("preempted by")
    }
    for generation, reply in preempted.items():
        progress = reply["body"]
        later_counts = [
            later["body"]["recovery_count"]
            for later in replies
            if later["body"]["generation"] > generation and later["body"]["state"] == "running"
        ]
        is_saved = progress["step"] == max(get_saved_step(reply), 0)
        if is_saved or later_counts:
            is_kept = is_saved or min(later_counts) > progress["recovery_count"]
            report.check_promise(Promise.PREEMPTION, is_kept, describe_reply(reply))
        else:
            report.undecided_counts[Promise.PREEMPTION] += 1


def lacks_usable_workers(evidence: Evidence, job: JobEvidence, request: Record) -> bool:
    """Whether a list of workers within a failure timeout of `request` has fewer usable than it asks for."""
    return any(
        sum(worker["state"] in ("idle", "busy") for worker in reply["body"]["workers"])
        < request["request_body"].get("workers", 0)
        for reply in evidence.list_replies("GET", "/v1/workers")
        if abs(reply["reply_time"] - request["reply_time"]) <= job.submission["failure_timeout"]
    )


def may_conflict(evidence: Evidence, job: JobEvidence, request: Record) -> bool:
    """A change may be refused only for the state that the job has next, or had last before its deletion."""
    replies = job.get_replies("progress")
    later_replies = [reply for reply in replies if reply["request_time"] > request["reply_time"]]
    states = [reply["body"]["state"] for reply in later_replies or replies[-1:]]
    match request["path"].rpartition("/")[2]:
        case "cancel":
            return all(state in ("succeeded", "failed") for state in states)
        case "update":
            return states[0] in ENDED_STATES or lacks_usable_workers(evidence, job, request)
        case "resume":
            return states[0] not in ("cancelled", "failed")
    return False


def check_statuses(evidence: Evidence, job: JobEvidence, report: Report) -> None:
    first_save_time = min(
        (reply["reply_time"] for reply in job.get_replies("progress") if get_saved_step(reply) >= 0),
        default=float("inf"),
    )
    for request in job.requests:
        may_be_absent = request["reply_time"] > job.first_deletion_request_time or (
            request["path"].endswith("/checkpoint") and request["request_time"] < first_save_time
        )
        report.check_promise(
            Promise.API_CONTRACT,
            request["status"] in (0, 200, 503)
            or (request["status"] == 404 and may_be_absent)
            or (request["status"] == 409 and may_conflict(evidence, job, request)),
            f"{describe_reply(request)} has status {request['status']}",
        )


def check_idempotency(evidence: Evidence, report: Report) -> None:
    job_ids = defaultdict(set)
    for request in evidence.records["request"]:
        if request["idempotency_key"] and request["status"] not in (0, 503):
            job_ids[request["idempotency_key"]].add(request["body"].get("job_id"))
    for key, ids in job_ids.items():
        report.check_promise(
            Promise.API_CONTRACT, len(ids) == 1, f"idempotency key {key} gave the jobs {ids}"
        )


def check_replies(evidence: Evidence, report: Report) -> None:
    check_idempotency(evidence, report)
    for job in evidence.jobs.values():
        check_statuses(evidence, job, report)
        check_real_time_order(job, report)
        check_preemptions(job, report)
        for reply in job.get_replies("progress"):
            check_progress(job, reply, report)
