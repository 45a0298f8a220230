"""The export of a job that extends a finished one and has taken no step yet."""


def test_export_has_no_metrics_of_the_earlier_result(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=2)
    flags = ("--threads", 1, "--optimizer", "whitened", "--early-stopping-evaluations", 5000)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 20, *flags)
    assert cluster.finish_job(job_id, tmp_path / "finished").read_summary()["exported_model"] == "best"
    # The cluster lacks a third worker, so neither extension starts.
    cluster.run_command("resume", job_id, "--steps", 40, "--workers", 3)
    backup = cluster.export_job(job_id, tmp_path / "backup", "--checkpoint")
    job_id = cluster.submit_job(small_dataset, 3, "--resume-from", backup.path)

    summary = cluster.export_job(job_id, tmp_path / "run").read_summary()

    assert summary["exported_model"] == "final"
    assert summary["validation_accuracy"] is None
