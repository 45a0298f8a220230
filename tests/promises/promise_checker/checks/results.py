"""Checks each job's exported result, and compares it with the undisturbed and synchronous runs."""

import itertools
import math
import re
from collections.abc import Iterator, Sequence

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report
from .evaluations import get_validation_score, is_forecast
from .holdings import Holdings
from .replies import get_saved_step

MAX_ACCURACY_GAP = 0.01
GENERATION_START = re.compile(r"generation (\d+) starts at step \d+ on (\d+) workers")


def follows_last_step(summary: Record, last_entry: Record) -> bool:
    """Whether the result is the last step's model, or unaveraged weights that validate better."""
    if summary["exported_model"] != "unaveraged":
        return bool(summary["weights_digest"] == last_entry["weights_digest"])
    return bool(
        summary["weights_digest"] != last_entry["weights_digest"]
        and get_validation_score(summary, summary) > get_validation_score(summary, last_entry)
    )


def check_history(job: JobEvidence, result: Record, report: Report) -> None:
    history, summary = result["history"], result["summary"]
    step_count = job.submission["config"].get("steps", 400) if summary["is_finished"] else summary["steps"]
    generations = [entry["generation"] for entry in history]
    report.check_promise(
        Promise.EACH_STEP_ONCE,
        [entry["step"] for entry in history] == list(range(1, step_count + 1))
        and generations == sorted(generations)
        and summary["optimizer_step_count"] == step_count
        and summary["weights_digest"] == result["model_digest"]
        and follows_last_step(summary, history[-1]),
        f"{job.job_id} should have {step_count} steps, and has {len(history)} history entries, "
        f"optimizer_step_count {summary['optimizer_step_count']} and the digests {history[-1:]}, "
        f"{summary['weights_digest']} (summary), {result['model_digest']} (model)",
    )
    staleness = max(entry["max_staleness"] for entry in history)
    message = f"the history of {job.job_id} has max_staleness {staleness} with S = {job.staleness_bound}"
    report.check_promise(Promise.REPORTED_STALENESS, staleness <= job.staleness_bound, message)
    for reply in job.get_replies("progress") + job.get_replies("checkpoint"):
        step, generation = get_saved_step(reply), reply["body"]["generation"]
        if step > 0:
            report.check_promise(
                Promise.RESUMES_FROM_SAVED_STEP,
                step <= len(history) and generations[step - 1] <= generation,
                f"{job.job_id} had saved step {step} in generation {generation}, "
                f"but its history has {history[step - 1 : step]}",
            )


def may_map_have_changed(job: JobEvidence, generation: int) -> bool:
    """False without rebalancing, or if replies show the first map in each generation up to `generation`."""
    if not job.submission["config"].get("rebalance", True):
        return False
    first_map = [1] * job.submission["workers"]
    unchanged_generations = {
        reply["body"]["generation"]
        for reply in job.get_replies("progress")
        if reply["body"]["state"] == "running"
        and [partition["work_share"] for partition in reply["body"]["partitions"]] == first_map
    }
    return not unchanged_generations >= set(range(2, generation + 1))


def list_generation_starts(job: JobEvidence) -> Iterator[tuple[float, int, int]]:
    """Yields the time, generation and worker count of each start that a log shows."""
    for reply in job.get_replies("logs"):
        for event in reply["body"]["events"]:
            if match := GENERATION_START.match(event["message"]):
                yield event["time"], int(match[1]), int(match[2])


def was_resized(job: JobEvidence, last_generation: int) -> bool:
    """Whether a generation up to `last_generation` had the other worker count of an earlier update."""
    return any(
        request["request_time"] <= start_time and request["request_body"].get("workers") == worker_count
        for start_time, generation, worker_count in set(list_generation_starts(job))
        if generation <= last_generation and worker_count != job.submission["workers"]
        for request in job.requests
        if request["path"].endswith("/update") and request["status"] in (0, 200, 503)
    )


def find_restore_time(job: JobEvidence, generation: int) -> float:
    """When the leader started `generation`. Without that event, every replica counts as preceding it."""
    return next((time for time, other, _ in list_generation_starts(job) if other == generation), math.inf)


def compute_min_wait_seconds(job: JobEvidence) -> float:
    """The grace period, unless the job may be rebalanced and may use stale rows."""
    config, timeout = job.submission["config"], float(job.submission["failure_timeout"])
    if config.get("staleness") == 0 or config.get("exchange") == "exact" or not config.get("rebalance", True):
        return 3 * timeout
    return min(max(3, 0.3 * timeout), timeout)


def do_outages_overlap(faults: Sequence[Record], min_seconds: float, reconnection_seconds: float) -> bool:
    """Whether each lasted `min_seconds`, and all did so at once if their machines were slow to reconnect."""
    return all(
        fault["end_time"] - fault["start_time"] >= min_seconds
        and fault["end_time"] + reconnection_seconds - other["start_time"] >= min_seconds
        for fault, other in itertools.product(faults, repeat=2)
    )


def was_cache_lost(
    evidence: Evidence,
    holdings: Holdings,
    job: JobEvidence,
    step: int,
    generation: int,
    deadline: float = math.inf,
) -> bool:
    """Whether the holders of a cache of `step` lost their disks, or were all away for the wait limit.
    A finite `deadline` excludes later faults, and disk faults that left the file intact until then."""
    later_replies = (reply for reply in job.get_replies("progress") if get_saved_step(reply) > step)
    end_time = min(deadline, next((reply["reply_time"] for reply in later_replies), math.inf))
    # A slow restart may take a third of the wait.
    min_outage_seconds = compute_min_wait_seconds(job) * 2 / 3
    # A holder that returns too late for `generation` still copies its piece to another machine.
    restore_time = find_restore_time(job, generation) + evidence.clock_tolerance
    # The faults of each holder that kept its disk.
    faults_by_piece: dict[tuple[str, int], list[list[Record]]] = {}
    for holding in holdings.by_job_and_step[job.job_id, step]:
        if holding.name.startswith("cache-") and holding.stored_time <= restore_time:
            holder_faults = faults_by_piece.setdefault((holding.name, holding.generation), [])
            faults = evidence.find_faults(holding.machine, holding.stored_time, end_time)
            is_intact = math.isfinite(deadline) and holding.loss_time > deadline
            if is_intact or not any(fault["damages_disk"] for fault in faults):
                holder_faults.append(faults)
    return any(
        do_outages_overlap(faults, min_outage_seconds, job.submission["failure_timeout"])
        for holder_faults in faults_by_piece.values()
        for faults in itertools.product(*holder_faults)
    )


def check_digests(
    evidence: Evidence, holdings: Holdings, job: JobEvidence, result: Record, report: Report
) -> None:
    reference = evidence.find_result(job.submission["label"], "undisturbed")
    history = result["history"]
    reference_history = reference["history"] if reference else []
    pairs = zip(history, reference_history, strict=False)
    first = next(
        (entry for entry, other in pairs if entry["weights_digest"] != other["weights_digest"]), None
    )
    if first is None and len(reference_history) < len(history):
        report.check_promise(Promise.SAME_DIGEST, False, f"no undisturbed run has all steps of {job.job_id}")
        return
    report.confirmed_counts[Promise.SAME_DIGEST] += first["step"] - 1 if first else len(history)
    if first:
        check_divergence(evidence, holdings, job, result, first, report)


def check_divergence(
    evidence: Evidence, holdings: Holdings, job: JobEvidence, result: Record, first: Record, report: Report
) -> None:
    history, summary = result["history"], result["summary"]
    first = {key: value for key, value in first.items() if key != "partition_map"}
    counts = {key: summary[key] for key in ("digest_comparable", "rebalance_count", "cache_rebuild_count")}
    message = f"{job.job_id} first differs from the undisturbed run at {first}, with {counts}"
    restored_step = sum(entry["generation"] < first["generation"] for entry in history)
    is_rebuilt = summary["cache_rebuild_count"] > 0
    if summary["digest_comparable"]:
        report.check_promise(Promise.SAME_DIGEST, False, message)
    elif not job.submission["config"].get("blocks") and (
        was_resized(job, first["generation"])
        or (summary["rebalance_count"] > 0 and may_map_have_changed(job, first["generation"]))
    ):
        report.confirmed_counts[Promise.JUSTIFIED_DIVERGENCE] += 1
    elif is_rebuilt and not evidence.records["fault"]:
        report.undecided_counts[Promise.JUSTIFIED_DIVERGENCE] += 1
        report.notes.append(f"{message}; without fault records, the rebuild cannot be checked")
    else:
        is_justified = is_rebuilt and was_cache_lost(
            evidence, holdings, job, restored_step, first["generation"]
        )
        report.check_promise(Promise.JUSTIFIED_DIVERGENCE, is_justified, message)


def check_other_results(evidence: Evidence, job: JobEvidence, result: Record, report: Report) -> None:
    """The losses, metrics and predictions, which no weights digest covers."""
    reference = evidence.find_result(job.submission["label"], "undisturbed")
    if reference is None or not result["summary"]["digest_comparable"]:
        return
    pairs = zip(result["history"], reference["history"], strict=False)
    difference = next(((a, b) for a, b in pairs if a | {"generation": 0} != b | {"generation": 0}), None)
    report.check_promise(Promise.SAME_RESULTS, not difference, job.job_id, "differs at", difference)
    if result["summary"]["is_finished"]:
        for key in ("predictions_digest", "model_digest"):
            is_equal = result[key] == reference[key] is not None
            report.check_promise(Promise.SAME_RESULTS, is_equal, job.job_id, "has another", key)


def check_accuracy(evidence: Evidence, job: JobEvidence, summary: Record, report: Report) -> None:
    reference = evidence.find_result(job.submission["label"], "synchronous")
    if reference is None or not summary["is_finished"] or is_forecast(summary):
        report.undecided_counts[Promise.ACCURACY] += 1
        return
    accuracy, expected = summary["validation_accuracy"], reference["summary"]["validation_accuracy"]
    message = f"{job.job_id} has validation accuracy {accuracy}, and synchronous training {expected}"
    report.check_promise(Promise.ACCURACY, accuracy >= expected - MAX_ACCURACY_GAP, message)


def check_export_retry(evidence: Evidence, retry: Record, report: Report) -> None:
    """An export may give up before its --retry-timeout only if no coordinator listens."""
    silent_urls = {
        request["url"]
        for request in evidence.records["request"]
        if request["status"] == 0
        and request["request_time"] <= retry["end_time"]
        and request["reply_time"] >= retry["start_time"]
    }
    answering_urls = set(retry["urls"]) - silent_urls
    message = (
        f"the export of {retry['job_id']} gave up although {answering_urls} answered: {retry['message']}"
    )
    report.check_promise(Promise.API_CONTRACT, not answering_urls, message)


def check_early_export(job: JobEvidence, export: Record, report: Report) -> None:
    digests = export["digests"]
    if not job.result or (not digests and job.first_deletion_request_time < export["end_time"]):
        report.undecided_counts[Promise.EARLY_EXPORT] += 1
        return
    final_digests = [entry["weights_digest"] for entry in job.result["history"]]
    report.check_promise(
        Promise.EARLY_EXPORT,
        digests
        and digests == final_digests[: len(digests)]
        and (export["model_digest"] == digests[-1] or export["model_digest"] == job.result["model_digest"]),
        f"the export of {job.job_id} at {export['end_time']:.3f} has {len(digests)} steps:",
        export["message"],
    )


def check_results(evidence: Evidence, holdings: Holdings, report: Report) -> None:
    for export in evidence.records["early_export"]:
        check_early_export(evidence.jobs[export["job_id"]], export, report)
    for retry in evidence.records["export_retry"]:
        check_export_retry(evidence, retry, report)
    for incident in evidence.records["incident"]:
        report.check_promise(Promise.JOBS_FINISH, False, incident["message"])
    cancelled_job_ids = {record["job_id"] for record in evidence.records["cancellation"]}
    for job in evidence.jobs.values():
        last_progress = [reply["body"] for reply in job.get_replies("progress")[-1:]]
        report.check_promise(
            Promise.JOBS_FINISH,
            job.result and (job.result["summary"]["is_finished"] or job.job_id in cancelled_job_ids),
            f"{job.job_id} has no result; its last progress is {last_progress}",
        )
        if job.result:
            check_history(job, job.result, report)
        if job.result and job.submission["role"] == "disturbed":
            check_digests(evidence, holdings, job, job.result, report)
            check_other_results(evidence, job, job.result, report)
            check_accuracy(evidence, job, job.result["summary"], report)
