"""Matches the --trace-rows logs of senders and readers."""

import json
import os
import re
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report
from .participation import list_joined_passes

TRACE_NAME = re.compile(r"trace\.generation-(\d+)\.partition-(\d+)\.jsonl")
MAX_PROCESS_COUNT = 12
Frame = tuple[object, ...]


@dataclass
class TraceSummary:
    """Of one partition in one generation. Frames are listed by peer."""

    sent_frames: dict[int, set[Frame]] = field(default_factory=lambda: defaultdict(set))
    received_frames: dict[int, list[Frame]] = field(default_factory=lambda: defaultdict(list))
    staleness_by_step: dict[int, int] = field(default_factory=dict)
    sent_phases_by_version: dict[int, set[int]] = field(default_factory=lambda: defaultdict(set))
    # By sender and version, the first step that used rows of that pass.
    first_use_steps: dict[tuple[int, int], int] = field(default_factory=dict)


def get_frame(event: Record) -> Frame:
    return event["version"], *event["channels"], *event["phases"], event["byte_count"], event["checksum"]


def check_reader(job: JobEvidence, name: str, events: list[Record], report: Report) -> TraceSummary:
    """Rows older than the generation's first step come from its checkpoint, and have no frame in the log."""
    summary = TraceSummary()
    first_step = next((event["step"] for event in events if event["event"] == "use"), 0)
    received_versions: dict[tuple[int, str, int], int] = {}
    for event in events:
        if event["event"] == "send":
            summary.sent_frames[event["peer"]].add(get_frame(event))
            summary.sent_phases_by_version[event["version"]].update(event["phases"])
        elif event["event"] == "receive":
            summary.received_frames[event["peer"]].append(get_frame(event))
            received_versions |= {
                (event["peer"], channel, phase): event["version"]
                for channel in event["channels"]
                for phase in event["phases"]
            }
        elif event["event"] == "use":
            step = event["step"]
            used_versions = {
                (int(peer), event["channel"], phase): version
                for peer, versions in event["versions"].items()
                for phase, version in enumerate(versions)
                if version is not None
            }
            ages = [step - version for version in used_versions.values()] or [0]
            is_within_bound = min(ages) >= 0 and max(ages) <= job.staleness_bound
            report.check_promise(Promise.TRACED_STALENESS, is_within_bound, name, event)
            is_received = all(
                version == received_versions[rows] if rows in received_versions else version < first_step
                for rows, version in used_versions.items()
            )
            report.check_promise(Promise.TRACE_MATCHES, is_received, name, "received no frame for", event)
            summary.staleness_by_step[step] = max(summary.staleness_by_step.get(step, 0), *ages)
            for (peer, _, _), version in used_versions.items():
                summary.first_use_steps.setdefault((peer, version), step)
    return summary


def check_frames(job: JobEvidence, summaries: dict[tuple[int, int], TraceSummary], report: Report) -> None:
    """A crash loses the end of a log, so frames after the sender's last logged step are undecided."""
    for (generation, reader), summary in summaries.items():
        for sender, frames in summary.received_frames.items():
            sender_summary = summaries.get((generation, sender), TraceSummary())
            last_logged_step = max(sender_summary.staleness_by_step, default=-1)
            message = f"{job.job_id} generation {generation}: {reader} received, but {sender} never sent,"
            for frame in frames:
                is_sent = frame in sender_summary.sent_frames[reader]
                if not is_sent and frame >= (last_logged_step,):
                    report.undecided_counts[Promise.TRACE_MATCHES] += 1
                    continue
                report.check_promise(Promise.TRACE_MATCHES, is_sent, message, frame)


def check_history_staleness(
    job: JobEvidence, summaries: dict[tuple[int, int], TraceSummary], report: Report
) -> None:
    """History entry t + 1 describes step t."""
    if not job.result:
        return
    history = job.result["history"]
    for (generation, partition), summary in summaries.items():
        message = f"{job.job_id}: partition {partition} used older rows than its history says:"
        for step, staleness in summary.staleness_by_step.items():
            if step < len(history) and history[step]["generation"] == generation:
                report.check_promise(
                    Promise.REPORTED_STALENESS,
                    staleness <= history[step]["max_staleness"],
                    message,
                    staleness,
                    history[step],
                )


def check_passes(job: JobEvidence, summaries: dict[tuple[int, int], TraceSummary], report: Report) -> None:
    """Matches the passes in the traces with the participation record, except those that a rollback undid."""
    if not job.result:
        return
    history = job.result["history"]
    passes = {(item.partition, item.version): item for item in list_joined_passes(history)}
    generations = {step: entry["generation"] for step, entry in enumerate(history)}
    for (generation, partition), summary in summaries.items():
        name = f"{job.job_id} generation {generation}: partition {partition}"
        for step in summary.staleness_by_step:
            if generations.get(step) == generation:
                has_joined = (partition, step) in passes
                report.check_promise(Promise.EACH_PASS_ONCE, has_joined, name, "lost its pass", step)
        for key, step in summary.first_use_steps.items():
            item = passes.get(key)
            if item and item.version < item.update and generations[item.update] == generation:
                report.check_promise(
                    Promise.EACH_PASS_ONCE, step > item.update, name, "at", step, "used", item
                )
    for item in passes.values():
        summary = summaries.get((generations[item.update], item.partition)) or TraceSummary()
        if item.version >= next(reversed(summary.staleness_by_step), -1):
            report.undecided_counts[Promise.EACH_PASS_ONCE] += 1
            continue
        # A phase without rows is not sent.
        sent_phases = summary.sent_phases_by_version[item.version]
        is_traced = item.version in summary.staleness_by_step and sent_phases <= set(
            item.phases or sent_phases
        )
        report.check_promise(Promise.EACH_PASS_ONCE, is_traced, job.job_id, "has no trace of", item)


def check_job_traces(job: JobEvidence) -> Report:
    report = Report()
    summaries = {}
    for (worker, path), trace in job.traces.items():
        if match := TRACE_NAME.search(path):
            events = [json.loads(line) for line in trace.read_lines()]
            summaries[int(match[1]), int(match[2])] = check_reader(job, f"{worker} {path}", events, report)
    check_frames(job, summaries, report)
    check_history_staleness(job, summaries, report)
    check_passes(job, summaries, report)
    return report


def check_traces(evidence: Evidence, report: Report) -> None:
    """A run of ten minutes has millions of lines, so jobs are checked in parallel."""
    jobs = [
        replace(job, replay=None, requests=[], archive_listings=[])
        for job in evidence.jobs.values()
        if job.traces
    ]
    process_count = max(1, min(len(jobs), len(os.sched_getaffinity(0)), MAX_PROCESS_COUNT))
    with ProcessPoolExecutor(process_count) as executor:
        for job_report in executor.map(check_job_traces, jobs):
            report.add_report(job_report)
