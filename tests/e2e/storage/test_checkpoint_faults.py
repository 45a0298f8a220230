"""Archiving and restoring through faults, with pieces whose sizes do not depend on the step."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest
from e2e_support import EndlessJob, make_high_cut_graph, prepare_graph, wait_until
from e2e_support.store_faults import kill_processes, restart_processes

pytestmark = pytest.mark.private_namespaces

COMMON_FLAGS = ("--checkpoint-interval", 1_000_000, "--threads", 1, "--layers", 3, "--rebalance", "off")
JOB_FLAGS = ("--steps", 1_000_000, *COMMON_FLAGS)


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
    flags = ("--staleness", 0, "--hidden", 128, "--evaluation-interval", 1, "--archive-directory", archive)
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


@pytest.mark.parametrize(
    ("piece_name", "flags"),
    [
        pytest.param("model", ("--staleness", 0, "--hidden", 700), id="model"),
        pytest.param(
            "cache-1",
            ("--synchronous-steps", 0, "--guard", "off", "--hidden", 160, "--layers", 4, "--wire-bits", 32),
            id="cache",
        ),
    ],
)
def test_a_restore_of_over_two_timeouts_survives_a_short_cut(
    start_cluster, small_dataset, tmp_path, piece_name, flags
):
    dataset = small_dataset if piece_name == "model" else prepare_graph(make_high_cut_graph(), tmp_path)
    timeout_seconds = 4
    cluster = start_cluster("--failure-timeout", timeout_seconds, machines=2)
    job_id = cluster.submit_job(dataset, 2, *JOB_FLAGS, *flags)
    cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 1)
    cluster.run_command("checkpoint", job_id)
    saved_step = cluster.get_progress(job_id)["saved_step"]
    port = cluster.get_json("/v1/workers")["workers"][0]["address"].rpartition(":")[2]
    cluster.kill_process("worker-1")
    piece_paths = list(Path(cluster.processes["worker-1"]["directory"]).glob(f"jobs/*/{piece_name}.*"))
    assert max(path.stat().st_size for path in piece_paths) > 11e6
    for path in piece_paths:
        path.unlink()
    # The piece would take over five timeouts at this rate.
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

    progress = cluster.wait_for_progress(
        job_id, lambda progress: progress["state"] == "running" and progress["step"] > saved_step
    )
    assert progress["recovery_count"] == 1

    cluster.run_command("cancel", job_id)
    step_count = cluster.get_progress(job_id)["saved_step"] + 1
    cluster.run_command("resume", job_id, "--steps", step_count)
    restored = cluster.finish_job(job_id, tmp_path / "restored")
    reference_id = cluster.submit_job(dataset, 2, "--steps", step_count, *COMMON_FLAGS, *flags)
    assert restored.read_digest() == cluster.finish_job(reference_id, tmp_path / "reference").read_digest()


def test_worker_is_usable_after_an_abandoned_upload_that_exceeded_its_disk(
    start_cluster, small_dataset, tmp_path
):
    timeout_seconds = 3
    cluster = start_cluster("--failure-timeout", timeout_seconds, machines=2)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 1, "--hidden", 700, *COMMON_FLAGS)
    cluster.finish_job(job_id, tmp_path / "run", "--checkpoint")
    cluster.run_command("delete", job_id)
    workers = cluster.get_process_names("worker")
    kill_processes(cluster, workers)
    for name in workers:
        process = cluster.processes[name]
        script = 'mount -t tmpfs -o size=8m tmpfs "$0" && exec "$@"'
        process["command"][:0] = ["unshare", "--mount", "sh", "-c", script, process["directory"]]
    restart_processes(cluster, workers)
    flags = ("--resume-from", tmp_path / "run", "--steps", 2, "--retry-timeout", 3 * timeout_seconds)
    cluster.run_command("submit", small_dataset, *flags, exit_status=5)

    wait_until(
        lambda: all(worker["state"] == "idle" for worker in cluster.get_json("/v1/workers")["workers"]),
        "the workers to be usable",
        10 * timeout_seconds,
    )


def test_a_repeated_request_with_min_step_saves_no_further_step(start_cluster, small_dataset):
    cluster = start_cluster(machines=2, coordinators=1)
    job = EndlessJob(cluster, small_dataset, 2, "--checkpoint-interval", 1_000_000, "--rebalance", "off")
    path, body = f"/v1/jobs/{job.job_id}/checkpoint", {"min_step": job.advance_steps(1)["step"]}
    cluster.send_request("POST", path, body=body)
    saved_step = cluster.wait_for_saved_step(job.job_id, body["min_step"])["saved_step"]
    job.advance_steps(5)
    assert cluster.send_request("POST", path, body=body).parse_json()["requested_step"] == saved_step
