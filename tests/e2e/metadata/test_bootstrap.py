"""Only `cluster init`, `cluster up` and `bootstrap` let a cluster begin on empty directories."""

import os
import shutil
import signal
import subprocess

import pytest
from e2e_support import wait_until
from e2e_support.deployed_cluster import deploy_cluster
from e2e_support.processes import find_processes_using
from e2e_support.store_faults import (
    get_directory,
    get_first_reply,
    kill_processes,
    restart_processes,
    wait_for_members,
    wait_for_metadata_copies,
    wait_for_running_voters,
)

FIRST_NODES = ["coordinator-0", "worker-0", "worker-1"]
COORDINATORS = ["coordinator-0", "coordinator-1", "coordinator-2"]


def empty_directories(cluster):
    """Stops every node, and empties the directories of FIRST_NODES."""
    kill_processes(cluster, cluster.processes)
    for name in FIRST_NODES:
        shutil.rmtree(get_directory(cluster, name))


def get_job_list_reply(cluster):
    """Waits until the leader serves, or asks for a bootstrap."""

    def try_request():
        reply = get_first_reply(cluster, "/v1/jobs")
        return reply if reply.status == 200 or b"halograph bootstrap" in reply.body else None

    return wait_until(try_request, "service or a refusal")


def test_cluster_whose_running_nodes_are_all_empty_denies_no_job(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    job_id = cluster.submit_job(small_dataset, 4)
    wait_for_metadata_copies(cluster, job_id)
    empty_directories(cluster)
    restart_processes(cluster, FIRST_NODES)
    assert get_job_list_reply(cluster).status == 503
    assert get_first_reply(cluster, f"/v1/jobs/{job_id}").status == 503
    cluster.run_command("submit", small_dataset, "--workers", 2, "--retry-timeout", 1, exit_status=5)
    cluster.restart_process("worker-2")
    assert [job["job_id"] for job in cluster.get_json("/v1/jobs")["jobs"]] == [job_id]


def test_bootstrap_begins_a_history_only_on_an_empty_store(start_cluster):
    cluster = start_cluster("--failure-timeout", 2)
    empty_directories(cluster)
    restart_processes(cluster, FIRST_NODES[:-1])
    cluster.run_command("bootstrap", "--retry-timeout", 1, exit_status=5)
    cluster.restart_process(FIRST_NODES[-1])
    assert get_job_list_reply(cluster).status == 503
    cluster.run_command("bootstrap")
    cluster.run_command("user", "add", "ada")
    cluster.run_command("bootstrap")
    assert [user["name"] for user in cluster.get_json("/v1/users")["users"]] == ["ada"]


@pytest.mark.private_namespaces
@pytest.mark.parametrize("is_read_only", [False, True])
def test_marker_of_cluster_init_is_valid_only_if_it_can_be_removed(tmp_path, is_read_only):
    with deploy_cluster(tmp_path / "lab", ["127.0.0.1"], tmp_path, "--failure-timeout", 2) as cluster:
        credentials = cluster.directory / "credentials"
        if is_read_only:
            kill_processes(cluster, ["coordinator-0"])
            subprocess.run(["mount", "--bind", "-o", "ro", credentials, credentials], check=True)
            cluster.restart_process("coordinator-0")
        for name in FIRST_NODES[1:]:
            cluster.start_node(name)
        if not is_read_only:
            wait_until(lambda: not (credentials / "bootstrap").exists(), "the removal of the marker")
            empty_directories(cluster)
            restart_processes(cluster, FIRST_NODES)
        assert get_job_list_reply(cluster).status == 503
        if is_read_only:
            # The administrator's directory is writable.
            subprocess.run(["umount", "--lazy", credentials], check=True)
            cluster.run_command("user", "add", "ada")


@pytest.mark.parametrize("command", [["workers"], ["user", "add", "ada"]], ids=" ".join)
def test_administrator_removes_the_marker_of_a_cluster_that_has_formed(start_cluster, command):
    cluster = start_cluster()
    marker = cluster.directory / "credentials/bootstrap"
    # A coordinator that starts without the marker ignores it.
    kill_processes(cluster, ["coordinator-0"])
    cluster.restart_process("coordinator-0")
    cluster.get_json("/v1/health")
    marker.touch()
    cluster.run_command(*command)
    assert not marker.exists()


def restore_marker_beside_empty_directories(start_cluster):
    """As after a crash before the marker was deleted, or when the credentials are copied again."""
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    empty_directories(cluster)
    (cluster.directory / "credentials/bootstrap").touch()
    return cluster


def test_marker_that_is_deployed_again_begins_no_second_history(start_cluster):
    cluster = restore_marker_beside_empty_directories(start_cluster)
    restart_processes(cluster, FIRST_NODES)
    assert get_job_list_reply(cluster).status == 503
    result = cluster.run_command("user", "add", "ada", "--retry-timeout", 1, exit_status=5)
    assert "halograph bootstrap" in result.stderr
    assert get_job_list_reply(cluster).status == 503


@pytest.mark.xfail(reason="every file equals a new cluster's", strict=True, raises=AssertionError)
def test_marker_on_a_reinstalled_coordinator_begins_no_second_history(start_cluster):
    cluster = restore_marker_beside_empty_directories(start_cluster)
    (cluster.directory / "credentials/bootstrap-claim.coordinator-0").unlink()
    restart_processes(cluster, FIRST_NODES)
    assert get_job_list_reply(cluster).status == 503


@pytest.mark.private_namespaces
@pytest.mark.parametrize("is_emptied", [False, True])
def test_marker_is_valid_only_for_the_directory_of_the_first_start(tmp_path, is_emptied):
    """No worker runs at first, so nothing deletes the marker."""
    with deploy_cluster(tmp_path / "lab", ["127.0.0.1"], tmp_path, "--failure-timeout", 2) as cluster:
        get_first_reply(cluster, "/v1/health")
        kill_processes(cluster, ["coordinator-0"])
        if is_emptied:
            shutil.rmtree(get_directory(cluster, "coordinator-0"))
        cluster.restart_process("coordinator-0")
        for name in FIRST_NODES[1:]:
            cluster.start_node(name)
        assert get_job_list_reply(cluster).status == (503 if is_emptied else 200)


@pytest.fixture
def cluster_without_workers(tmp_path):
    with deploy_cluster(tmp_path / "lab", ["127.0.0.1"] * 3, tmp_path, "--failure-timeout", 2) as cluster:
        wait_for_members(cluster, COORDINATORS)
        wait_for_running_voters(cluster)
        yield cluster


@pytest.mark.private_namespaces
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_coordinator_that_was_down_while_the_cluster_formed_begins_no_second_history(
    cluster_without_workers, fault, request
):
    cluster = cluster_without_workers
    if fault == "kill":
        kill_processes(cluster, COORDINATORS[:1])
    else:
        cluster.pause_process(COORDINATORS[0])
        for process_id in find_processes_using(get_directory(cluster, COORDINATORS[0]) / "etcd"):
            os.kill(process_id, signal.SIGKILL)
    for name in FIRST_NODES[1:]:
        cluster.start_node(name)
    cluster.run_command("user", "add", "ada")
    kill_processes(cluster, COORDINATORS[1:] + FIRST_NODES[1:])
    for name in COORDINATORS[1:] + FIRST_NODES[1:]:
        shutil.rmtree(get_directory(cluster, name))
    # On its own machine, nothing has deleted the copy of coordinator-0.
    (cluster.directory / "credentials/bootstrap").touch()

    (cluster.restart_process if fault == "kill" else cluster.resume_process)(COORDINATORS[0])
    restart_processes(cluster, COORDINATORS[1:])
    wait_for_running_voters(cluster)
    # Their members keep running, so coordinator-0 leads.
    for name in COORDINATORS[1:]:
        cluster.pause_process(name)
    restart_processes(cluster, FIRST_NODES[1:])

    reply = get_job_list_reply(cluster)
    if fault == "pause":
        # Not strict: on a slow host, the pause may last until the marker has expired.
        request.applymarker(
            pytest.mark.xfail(raises=AssertionError, strict=False, reason="docs/known-issues.md")
        )
    assert reply.status == 503


@pytest.mark.private_namespaces
def test_first_user_forms_a_cluster_whose_coordinators_have_restarted(cluster_without_workers):
    cluster = cluster_without_workers
    kill_processes(cluster, COORDINATORS)
    restart_processes(cluster, COORDINATORS)
    for name in FIRST_NODES[1:]:
        cluster.start_node(name)

    cluster.run_command("user", "add", "ada")

    assert cluster.get_json("/v1/jobs")["jobs"] == []
