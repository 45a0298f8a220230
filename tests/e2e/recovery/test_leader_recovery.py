"""What the leader does when workers or coordinators fail."""

import contextlib
import os
import shutil
import signal
import time

from e2e_support import EndlessJob, is_process_running, send_request, wait_until
from e2e_support.store_faults import get_directory, kill_coordinator, wait_for_members

FAILURE_TIMEOUT = ("--failure-timeout", 3)


def has_two_stored_replicas(cluster, job_id):
    """Reads the files, and so counts only replicas that exist."""
    for piece in cluster.get_json(f"/v1/jobs/{job_id}/checkpoint")["pieces"]:
        replicas = piece["replicas"]
        stored = [
            item for item in replicas if (get_directory(cluster, item["worker"]) / item["path"]).exists()
        ]
        if len(stored) < len(replicas) or len({item["machine"] for item in stored}) < 2:
            return False
    return True


def test_spare_takes_only_the_crashed_partition(start_cluster, small_dataset, tmp_path):
    # The crash is known from the refused connection, since this timeout outlasts the test.
    cluster = start_cluster("--failure-timeout", 600, machines=4)
    job = EndlessJob(cluster, small_dataset, 3)
    workers = job.get_workers()
    job.save_checkpoint()
    cluster.kill_process(workers[1])
    assert job.wait_for_fields(state="running", generation=2)["recovery_count"] == 1
    assert job.get_workers()[::2] == workers[::2]
    job.assert_matches_undisturbed_run(tmp_path)


def test_replaced_worker_that_wakes_up_is_fenced(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3)
    job = EndlessJob(cluster, small_dataset, 2)
    paused_worker = job.get_workers()[0]
    job.save_checkpoint()
    cluster.pause_process(paused_worker)
    job.wait_for_fields(state="running", generation=2)
    cluster.resume_process(paused_worker)
    job.advance_steps(100)
    assert paused_worker not in job.get_workers()
    job.assert_matches_undisturbed_run(tmp_path)


def test_job_on_one_machine_stalls_and_saves_nothing(start_cluster, small_dataset):
    cluster = start_cluster(machines=2)
    job = EndlessJob(cluster, small_dataset, 1, "--checkpoint-interval", 50)
    cluster.wait_for_saved_step(job.job_id)
    cluster.kill_process("worker-1")
    stalled = job.wait_for_fields(state="stalled")
    assert "two machines" in stalled["reason"]
    later = cluster.wait_for_progress(job.job_id, lambda progress: progress["step"] > stalled["step"] + 200)
    assert later["saved_step"] == stalled["saved_step"]
    cluster.restart_process("worker-1")
    assert cluster.wait_for_saved_step(job.job_id, later["step"])["generation"] == 1


def test_results_are_copied_again_after_each_lost_disk(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 20, "--threads", 1)
    expected = cluster.finish_job(job_id, tmp_path / "before")
    for name in cluster.get_process_names("worker"):
        cluster.kill_process(name)
        shutil.rmtree(get_directory(cluster, name))
        cluster.restart_process(name)
        wait_until(lambda: has_two_stored_replicas(cluster, job_id), "new replicas")
        wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 3, "the worker to return")
    run = cluster.export_job(job_id, tmp_path / "after")
    assert run.read_digest() == expected.read_digest()
    assert (run.read_array() == expected.read_array()).all()


def test_caches_are_rebuilt_when_both_replicas_are_gone(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=2)
    # The checkpoint of a corrected job's keyframe needs no rebuild.
    job = EndlessJob(cluster, small_dataset, 2, "--guard", "off")
    job.advance_steps(20)
    saved_step = job.save_checkpoint()["saved_step"]
    workers = cluster.get_process_names("worker")
    for name in workers:
        cluster.kill_process(name)
    # A worker that returned before the leader knew of both losses would start a generation of its own.
    wait_until(
        lambda: all(worker["state"] == "lost" for worker in cluster.get_json("/v1/workers")["workers"]),
        "the leader to notice both losses",
    )
    for name in workers:
        next(get_directory(cluster, name).glob("jobs/*/cache-0.*")).unlink()
        cluster.restart_process(name)
    assert job.wait_for_fields(state="running", generation=2)["step"] >= saved_step
    summary = job.stop_and_export(tmp_path).read_summary()
    assert (summary["cache_rebuild_count"], summary["digest_comparable"]) == (1, False)


def test_a_resumed_job_continues_on_the_workers_that_remain(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3)
    job = EndlessJob(cluster, small_dataset, 3)
    job.save_checkpoint()
    cluster.run_command("cancel", job.job_id)
    cluster.kill_process("worker-2")
    cluster.run_command("resume", job.job_id)
    assert job.wait_for_fields(state="running")["workers"] == 2
    assert not job.stop_and_export(tmp_path).read_summary()["digest_comparable"]


def test_failover_keeps_the_generation_and_the_steps_rising(start_cluster, small_dataset):
    cluster = start_cluster(machines=3, coordinators=3)
    job = EndlessJob(cluster, small_dataset, 2, "--checkpoint-interval", 20)
    before = cluster.wait_for_saved_step(job.job_id)
    cluster.kill_process(cluster.get_json("/v1/health")["leader"])
    after = cluster.get_progress(job.job_id)
    assert after["step"] >= before["step"]
    assert after["saved_step"] >= before["saved_step"]
    assert cluster.wait_for_saved_step(job.job_id, after["step"] + 40)["generation"] == 1


def test_saved_step_survives_an_old_copy_of_the_only_coordinator(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=3)
    directory = get_directory(cluster, "coordinator-0")
    job = EndlessJob(cluster, small_dataset, 2)
    old_step = job.save_checkpoint()["saved_step"]
    kill_coordinator(cluster, "coordinator-0")
    shutil.copytree(directory, tmp_path / "old")
    cluster.restart_process("coordinator-0")
    saved_step = job.save_checkpoint()["saved_step"]
    assert saved_step > old_step

    kill_coordinator(cluster, "coordinator-0")
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "old", directory)
    cluster.restart_process("coordinator-0")
    assert cluster.get_progress(job.job_id)["saved_step"] == saved_step
    assert any("rolled back" in event for event in job.get_events())
    job.assert_matches_undisturbed_run(tmp_path)


def test_jobs_return_after_the_only_coordinator_loses_its_directory(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=2)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 20, "--threads", 1, "--name", "finished")
    expected = cluster.finish_job(job_id, tmp_path / "before")
    kill_coordinator(cluster, "coordinator-0")
    shutil.rmtree(get_directory(cluster, "coordinator-0"))
    cluster.restart_process("coordinator-0")
    (job,) = wait_until(lambda: cluster.get_json("/v1/jobs")["jobs"], "the job to return")
    assert (job["job_id"], job["name"], job["state"], job["saved_step"]) == (
        job_id,
        "finished",
        "succeeded",
        20,
    )
    assert cluster.export_job(job_id, tmp_path / "after").read_digest() == expected.read_digest()


def test_an_emptied_store_denies_no_job_while_its_workers_are_down(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 1, machines=4)
    body = {"dataset": str(small_dataset), "workers": 2, "config": {"steps": 20, "threads": 1}}
    submission = {"body": body, "headers": {"Idempotency-Key": "key"}}
    job_id = cluster.send_request("POST", "/v1/jobs", **submission).parse_json()["job_id"]
    cluster.run_command("wait", job_id)
    workers = cluster.get_process_names("worker")
    for name in workers:
        wait_until(lambda name=name: any(get_directory(cluster, name).glob("cluster/*.piece")), "its list")
    kill_coordinator(cluster, "coordinator-0")
    shutil.rmtree(get_directory(cluster, "coordinator-0"))
    for name in workers:
        cluster.kill_process(name)
    # The first two then know the other machines, but not the job.
    for name in workers[:2]:
        shutil.rmtree(get_directory(cluster, name) / "jobs", ignore_errors=True)

    def assert_refusals(reason):
        def is_refused(method, path, **options):
            with contextlib.suppress(OSError):
                url = cluster.config["coordinator_urls"][0]
                response = send_request(url, method, path, token=cluster.token, **options)
                assert response.status == 503, response.body
                return reason in response.body.decode()

        # The first answers come from before the failure timeout, and the last ones from after it.
        for delay in (0, 2):
            time.sleep(delay)
            wait_until(lambda: is_refused("GET", f"/v1/jobs/{job_id}/progress"), "a refusal")
            wait_until(lambda: is_refused("POST", "/v1/jobs", **submission), "a refusal")

    cluster.restart_process("coordinator-0")
    assert_refusals("start the workers")
    for name in workers[:2]:
        cluster.restart_process(name)
    assert_refusals("waits for machines [machine-2, machine-3]")
    for name in workers[2:]:
        cluster.restart_process(name)
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 4, "the workers to return")
    assert cluster.send_request("POST", "/v1/jobs", **submission).parse_json()["job_id"] == job_id


def test_sigterm_to_every_process_saves_a_checkpoint(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=2)
    job = EndlessJob(cluster, small_dataset, 1)
    step = job.advance_steps(50)["step"]
    pids = [process["pid"] for process in cluster.processes.values()]
    for pid in pids:
        os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not any(map(is_process_running, pids)), "every process to end")
    for name in cluster.processes:
        cluster.restart_process(name)
    assert cluster.get_progress(job.job_id)["saved_step"] >= step
    job.assert_matches_undisturbed_run(tmp_path)


def test_many_finished_jobs_survive_a_lost_store_and_a_lost_disk(start_cluster, small_dataset):
    """There are more than the leader restores, or repairs, in one batch."""
    cluster = start_cluster(*FAILURE_TIMEOUT, machines=2)
    flags = ("--steps", 1, "--hidden", 4, "--threads", 1)
    job_ids = [cluster.submit_job(small_dataset, 1, *flags) for _ in range(40)]
    wait_until(lambda: not cluster.get_json("/v1/jobs?state=unfinished")["jobs"], "all jobs to finish")

    def list_results():
        return sorted(get_directory(cluster, "worker-1").glob("jobs/*/results-*.piece"))

    expected_results = list_results()
    assert len(expected_results) == len(job_ids)
    kill_coordinator(cluster, "coordinator-0")
    shutil.rmtree(get_directory(cluster, "coordinator-0"))
    cluster.restart_process("coordinator-0")
    jobs = wait_until(lambda: cluster.get_json("/v1/jobs")["jobs"], "the jobs to return")
    assert [job["job_id"] for job in jobs] == job_ids

    cluster.kill_process("worker-1")
    shutil.rmtree(get_directory(cluster, "worker-1"))
    cluster.restart_process("worker-1")
    wait_until(lambda: list_results() == expected_results, "all results to be copied")


def test_damaged_dataset_fails_the_job_and_excludes_no_worker(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=4)
    dataset = shutil.copytree(small_dataset, tmp_path / "dataset")
    with (dataset / "nodes.bin").open("r+b") as file:
        file.write(b"\xff" * 8)
    job_id = cluster.submit_job(dataset, 4, "--rebalance", "off", "--threads", 1)
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "failed")
    assert "nodes.bin fails its checksum" in progress["reason"]
    assert progress["generation"] == 3
    assert {worker["state"] for worker in cluster.get_json("/v1/workers")["workers"]} == {"idle"}


def fail_one_of_two_voters(cluster):
    """coordinator-1 fails before the restarted coordinator-2 has caught up."""
    wait_for_members(cluster, cluster.get_process_names("coordinator"))
    kill_coordinator(cluster, "coordinator-2")
    wait_for_members(cluster, ["coordinator-0", "coordinator-1"])
    kill_coordinator(cluster, "coordinator-1")
    cluster.restart_process("coordinator-2")


def names_the_voter(cluster, index):
    with contextlib.suppress(OSError):
        response = send_request(cluster.config["coordinator_urls"][index], "GET", "/v1/health")
        return response.status == 503 and b"waits for coordinator-1" in response.body
    return False


def test_two_voters_wait_for_a_failed_one_and_name_it(start_cluster):
    """A restart of all three coordinators also passes through these two voters, while the API serves."""
    cluster = start_cluster(coordinators=3)
    fail_one_of_two_voters(cluster)

    wait_until(lambda: names_the_voter(cluster, 2), "the coordinator without a member to name the voter")
    wait_until(lambda: names_the_voter(cluster, 0), "the running voter to name the other")
    cluster.restart_process("coordinator-1")
    cluster.get_json("/v1/jobs")
    wait_for_members(cluster, cluster.get_process_names("coordinator"))


def test_two_running_coordinators_confirm_a_change_although_one_has_not_caught_up(start_cluster):
    cluster = start_cluster(coordinators=3)
    fail_one_of_two_voters(cluster)

    def confirm_change():
        """Unlike a read, a change cannot succeed on the rest of the old leader's lease."""
        url = cluster.config["coordinator_urls"][0]
        with contextlib.suppress(OSError):
            return (
                send_request(url, "POST", "/v1/machines/machine-1/drain", token=cluster.token).status == 200
            )
        return False

    wait_until(confirm_change, "a confirmed change", 120)
