"""Checks each replay against its original."""

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report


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


def check_replays(evidence: Evidence, report: Report) -> None:
    for job in evidence.jobs.values():
        if job.result and (job.replay or not job.result["summary"]["digest_comparable"]):
            check_replay(job, job.result, report)
