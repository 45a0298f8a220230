"""The metadata store returns to an old state, or a worker's directory comes from another cluster."""

import contextlib
import copy
import shutil
import signal
import time

import pytest
from e2e_support import EndlessJob, run_halograph, send_request, wait_until
from e2e_support.store_faults import (
    back_up_directories,
    get_directory,
    get_first_reply,
    kill_processes,
    restart_processes,
    restore_directories,
    wait_for_metadata_copies,
)

FAILURE_TIMEOUT = 2
COORDINATOR = ["coordinator-0"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--failure-timeout", FAILURE_TIMEOUT)


def run_job(cluster, dataset):
    job_id = cluster.submit_job(dataset, 2, "--steps", 5, "--threads", 1)
    cluster.run_command("wait", job_id)
    return job_id


def roll_back_store(cluster):
    kill_processes(cluster, COORDINATOR)
    restore_directories(cluster, COORDINATOR)
    restart_processes(cluster, COORDINATOR)


def assert_unavailable_beyond_failure_timeout(cluster, path):
    wait_until(lambda: b"waits for machines" in get_first_reply(cluster, path).body, "the rollback guard")
    time.sleep(2 * FAILURE_TIMEOUT)
    assert get_first_reply(cluster, path).status == 503


def wait_for_holders(cluster, expected_names):
    def has_expected_holders():
        workers = cluster.get_json("/v1/workers")["workers"]
        names = {worker["name"] for worker in workers if worker["holds_metadata"]}
        return names == set(expected_names) and not cluster.get_json("/v1/health")["is_holder_change_pending"]

    wait_until(has_expected_holders, f"the holders {expected_names}", 30)


def test_worker_on_the_old_disk_of_the_store_does_not_exclude_a_rollback(cluster, small_dataset):
    run_job(cluster, small_dataset)
    machine_processes = cluster.get_process_names(machine="machine-0")
    back_up_directories(cluster, machine_processes)
    job_id = run_job(cluster, small_dataset)
    kill_processes(cluster, cluster.processes)
    restore_directories(cluster, machine_processes)
    restart_processes(cluster, machine_processes)
    assert_unavailable_beyond_failure_timeout(cluster, f"/v1/jobs/{job_id}/progress")
    cluster.restart_process("worker-1")
    assert cluster.get_progress(job_id)["saved_step"] == 5


def test_emptied_store_waits_for_every_worker_of_a_machine(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, workers_per_machine=2)
    job_id = run_job(cluster, small_dataset)
    for name in cluster.get_process_names("worker"):
        wait_for_metadata_copies(cluster, name)
    kill_processes(cluster, cluster.processes)
    shutil.rmtree(get_directory(cluster, "coordinator-0"))
    restart_processes(cluster, [*COORDINATOR, "worker-0", "worker-2"])
    assert_unavailable_beyond_failure_timeout(cluster, "/v1/jobs")
    restart_processes(cluster, ["worker-1", "worker-3"])
    assert cluster.get_progress(job_id)["saved_step"] == 5


def test_remove_machine_gives_up_the_absent_workers_that_a_new_leader_waits_for(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, workers_per_machine=2)
    kill_processes(cluster, [*COORDINATOR, "worker-1", "worker-3"])
    restart_processes(cluster, COORDINATOR)
    wait_until(
        lambda: b"(workers [worker-1, worker-3])" in get_first_reply(cluster, "/v1/jobs").body,
        "their names",
        30,
    )
    for machine in ("machine-0", "machine-1"):
        cluster.run_command("remove-machine", machine)
    assert [worker["name"] for worker in cluster.get_json("/v1/workers")["workers"]] == [
        "worker-0",
        "worker-2",
    ]
    assert "live worker" in cluster.run_command("remove-machine", "machine-0", exit_status=1).stderr


def test_remove_machine_gives_up_a_worker_without_which_the_guard_ended(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, workers_per_machine=2)
    kill_processes(cluster, [*COORDINATOR, "worker-3"])
    restart_processes(cluster, COORDINATOR)
    wait_for_service(cluster)
    cluster.run_command("remove-machine", "machine-1")
    assert len(cluster.get_json("/v1/workers")["workers"]) == 3


def test_remove_machine_gives_up_the_dead_holders_that_a_drain_waits_for(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3, workers_per_machine=2)
    job_id = run_job(cluster, small_dataset)
    pieces = cluster.get_json(f"/v1/jobs/{job_id}/checkpoint")["pieces"]
    replicas = next(piece["replicas"] for piece in pieces if piece["name"] == "results-0")
    for replica in replicas:
        cluster.pause_process(replica["worker"])
    kill_processes(cluster, [replica["worker"] for replica in replicas])
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 4, "the holders' loss")
    for replica in replicas:
        cluster.run_command("remove-machine", replica["machine"])
    cluster.run_command("drain", "machine-2")


def test_users_drains_and_deletions_survive_a_rollback(cluster, small_dataset):
    def add_user(name):
        return cluster.send_request("POST", "/v1/users", body={"name": name}).parse_json()["token"]

    job_id = run_job(cluster, small_dataset)
    revoked_token = add_user("revoked-user")
    back_up_directories(cluster, COORDINATOR)
    cluster.run_command("user", "remove", "revoked-user")
    cluster.run_command("delete", job_id)
    cluster.send_request("POST", "/v1/machines/machine-1/drain")
    added_token = add_user("added-user")
    wait_for_metadata_copies(cluster, "added-user")
    expected_states = [worker["state"] for worker in cluster.get_json("/v1/workers")["workers"]]
    roll_back_store(cluster)
    assert cluster.send_request("GET", "/v1/user", token=added_token).status == 200
    assert cluster.send_request("GET", "/v1/user", token=revoked_token).status == 401
    assert cluster.send_request("GET", f"/v1/jobs/{job_id}").status == 404
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 2, "the workers")
    assert [worker["state"] for worker in cluster.get_json("/v1/workers")["workers"]] == expected_states


def test_job_without_a_saved_step_survives_a_rollback(cluster, small_dataset):
    back_up_directories(cluster, COORDINATOR)
    job_id = cluster.submit_job(small_dataset, 3)
    roll_back_store(cluster)
    assert cluster.send_request("GET", f"/v1/jobs/{job_id}").status == 200


def test_job_without_a_saved_step_keeps_its_worker_count_and_its_cancellation(cluster, small_dataset):
    cancelled_id = cluster.submit_job(small_dataset, 3)
    back_up_directories(cluster, COORDINATOR)
    waiting_id = cluster.submit_job(small_dataset, 3)
    cluster.run_command("cancel", cancelled_id)
    roll_back_store(cluster)
    assert cluster.get_progress(cancelled_id)["state"] == "cancelled"
    # A job that has run would shrink after three failure timeouts.
    time.sleep(4 * FAILURE_TIMEOUT)
    assert "needs 3 workers" in cluster.get_progress(waiting_id)["reason"]


@pytest.mark.parametrize("state_at_backup", ["running", "cancelled"])
def test_waiting_job_keeps_the_worker_count_of_its_resumption(cluster, small_dataset, state_at_backup):
    job = EndlessJob(cluster, small_dataset, 2)
    job.advance_steps(1)
    if state_at_backup == "cancelled":
        cluster.run_command("cancel", job.job_id)
    back_up_directories(cluster, COORDINATOR)
    if state_at_backup == "cancelled":
        cluster.run_command("resume", job.job_id)
    job.advance_steps(1)
    cluster.run_command("cancel", job.job_id)
    cluster.run_command("resume", job.job_id, "--workers", 3)
    roll_back_store(cluster)
    wait_for_service(cluster)
    # A job that has run would shrink after three failure timeouts.
    time.sleep(4 * FAILURE_TIMEOUT)
    assert "needs 3 workers" in cluster.get_progress(job.job_id)["reason"]


def test_restored_job_keeps_the_dataset_location_of_its_resumption(cluster, small_dataset, tmp_path):
    job_id = run_job(cluster, small_dataset)
    back_up_directories(cluster, COORDINATOR)
    location = str(shutil.copytree(small_dataset, tmp_path / "moved"))
    body = {"steps": 10, "workers": 3, "dataset": location}
    assert cluster.send_request("POST", f"/v1/jobs/{job_id}/resume", body=body).status == 200
    roll_back_store(cluster)
    assert cluster.get_json(f"/v1/jobs/{job_id}")["dataset"] == location


def test_resumption_can_be_repeated_after_a_rollback(cluster, small_dataset):
    job_id = run_job(cluster, small_dataset)
    back_up_directories(cluster, COORDINATOR)

    def resume_job(attempt):
        body, headers = {"steps": 10}, {"Halograph-Attempt": attempt}
        return cluster.send_request("POST", f"/v1/jobs/{job_id}/resume", body=body, headers=headers)

    resume_job("request/0")
    roll_back_store(cluster)
    assert resume_job("request/1").status == 200


def test_generation_rises_in_a_rollback_without_the_machine_of_a_resumed_job(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3, coordinators=3)
    coordinators = cluster.get_process_names("coordinator")
    back_up_directories(cluster, coordinators)
    # This job keeps the other one in the queue after the rollback.
    EndlessJob(cluster, small_dataset, 2).advance_steps(1)
    job = EndlessJob(cluster, small_dataset, 1, "--checkpoint-interval", 1_000_000)
    job.advance_steps(1)
    cluster.run_command("cancel", job.job_id)
    cluster.run_command("resume", job.job_id)
    generation = job.advance_steps(1000)["generation"]
    kill_processes(cluster, [*coordinators, *job.get_workers()])
    restore_directories(cluster, coordinators)
    restart_processes(cluster, coordinators)
    assert cluster.get_progress(job.job_id)["generation"] > generation


def test_last_confirmed_change_of_users_survives_a_rollback(start_cluster):
    cluster = start_cluster("--failure-timeout", 5)
    back_up_directories(cluster, COORDINATOR)
    tokens = [
        cluster.send_request("POST", "/v1/users", body={"name": "ada"}).parse_json()["token"]
        for _ in range(5)
    ]
    kill_processes(cluster, cluster.processes)
    restore_directories(cluster, COORDINATOR)
    restart_processes(cluster, cluster.processes)
    statuses = [cluster.send_request("GET", "/v1/user", token=token).status for token in tokens]
    assert statuses == [401, 401, 401, 401, 200]


def test_revoked_administrator_cannot_end_the_guard_after_a_rollback(cluster):
    body = {"name": "ada", "is_administrator": True}
    token = cluster.send_request("POST", "/v1/users", body=body).parse_json()["token"]
    back_up_directories(cluster, COORDINATOR)
    cluster.run_command("user", "remove", "ada")
    kill_processes(cluster, cluster.get_process_names("worker"))
    roll_back_store(cluster)
    wait_until(lambda: b"waits for machines" in get_first_reply(cluster, "/v1/jobs").body, "the guard")
    url = cluster.config["coordinator_urls"][0]
    assert send_request(url, "DELETE", "/v1/machines/machine-1", token=token).status == 503


def test_submission_is_refused_while_one_machine_is_live(cluster, small_dataset):
    cluster.kill_process("worker-1")
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 1, "the worker's loss")
    failure = cluster.run_command(
        "submit", small_dataset, "--workers", 1, "--retry-timeout", 1, exit_status=5
    )
    assert "two machines" in failure.stderr
    assert cluster.get_json("/v1/jobs")["jobs"] == []


def test_event_index_is_not_reused_after_a_rollback(cluster, small_dataset):
    job = EndlessJob(cluster, small_dataset, 2)

    def get_events():
        return cluster.get_json(f"/v1/jobs/{job.job_id}/logs")["events"]

    job.save_checkpoint()
    back_up_directories(cluster, COORDINATOR)
    job.save_checkpoint()
    last_index = get_events()[-1]["index"]
    roll_back_store(cluster)
    assert min(event["index"] for event in get_events() if "rolled back" in event["message"]) > last_index


def test_event_index_of_a_job_without_a_saved_step_is_not_reused(cluster, small_dataset):
    back_up_directories(cluster, COORDINATOR)
    path = f"/v1/jobs/{cluster.submit_job(small_dataset, 3)}/logs"
    earlier_events = cluster.get_json(path)["events"]
    roll_back_store(cluster)
    events = cluster.get_json(path)["events"]
    assert events[0] == earlier_events[0]
    assert (
        min(event["index"] for event in events if event not in earlier_events) > earlier_events[-1]["index"]
    )


@pytest.mark.parametrize("has_cluster_id_file", [True, False])
def test_worker_directory_of_another_cluster_is_set_aside(
    cluster, start_cluster, small_dataset, has_cluster_id_file
):
    run_job(cluster, small_dataset)
    wait_for_metadata_copies(cluster, "machine-1")
    cluster.kill_process("worker-1")
    directory = get_directory(cluster, "worker-1")
    pieces = set(directory.glob("jobs/*/results-*.piece"))
    assert pieces
    if not has_cluster_id_file:
        (directory / "cluster_id").unlink(missing_ok=True)

    other_cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT)
    other_cluster.kill_process("worker-1")
    wait_until(lambda: other_cluster.get_json("/v1/health")["worker_count"] == 1, "the worker's loss")
    command = other_cluster.processes["worker-1"]["command"]
    command[command.index("--directory") + 1] = str(directory)
    other_cluster.restart_process("worker-1")
    try:
        wait_until(lambda: other_cluster.get_json("/v1/health")["worker_count"] == 2, "the moved worker")
        assert other_cluster.get_json("/v1/jobs")["jobs"] == []
    finally:
        other_cluster.kill_process("worker-1")

    # No other worker can supply the pieces.
    cluster.kill_process("worker-0")
    cluster.restart_process("worker-1")
    wait_until(lambda: set(directory.glob("jobs/*/results-*.piece")) == pieces, "the files to return")


@pytest.mark.parametrize("previous_cluster_id", ["", "another-cluster"])
def test_worker_leaves_files_that_it_did_not_write(cluster, previous_cluster_id):
    cluster.kill_process("worker-1")
    directory = get_directory(cluster, "worker-1")
    (directory / "cluster_id").write_text(previous_cluster_id)
    paths = [directory / name for name in ("cluster/token", "cluster/machines.txt", "jobs/thesis/draft.tmp")]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.touch()
    cluster.restart_process("worker-1")
    # The worker replaces its list of holders before it stores a change of a new term.
    kill_processes(cluster, COORDINATOR)
    restart_processes(cluster, COORDINATOR)
    cluster.run_command("user", "add", "ada")
    assert [path for path in paths if not path.exists()] == []


def empty_store(cluster):
    """Leaves the workers stopped."""
    kill_processes(cluster, cluster.processes)
    shutil.rmtree(get_directory(cluster, "coordinator-0"))
    restart_processes(cluster, COORDINATOR)


def test_emptied_store_denies_no_user_and_lists_no_job_before_workers_connect(cluster):
    token = cluster.run_command("user", "add", "restored-user").stdout.strip()
    wait_for_metadata_copies(cluster, "restored-user")
    empty_store(cluster)
    # The store is indistinguishable from a new cluster's, which must come up.
    cluster.get_json("/v1/health")
    assert cluster.get_json("/v1/workers")["workers"] == []
    url = cluster.config["coordinator_urls"][0]
    assert send_request(url, "GET", "/v1/user", token=token).status == 503
    for method, path in [("GET", "/v1/jobs"), ("GET", "/v1/users"), ("DELETE", "/v1/users/restored-user")]:
        assert send_request(url, method, path, token=cluster.token).status == 503
    restart_processes(cluster, cluster.get_process_names("worker"))
    assert cluster.send_request("GET", "/v1/user", token=token).status == 200


def test_emptied_store_confirms_no_user_before_workers_connect(cluster):
    token = cluster.run_command("user", "add", "restored-user").stdout.strip()
    empty_store(cluster)
    for name in ("restored-user", "added-user"):
        cluster.run_command("user", "add", name, "--retry-timeout", 1, exit_status=5)
    restart_processes(cluster, cluster.get_process_names("worker"))
    assert [user["name"] for user in cluster.get_json("/v1/users")["users"]] == ["restored-user"]
    assert cluster.send_request("GET", "/v1/user", token=token).status == 200


def test_users_survive_a_rollback_after_rotations_of_the_token(cluster):
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    for _ in range(2):
        run_halograph("cluster", "rotate", "--directory", cluster.directory, "--token")
    empty_store(cluster)
    restart_processes(cluster, cluster.get_process_names("worker"))
    assert cluster.send_request("GET", "/v1/user", token=token).status == 200


def lose_every_copy(cluster, dataset):
    """Of three machines, only one that is no holder keeps its directory. Returns the ID of a lost job."""
    cluster.run_command("drain", "machine-2")
    job_id = run_job(cluster, dataset)
    empty_store(cluster)
    for name in ("worker-0", "worker-1"):
        shutil.rmtree(get_directory(cluster, name))
    restart_processes(cluster, cluster.get_process_names("worker"))
    wait_until(lambda: b"lacks confirmed changes" in get_first_reply(cluster, "/v1/jobs").body, "the refusal")
    return job_id


def test_lost_copies_are_given_up_only_by_an_administrator(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    lose_every_copy(cluster, small_dataset)
    cluster.run_command("remove-machine", "machine-0")
    run_job(cluster, small_dataset)


@pytest.mark.xfail(reason="no node has the job's record", strict=True, raises=AssertionError)
def test_job_outlasts_the_store_and_every_holder(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    job_id = lose_every_copy(cluster, small_dataset)
    cluster.run_command("remove-machine", "machine-0")
    assert cluster.send_request("GET", f"/v1/jobs/{job_id}").status == 200


@pytest.mark.xfail(
    reason="one old disk may hide the absent machine's change", strict=True, raises=AssertionError
)
def test_three_machines_restart_without_one(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    wait_for_holders(cluster, cluster.get_process_names("worker"))
    kill_processes(cluster, cluster.processes)
    restart_processes(cluster, [*COORDINATOR, "worker-0", "worker-1"])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_first_reply(cluster, "/v1/jobs").status == 200, "service", 3 * FAILURE_TIMEOUT)
    assert get_first_reply(cluster, "/v1/jobs").status == 200


def test_workers_with_unreadable_metadata_do_not_count_as_new(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    cluster.run_command("user", "add", "restored-user")
    wait_for_metadata_copies(cluster, "restored-user")
    empty_store(cluster)
    cluster.get_json("/v1/workers")
    for name in ("worker-0", "worker-1"):
        for path in get_directory(cluster, name).glob("cluster/*"):
            path.write_bytes(bytes(path.stat().st_size))
        cluster.restart_process(name)
    assert_unavailable_beyond_failure_timeout(cluster, "/v1/users")
    cluster.restart_process("worker-2")
    assert [user["name"] for user in cluster.get_json("/v1/users")["users"]] == ["restored-user"]
    wait_for_metadata_copies(cluster, "restored-user")


def test_drained_machine_does_not_block_a_restarted_sole_coordinator(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    cluster.run_command("drain", "machine-2")
    kill_processes(cluster, [*COORDINATOR, "worker-2"])
    restart_processes(cluster, COORDINATOR)
    wait_until(lambda: get_first_reply(cluster, "/v1/jobs").status == 200, "the guard to end", 15)


def wait_for_service(cluster):
    wait_until(lambda: get_first_reply(cluster, "/v1/jobs").status == 200, "the guard to end", 30)


def test_sole_coordinator_restarts_without_a_machine_that_had_crashed(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    cluster.kill_process("worker-2")
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 2, "the worker's loss")
    kill_processes(cluster, COORDINATOR)
    restart_processes(cluster, COORDINATOR)
    wait_for_service(cluster)
    run_job(cluster, small_dataset)


def test_old_disk_with_a_drain_that_was_undone_hides_no_job(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    machine_processes = cluster.get_process_names(machine="machine-0")
    cluster.run_command("drain", "machine-2")
    back_up_directories(cluster, machine_processes)
    cluster.run_command("drain", "machine-2", "--undo")
    wait_for_holders(cluster, cluster.get_process_names("worker"))
    cluster.kill_process("worker-1")
    job_id = run_job(cluster, small_dataset)
    kill_processes(cluster, [*machine_processes, "worker-2"])
    restore_directories(cluster, machine_processes)
    restart_processes(cluster, [*machine_processes, "worker-1"])
    assert_unavailable_beyond_failure_timeout(cluster, "/v1/jobs")
    cluster.restart_process("worker-2")
    assert cluster.get_progress(job_id)["saved_step"] == 5


@pytest.mark.private_namespaces
def test_worker_that_names_a_rack_may_share_the_old_disk_of_the_store(cluster, small_dataset):
    command = cluster.processes["coordinator-0"]["command"]
    command[command.index("--machine") + 1] = "store-host"
    wrapper = ["unshare", "--uts", "bash", "-c", 'hostname $0 && exec "$@"', "store-host"]
    cluster.processes["worker-0"]["command"][:0] = wrapper
    test_worker_on_the_old_disk_of_the_store_does_not_exclude_a_rollback(cluster, small_dataset)


def test_rollback_does_not_wait_for_a_machine_that_was_removed_since(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    back_up_directories(cluster, COORDINATOR)
    wait_for_service(cluster)
    cluster.kill_process("worker-2")
    wait_until(lambda: cluster.send_request("DELETE", "/v1/machines/machine-2").status == 200, "the removal")
    cluster.run_command("user", "add", "later-user")
    wait_for_metadata_copies(cluster, "later-user", ["worker-0", "worker-1"])
    roll_back_store(cluster)
    wait_for_service(cluster)
    assert len(cluster.get_json("/v1/workers")["workers"]) == 2


def test_remove_machine_replies_only_once_workers_have_stored_the_removal(start_cluster):
    cluster = start_cluster("--failure-timeout", 60, machines=3, coordinators=3)
    cluster.kill_process("worker-2")
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 2, "the worker's loss")
    request = ("DELETE", "/v1/machines/machine-2")
    options = {"token": cluster.token, "headers": {"Halograph-Attempt": "request/0"}}
    cluster.pause_process("worker-1")
    try:
        with contextlib.suppress(TimeoutError):
            url = cluster.config["coordinator_urls"][0]
            assert send_request(url, *request, timeout=3, **options).status == 503
    finally:
        cluster.resume_process("worker-1")
    assert cluster.send_request(*request, **options).parse_json()["is_removed"]


def test_sole_coordinator_restarts_without_one_of_three_machines(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    kill_processes(cluster, [*COORDINATOR, "worker-2"])
    restart_processes(cluster, COORDINATOR)
    wait_for_service(cluster)


def test_removal_before_the_adoption_of_a_copy_is_kept(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    back_up_directories(cluster, COORDINATOR)
    cluster.run_command("user", "add", "ada")
    kill_processes(cluster, cluster.processes)
    restore_directories(cluster, COORDINATOR)
    restart_processes(cluster, COORDINATOR)
    cluster.run_command("remove-machine", "machine-2")
    restart_processes(cluster, ["worker-0", "worker-1"])
    wait_for_service(cluster)


def test_restart_without_one_of_three_machines_waits_for_its_removal(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    machine_processes = cluster.get_process_names(machine="machine-0")
    kill_processes(cluster, [*machine_processes, "worker-2"])
    restart_processes(cluster, machine_processes)
    wait_until(
        lambda: b"waits for machines [machine-2]" in get_first_reply(cluster, "/v1/jobs").body, "the refusal"
    )
    cluster.run_command("remove-machine", "machine-2")
    wait_for_service(cluster)


@pytest.mark.parametrize("stopped_workers", [["worker-1"], ["worker-0", "worker-1"]])
def test_changes_are_confirmed_only_once_they_survive_a_rollback(cluster, small_dataset, stopped_workers):
    deleted_id = run_job(cluster, small_dataset)
    cancelled_id, resumed_id = (cluster.submit_job(small_dataset, 3) for _ in range(2))
    cluster.run_command("cancel", resumed_id)
    back_up_directories(cluster, COORDINATOR)
    wait_for_service(cluster)
    kill_processes(cluster, stopped_workers)
    requests = [
        ("DELETE", f"/v1/jobs/{deleted_id}"),
        ("POST", f"/v1/jobs/{cancelled_id}/cancel"),
        ("POST", f"/v1/jobs/{resumed_id}/resume"),
        ("POST", "/v1/machines/machine-1/drain"),
    ]
    url = cluster.config["coordinator_urls"][0]
    headers = {"Halograph-Attempt": "request/0"}
    for request in requests:
        response = send_request(url, *request, token=cluster.token, headers=headers)
        assert (response.status, b"the change is in effect" in response.body) == (503, True)
    assert cluster.get_progress(cancelled_id)["state"] == "cancelled"

    restart_processes(cluster, stopped_workers)
    assert [cluster.send_request(*request, headers=headers).status for request in requests] == [200] * 4
    roll_back_store(cluster)
    assert cluster.send_request("GET", f"/v1/jobs/{deleted_id}").status == 404
    assert cluster.get_progress(cancelled_id)["state"] == "cancelled"
    assert cluster.get_progress(resumed_id)["state"] != "cancelled"
    assert cluster.get_json("/v1/workers")["workers"][1]["state"].startswith("drain")


@contextlib.contextmanager
def hide_change_on_late_machine(cluster, make_change):
    """After a rollback of machine-0, only machine-2 holds the change. It starts at the end."""
    machine_processes = cluster.get_process_names(machine="machine-0")
    back_up_directories(cluster, machine_processes)
    wait_for_service(cluster)
    kill_processes(cluster, ["worker-1"])
    make_change()
    kill_processes(cluster, [*machine_processes, "worker-2"])
    restore_directories(cluster, machine_processes)
    restart_processes(cluster, [*machine_processes, "worker-1"])
    assert_unavailable_beyond_failure_timeout(cluster, "/v1/jobs")
    yield
    cluster.restart_process("worker-2")
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 3, "the late machine")


def extend_job(cluster, job_id, step_count):
    cluster.run_command("resume", job_id, "--steps", step_count)
    cluster.run_command("wait", job_id)


def test_late_machine_restores_every_kind_of_change(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    extended_id, deleted_id = (run_job(cluster, small_dataset) for _ in range(2))
    cancelled_id = EndlessJob(cluster, small_dataset, 1).job_id

    def make_changes():
        cluster.run_command("cancel", cancelled_id, "--no-save")
        extend_job(cluster, extended_id, 20)
        cluster.run_command("delete", deleted_id)
        cluster.run_command("user", "remove", "ada")

    with hide_change_on_late_machine(cluster, make_changes):
        cluster.run_command("resume", extended_id, "--steps", 10, "--retry-timeout", 1, exit_status=5)
    assert cluster.get_progress(cancelled_id)["state"] == "cancelled"
    assert cluster.get_progress(extended_id)["saved_step"] == 20
    assert cluster.send_request("GET", f"/v1/jobs/{deleted_id}").status == 404
    assert cluster.send_request("GET", "/v1/user", token=token).status == 401


def test_machine_that_was_given_up_undoes_nothing_by_returning(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    job_id = cluster.submit_job(small_dataset, 4, "--steps", 5, "--threads", 1)
    cluster.run_command("cancel", job_id)
    with hide_change_on_late_machine(cluster, lambda: cluster.run_command("delete", job_id)):
        cluster.run_command("remove-machine", "machine-2")
        cluster.run_command("resume", job_id, "--workers", 2)
        cluster.run_command("wait", job_id)
    assert cluster.get_progress(job_id)["saved_step"] == 5


@contextlib.contextmanager
def hide_change_on_replacement(cluster, make_change):
    """Both machines return with outdated disks, and only the stopped "replacement" holds the change."""
    machine_processes = cluster.get_process_names(machine="machine-0")
    kill_processes(cluster, ["worker-1"])
    back_up_directories(cluster, machine_processes)
    wait_until(lambda: cluster.send_request("DELETE", "/v1/machines/machine-1").status == 200, "the removal")
    process = cluster.processes["replacement"] = copy.deepcopy(cluster.processes["worker-1"])
    for flag in ("--name", "--machine", "--directory"):
        process["command"][process["command"].index(flag) + 1] += "-replacement"
    cluster.restart_process("replacement")
    try:
        wait_for_holders(cluster, ["worker-0", "worker-1-replacement"])
        make_change()
        kill_processes(cluster, [*machine_processes, "replacement"])
        restore_directories(cluster, machine_processes)
        restart_processes(cluster, [*machine_processes, "worker-1"])
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            cluster.kill_process("replacement")


def reveal_second_history(cluster):
    cluster.restart_process("replacement")
    wait_until(lambda: b"hold confirmed changes" in get_first_reply(cluster, "/v1/jobs").body, "the refusal")


def test_administrator_keeps_the_served_one_of_two_histories(cluster, small_dataset):
    job_id = run_job(cluster, small_dataset)
    with hide_change_on_replacement(cluster, lambda: extend_job(cluster, job_id, 20)):
        extend_job(cluster, job_id, 10)
        reveal_second_history(cluster)
        cluster.run_command("remove-machine", "machine-1-replacement")
        # The replacement must store step 10 in the place of its step 20.
        cluster.run_command("drain", "machine-1", timeout=30)
        progress = cluster.get_progress(job_id)
        assert (progress["total_steps"], progress["saved_step"]) == (10, 10)


def test_administrator_keeps_the_hidden_one_of_two_histories(cluster, small_dataset):
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    job = EndlessJob(cluster, small_dataset, 1)

    def make_changes():
        cluster.run_command("cancel", job.job_id, "--no-save")
        cluster.run_command("user", "remove", "ada")

    with hide_change_on_replacement(cluster, make_changes):
        job.save_checkpoint()
        reveal_second_history(cluster)
        url = cluster.config["coordinator_urls"][0]
        assert send_request(url, "GET", "/v1/user", token=token).status == 503
        kill_processes(cluster, cluster.processes)
        shutil.rmtree(get_directory(cluster, "coordinator-0"))
        for name in ("worker-0", "worker-1"):
            shutil.rmtree(get_directory(cluster, name) / "cluster")
        restart_processes(cluster, [*COORDINATOR, "replacement"])
        wait_until(lambda: b"[worker-0]" in get_first_reply(cluster, "/v1/jobs").body, "the adoption")
        restart_processes(cluster, ["worker-0", "worker-1"])
        assert cluster.get_progress(job.job_id)["state"] == "cancelled"
        assert cluster.send_request("GET", "/v1/user", token=token).status == 401


def test_late_machine_reveals_a_history_of_one_revocation(cluster):
    token = cluster.run_command("user", "add", "ada").stdout.strip()

    with hide_change_on_replacement(cluster, lambda: cluster.run_command("user", "remove", "ada")):
        cluster.run_command("user", "add", "later-user")
        reveal_second_history(cluster)
        assert (
            send_request(cluster.config["coordinator_urls"][0], "GET", "/v1/user", token=token).status == 503
        )


@pytest.mark.xfail(reason="two outdated disks look like a power cut", strict=True, raises=AssertionError)
def test_returned_machine_does_not_hide_a_rollback(cluster):
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    with hide_change_on_replacement(cluster, lambda: cluster.run_command("user", "remove", "ada")):
        with contextlib.suppress(TimeoutError):
            wait_for_service(cluster)
        assert (
            send_request(cluster.config["coordinator_urls"][0], "GET", "/v1/user", token=token).status != 200
        )


def test_any_two_of_three_machines_accept_a_job(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    cluster.kill_process("worker-2")
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 2, "the worker's loss")
    cluster.kill_process("worker-1")
    cluster.restart_process("worker-2")
    cluster.submit_job(small_dataset, 2, "--retry-timeout", 10)


def test_two_of_four_machines_accept_a_job_after_the_others_fail_together(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=4)
    cluster.pause_process("worker-3")
    kill_processes(cluster, ["worker-2", "worker-3"])
    cluster.submit_job(small_dataset, 2, "--retry-timeout", 10)


def test_two_of_six_machines_accept_a_job_after_the_others_get_sigterm(start_cluster, small_dataset):
    cluster = start_cluster(machines=6)
    for name in cluster.get_process_names("worker")[2:]:
        cluster.kill_process(name, signal.SIGTERM)
    cluster.submit_job(small_dataset, 2, "--retry-timeout", 10)


def test_deletion_is_not_confirmed_by_machines_that_are_no_holders(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    job_id = run_job(cluster, small_dataset)
    cluster.run_command("drain", "machine-2")
    cluster.kill_process("worker-1")
    failure = cluster.run_command("delete", job_id, "--retry-timeout", 1, exit_status=5)
    assert "waits for machines [machine-1]" in failure.stderr


def test_revocation_without_workers_takes_effect_but_is_not_confirmed(cluster):
    token = cluster.run_command("user", "add", "ada").stdout.strip()
    kill_processes(cluster, cluster.get_process_names("worker"))
    for _ in range(2):
        cluster.run_command("user", "remove", "ada", "--retry-timeout", 1, exit_status=5)
    assert cluster.send_request("GET", "/v1/user", token=token).status == 401


@pytest.fixture
def half_drained_cluster(start_cluster):
    """It has three coordinators, and two of its four machines are drained and off."""
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=4, coordinators=3)
    for machine in ("machine-2", "machine-3"):
        cluster.run_command("drain", machine)
    kill_processes(cluster, ["worker-2", "worker-3"])
    return cluster


def test_three_coordinators_restart_while_two_machines_are_off(half_drained_cluster, small_dataset):
    cluster = half_drained_cluster
    kill_processes(cluster, cluster.get_process_names("coordinator"))
    restart_processes(cluster, cluster.get_process_names("coordinator"))
    run_job(cluster, small_dataset)


def test_cluster_restarts_after_an_orderly_stop_while_two_machines_are_off(half_drained_cluster):
    cluster = half_drained_cluster
    workers, coordinators = ["worker-0", "worker-1"], cluster.get_process_names("coordinator")
    for name in workers:
        cluster.kill_process(name, signal.SIGTERM)
        time.sleep(FAILURE_TIMEOUT)
    kill_processes(cluster, coordinators)
    restart_processes(cluster, coordinators + workers)
    wait_for_service(cluster)


def test_removed_machine_does_not_block_a_restarted_sole_coordinator(start_cluster):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3)
    cluster.run_command("drain", "machine-2")
    cluster.kill_process("worker-2")
    wait_until(lambda: cluster.send_request("DELETE", "/v1/machines/machine-2").status == 200, "the removal")
    kill_processes(cluster, COORDINATOR)
    restart_processes(cluster, COORDINATOR)
    assert cluster.get_json("/v1/jobs")["jobs"] == []


def test_rollback_of_three_stores_with_a_lost_disk_repeats_no_saved_job(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", FAILURE_TIMEOUT, machines=3, coordinators=3)
    coordinators = cluster.get_process_names("coordinator")
    back_up_directories(cluster, coordinators)
    submission = {
        "token": cluster.token,
        "body": {"dataset": str(small_dataset), "workers": 2, "config": {"steps": 5, "threads": 1}},
        "headers": {"Idempotency-Key": "saved-job"},
    }
    job_id = cluster.send_request("POST", "/v1/jobs", **submission).parse_json()["job_id"]
    cluster.run_command("wait", job_id)
    kill_processes(cluster, cluster.processes)
    restore_directories(cluster, coordinators)
    stopped_worker, *emptied_workers = (
        name
        for name in cluster.get_process_names("worker")
        if any(get_directory(cluster, name).glob(f"**/{job_id}/*manifest*"))
    )
    for name in emptied_workers:
        shutil.rmtree(get_directory(cluster, name))
    restart_processes(cluster, set(cluster.processes) - {stopped_worker})

    def try_submission():
        with contextlib.suppress(OSError):
            response = send_request(cluster.config["coordinator_urls"][0], "POST", "/v1/jobs", **submission)
            return response.parse_json().get("job_id")

    # A refusal until `stopped_worker` returns is correct too.
    with contextlib.suppress(TimeoutError):
        assert wait_until(try_submission, "the repeated submission") == job_id
