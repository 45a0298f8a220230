"""Checks a directory of records against every promise."""

from pathlib import Path

from .checks.archives import check_archives
from .checks.changes import check_changes
from .checks.checkpoints import check_checkpoints
from .checks.coverage import check_coverage
from .checks.evaluations import check_evaluations
from .checks.graceful_stops import check_graceful_stops
from .checks.holdings import Holdings
from .checks.node_embeddings import check_node_embeddings
from .checks.replays import check_replays
from .checks.replies import check_replies
from .checks.resources import check_resources
from .checks.results import check_results
from .checks.traces import check_traces
from .evidence import Evidence, load_records
from .records import correct_clock
from .report import Report


def check_evidence(evidence: Evidence) -> Report:
    holdings = Holdings(evidence)
    report = Report()
    check_replies(evidence, report)
    check_changes(evidence, report)
    check_graceful_stops(evidence, report)
    check_checkpoints(evidence, holdings, report)
    check_archives(evidence, report)
    check_traces(evidence, report)
    check_results(evidence, holdings, report)
    check_replays(evidence, report)
    check_node_embeddings(evidence, report)
    check_evaluations(evidence, report)
    check_resources(evidence, report)
    check_coverage(evidence, report)
    return report


def check_directory(directory: Path, clock_tolerance: float, clock_offsets: dict[str, float]) -> Report:
    records = (correct_clock(record, clock_offsets) for record in load_records(directory))
    return check_evidence(Evidence(records, clock_tolerance))
