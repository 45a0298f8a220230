"""Checks the participation record by the rules of docs/quorum.md, and each replay against its original."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report
from .replies import get_saved_step

MAX_PASS_DELAY = 3
# A quorum counts nodes, and the partitions of the first map may differ in size by this much.
PARTITION_IMBALANCE = 0.1


@dataclass(frozen=True)
class JoinedPass:
    partition: int
    version: int
    update: int
    # None if the record implies them.
    phases: list[int] | None


def list_partition_counts(history: list[Record]) -> list[int]:
    counts = [0]
    for entry in history:
        counts.append(entry.get("partition_map", {}).get("partition_count", counts[-1]))
    return counts[1:]


def list_joined_passes(history: list[Record]) -> Iterator[JoinedPass]:
    for update, partition_count in enumerate(list_partition_counts(history)):
        recorded = {item["partition"]: item["passes"] for item in history[update].get("participation", [])}
        for partition in range(partition_count):
            for item in recorded.get(partition, [{"version": update, "phases": None}]):
                yield JoinedPass(partition, item["version"], update, item["phases"])


def find_barriers(job: JobEvidence, history: list[Record]) -> set[int]:
    """The updates that must wait for every partition."""
    barriers = {get_saved_step(reply) - 1 for reply in job.get_replies("progress")} | {len(history) - 1}
    return barriers | {
        update
        for update, entry in enumerate(history)
        if entry["exchange_mode"] == "fresh" or entry["generation"] > history[update - 1]["generation"]
    }


def check_updates(job: JobEvidence, history: list[Record], passes: list[JoinedPass], report: Report) -> None:
    max_delay = min(MAX_PASS_DELAY, job.staleness_bound // 2)
    for item in passes:
        is_within_bound = 0 <= item.update - item.version <= max_delay
        report.check_promise(Promise.QUORUM_RULES, is_within_bound, job.job_id, "has", item)
    for key, count in Counter((item.partition, item.version) for item in passes).items():
        report.check_promise(Promise.EACH_PASS_ONCE, count == 1, job.job_id, key, "joined", count, "updates")
    on_time_counts = Counter(item.update for item in passes if item.version == item.update)
    barriers = find_barriers(job, history)
    min_share = 0.0
    for update, partition_count in enumerate(list_partition_counts(history)):
        entry = history[update]
        if "partition_map" in entry:
            is_first_map = entry["partition_map"] == history[0]["partition_map"]
            min_share = job.quorum_share * (1 - PARTITION_IMBALANCE) if is_first_map else 0
        min_count = partition_count if update in barriers else max(1, math.ceil(min_share * partition_count))
        report.check_promise(
            Promise.QUORUM_RULES,
            on_time_counts[update] >= min_count
            and entry.get("is_loss_estimated", False) == (on_time_counts[update] < partition_count)
            and (job.quorum_share < 1 or "participation" not in entry),
            f"{job.job_id} needs {min_count} passes in time with quorum {job.quorum_share}, and has",
            entry,
        )


def check_summary(job: JobEvidence, result: Record, passes: list[JoinedPass], report: Report) -> None:
    summary, history = result["summary"], result["history"]
    total_count = sum(list_partition_counts(history))
    is_complete = len(passes) == total_count
    report.check_promise(
        Promise.EACH_PASS_ONCE, is_complete, job.job_id, "has", len(passes), "of", total_count
    )
    expected = {
        "computed_pass_share": len(passes) / total_count,
        "late_pass_share": sum(item.version < item.update for item in passes) / total_count,
    }
    if any("participation" in entry for entry in history):
        expected["digest_comparable"] = False
    for key, value in expected.items():
        message = f"{job.job_id} has {key} {summary[key]}, and its history gives {value}"
        report.check_promise(Promise.QUORUM_RULES, math.isclose(summary[key], value), message)


def check_replay(job: JobEvidence, result: Record, report: Report) -> None:
    if job.replay is None:
        report.check_promise(Promise.SAME_REPLAY, False, job.job_id, "has no replay")
        return
    # The replay of an unfinished job does finish, so only it has a last evaluation and predictions.
    is_finished = result["summary"]["is_finished"]
    for entry, other in zip(result["history"], job.replay["history"], strict=False):
        expected = other | entry if entry is result["history"][-1] and not is_finished else entry
        is_equal = expected | {"generation": 0} == other | {"generation": 0}
        report.check_promise(Promise.SAME_REPLAY, is_equal, job.job_id, "has", entry, "and its replay", other)
    for key in ("model_digest", "predictions_digest") if is_finished else ("model_digest",):
        report.check_promise(Promise.SAME_REPLAY, result[key] == job.replay[key], job.job_id, key, "differs")


def check_participation(evidence: Evidence, report: Report) -> None:
    for job in evidence.jobs.values():
        if job.result:
            passes = list(list_joined_passes(job.result["history"]))
            check_updates(job, job.result["history"], passes, report)
            check_summary(job, job.result, passes, report)
            if not job.result["summary"]["digest_comparable"]:
                check_replay(job, job.result, report)
