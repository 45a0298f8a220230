"""Archiving and restoring through faults. The model piece has most of the bytes, in every step."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from e2e_support import wait_until
from e2e_support.store_faults import kill_processes, restart_processes

pytestmark = pytest.mark.private_namespaces

JOB_FLAGS = ("--steps", 1_000_000, "--checkpoint-interval", 1_000_000, "--threads", 1, "--layers", 3)
JOB_FLAGS += ("--staleness", 0, "--rebalance", "off")


def run_commands(*commands):
    for command in commands:
        subprocess.run(command.split(), check=True)


def test_archiving_resumes_after_one_machine_could_not_write(start_cluster, small_dataset, tmp_path):
    archive = tmp_path / "archive"
    archive.mkdir()
    run_commands(f"mount -t tmpfs tmpfs {archive}")
    cluster = start_cluster(machines=2)
    workers = cluster.get_process_names("worker")
    kill_processes(cluster, workers)
    for name in workers:
        cluster.processes[name]["command"][:0] = ["unshare", "--mount"]
    restart_processes(cluster, workers)
    flags = ("--hidden", 128, "--evaluation-interval", 1, "--archive-directory", archive)
    job_id = cluster.submit_job(small_dataset, 2, *JOB_FLAGS, *flags)
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 3)
    mount_prefix = f"nsenter --mount --target {cluster.processes[progress['partitions'][1]['worker']]['pid']}"
    cluster.run_command("checkpoint", job_id)
    run_commands(
        f"mount -o remount,size={8 * shutil.disk_usage(archive).used} {archive}",
        f"{mount_prefix} mount --bind -o ro {archive} {archive}",
    )
    for _ in range(20):
        cluster.run_command("checkpoint", job_id)
    assert cluster.get_progress(job_id)["archive_error"]

    run_commands(f"{mount_prefix} mount -o remount,bind,rw {archive}")
    cluster.run_command("checkpoint", job_id)

    saved_step = cluster.get_progress(job_id)["saved_step"]
    wait_until(lambda: list(archive.glob(f"*/step-{saved_step:010}-*")), "the archive of the saved step", 30)
    run_commands(f"umount --lazy {archive}")


def test_a_restore_of_over_two_timeouts_survives_a_short_cut(start_cluster, small_dataset):
    timeout_seconds = 4
    cluster = start_cluster("--failure-timeout", timeout_seconds, machines=2)
    job_id = cluster.submit_job(small_dataset, 2, *JOB_FLAGS, "--hidden", 700)
    cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 1)
    cluster.run_command("checkpoint", job_id)
    saved_step = cluster.get_progress(job_id)["saved_step"]
    port = cluster.get_json("/v1/workers")["workers"][0]["address"].rpartition(":")[2]
    cluster.kill_process("worker-1")
    for path in Path(cluster.processes["worker-1"]["directory"]).glob("jobs/*/model.*"):
        path.unlink()
    # The model piece of over 12 MB would take six timeouts at this rate.
    run_commands(
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 500kbps burst 128k quantum 65536",
        f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
        "nft add table ip faults",
        "nft add chain ip faults input { type filter hook input priority 0; }",
    )
    cluster.restart_process("worker-1")
    cluster.wait_for_progress(job_id, lambda progress: progress["generation"] == 2)
    time.sleep(2.4 * timeout_seconds)
    assert cluster.get_progress(job_id)["state"] == "recovering"
    run_commands(f"nft add rule ip faults input tcp sport {port} drop")
    time.sleep(0.4 * timeout_seconds)
    run_commands("nft delete table ip faults", "tc qdisc delete dev lo root")

    progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"] > saved_step)
    assert progress["recovery_count"] == 1
