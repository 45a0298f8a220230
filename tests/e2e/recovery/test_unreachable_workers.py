"""One worker that sends heartbeats, but cannot receive or store data, stops nothing."""

import subprocess

import pytest
from e2e_support import EndlessJob
from e2e_support.disks import replace_disks

pytestmark = pytest.mark.private_namespaces


def add_input_rule(rule):
    chain = f"chain input {{ type filter hook input priority 0; {rule}; }}"
    subprocess.run(["nft", f"table ip faults {{ {chain}; }}"], check=True)


def get_worker(cluster, name):
    return next(worker for worker in cluster.get_json("/v1/workers")["workers"] if worker["name"] == name)


def reject_connections(cluster, names):
    ports = ", ".join(get_worker(cluster, name)["address"].rpartition(":")[2] for name in names)
    add_input_rule(f"tcp dport {{ {ports} }} reject with tcp reset")


def test_job_replaces_a_worker_whose_link_drops_its_assignment(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2, machines=4)
    control_port = cluster.config["coordinators"][0]["control_port"]
    sockets = subprocess.check_output(["ss", "-Htnp", f"dport = :{control_port}"], text=True).splitlines()
    (socket,) = (line for line in sockets if f"pid={cluster.processes['worker-1']['pid']}," in line)
    add_input_rule(f"tcp dport {socket.split()[3].rpartition(':')[2]} meta length > 600 drop")

    job_id = cluster.submit_job(small_dataset, 4, "--steps", 5, "--threads", 1)

    cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "succeeded")
    assert "check the MTU" in get_worker(cluster, "worker-1")["exclusion_reason"]


def test_leader_resigns_if_its_assignments_reach_no_worker(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2, machines=4, coordinators=3)
    job = EndlessJob(cluster, small_dataset, 4)
    job.advance_steps(1)
    _, leader = max(
        (line, name)
        for name in cluster.get_process_names("coordinator")
        for line in cluster.get_log_path(name).read_text().splitlines()
        if "leading term" in line
    )
    (port,) = (entry["control_port"] for entry in cluster.config["coordinators"] if entry["name"] == leader)
    add_input_rule(f"tcp sport {port} meta length > 600 drop")
    cluster.kill_process("worker-3")
    cluster.restart_process("worker-3")

    cluster.wait_for_progress(job.job_id, lambda progress: progress["recovery_count"])
    job.advance_steps(10)

    assert "do not receive this coordinator's packets" in cluster.get_log_path(leader).read_text()


@pytest.mark.parametrize(
    ("fault", "failure_timeout"), [("firewall", 10), ("small disk", 10), ("firewall", 600)]
)
def test_upload_avoids_a_faulty_target(
    fault, failure_timeout, start_cluster, small_dataset, tmp_path, request
):
    cluster = start_cluster("--failure-timeout", failure_timeout, machines=3, workers_per_machine=4)
    flags = ("--threads", 1, "--synchronous-steps", 0, "--layers", 3, "--hidden", 256)
    job_id = cluster.submit_job(small_dataset, 12, "--steps", 5, *flags)
    run = cluster.finish_job(job_id, tmp_path / "run", "--checkpoint")
    cluster.run_command("delete", job_id)
    names = cluster.get_process_names("worker", cluster.processes["worker-11"]["machine"])
    if fault == "small disk":
        replace_disks(request, cluster, names, "1500k")
    else:
        reject_connections(cluster, names)

    # Each of the 13 pieces draws two of the three machines.
    job_id = cluster.submit_job(small_dataset, 2, "--resume-from", run.path, "--steps", 10)

    assert cluster.wait_for_saved_step(job_id)["saved_step"] >= 5


@pytest.mark.parametrize(
    ("flag", "entry"), [("--resume-from", "checkpoint"), ("--initial-weights", "model.safetensors")]
)
def test_upload_outlasts_a_short_cut(flag, entry, start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--failure-timeout", 600)
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 5, "--threads", 1)
    run = cluster.finish_job(job_id, tmp_path / "run", "--checkpoint")
    ports = [str(port) for key, port in cluster.config["coordinators"][0].items() if key.endswith("_port")]
    # The cut ends after 24 connection attempts of 60 bytes.
    add_input_rule(
        f"tcp dport != {{ {', '.join(ports)} }} tcp flags == syn quota until 1440 bytes reject with tcp reset"
    )

    result = cluster.run_command(
        "submit", small_dataset, "--workers", 1, flag, run.path / entry, "--steps", 10
    )

    assert "starts again" not in result.stderr
    assert "used 1440 bytes" in subprocess.check_output(["nft", "list ruleset"], text=True)


def test_upload_starts_again_if_a_disk_fills_after_the_first_chunk(
    start_cluster, small_dataset, tmp_path, request
):
    cluster = start_cluster(machines=2)
    # The model piece has over 12 MB, and a chunk has 8 MiB.
    job_id = cluster.submit_job(
        small_dataset, 1, "--steps", 1, "--threads", 1, "--layers", 3, "--hidden", 700
    )
    run = cluster.finish_job(job_id, tmp_path / "run", "--checkpoint")
    cluster.run_command("delete", job_id)
    replace_disks(request, cluster, ["worker-1"], "10m")

    # With two machines, that disk is certain to be a target, and no later upload can succeed.
    flags = ("--workers", 1, "--resume-from", run.path, "--retry-timeout", 5)
    result = cluster.run_command("submit", small_dataset, *flags, exit_status=None)

    assert "starts again" in result.stderr


def test_upload_of_weights_avoids_an_unreachable_idle_worker(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=5)
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 5, "--threads", 1)
    weights = cluster.finish_job(job_id, tmp_path / "run").path / "model.safetensors"
    busy_names = EndlessJob(cluster, small_dataset, 4).get_workers()
    reject_connections(cluster, set(cluster.get_process_names("worker")) - set(busy_names))

    job_id = cluster.submit_job(small_dataset, 2, "--initial-weights", weights)

    assert cluster.get_progress(job_id)["state"] == "queued"


def test_upload_of_a_checkpoint_prefers_idle_workers(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=8)
    job_id = cluster.submit_job(small_dataset, 8, "--steps", 5, "--threads", 1)
    run = cluster.finish_job(job_id, tmp_path / "run", "--checkpoint")
    busy_names = EndlessJob(cluster, small_dataset, 6).get_workers()

    job_id = cluster.submit_job(small_dataset, 8, "--resume-from", run.path)

    holders = {path.parents[2].name for path in cluster.directory.glob(f"*/jobs/{job_id}/cache-*.piece")}
    assert holders == set(cluster.get_process_names("worker")) - set(busy_names)
