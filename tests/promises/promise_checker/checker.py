"""Checks a directory of records against every promise."""

from collections import Counter
from pathlib import Path

from .checks.archives import check_archives
from .checks.checkpoints import check_checkpoints
from .checks.damping import check_damping, count_damped_recoveries
from .checks.evaluations import check_evaluations
from .checks.holdings import Holdings
from .checks.replays import check_replays
from .checks.replies import check_replies
from .checks.resources import check_resources
from .checks.results import check_results
from .checks.traces import check_traces
from .evidence import Evidence, JobEvidence, load_records
from .records import correct_clock
from .report import Promise, Report


def describe_features(jobs: list[JobEvidence]) -> str:
    """Shows which of the features that only some workloads reach were in use."""
    manifests = [reply["body"] for job in jobs for reply in job.get_replies("checkpoint")]
    histories = [job.result["history"] for job in jobs if job.result]
    entries = [entry for history in histories for entry in history]
    decisions = [entry["guard_decision"] for entry in entries if entry.get("guard_decision")]
    counts = {
        "stale steps": sum(entry["max_staleness"] > 0 for entry in entries),
        "switches to fresh": sum(decision.startswith("switches to fresh") for decision in decisions),
        "returns to stale": sum(decision.startswith("returns to stale") for decision in decisions),
        "damped steps": sum("learning_rate_factor" in entry for entry in entries),
        "recoveries or moves at a damped step": sum(map(count_damped_recoveries, histories)),
        "history pieces": len({p["checksum"] for manifest in manifests for p in manifest["history_pieces"]}),
        "bytes in the largest piece": max(
            (p["byte_count"] for m in manifests for p in m["pieces"]), default=0
        ),
        "jobs with an archive error": sum(
            any(listing["archive_error"] for listing in job.archive_listings) for job in jobs
        ),
    }
    return ", ".join(f"{count} {name}" for name, count in counts.items())


def check_coverage(evidence: Evidence, report: Report) -> None:
    """Missing records must not look like a pass."""
    jobs = [job for job in evidence.jobs.values() if job.submission["role"] == "disturbed"]
    required_promises = [Promise.SAVED_STEP_NEVER_FALLS, Promise.TWO_REPLICAS, Promise.SAME_DIGEST]
    if any(job.submission["config"].get("trace_rows") for job in jobs):
        required_promises += [Promise.TRACED_STALENESS, Promise.TRACE_MATCHES]
    if any(job.submission["config"].get("archive_directory") for job in jobs):
        required_promises.append(Promise.ARCHIVED)
    for promise in required_promises:
        if report.confirmed_counts[promise] <= report.undecided_counts[promise]:
            report.check_promise(promise, False, "too few records: at most half of the cases are confirmed")
    summaries = [job.result["summary"] for job in jobs if job.result]
    keys = ("steps", "recovery_count", "rebalance_count", "cache_rebuild_count", "digest_comparable")
    totals = ", ".join(f"{key} {sum(summary[key] for summary in summaries)}" for key in keys)
    faults = Counter(fault["kind"] for fault in evidence.records["fault"])
    report.notes.append(f"{len(jobs)} disturbed jobs: {totals}")
    report.notes.append(describe_features(jobs))
    request_count, retry_count = (len(evidence.records[name]) for name in ("request", "export_retry"))
    report.notes.append(
        f"{request_count} requests; {retry_count} export retries; {faults.total()} faults: {dict(faults)}"
    )


def check_evidence(evidence: Evidence) -> Report:
    holdings = Holdings(evidence)
    report = Report()
    check_replies(evidence, report)
    check_checkpoints(evidence, holdings, report)
    check_archives(evidence, report)
    check_traces(evidence, report)
    check_results(evidence, holdings, report)
    check_replays(evidence, report)
    check_evaluations(evidence, report)
    check_damping(evidence, report)
    check_resources(evidence, report)
    check_coverage(evidence, report)
    return report


def check_directory(directory: Path, clock_tolerance: float, clock_offsets: dict[str, float]) -> Report:
    records = (correct_clock(record, clock_offsets) for record in load_records(directory))
    return check_evidence(Evidence(records, clock_tolerance))
