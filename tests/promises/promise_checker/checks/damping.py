"""Checks the guard's learning rate factors, also in jobs that no undisturbed run matches."""

from itertools import pairwise

from ..evidence import Evidence, JobEvidence
from ..records import Record
from ..report import Promise, Report

MIN_FACTOR = 0.25
FACTOR_GROWTH_PER_STEP = 1 / 24
INITIAL_STEP_COUNT = 9
TOLERANCE = 1e-6


def get_factor(entry: Record) -> float:
    return float(entry.get("learning_rate_factor", 1))


def count_damped_recoveries(history: list[Record]) -> int:
    """The generations that started from a step after which the factor must stay below 1."""
    return sum(
        entry["generation"] > previous["generation"] and get_factor(previous) + FACTOR_GROWTH_PER_STEP < 1
        for previous, entry in pairwise(history)
    )


def count_undamped_steps(config: Record) -> int:
    """The synchronous start, and the first updates of a job without one."""
    step_count = config["synchronous_steps"]
    if step_count == "auto":
        rate_step_count = 0 if config["optimizer"] == "whitened" else int(1.28 / config["learning_rate"])
        step_count = config["warmup_steps"] + min(max(rate_step_count, 128), 6400)
    return max(int(step_count), INITIAL_STEP_COUNT)


def check_factors(job: JobEvidence, result: Record, report: Report) -> None:
    """A recovery that forgot the factor would raise it to 1 at once."""
    history = result["history"]
    config = job.submission["config"]
    has_guard = (
        config.get("exchange", "auto") == "auto" and config.get("guard", True) and job.staleness_bound > 0
    )
    damped_steps = [entry["step"] for entry in history if "learning_rate_factor" in entry]
    undamped_step_count = count_undamped_steps(result["summary"]["config"])
    report.check_promise(
        Promise.DAMPING,
        len(damped_steps) == result["summary"]["damped_step_count"]
        and (has_guard or not damped_steps)
        and all(step > undamped_step_count for step in damped_steps),
        f"{job.job_id} has damped_step_count {result['summary']['damped_step_count']} and the damped steps",
        damped_steps,
    )
    for previous, entry in pairwise(history[INITIAL_STEP_COUNT - 1 :]):
        if min(get_factor(previous), get_factor(entry)) < 1:
            max_factor = get_factor(previous) + FACTOR_GROWTH_PER_STEP
            is_in_range = MIN_FACTOR - TOLERANCE <= get_factor(entry) <= max_factor + TOLERANCE
            report.check_promise(Promise.DAMPING, is_in_range, job.job_id, "has", entry, "after", previous)


def check_damping(evidence: Evidence, report: Report) -> None:
    for job in evidence.jobs.values():
        if job.result:
            check_factors(job, job.result, report)
