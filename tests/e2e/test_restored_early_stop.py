"""The export of a job that continues an early-stopped one and has no checkpoint of its own."""

import pytest
from e2e_support import RunDirectory, run_halograph


# 5000 is the control: the best model stays the result.
@pytest.mark.parametrize(
    "evaluation_limit",
    [pytest.param(0, marks=pytest.mark.xfail(strict=False, reason="journal/changed-stopping-rule.md")), 5000],
)
def test_export_after_a_changed_stopping_rule_has_no_metrics_of_other_weights(
    start_cluster, small_dataset, tmp_path, evaluation_limit
):
    cluster = start_cluster(machines=2)
    job_id = cluster.submit_job(small_dataset, 2, "--threads", 1, "--optimizer", "whitened")
    finished = cluster.finish_job(job_id, tmp_path / "finished", "--checkpoint")
    assert finished.read_summary()["stopped_early"]
    # The cluster lacks a third worker, so the job does not start.
    flags = ("--resume-from", finished.path, "--early-stopping-evaluations", evaluation_limit)
    job_id = cluster.submit_job(small_dataset, 3, *flags)
    backup = cluster.export_job(job_id, tmp_path / "backup", "--checkpoint")
    job_id = cluster.submit_job(small_dataset, 3, "--resume-from", backup.path)

    run = cluster.export_job(job_id, tmp_path / "run")

    run_halograph("predict", run.path, small_dataset, "--output", tmp_path / "predicted")
    expected = RunDirectory(tmp_path / "predicted").read_summary()
    summary = run.read_summary()
    assert summary["validation_accuracy"] in (None, expected["validation_accuracy"])
