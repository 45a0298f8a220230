"""The commands that submit, follow and control jobs."""

import json
import os
import re

import pytest
from e2e_support import run_halograph, start_halograph, wait_until

ENDLESS = ("--steps", 1_000_000, "--hidden", 16, "--threads", 1)
SHORT = ("--steps", 2, "--threads", 1)


def list_subcommands(*command):
    section = run_halograph(*command, "--help").stdout.partition("Subcommands:\n")[2].partition("\n\n")[0]
    return re.findall(r"^  (\S+) +\S", section, re.MULTILINE)


def test_every_option_of_every_command_has_help():
    commands = [(name,) for name in list_subcommands()]
    commands += [(*parent, name) for parent in list(commands) for name in list_subcommands(*parent)]
    assert {("train",), ("cluster", "up"), ("user", "add"), ("worker",), ("coordinator",)} <= set(commands)
    for command in commands:
        text = run_halograph(*command, "--help").stdout
        for entry in re.findall(r"^  --.*(?:\n {20,}.*)?", text, re.MULTILINE):
            assert entry.splitlines()[-1][38:].strip(), f"{' '.join(command)}: {entry}"


def test_a_missing_or_unknown_subcommand_is_explained():
    assert "Subcommands:" in run_halograph(exit_status=2).stderr
    assert "'trian' is not a subcommand" in run_halograph("trian", exit_status=2).stderr


def test_a_job_is_submitted_followed_listed_and_deleted(shared_cluster, small_dataset):
    environment = {**os.environ, "HALOGRAPH_CLUSTER": str(shared_cluster.cluster_file)}
    name = "first \x1b[31m job"
    submit = ("submit", small_dataset.name, "--workers", 2, "--name", name, *SHORT)
    output = run_halograph(*submit, env=environment, cwd=small_dataset.parent).stdout
    assert re.fullmatch(r"[\w-]+\n", output)
    job_id = output.strip()

    assert shared_cluster.run_command("wait", job_id).stdout == ""
    progress = json.loads(shared_cluster.run_command("status", job_id, "--json").stdout)
    assert (progress["state"], progress["step"], progress["saved_step"]) == ("succeeded", 2, 2)
    status = shared_cluster.run_command("status", job_id).stdout
    assert "succeeded" in status
    assert "simulated on one host" in status
    assert "succeeded" in shared_cluster.run_command("logs", job_id, "--follow").stdout
    jobs = json.loads(shared_cluster.run_command("list", "--json").stdout)["jobs"]
    assert [job["name"] for job in jobs if job["job_id"] == job_id] == [name]
    assert r"first \x1b[31m job" in shared_cluster.run_command("list").stdout

    shared_cluster.run_command("delete", job_id)
    assert job_id in shared_cluster.run_command("status", job_id, exit_status=1).stderr


def test_wait_tells_failure_cancellation_and_timeout_apart(shared_cluster, small_dataset):
    failing_job = shared_cluster.submit_job(small_dataset, 2, *ENDLESS, "--learning-rate", 1e30)
    assert "finite" in shared_cluster.run_command("wait", failing_job, exit_status=3).stderr

    job_id = shared_cluster.submit_job(small_dataset, 2, *ENDLESS)
    shared_cluster.run_command("wait", job_id, "--timeout", 0.1, exit_status=6)
    shared_cluster.run_command("cancel", job_id)
    shared_cluster.run_command("wait", job_id, exit_status=4)


def test_a_cancelled_job_resumes_from_its_requested_checkpoint(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(small_dataset, 2, *ENDLESS)
    step = shared_cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= 10)["step"]
    shared_cluster.run_command("delete", job_id, exit_status=1)
    shared_cluster.run_command("checkpoint", job_id)
    shared_cluster.run_command("cancel", job_id)
    saved_step = shared_cluster.get_progress(job_id)["saved_step"]
    assert saved_step >= step

    shared_cluster.run_command("resume", job_id, "--steps", saved_step + 5)

    history = shared_cluster.finish_job(job_id, tmp_path).read_history()
    assert [record["step"] for record in history] == list(range(1, saved_step + 6))
    assert history[saved_step - 1]["generation"] < history[saved_step]["generation"]


def test_extending_a_finished_job_equals_a_longer_job(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 30, "--threads", 1)
    shared_cluster.finish_job(job_id, tmp_path / "extended")
    shared_cluster.run_command("resume", job_id, "--steps", 60)
    longer_job = shared_cluster.submit_job(small_dataset, 2, "--steps", 60, "--threads", 1)

    extended = shared_cluster.finish_job(job_id, tmp_path / "extended")

    assert extended.read_summary()["steps"] == 60
    assert extended.read_digest() == shared_cluster.finish_job(longer_job, tmp_path / "longer").read_digest()


def test_flags_override_the_settings_file(shared_cluster, small_dataset, tmp_path):
    (tmp_path / "job.toml").write_text('steps = 9\nhidden = 8\nguard = "off"\nthreads = 1\n')
    flags = ("--config", tmp_path / "job.toml", "--steps", 2, "--trace-rows", "off")
    job_id = shared_cluster.submit_job(small_dataset, 1, *flags)

    config = shared_cluster.finish_job(job_id, tmp_path / "run").read_summary()["config"]

    assert [config[key] for key in ("steps", "hidden", "guard", "trace_rows")] == [2, 8, False, False]


def test_a_job_with_too_few_workers_says_what_is_missing(shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 5, *SHORT)
    shared_cluster.wait_for_progress(job_id, lambda progress: progress["reason"])

    message = shared_cluster.run_command("wait", job_id, "--timeout", 0, exit_status=6).stderr

    shared_cluster.run_command("cancel", job_id)
    assert re.search(r"5 workers.* 4 ", message), message


def test_submitting_input_files_names_the_remedy(shared_cluster, small_dataset):
    result = shared_cluster.run_command(
        "submit", small_dataset.parent / "input", "--workers", 2, exit_status=1
    )
    assert "prepare" in result.stderr
    assert result.stdout == ""


def test_a_drained_machine_can_stop_without_a_recovery(start_cluster, small_dataset):
    cluster = start_cluster(machines=3)
    job_id = cluster.submit_job(small_dataset, 2, *ENDLESS, "--checkpoint-interval", 200)
    machine = cluster.wait_for_saved_step(job_id)["partitions"][0]["machine"]

    cluster.run_command("drain", machine)

    progress = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "running")
    cluster.kill_process(*cluster.get_process_names("worker", machine))
    later = cluster.wait_for_saved_step(job_id, progress["step"] + 1)
    assert later["generation"] == progress["generation"]
    wait_until(lambda: "lost" in cluster.run_command("workers").stdout, "the loss of the worker")
    assert cluster.get_progress(job_id)["generation"] == progress["generation"]
    cluster.run_command("remove-machine", machine)
    assert machine not in cluster.run_command("workers").stdout


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_lost_worker_is_named_and_the_job_continues_when_it_returns(fault, start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 3)
    job_id = cluster.submit_job(small_dataset, 2, *ENDLESS, "--checkpoint-interval", 100)
    cluster.wait_for_saved_step(job_id)

    (cluster.kill_process if fault == "kill" else cluster.pause_process)("worker-1")
    stalled = cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "stalled")
    assert "worker-1" in stalled["reason"]
    assert stalled["reason"] in cluster.run_command("status", job_id).stdout

    (cluster.restart_process if fault == "kill" else cluster.resume_process)("worker-1")
    cluster.wait_for_saved_step(job_id, stalled["saved_step"] + 1)


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_wait_outlasts_the_loss_of_each_coordinator(
    coordinator_count, start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster(coordinators=coordinator_count)
    job_id = cluster.submit_job(small_dataset, 2, *ENDLESS, "--checkpoint-interval", 100)
    saved_step = cluster.wait_for_saved_step(job_id)["saved_step"]
    log_path = tmp_path / "wait.log"

    with start_halograph("wait", job_id, "--cluster", cluster.cluster_file, log_path=log_path) as process:
        # A command that has not reached any coordinator yet has a shorter timeout.
        wait_until(lambda: "step" in log_path.read_text(), "the first progress line")
        for name in cluster.get_process_names("coordinator"):
            cluster.kill_process(name)
            cluster.restart_process(name)
            status = json.loads(cluster.run_command("status", job_id, "--json").stdout)
            assert status["saved_step"] >= saved_step
            saved_step = cluster.wait_for_saved_step(job_id, status["saved_step"] + 1)["saved_step"]
        cluster.run_command("cancel", job_id)
        assert process.wait(timeout=120) == 4, log_path.read_text()


def test_clients_pass_over_a_paused_coordinator(start_cluster, small_dataset):
    cluster = start_cluster(coordinators=3)
    cluster.pause_process("coordinator-0")

    cluster.run_command("wait", cluster.submit_job(small_dataset, 2, *SHORT))

    assert len(json.loads(cluster.run_command("list", "--json").stdout)["jobs"]) == 1
