"""Checks that every due evaluation is recorded, and that the best model is the one that was evaluated."""

import math

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report

SPLITS = ("train", "validation", "test")
# Between an evaluation in the job's precision and the exact one of `predict`.
MAX_ACCURACY_DIFFERENCE = 0.005


def is_forecast(summary: Record) -> bool:
    return "series" in summary["dataset_info"]


def get_validation_score(summary: Record, metrics: Record) -> float:
    """The selection metric in `metrics`, negated if it is an error, so that higher is better."""
    value: float = metrics[summary["selection_metric"]]
    return -value if is_forecast(summary) else value


def check_schedule(job_id: str, summary: Record, evaluations: list[Record], report: Report) -> None:
    interval = summary["config"]["evaluation_interval"]
    expected_steps = set(range(interval, summary["steps"] + 1, interval))
    if summary["is_finished"]:
        expected_steps.add(summary["steps"])
    wrong_steps = sorted(expected_steps ^ {entry["step"] for entry in evaluations})
    message = f"{job_id} has evaluation_interval {interval}, and missing or extra metrics at steps"
    report.check_promise(Promise.EVALUATIONS, not wrong_steps, message, wrong_steps)


def check_node_counts(job_id: str, summary: Record, entry: Record, report: Report) -> None:
    """An accuracy over other nodes than those of the split has another denominator."""
    counts = [entry[f"{split}_accuracy"] * summary["dataset_info"][f"{split}_count"] for split in SPLITS]
    are_integers = all(math.isclose(count, round(count), abs_tol=1e-6) for count in counts)
    report.check_promise(Promise.EVALUATIONS, are_integers, job_id, "has", counts, "correct nodes in", entry)


def check_best_model(job: JobEvidence, result: Record, evaluations: list[Record], report: Report) -> None:
    summary = result["summary"]
    if summary["exported_model"] == "unaveraged":
        evaluations = [*evaluations, {**summary, "step": summary["steps"]}]
    best = max(evaluations, key=lambda entry: get_validation_score(summary, entry))
    # The history of a forecast omits the metrics of single steps of the horizon.
    best_metrics = {key: value for key, value in summary["best_metrics"].items() if "_at_" not in key}
    report.check_promise(
        Promise.BEST_MODEL,
        summary["best_step"] == best["step"]
        and best_metrics.items() <= best.items()
        and result["best_model_digest"] == best["weights_digest"],
        f"{job.job_id} has best_step {summary['best_step']}, best_metrics {summary['best_metrics']} and "
        f"the digest {result['best_model_digest']}, but the best entry of its history is {best}",
    )
    for split in SPLITS if job.best_model_summary else ():
        key = f"{split}_accuracy"
        report.check_promise(
            Promise.BEST_MODEL,
            abs(best[key] - job.best_model_summary[key]) <= MAX_ACCURACY_DIFFERENCE,
            f"the best model of {job.job_id} has {key} {job.best_model_summary[key]}, expected {best[key]}",
        )


def check_reported_metrics(job: JobEvidence, result: Record, report: Report) -> None:
    """Skips a best_step that a rollback discarded after the reply."""
    history, metric_name = result["history"], result["summary"]["selection_metric"]
    keys = ("generation", "best_step", "best_metric")
    for generation, step, metric in {tuple(map(r["body"].get, keys)) for r in job.get_replies("progress")}:
        if step and step <= len(history) and history[step - 1]["generation"] <= generation:
            report.check_promise(
                Promise.BEST_MODEL,
                history[step - 1].get(metric_name) == metric,
                f"{job.job_id} reported best_metric {metric} in generation {generation} for",
                history[step - 1],
            )


def check_evaluations(evidence: Evidence, report: Report) -> None:
    for job in evidence.jobs.values():
        if job.result:
            summary, history = job.result["summary"], job.result["history"]
            evaluations = [entry for entry in history if summary["selection_metric"] in entry]
            check_schedule(job.job_id, summary, evaluations, report)
            for entry in () if is_forecast(summary) else evaluations:
                check_node_counts(job.job_id, summary, entry, report)
            if evaluations:
                check_best_model(job, job.result, evaluations, report)
            check_reported_metrics(job, job.result, report)
