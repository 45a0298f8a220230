"""Checks that a planned stop keeps every step that was reported, and ends in time."""

from collections import defaultdict

from ..evidence import Evidence, JobEvidence
from ..report import Promise, Report
from .replies import describe_reply

# A checkpoint in progress, the rows of the last steps, and the checkpoint of the shutdown.
SHUTDOWN_TRANSFER_COUNT = 3
SHUTDOWN_FAILURE_TIMEOUT_COUNT = 5


def check_generation(
    evidence: Evidence, job: JobEvidence, generation: int, kept_step: int, report: Report
) -> None:
    """`kept_step` is the last one in the history that `generation` or an earlier one computed."""
    replies = job.get_replies("progress")
    own_replies = [reply for reply in replies if reply["body"]["generation"] == generation]
    end_time = next((r["reply_time"] for r in replies if r["body"]["generation"] > generation), None)
    if not own_replies or end_time is None:
        return
    lost_replies = [reply for reply in own_replies if reply["body"]["step"] > kept_step]
    last_reply = next((r for r in reversed(own_replies) if r["body"]["step"] < kept_step), own_replies[0])
    # The leader notices a crash within one failure timeout.
    start_time = last_reply["request_time"] - job.submission["failure_timeout"]
    faults = [
        f for f in evidence.records["fault"] if f["start_time"] <= end_time and f["end_time"] >= start_time
    ]
    if faults and all(fault.get("is_graceful") for fault in faults):
        report.check_promise(
            Promise.NO_STEP_LOST,
            not lost_replies,
            f"{job.job_id} continued from step {kept_step} after {[fault['kind'] for fault in faults]} and",
            *map(describe_reply, lost_replies[-1:]),
        )


def check_shutdown_times(evidence: Evidence, report: Report) -> None:
    """At worst, one link carries the largest checkpoint of each of the concurrent jobs."""
    byte_counts: dict[str, int] = defaultdict(int)
    for job in evidence.jobs.values():
        for reply in job.get_replies("checkpoint"):
            byte_count = sum(piece["byte_count"] for piece in reply["body"]["pieces"])
            byte_counts[job.submission["label"]] = max(byte_counts[job.submission["label"]], byte_count)
    megabits = SHUTDOWN_TRANSFER_COUNT * sum(byte_counts.values()) * 8e-6
    for shutdown in evidence.records["shutdown"]:
        timeout = max(job.submission["failure_timeout"] for job in evidence.jobs.values())
        rate = shutdown["megabits_per_second"]
        limit = SHUTDOWN_FAILURE_TIMEOUT_COUNT * timeout + (megabits / rate if rate else 0)
        message = (
            f"a shutdown took {shutdown['seconds']:.0f} s at {rate} Mbit/s, expected at most {limit:.0f}"
        )
        report.check_promise(Promise.SHUTDOWN_TIME, shutdown["seconds"] <= limit, message)


def check_graceful_stops(evidence: Evidence, report: Report) -> None:
    check_shutdown_times(evidence, report)
    for job in evidence.jobs.values():
        generations = [entry["generation"] for entry in job.result["history"]] if job.result else []
        for generation in range(1, max(generations, default=0)):
            kept_step = sum(other <= generation for other in generations)
            check_generation(evidence, job, generation, kept_step, report)
