"""Counts what a run has reached, because missing records must not look like a pass."""

from collections import Counter
from collections.abc import Iterable
from itertools import pairwise

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report
from .traces import list_partition_counts

SUMMARY_COUNTS = {
    "steps": "steps",
    "recoveries": "recovery_count",
    "moves": "rebalance_count",
    "moved blocks": "moved_block_count",
    "cache rebuilds": "cache_rebuild_count",
    "preemptions": "preemption_count",
    "comparable digests": "digest_comparable",
}


def count_history_features(history: list[Record]) -> dict[str, int]:
    restarts = [
        entry for previous, entry in pairwise(history) if entry["generation"] > previous["generation"]
    ]
    partition_counts = list(pairwise(list_partition_counts(history)))
    return {
        "stale steps": sum(entry["max_staleness"] > 0 for entry in history),
        "corrected steps": sum("embedding_error" in entry for entry in history),
        "restarts at a stale step": sum(entry["max_staleness"] > 0 for entry in restarts),
        "restarts at a fresh step": sum(entry["max_staleness"] == 0 for entry in restarts),
        "shrinks": sum(count < previous for previous, count in partition_counts),
        "growths": sum(count > previous for previous, count in partition_counts),
    }


def count_early_replacements(evidence: Evidence, job: JobEvidence) -> int:
    """The generations that a silent worker caused before its failure timeout."""
    start_times = {
        event["time"]
        for reply in job.get_replies("logs")
        for event in reply["body"]["events"]
        if event["message"].startswith("generation") and event["message"].endswith("was lost")
    }
    return sum(
        0 < time - fault["start_time"] < job.submission["failure_timeout"]
        for fault in evidence.records["fault"]
        if fault["kind"] == "silence_busy_worker"
        for time in start_times
    )


def count_features(evidence: Evidence, job: JobEvidence) -> dict[str, int]:
    manifests = {reply["body"]["step"]: reply["body"] for reply in job.get_replies("checkpoint")}.values()
    counts = {
        "jobs": 1,
        "jobs with an archive error": any(listing["archive_error"] for listing in job.archive_listings),
        "early replacements": count_early_replacements(evidence, job),
        "survivor checkpoints": sum(len(manifest["pieces"]) == 1 for manifest in manifests),
        "history pieces": len({p["checksum"] for manifest in manifests for p in manifest["history_pieces"]}),
    }
    if job.result:
        counts |= {name: job.result["summary"][key] for name, key in SUMMARY_COUNTS.items()}
        counts |= count_history_features(job.result["history"])
    return counts


def require_confirmations(promises: Iterable[Promise], report: Report) -> None:
    for promise in promises:
        if report.confirmed_counts[promise] <= report.undecided_counts[promise]:
            report.check_promise(promise, False, "too few records: at most half of the cases are confirmed")


def check_coverage(evidence: Evidence, report: Report) -> None:
    jobs = [job for job in evidence.jobs.values() if job.submission["role"] == "disturbed"]
    required_promises = [Promise.SAVED_STEP_NEVER_FALLS, Promise.TWO_REPLICAS, Promise.SAME_DIGEST]
    if any(job.submission["config"].get("trace_rows") for job in jobs):
        required_promises += [Promise.TRACED_STALENESS, Promise.TRACE_MATCHES]
    if any(job.submission["config"].get("archive_directory") for job in jobs):
        required_promises.append(Promise.ARCHIVED)
    if any(job.submission["config"].get("node_embeddings") for job in jobs):
        required_promises.append(Promise.NODE_EMBEDDINGS)
    require_confirmations(required_promises, report)
    report.feature_counts.update(requests=len(evidence.records["request"]))
    for job in jobs:
        report.feature_counts.update(count_features(evidence, job))
    report.fault_counts = Counter(fault["kind"] for fault in evidence.records["fault"])
