"""A worker leaves while `export` waits for its inference job."""

from e2e_support import EndlessJob, start_halograph, wait_until


def test_export_ends_after_a_drain_while_its_job_is_queued(start_cluster, small_dataset, tmp_path):
    timeout_seconds = 2
    cluster = start_cluster("--failure-timeout", timeout_seconds, machines=4)
    job_id = cluster.submit_job(small_dataset, 4, "--steps", 2, "--hidden", 8, "--threads", 1)
    cluster.run_command("wait", job_id)
    running_job = EndlessJob(cluster, small_dataset, 2, "--priority", "high")
    running_job.advance_steps(1)
    # This user's export cannot preempt the running job.
    cluster.run_command("user", "add", "reader", "--output", tmp_path / "reader")
    flags = ("--scores", "--output", tmp_path / "run", "--cluster", tmp_path / "reader/cluster.json")

    with start_halograph("export", job_id, *flags, log_path=tmp_path / "export.log") as export_process:
        wait_until(lambda: cluster.get_json("/v1/jobs?state=queued")["jobs"], "the inference job")
        cluster.run_command("drain", "machine-3")
        cluster.run_command("cancel", running_job.job_id, "--no-save")

        wait_until(lambda: export_process.poll() is not None, "the export to end", 10 * timeout_seconds)

    assert export_process.returncode == 0
    assert (tmp_path / "run/scores.npy").exists()
