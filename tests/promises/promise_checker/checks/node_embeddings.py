"""Compares the exported node embeddings, which are outside every weights digest."""

from ..evidence import Evidence
from ..report import Promise, Report

DIGEST_KEYS = ("node_embeddings_digest", "best_node_embeddings_digest")


def check_node_embeddings(evidence: Evidence, report: Report) -> None:
    for job in evidence.jobs.values():
        submission, result = job.submission, job.result
        if not (result and submission["role"] == "disturbed" and submission["config"].get("node_embeddings")):
            continue
        is_comparable = result["summary"]["digest_comparable"]
        reference = evidence.find_result(submission["label"], "undisturbed") if is_comparable else job.replay
        if reference is None or not result["summary"]["is_finished"]:
            report.undecided_counts[Promise.NODE_EMBEDDINGS] += 1
            continue
        for key in DIGEST_KEYS:
            message = f"{job.job_id} has {key} {result[key]}, expected {reference[key]}"
            report.check_promise(Promise.NODE_EMBEDDINGS, result[key] == reference[key] is not None, message)
