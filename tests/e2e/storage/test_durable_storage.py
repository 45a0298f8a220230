"""What the system reports as durable, drained or archived."""

import contextlib
import shutil
import subprocess

import pytest
from e2e_support import BINARY, wait_until


@pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")
def test_a_directory_that_turned_read_only_is_not_reported_as_synced(small_dataset, tmp_path):
    flags = ["-f", "-o", tmp_path / "trace", "-P", tmp_path]
    flags += ["--inject=access:error=EROFS:when=1", "--inject=fsync:error=EROFS"]
    arguments = ["prepare", small_dataset.parent / "input", "--output", tmp_path / "dataset"]
    result = subprocess.run(
        ["strace", *flags, BINARY, *arguments], capture_output=True, text=True, check=False
    )
    assert result.returncode == 1
    assert f"fsync {tmp_path}: Read-only file system" in result.stderr


def list_holders(cluster, job_id, piece_name):
    return sorted(
        path.parents[2].name for path in cluster.directory.glob(f"**/{job_id}/{piece_name}.*.piece")
    )


def finish_short_job(cluster, dataset):
    job_id = cluster.submit_job(dataset, 2, "--steps", 5, "--threads", 1)
    cluster.run_command("wait", job_id)
    return job_id


def test_a_machine_that_is_down_with_the_only_copies_is_not_drained(start_cluster, small_dataset):
    cluster = start_cluster(machines=4)
    job_id = finish_short_job(cluster, small_dataset)
    holders = list_holders(cluster, job_id, "results-0")
    for name in holders:
        cluster.pause_process(name)
    for name in holders:
        cluster.kill_process(name)
    wait_until(
        lambda: cluster.get_json("/v1/health")["worker_count"] == 4 - len(holders), "the holders' loss"
    )
    machine = cluster.processes[holders[0]]["machine"]

    assert not cluster.send_request("POST", f"/v1/machines/{machine}/drain").parse_json()["is_drained"]
    assert b"halograph_under_replicated_jobs 1" in cluster.send_request("GET", "/metrics").body

    for name in holders:
        cluster.restart_process(name)
    cluster.run_command("drain", machine)
    assert len(set(list_holders(cluster, job_id, "results-0")) - {holders[0]}) >= 2


def test_an_uploaded_step_is_reported_as_not_archived(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=2)
    run = cluster.export_job(finish_short_job(cluster, small_dataset), tmp_path / "run", "--checkpoint")
    other_job_id = cluster.submit_job(small_dataset, 2, "--steps", 1_000_000, "--threads", 1)
    flags = ("--resume-from", run.path, "--steps", 10, "--archive-directory", tmp_path / "archive")
    job_id = cluster.submit_job(small_dataset, 2, *flags)

    assert "step 5 was uploaded" in cluster.wait_for_saved_step(job_id)["archive_error"]

    cluster.run_command("cancel", other_job_id)
    cluster.run_command("wait", job_id)
    assert cluster.get_progress(job_id)["archive_error"] == ""


def test_a_surplus_replica_is_deleted_after_its_holder_returns(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    job_id = finish_short_job(cluster, small_dataset)
    holder = list_holders(cluster, job_id, "results-0")[0]
    cluster.kill_process(holder)
    wait_until(lambda: len(list_holders(cluster, job_id, "results-0")) == 3, "a new replica")
    cluster.restart_process(holder)
    wait_until(lambda: len(list_holders(cluster, job_id, "results-0")) == 2, "the surplus to be deleted", 10)


def test_the_only_intact_replica_is_not_deleted_as_surplus(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    job_id = finish_short_job(cluster, small_dataset)
    pattern = f"**/{job_id}/results-0.*.piece"
    intact_path = next(cluster.directory.glob(pattern))
    holder, contents = intact_path.parents[2].name, intact_path.read_bytes()
    cluster.pause_process(holder)
    wait_until(lambda: len(list_holders(cluster, job_id, "results-0")) == 3, "a new replica")
    for path in set(cluster.directory.glob(pattern)) - {intact_path}:
        with path.open("r+b") as file:
            file.write(b"damage")
    cluster.resume_process(holder)

    def has_two_intact_replicas():
        with contextlib.suppress(FileNotFoundError):
            return [path.read_bytes() for path in cluster.directory.glob(pattern)] == [contents] * 2

    wait_until(has_two_intact_replicas, "the repair from the intact replica", 30)


@pytest.mark.private_namespaces
def test_a_transfer_of_several_timeouts_survives_repeated_resets(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 3, machines=2)
    ports = [worker["address"].rpartition(":")[2] for worker in cluster.get_json("/v1/workers")["workers"]]
    commands = ["tc qdisc add dev lo root handle 1: htb", "nft add table ip faults"]
    commands += ["tc class add dev lo parent 1: classid 1:1 htb rate 1mbps burst 128k quantum 65536"]
    commands += ["nft add chain ip faults input { type filter hook input priority 0; }"]
    for port in ports:
        commands += [
            f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"
        ]
    for command in commands:
        subprocess.run(command.split(), check=True)
    # The model piece has over 12 MB. Each connection is reset after 3 MB, of which most were acknowledged.
    rule = f"tcp dport {{ {', '.join(ports)} }} ct original bytes > 3000000 counter reject with tcp reset"
    subprocess.run(["nft", f"add rule ip faults input {rule}"], check=True)

    job_id = cluster.submit_job(
        small_dataset, 1, "--steps", 1, "--threads", 1, "--layers", 3, "--hidden", 700
    )

    progress = cluster.wait_for_progress(
        job_id, lambda progress: progress["state"] == "succeeded" or progress["recovery_count"], 60
    )
    assert progress["recovery_count"] == 0
    assert "counter packets 0 " not in subprocess.check_output(["nft", "list ruleset"], text=True)
