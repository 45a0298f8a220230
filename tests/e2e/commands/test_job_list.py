"""The pages and filters of the job list."""

import json
from concurrent.futures import ThreadPoolExecutor


def test_pages_cover_each_job_once_and_filters_select_jobs(start_cluster, small_dataset):
    cluster = start_cluster(machines=2)
    # They ask for more workers than the cluster has, so they stay stalled.
    job_ids = [cluster.submit_job(small_dataset, 3) for _ in range(5)]
    cluster.run_command("cancel", job_ids[1])

    def list_job_ids(*flags):
        reply = json.loads(cluster.run_command("list", "--json", *flags).stdout)
        return [job["job_id"] for job in reply["jobs"]], reply["job_count"], reply["next_before"]

    assert list_job_ids() == (job_ids, 5, None)
    latest_ids, job_count, cursor = list_job_ids("--limit", 3)
    assert (latest_ids, job_count) == (job_ids[2:], 5)
    assert list_job_ids("--limit", 2, "--before", cursor) == (job_ids[:2], 5, None)
    assert f"--before {cursor}" in cluster.run_command("list", "--limit", 3).stderr

    assert list_job_ids("--state", "cancelled") == ([job_ids[1]], 1, None)
    assert list_job_ids("--state", "unfinished", "--owner", "admin")[1] == 4
    assert list_job_ids("--owner", "a&b") == ([], 0, None)
    for query in ("state=done", "limit=0"):
        assert cluster.send_request("GET", f"/v1/jobs?{query}").status == 400


def test_a_resumed_job_keeps_its_position(start_cluster, small_dataset):
    cluster = start_cluster()
    job_ids = [cluster.submit_job(small_dataset, 3) for _ in range(3)]
    for _ in range(2):
        cluster.run_command("cancel", job_ids[0])
        cluster.run_command("resume", job_ids[0])

    assert [job["job_id"] for job in cluster.get_json("/v1/jobs")["jobs"]] == job_ids


def test_rows_match_the_filter_and_the_count_while_jobs_change(start_cluster, small_dataset):
    cluster = start_cluster()
    path = f"/v1/jobs/{cluster.submit_job(small_dataset, 3)}"

    def change_state():
        for action in 50 * ["cancel", "resume"]:
            assert cluster.send_request("POST", f"{path}/{action}").status == 200

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(change_state)
        while not changes.done():
            reply = cluster.get_json("/v1/jobs?state=cancelled")
            assert [job["state"] for job in reply["jobs"]] == ["cancelled"] * reply["job_count"]
        changes.result()
