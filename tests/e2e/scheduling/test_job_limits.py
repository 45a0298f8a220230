"""The limit of 1,000 unfinished jobs per user. The cluster has too few workers, so no job starts."""

JOB_LIMIT = 1000


def test_resume_is_refused_at_the_job_limit(start_cluster, small_dataset):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 3, "--hidden", 8)
    cluster.run_command("cancel", job_id)
    body = {"dataset": str(small_dataset), "workers": 3, "jobs": [{}] * JOB_LIMIT}
    job_ids = cluster.send_request("POST", "/v1/sweeps", body=body).parse_json()["job_ids"]
    assert cluster.send_request("POST", f"/v1/jobs/{job_id}/resume", body={}).status == 413
    cluster.run_command("cancel", job_ids[0])
    cluster.run_command("resume", job_id)


def test_unused_uploads_block_no_submission(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 1, "--hidden", 8, "--steps", 1)
    weights = cluster.finish_job(job_id, tmp_path / "run").path / "model.safetensors"
    model_state = b"\x12\x04" + bytes(4)  # one weight
    replies = [cluster.send_request("POST", "/v1/uploads", body=model_state) for _ in range(JOB_LIMIT)]
    cluster.submit_job(small_dataset, 3, "--hidden", 8)
    cluster.submit_job(small_dataset, 3, "--initial-weights", weights)

    oldest_id = replies[0].parse_json()["upload_id"]
    body = {"dataset": str(small_dataset), "workers": 3, "initial_state_upload": oldest_id}
    assert cluster.send_request("POST", "/v1/jobs", body=body).status == 404
    # A submission that uses an upload counts against the limit like any other.
    sweep = {"dataset": str(small_dataset), "workers": 3, "jobs": [{}] * (JOB_LIMIT - 2)}
    assert cluster.send_request("POST", "/v1/sweeps", body=sweep).status == 200
    flags = ("--workers", 3, "--initial-weights", weights)
    assert "limit 1000" in cluster.run_command("submit", small_dataset, *flags, exit_status=1).stderr
