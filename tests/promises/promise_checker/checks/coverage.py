"""Counts what a run has reached, because missing records must not look like a pass."""

from collections import Counter
from collections.abc import Iterable
from itertools import pairwise

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report
from .damping import count_damped_recoveries
from .traces import list_partition_counts

SUMMARY_COUNTS = {
    "steps": "steps",
    "recoveries": "recovery_count",
    "moves": "rebalance_count",
    "cache rebuilds": "cache_rebuild_count",
    "preemptions": "preemption_count",
    "discarded steps": "discarded_step_count",
    "comparable digests": "digest_comparable",
}


def count_history_features(history: list[Record]) -> dict[str, int]:
    decisions = [entry.get("guard_decision", "") for entry in history]
    restarts = [
        entry for previous, entry in pairwise(history) if entry["generation"] > previous["generation"]
    ]
    partition_counts = list(pairwise(list_partition_counts(history)))
    return {
        "stale steps": sum(entry["max_staleness"] > 0 for entry in history),
        "corrected steps": sum("embedding_error" in entry for entry in history),
        "switches to fresh": sum(decision.startswith("switches to fresh") for decision in decisions),
        "returns to stale": sum(decision.startswith("returns to stale") for decision in decisions),
        "restarts at a stale step": sum(entry["max_staleness"] > 0 for entry in restarts),
        "restarts at a fresh step": sum(entry["max_staleness"] == 0 for entry in restarts),
        "restarts at a damped step": count_damped_recoveries(history),
        "damped steps": sum("learning_rate_factor" in entry for entry in history),
        "shrinks": sum(count < previous for previous, count in partition_counts),
        "growths": sum(count > previous for previous, count in partition_counts),
    }


def is_stale_default_result(summary: Record) -> bool:
    """Whether check_accuracy judges weights that the default guard has trained with stale rows."""
    return bool(
        summary["is_finished"]
        and summary["config"].get("exchange", "auto") == "auto"
        and summary["config"]["guard"]
        and summary["config"]["synchronous_steps"] == "auto"
        and summary["max_staleness"] > 0
        and summary["exported_model"] in ("final", "unaveraged")
        and not summary["discarded_step_count"]
    )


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
        "synchronous replays": job.synchronous_replay is not None,
        "history pieces": len({p["checksum"] for manifest in manifests for p in manifest["history_pieces"]}),
    }
    if job.result:
        counts |= {name: job.result["summary"][key] for name, key in SUMMARY_COUNTS.items()}
        counts |= count_history_features(job.result["history"])
        counts["stale results of default jobs"] = is_stale_default_result(job.result["summary"])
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
    require_confirmations(required_promises, report)
    report.feature_counts.update(requests=len(evidence.records["request"]))
    for job in jobs:
        report.feature_counts.update(count_features(evidence, job))
    report.fault_counts = Counter(fault["kind"] for fault in evidence.records["fault"])
