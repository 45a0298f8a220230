"""One of three coordinators has a full disk, or a faulty copy of a dataset."""

import base64
import contextlib
import os
import shutil
import subprocess

import pytest
from e2e_support import EndlessJob, make_community_graph, prepare_graph, wait_until
from e2e_support.disks import (
    hide_directory,
    mount_tmpfs,
    resize_tmpfs,
    run_in_mount_namespace,
    unshare_mounts,
    wait_for_workers,
)
from e2e_support.store_faults import (
    call_etcd,
    get_directory,
    kill_coordinator,
    kill_processes,
    wait_for_members,
)

pytestmark = pytest.mark.private_namespaces


def wait_for_log_message(cluster, name, message):
    wait_until(lambda: message in cluster.get_log_path(name).read_text(), f"'{message}' from {name}", 60)


def test_member_with_a_full_disk_leaves_the_quorum_until_it_has_space(start_cluster):
    cluster = start_cluster(machines=3, coordinators=3)
    directory = get_directory(cluster, "coordinator-0")
    kill_coordinator(cluster, "coordinator-0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory], check=True)
    try:
        cluster.restart_process("coordinator-0")
        wait_for_log_message(cluster, "coordinator-0", "has caught up and votes")
        wait_for_members(cluster, cluster.get_process_names("coordinator"))
        with contextlib.suppress(OSError), (directory / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(1 << 20))
        wait_for_members(cluster, ["coordinator-1", "coordinator-2"])
        kill_coordinator(cluster, "coordinator-1")
        cluster.restart_process("coordinator-1")
        cluster.run_command("user", "add", "ada")
        (directory / "filler").unlink()
        wait_for_members(cluster, cluster.get_process_names("coordinator"))
    finally:
        kill_coordinator(cluster, "coordinator-0")
        subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.fixture
def cluster(start_cluster):
    """Each coordinator has its own mounts."""
    cluster = start_cluster("--failure-timeout", 3, machines=3, coordinators=3)
    unshare_mounts(cluster, cluster.get_process_names("coordinator"))
    return cluster


def hide_directory_from_leader(cluster, directory, mode="ro"):
    hide_directory(cluster, cluster.get_json("/v1/health")["leader"], directory, mode)


def test_job_shrinks_although_the_leader_has_lost_its_copy_of_the_dataset(cluster, small_dataset):
    job = EndlessJob(cluster, small_dataset, 3)
    job.save_checkpoint()
    hide_directory_from_leader(cluster, small_dataset)
    cluster.kill_process("worker-2")
    job.wait_for_fields(state="running", workers=2)


def test_leadership_settles_if_no_coordinator_can_read_the_dataset(cluster, small_dataset, tmp_path):
    dataset = shutil.copytree(small_dataset, tmp_path / "dataset")
    job = EndlessJob(cluster, dataset, 3)
    job.save_checkpoint()
    (dataset / "dataset.json").unlink()
    cluster.kill_process("worker-2")
    cluster.wait_for_progress(job.job_id, lambda progress: "dataset.json" in progress["reason"])
    for name in cluster.get_process_names("coordinator"):
        assert cluster.get_log_path(name).read_text().count("another coordinator may") <= 1


def test_submission_is_accepted_although_the_leader_has_lost_its_copy_of_the_dataset(cluster, small_dataset):
    hide_directory_from_leader(cluster, small_dataset)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 5, "--threads", 1)
    cluster.run_command("wait", job_id)


def test_submission_is_accepted_although_the_leader_lacks_the_dataset_and_the_archive(
    cluster, small_dataset, tmp_path
):
    dataset = shutil.copytree(small_dataset, tmp_path / "shared/dataset")
    hide_directory_from_leader(cluster, dataset.parent)
    flags = ("--steps", 5, "--threads", 1, "--archive-directory", dataset.parent / "archive")
    cluster.run_command("wait", cluster.submit_job(dataset, 2, *flags))


@pytest.mark.parametrize("mode", ["ro", "rw"])
def test_submission_is_accepted_although_the_leader_lacks_only_the_archive(
    mode, cluster, small_dataset, tmp_path
):
    (tmp_path / "archive").mkdir()
    hide_directory_from_leader(cluster, tmp_path / "archive", mode)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 5, "--archive-directory", tmp_path / "archive")
    cluster.run_command("wait", job_id)
    assert cluster.get_progress(job_id)["archive_error"] == ""
    assert list(tmp_path.glob(f"archive/{job_id}/step-0000000005-*"))


def test_archive_that_no_two_coordinators_share_is_refused_without_a_failover(
    cluster, small_dataset, tmp_path
):
    archive = tmp_path / "archive"
    archive.mkdir()
    for name in cluster.get_process_names("coordinator"):
        hide_directory(cluster, name, archive, "rw")
    leader = cluster.get_json("/v1/health")["leader"]
    result = cluster.run_command(
        "submit", small_dataset, "--workers", 1, "--archive-directory", archive, exit_status=1
    )
    assert "expected a file system that all machines share" in result.stderr
    assert cluster.get_json("/v1/health")["leader"] == leader


def mount_other_version(cluster, names, dataset, directory, age_seconds):
    other_dataset = prepare_graph(make_community_graph(node_count=500), directory)
    modification_time = (dataset / "dataset.json").stat().st_mtime_ns - age_seconds * 10**9
    os.utime(other_dataset / "dataset.json", ns=(modification_time, modification_time))
    for name in names:
        run_in_mount_namespace(cluster, name, "mount", "--bind", other_dataset, dataset)


def mount_outdated_copy(cluster, names, dataset, directory):
    mount_other_version(cluster, names, dataset, directory, age_seconds=60)


def give_worker_other_version(cluster, dataset, directory, age_seconds):
    name = cluster.get_process_names("worker")[-1]
    unshare_mounts(cluster, [name])
    hide_directory(cluster, name, dataset, "ro")
    mount_other_version(cluster, [name], dataset, directory, age_seconds)
    wait_for_workers(cluster, len(cluster.get_process_names("worker")))
    return name


@pytest.mark.parametrize("outdated", ["leader", "followers"])
def test_submission_without_a_checksum_is_refused_if_the_copies_differ(
    outdated, cluster, small_dataset, tmp_path
):
    coordinators, leader = (
        set(cluster.get_process_names("coordinator")),
        {cluster.get_json("/v1/health")["leader"]},
    )
    names = {"leader": leader, "followers": coordinators - leader}[outdated]
    body = {"dataset": str(small_dataset), "workers": 2, "config": {"steps": 1}}
    assert cluster.send_request("POST", "/v1/jobs", body=body).status == 200
    mount_outdated_copy(cluster, names, small_dataset, tmp_path)

    response = cluster.send_request("POST", "/v1/jobs", body=body)

    assert response.status == 409
    assert "different versions of dataset" in response.parse_json()["error"]
    assert len(cluster.get_json("/v1/jobs")["jobs"]) == 1


def test_worker_with_another_version_is_replaced_only_if_the_submission_has_a_checksum(
    cluster, small_dataset, tmp_path
):
    updated_worker, *other_workers = cluster.get_process_names("worker")
    unshare_mounts(cluster, other_workers)
    for name in other_workers:
        hide_directory(cluster, name, small_dataset, "ro")
    mount_outdated_copy(
        cluster, [*cluster.get_process_names("coordinator"), *other_workers], small_dataset, tmp_path
    )
    body = {"dataset": str(small_dataset), "workers": 1 + len(other_workers), "config": {"steps": 1}}

    job_id = cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]

    error = cluster.run_command("wait", job_id, exit_status=3).stderr
    assert "different versions" in error
    assert updated_worker in error
    body["dataset_checksum"] = cluster.get_json(f"/v1/jobs/{job_id}")["dataset_info"]["checksum"]
    cluster.run_command("wait", cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"])


def test_job_does_not_succeed_on_an_outdated_dataset_while_an_idle_worker_has_the_newer_one(
    cluster, small_dataset, tmp_path
):
    *other_workers, updated_worker = cluster.get_process_names("worker")
    unshare_mounts(cluster, other_workers)
    for name in other_workers:
        hide_directory(cluster, name, small_dataset, "ro")
    mount_outdated_copy(
        cluster, [*cluster.get_process_names("coordinator"), *other_workers], small_dataset, tmp_path
    )
    body = {"dataset": str(small_dataset), "workers": 1, "config": {"steps": 1}}

    job_id = cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]

    error = cluster.run_command("wait", job_id, exit_status=3).stderr
    assert "different versions" in error
    assert updated_worker in error


@pytest.mark.parametrize("age_seconds", [-60, 0])
def test_submitted_job_fails_if_a_worker_has_a_version_that_is_not_older(
    age_seconds, cluster, small_dataset, tmp_path
):
    updated_worker = give_worker_other_version(cluster, small_dataset, tmp_path, age_seconds)

    job_id = cluster.submit_job(small_dataset, 1, "--steps", 1)

    error = cluster.run_command("wait", job_id, exit_status=3).stderr
    assert "different versions" in error
    assert updated_worker in error


def test_submitted_job_ignores_a_worker_that_missed_an_update(cluster, small_dataset, tmp_path):
    give_worker_other_version(cluster, small_dataset, tmp_path, age_seconds=60)
    cluster.run_command("wait", cluster.submit_job(small_dataset, 1, "--steps", 1))


def test_newer_version_on_a_coordinator_refuses_only_new_work(cluster, small_dataset, tmp_path):
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 1)
    cluster.run_command("wait", job_id)
    followers = set(cluster.get_process_names("coordinator")) - {cluster.get_json("/v1/health")["leader"]}
    mount_other_version(cluster, [min(followers)], small_dataset, tmp_path, age_seconds=-60)

    run = tmp_path / "run"
    cluster.run_command("export", job_id, "--scores", "--checkpoint", "--output", run)
    for flag in ("--resume-from", "--replay"):
        cluster.run_command("wait", cluster.run_command("submit", small_dataset, flag, run).stdout.strip())
    for arguments in (
        ["submit", small_dataset],
        ["predict", run, small_dataset, "--output", tmp_path / "predictions"],
    ):
        error = cluster.run_command(*arguments, "--workers", 1, exit_status=1).stderr
        assert "different versions of dataset" in error


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="no running process knows of the newer version"
)
def test_job_fails_if_only_a_stopped_worker_has_a_newer_version(cluster, small_dataset, tmp_path):
    kill_processes(cluster, [give_worker_other_version(cluster, small_dataset, tmp_path, age_seconds=-60)])
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 1)
    exit_status = cluster.run_command("wait", job_id, exit_status=None).returncode
    if exit_status == 0:
        pytest.fail("the job succeeded on the outdated copy")
    assert exit_status == 3


def test_job_without_a_checksum_fails_even_if_the_other_version_is_older(cluster, small_dataset, tmp_path):
    worker = give_worker_other_version(cluster, small_dataset, tmp_path, age_seconds=60)
    body = {"dataset": str(small_dataset), "workers": 1, "config": {"steps": 1}}
    job_id = cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]
    error = cluster.run_command("wait", job_id, exit_status=3).stderr
    assert "different versions" in error
    assert worker in error


def test_job_ignores_an_outdated_copy_of_the_dataset_on_the_leader(cluster, small_dataset, tmp_path):
    mount_outdated_copy(cluster, [cluster.get_json("/v1/health")["leader"]], small_dataset, tmp_path)

    job_id = cluster.submit_job(small_dataset, 2, "--steps", 5, "--threads", 1)

    assert cluster.get_json(f"/v1/jobs/{job_id}")["dataset_info"]["node_count"] != 500
    cluster.run_command("wait", job_id)


def test_job_resumes_although_the_leader_has_lost_its_copy_of_the_dataset(cluster, small_dataset):
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 5, "--threads", 1)
    cluster.run_command("wait", job_id)
    hide_directory_from_leader(cluster, small_dataset)
    cluster.run_command("resume", job_id, "--steps", 10)
    cluster.wait_for_saved_step(job_id, 10)


def test_dataset_that_no_coordinator_can_read_is_refused_without_a_failover(cluster, small_dataset, tmp_path):
    damaged_dataset = shutil.copytree(small_dataset, tmp_path / "damaged")
    (damaged_dataset / "shard_graph.bin").unlink()
    for dataset in (damaged_dataset, tmp_path / "absent"):
        response = cluster.send_request("POST", "/v1/jobs", body={"dataset": str(dataset), "workers": 2})
        assert response.status == 400
        assert "(on coordinator-" in response.parse_json()["error"]
    for name in cluster.get_process_names("coordinator"):
        assert "(on coordinator-" not in cluster.get_log_path(name).read_text()


def test_member_is_not_defragmented_without_space_for_a_copy(start_cluster, request):
    cluster = start_cluster()
    directory = get_directory(cluster, "coordinator-0")
    kill_coordinator(cluster, "coordinator-0")
    mount_tmpfs(request, directory, "400m")
    cluster.restart_process("coordinator-0")
    cluster.run_command("user", "add", "ada")
    for index in range(30):
        pair = {"key": f"ballast-{index}".encode(), "value": bytes(1 << 20)}
        call_etcd(
            cluster,
            cluster.config["coordinators"][0],
            "kv/put",
            {name: base64.b64encode(value).decode() for name, value in pair.items()},
        )
    kill_coordinator(cluster, "coordinator-0")
    resize_tmpfs(directory, shutil.disk_usage(directory).used + (24 << 20))

    cluster.restart_process("coordinator-0")

    for name in ("bob", "eve"):
        cluster.run_command("user", "add", name, "--retry-timeout", 25)
    assert not any(
        "panic" in path.read_text()
        for path in [*directory.rglob("*.log"), cluster.get_log_path("coordinator-0")]
    )
