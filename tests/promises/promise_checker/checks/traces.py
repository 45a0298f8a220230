"""Matches the --trace-rows logs of senders and readers."""

import json
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import lru_cache

from ..evidence import Evidence, JobEvidence, create_process_pool
from ..records import Record
from ..report import Promise, Report
from .corrected_rows import RowVersions

TRACE_NAME = re.compile(r"trace\.generation-(\d+)\.partition-\d+\.jsonl")
# A wide run has hundreds of millions of these lines, too many to parse each as JSON.
FRAME_EVENT = re.compile(
    r'\{"event":"(send|receive)","generation":[0-9]+,"partition":([0-9]+),"peer":([0-9]+),"version":([0-9]+),'
    r'("channels":[^]]+],"phases":[^]]+]),"byte_count":([0-9]+),"checksum":"([^"]+)"}'
)
# A peer, and the layout of some frames: their "channels" and "phases" as logged, or their "channel".
Stream = tuple[int, str]


@dataclass
class TraceSummary:
    """Of one block in one generation. A frame's text starts with "version byte_count checksum"."""

    sent_frames: dict[Stream, list[str]] = field(default_factory=lambda: defaultdict(list))
    received_frames: dict[Stream, list[str]] = field(default_factory=lambda: defaultdict(list))
    staleness_by_step: dict[int, int] = field(default_factory=dict)
    # A crash may have cut the log off from this step on.
    first_incomplete_step: int = -1
    # By sender and channel, the last received version of each phase.
    received_versions: dict[tuple[int, str], dict[int, int]] = field(
        default_factory=lambda: defaultdict(dict)
    )
    # By sender and channel.
    corrected_rows: dict[tuple[int, str], RowVersions] = field(
        default_factory=lambda: defaultdict(RowVersions)
    )


@lru_cache(maxsize=4096)
def parse_layout(layout: str, version: int) -> tuple[list[str], dict[int, int]]:
    """Returns the channels, and `version` for each phase."""
    fields = json.loads(f"{{{layout}}}")
    return fields["channels"], dict.fromkeys(fields["phases"], version)


def check_use(job: JobEvidence, name: str, event: Record, summary: TraceSummary, report: Report) -> None:
    """Rows older than the generation's first step come from its checkpoint, and have no frame in the log."""
    step = event["step"]
    first_step = next(iter(summary.staleness_by_step), step)
    used_passes = set()
    is_received = True
    for key, versions in event["versions"].items():
        peer = int(key)
        received = summary.received_versions[peer, event["channel"]]
        for phase, version in enumerate(versions):
            if version is not None:
                used_passes.add((peer, version))
                is_received &= version == received[phase] if phase in received else version < first_step
    check_ages(job, name, event, [version for _, version in used_passes], is_received, summary, report)


def check_corrected_use(
    job: JobEvidence, name: str, event: Record, summary: TraceSummary, report: Report
) -> None:
    step, versions = event["step"], event["oldest_versions"]
    first_step = next(iter(summary.staleness_by_step), step)
    is_received = all(
        summary.corrected_rows[int(peer), event["channel"]].matches_use(step, version, first_step)
        for peer, version in versions.items()
    )
    check_ages(job, name, event, list(versions.values()), is_received, summary, report)


def record_corrections(event: Record, summary: TraceSummary) -> None:
    """Both ends must also agree on the rows that a frame corrects."""
    fields = ("version", "byte_count", "checksum", "is_keyframe", "row_count", "corrected_rows")
    frame = " ".join(str(event[name]) for name in fields)
    stream = event["peer"], event["channel"]
    if event["event"] == "send_corrections":
        summary.sent_frames[stream].append(frame)
    else:
        summary.received_frames[stream].append(frame)
        summary.corrected_rows[stream].apply_frame(event)


def check_ages(
    job: JobEvidence,
    name: str,
    event: Record,
    versions: list[int],
    is_received: bool,
    summary: TraceSummary,
    report: Report,
) -> None:
    step = event["step"]
    ages = [step - version for version in versions] or [0]
    is_within_bound = min(ages) >= 0 and max(ages) <= job.staleness_bound
    report.check_promise(Promise.TRACED_STALENESS, is_within_bound, name, event)
    report.check_promise(Promise.TRACE_MATCHES, is_received, name, "received no frame for", event)
    summary.staleness_by_step[step] = max(summary.staleness_by_step.get(step, 0), *ages)


def check_trace(job: JobEvidence, name: str, lines: Iterable[str], report: Report) -> dict[int, TraceSummary]:
    """Returns a summary for each block that the trace's worker has run."""
    summaries: dict[int, TraceSummary] = defaultdict(TraceSummary)
    for line in lines:
        if match := FRAME_EVENT.fullmatch(line):
            event_name, block_text, peer_text, version_text, layout, byte_count, checksum = match.groups()
            summary, peer, version = summaries[int(block_text)], int(peer_text), int(version_text)
            frame = f"{version_text} {byte_count} {checksum}"
            if event_name == "send":
                summary.sent_frames[peer, layout].append(frame)
            else:
                summary.received_frames[peer, layout].append(frame)
                channels, versions = parse_layout(layout, version)
                for channel in channels:
                    summary.received_versions[peer, channel].update(versions)
        elif (event := json.loads(line))["event"] == "use":
            check_use(job, name, event, summaries[event["partition"]], report)
        elif event["event"] == "use_corrected":
            check_corrected_use(job, name, event, summaries[event["partition"]], report)
        elif event["event"] in ("send_corrections", "receive_corrections"):
            record_corrections(event, summaries[event["partition"]])
        elif event["event"] in ("send", "receive"):
            raise ValueError(f"{name} has a line that does not match FRAME_EVENT: {line}")
    return summaries


def merge_traces(name: str, traces: list[dict[int, TraceSummary]], report: Report) -> dict[int, TraceSummary]:
    """By block, from the traces of one generation. A block that has moved is in several of them."""
    end_steps = [
        max((step for summary in trace.values() for step in summary.staleness_by_step), default=-1)
        for trace in traces
    ]
    may_blocks_move = any(len(trace) > 1 for trace in traces)
    merged_summaries: dict[int, TraceSummary] = defaultdict(TraceSummary)
    for trace, end_step in zip(traces, end_steps, strict=True):
        for block, summary in trace.items():
            merged = merged_summaries[block]
            repeated_steps = merged.staleness_by_step.keys() & summary.staleness_by_step.keys()
            message = f"{name}: two workers ran block {block} in the steps"
            report.check_promise(Promise.EACH_PASS_ONCE, not repeated_steps, message, repeated_steps)
            report.feature_counts["traced moves of blocks"] += bool(merged.staleness_by_step)
            merged.staleness_by_step |= summary.staleness_by_step
            merged.first_incomplete_step = min(end_steps) if may_blocks_move else end_step
            for stream, frames in summary.sent_frames.items():
                merged.sent_frames[stream] += frames
            for stream, frames in summary.received_frames.items():
                merged.received_frames[stream] += frames
    return merged_summaries


def check_frames(job: JobEvidence, summaries: dict[tuple[int, int], TraceSummary], report: Report) -> None:
    """A crash loses the end of a log, so frames after the sender's last logged step are undecided."""
    for (generation, reader), summary in summaries.items():
        for (sender, layout), frames in summary.received_frames.items():
            sender_summary = summaries.get((generation, sender)) or TraceSummary()
            sent_frames = set(sender_summary.sent_frames[reader, layout])
            unsent_frames = [frame for frame in frames if frame not in sent_frames]
            report.confirmed_counts[Promise.TRACE_MATCHES] += len(frames) - len(unsent_frames)
            for frame in unsent_frames:
                if int(frame.split()[0]) >= sender_summary.first_incomplete_step:
                    report.undecided_counts[Promise.TRACE_MATCHES] += 1
                    continue
                message = f"{job.job_id} generation {generation}: {reader} received, but {sender} never sent,"
                report.check_promise(Promise.TRACE_MATCHES, False, message, frame, layout)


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


def list_partition_counts(history: list[Record]) -> list[int]:
    counts = [0]
    for entry in history:
        counts.append(entry.get("partition_map", {}).get("partition_count", counts[-1]))
    return counts[1:]


def check_passes(job: JobEvidence, summaries: dict[tuple[int, int], TraceSummary], report: Report) -> None:
    """Matches the passes in the traces with the history, except those that a rollback undid."""
    if not job.result:
        return
    history = job.result["history"]
    partition_counts = list_partition_counts(history)
    generations = {step: entry["generation"] for step, entry in enumerate(history)}
    for (generation, partition), summary in summaries.items():
        name = f"{job.job_id} generation {generation}: partition {partition}"
        for step in summary.staleness_by_step:
            if generations.get(step) == generation:
                has_joined = partition < partition_counts[step]
                report.check_promise(Promise.EACH_PASS_ONCE, has_joined, name, "lost its pass", step)
    for step, partition_count in enumerate(partition_counts):
        for partition in range(partition_count):
            summary = summaries.get((generations[step], partition)) or TraceSummary()
            if step >= summary.first_incomplete_step:
                report.undecided_counts[Promise.EACH_PASS_ONCE] += 1
                continue
            message = f"{job.job_id} has no trace of step {step} on partition {partition}"
            report.check_promise(Promise.EACH_PASS_ONCE, step in summary.staleness_by_step, message)


def check_job_traces(job: JobEvidence) -> Report:
    report = Report()
    traces_by_generation = defaultdict(list)
    for (worker, path), trace in job.traces.items():
        if match := TRACE_NAME.search(path):
            traces_by_generation[int(match[1])].append(
                check_trace(job, f"{worker} {path}", trace.read_lines(), report)
            )
    summaries = {
        (generation, block): summary
        for generation, traces in traces_by_generation.items()
        for block, summary in merge_traces(f"{job.job_id} generation {generation}", traces, report).items()
    }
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
    with create_process_pool(len(jobs)) as executor:
        for job_report in executor.map(check_job_traces, jobs):
            report.add_report(job_report)
