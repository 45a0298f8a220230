"""Replica repair on disks with little free space. Each disk is a tmpfs in the test's mount namespace."""

import shutil
import time
from functools import partial

import pytest
from e2e_support import EndlessJob, make_community_graph, prepare_graph
from e2e_support.disks import mount_directory, mount_tmpfs, replace_disks, resize_tmpfs, wait_for_workers
from e2e_support.store_faults import (
    get_directory,
    get_first_reply,
    kill_processes,
    restart_processes,
    wait_for_running_voters,
)

pytestmark = pytest.mark.private_namespaces


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    """Its cache and results pieces are much larger than the model piece."""
    return prepare_graph(make_community_graph(node_count=20_000), tmp_path_factory.mktemp("dataset"))


def count_piece_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*.piece"))


def stop_cluster_before_unmounting(request, cluster):
    """Call it after the last mount. Otherwise the retried writes would reach the underlying file system."""
    request.addfinalizer(partial(cluster.stop_cluster, "--timeout", 0))


def test_job_saves_on_small_disks_after_a_worker_restarts(start_cluster, dataset, request):
    cluster = start_cluster(machines=4)
    workers = cluster.get_process_names("worker")
    replace_disks(request, cluster, workers, "100m")
    stop_cluster_before_unmounting(request, cluster)
    flags = ("--hidden", 32, "--guard", "off", "--checkpoint-interval", 1_000_000, "--keep-checkpoints", 1)
    job = EndlessJob(cluster, dataset, 4, *flags, "--rebalance", "off")
    job.advance_steps(10)
    generation = job.save_checkpoint()["generation"]
    directories = [get_directory(cluster, name) for name in workers]
    # The saved checkpoint is deleted only after the next one is saved.
    peak_bytes = 2 * max(map(count_piece_bytes, directories))
    # The rest holds the copy of the metadata and the model's longer history, but no surplus cache replica.
    cache_bytes = min(path.stat().st_size for path in directories[0].rglob("cache-*.piece"))
    for directory in directories:
        resize_tmpfs(directory, peak_bytes + int(0.9 * cache_bytes))

    cluster.kill_process("worker-1")
    time.sleep(3)
    cluster.restart_process("worker-1")
    cluster.wait_for_progress(job.job_id, lambda progress: progress["generation"] > generation)
    step = job.advance_steps(10)["step"]
    cluster.send_request("POST", f"/v1/jobs/{job.job_id}/checkpoint")

    cluster.wait_for_progress(job.job_id, lambda progress: progress["saved_step"] >= step, 25)


def start_cluster_on_shared_disks(start_cluster, tmp_path, request):
    """Returns three machines that each have a coordinator and a worker on one disk, and those disks."""
    cluster = start_cluster("--failure-timeout", 3, machines=3, coordinators=3)
    disks = [tmp_path / f"machine-{index}" for index in range(3)]
    kill_processes(cluster, cluster.processes)
    for disk in disks:
        disk.mkdir()
        mount_tmpfs(request, disk, "400m")
        for name in cluster.get_process_names(machine=disk.name):
            directory = get_directory(cluster, name)
            mount_directory(request, directory, "--bind", shutil.copytree(directory, disk / name))
    stop_cluster_before_unmounting(request, cluster)
    restart_processes(cluster, cluster.processes)
    wait_for_workers(cluster, 3)
    # A member that joins later would allocate its files after the tests have measured the disks.
    wait_for_running_voters(cluster)
    return cluster, disks


def test_new_checkpoints_leave_space_for_coordinators_on_shared_disks(
    start_cluster, dataset, tmp_path, request
):
    cluster, disks = start_cluster_on_shared_disks(start_cluster, tmp_path, request)
    # The results need 27 MB on each disk.
    for disk in disks:
        (disk / "other-files").write_bytes(bytes(128 << 20))
        resize_tmpfs(disk, shutil.disk_usage(disk).used + (28 << 20))
    job_id = cluster.submit_job(dataset, 3, "--steps", 1, "--threads", 1, "--hidden", 512, "--embeddings")
    free_byte_counts = []

    def is_stalled(progress):
        free_byte_counts.extend(shutil.disk_usage(disk).free for disk in disks)
        return progress["state"] == "stalled"

    progress = cluster.wait_for_progress(job_id, is_stalled)
    assert "reserved for the metadata" in progress["reason"]
    assert min(free_byte_counts) >= 16 << 20
    cluster.run_command("cancel", job_id, "--no-save")
    cluster.run_command("delete", job_id)
    cluster.run_command("wait", cluster.submit_job(dataset, 2, "--steps", 1, "--threads", 1, "--hidden", 8))


def test_repair_leaves_space_for_coordinators_on_shared_disks(start_cluster, dataset, tmp_path, request):
    cluster, disks = start_cluster_on_shared_disks(start_cluster, tmp_path, request)
    flags = ("--steps", 1, "--threads", 1)
    for _ in range(12):
        cluster.run_command("wait", cluster.submit_job(dataset, 3, *flags, "--hidden", 128, "--embeddings"))
    # A coordinator needs 16 MiB. Repair of the worker with the most pieces fills both other disks.
    free_bytes = 24 << 20
    for disk in disks:
        resize_tmpfs(disk, shutil.disk_usage(disk).used + free_bytes)
    (worker,) = cluster.get_process_names("worker", max(disks, key=count_piece_bytes).name)

    cluster.kill_process(worker)
    time.sleep(8)
    reply = get_first_reply(cluster, "/v1/jobs")
    assert reply.status == 200, reply.body
    for name in cluster.get_process_names("coordinator"):
        is_member_stopped = "waits for free space" in cluster.get_log_path(name).read_text()
        assert not is_member_stopped, f"the etcd member of {name} stopped on a full disk"

    cluster.restart_process(worker)
    job_id = cluster.submit_job(dataset, 2, *flags, "--hidden", 8, "--retry-timeout", 20)
    cluster.run_command("wait", job_id, "--timeout", 20)
