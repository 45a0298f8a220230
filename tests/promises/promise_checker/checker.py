"""Checks a directory of records against every promise."""

from collections import Counter
from pathlib import Path

from .checks.checkpoints import check_checkpoints
from .checks.holdings import Holdings
from .checks.replies import check_replies
from .checks.resources import check_resources
from .checks.results import check_results
from .checks.traces import check_traces
from .evidence import Evidence
from .records import read_records
from .report import Promise, Report


def check_coverage(evidence: Evidence, report: Report) -> None:
    """Missing records must not look like a pass."""
    jobs = [job for job in evidence.jobs.values() if job.submission["role"] == "disturbed"]
    required_promises = [Promise.SAVED_STEP_NEVER_FALLS, Promise.TWO_REPLICAS, Promise.SAME_DIGEST]
    if any(job.submission["config"].get("trace_rows") for job in jobs):
        required_promises += [Promise.TRACED_STALENESS, Promise.TRACE_MATCHES]
    for promise in required_promises:
        if report.confirmed_counts[promise] <= report.undecided_counts[promise]:
            report.check_promise(promise, False, "too few records: at most half of the cases are confirmed")
    summaries = [job.result["summary"] for job in jobs if job.result]
    keys = ("steps", "recovery_count", "rebalance_count", "cache_rebuild_count", "digest_comparable")
    totals = ", ".join(f"{key} {sum(summary[key] for summary in summaries)}" for key in keys)
    faults = Counter(fault["kind"] for fault in evidence.records["fault"])
    report.notes.append(f"{len(jobs)} disturbed jobs: {totals}")
    request_count, retry_count = (len(evidence.records[name]) for name in ("request", "export_retry"))
    report.notes.append(
        f"{request_count} requests; {retry_count} export retries; {faults.total()} faults: {dict(faults)}"
    )


def check_evidence(evidence: Evidence) -> Report:
    holdings = Holdings(evidence)
    report = Report()
    check_replies(evidence, report)
    check_checkpoints(evidence, holdings, report)
    check_traces(evidence, report)
    check_results(evidence, holdings, report)
    check_resources(evidence, report)
    check_coverage(evidence, report)
    return report


def check_directory(directory: Path, clock_tolerance: float) -> Report:
    return check_evidence(Evidence(read_records(directory), clock_tolerance))
