"""Sweeps through the commands, the API and Python."""

import itertools
import json

import halograph
import numpy as np
import pytest
from e2e_support import run_halograph
from e2e_support.proxy import run_proxy

SMALL_JOB = ("--hidden", 8, "--threads", 1)


def submit_sweep(cluster, dataset, directory, text, *flags, exit_status=0):
    path = directory / "sweep.toml"
    path.write_text(text)
    return cluster.run_command(
        "submit", dataset, "--sweep", path, *SMALL_JOB, *flags, exit_status=exit_status
    )


def list_jobs(cluster, *arguments):
    return json.loads(cluster.run_command("list", *arguments, "--json").stdout)["jobs"]


def get_last_digest(cluster, job_id):
    return cluster.get_json(f"/v1/jobs/{job_id}/steps")["steps"][-1]["weights_digest"]


def add_user(cluster, directory):
    (directory / "token").write_text(cluster.run_command("user", "add", "other").stdout)
    return ("--token-file", directory / "token")


def test_each_combination_equals_its_single_job(shared_cluster, small_dataset, tmp_path):
    cluster = shared_cluster
    text = (
        'learning-rate = [0.001, 0.03]\nmodel = ["sage", "gcn"]\nworkers = [1, 2]\nsteps = 5\nguard = false\n'
    )
    sweep_id = submit_sweep(cluster, small_dataset, tmp_path, text, "--name", "roads").stdout.strip()
    flags = ("--learning-rate", 0.03, "--model", "gcn", "--steps", 5, "--guard", "off")
    single_id = cluster.submit_job(small_dataset, 2, *SMALL_JOB, *flags)
    cluster.run_command("wait", sweep_id)
    cluster.run_command("wait", single_id)

    jobs = list_jobs(cluster, sweep_id)
    combinations = [
        (job["settings"]["learning_rate"], job["settings"]["model"], job["workers"]) for job in jobs
    ]
    assert combinations == list(itertools.product([0.001, 0.03], ["sage", "gcn"], [1, 2]))
    assert {(job["state"], job["step"], job["sweep_id"]) for job in jobs} == {("succeeded", 5, sweep_id)}
    assert jobs[-1]["name"] == "roads learning_rate=0.03 model=gcn workers=2"
    assert get_last_digest(cluster, jobs[-1]["job_id"]) == get_last_digest(cluster, single_id)
    metrics = [job["best_metric"] for job in list_jobs(cluster, sweep_id, "--sort", "best_metric")]
    assert metrics == sorted((job["best_metric"] for job in jobs), reverse=True)
    assert sweep_id in cluster.run_command("list").stdout

    cluster.run_command("delete", sweep_id)
    assert [job["job_id"] for job in list_jobs(cluster, sweep_id, single_id)] == [single_id]
    for command in ("wait", "cancel", "delete"):
        assert "does not exist" in cluster.run_command(command, sweep_id, exit_status=1).stderr


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("dropout = [0.1, 7]", "with dropout=7"),
        ('class_weights = ["", [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11]]', "job 2 of the sweep"),
        ('priority = ["low", "high"]', "may not use priority high"),
        ("seed = []", "one or more distinct values"),
        ("seed = [1, 1]", "one or more distinct values"),
        ("seed = [1, nan]", "line 1"),
        ("[sweep]\nseed = [1, 2]", "top-level keys"),
        ("sead = [1, 2]", "sead is no job setting"),
        ("hidden = [8, 16]", "also set by --hidden"),
        ("workers = [1, 2]", "also set by --workers"),
        ("class_weights = [1, 2]", "no setting with a list"),
        ("", "no setting with a list"),
        pytest.param(f"seed = {list(range(40))}\nsteps = {list(range(40))}", "more than 1000", id="large"),
    ],
)
def test_invalid_sweep_submits_nothing(shared_cluster, small_dataset, tmp_path, text, message):
    job_count = len(list_jobs(shared_cluster))
    flags = ("--workers", 1, *add_user(shared_cluster, tmp_path))
    assert (
        message in submit_sweep(shared_cluster, small_dataset, tmp_path, text, *flags, exit_status=1).stderr
    )
    assert len(list_jobs(shared_cluster)) == job_count


def test_cancellation_saves_running_jobs_and_starts_no_queued_one(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    text = "steps = [2, 999999, 1000000]"
    sweep_id = submit_sweep(cluster, small_dataset, tmp_path, text, "--workers", 2).stdout.strip()
    cluster.wait_for_progress(list_jobs(cluster, sweep_id)[1]["job_id"], lambda reply: reply["step"] > 0)
    cluster.kill_process("coordinator-0")
    cluster.restart_process("coordinator-0")
    refusal = cluster.run_command("cancel", sweep_id, *add_user(cluster, tmp_path), exit_status=1)
    assert "belongs to admin" in refusal.stderr
    assert "cancel it" in cluster.run_command("delete", sweep_id, exit_status=1).stderr
    refusal = cluster.run_command("update", sweep_id, "--priority", "low", exit_status=1)
    assert f"`halograph list {sweep_id}` shows its jobs" in refusal.stderr
    cluster.run_command("wait", sweep_id, "--timeout", 0.1, exit_status=6)
    assert [job["pending_stop"] for job in list_jobs(cluster, sweep_id)] == [None] * 3

    cluster.run_command("cancel", sweep_id)

    finished, running, queued = list_jobs(cluster, sweep_id)
    assert [job["state"] for job in (finished, running, queued)] == ["succeeded", "cancelled", "cancelled"]
    assert running["saved_step"] == running["step"] > 0
    assert queued["generation"] == 0
    assert "2 of 3 jobs" in cluster.run_command("wait", sweep_id, exit_status=4).stderr


def test_api_repeats_no_job_of_a_sweep_and_refuses_one_over_the_job_limit(start_cluster, small_dataset):
    cluster = start_cluster()
    # The cluster has too few workers, so no job starts.
    base = {"dataset": str(small_dataset), "workers": 3, "config": {"hidden": 8}}

    def post_sweep(key, **body):
        return cluster.send_request("POST", "/v1/sweeps", body=base | body, headers={"Idempotency-Key": key})

    lists = {"seed": [1, 2, 3], "priority": ["low"]}
    first = post_sweep("first", sweep=lists).parse_json()
    job = cluster.get_json(f"/v1/jobs/{first['job_ids'][1]}")
    assert (job["config"]["seed"], job["config"]["hidden"], job["priority"]) == (2, 8, "low")
    cluster.run_command("cancel", first["job_ids"][1])
    cluster.run_command("delete", first["job_ids"][1])
    second = post_sweep("first", sweep=lists).parse_json()
    assert (second["sweep_id"], second["job_ids"]) == (first["sweep_id"], first["job_ids"])
    assert "has been deleted" in second["notes"][0]
    post_sweep("third job", sweep={"seed": [2]})

    assert post_sweep("first", sweep={"seed": [1]}).status == 409
    assert post_sweep("large", sweep={"seed": list(range(998))}).status == 413
    for body in ({}, {"sweep": [1]}, {"sweep": {"seed": 1}}, {"jobs": [1]}, {"jobs": [{}, {"dataset": "/"}]}):
        assert post_sweep("invalid", **body).status == 400
    assert len(list_jobs(cluster)) == 3

    largest = post_sweep("largest", sweep={"seed": list(range(997))}).parse_json()
    assert "All 997 jobs" in cluster.run_command("cancel", largest["sweep_id"]).stdout
    assert len(list_jobs(cluster, "--state", "unfinished")) == 3


@pytest.mark.usefixtures("python_package_environment")
def test_python_sweeps_from_initial_weights(shared_cluster, small_dataset):
    cluster = halograph.Cluster(shared_cluster.cluster_file)
    options = {"workers": 1, "steps": 3, "threads": 1}
    base = cluster.submit_job(small_dataset, hidden=8, **options)
    base.wait_for_success()
    options["initial_weights"] = base.export_results("base").directory / "model.safetensors"

    sweep = cluster.submit_sweep(
        small_dataset, {"learning_rate": np.array([1e-5, 0.01]), "seed": range(2)}, **options
    )
    sweep.wait_for_success()

    jobs = cluster.get_sweep(sweep.sweep_id).list_jobs(sort="seed")
    assert [job.details["settings"] for job in jobs] == [
        {"learning_rate": rate, "seed": seed} for seed in range(2) for rate in (1e-5, 0.01)
    ]
    single = cluster.submit_job(small_dataset, learning_rate=0.01, seed=1, **options)
    single.wait_for_success()
    assert get_last_digest(shared_cluster, jobs[-1].job_id) == get_last_digest(shared_cluster, single.job_id)
    sweep.cancel_jobs()
    sweep.delete_jobs()
    with pytest.raises(halograph.ApiError, match="does not exist"):
        cluster.get_sweep(sweep.sweep_id)
    with pytest.raises(halograph.UsageError, match="submit_sweep"):
        cluster.submit_job(small_dataset, sweep="sweep.toml")


@pytest.mark.parametrize("name", ["standardize", "linear_head", "recompute_activations"])
def test_a_boolean_stands_for_on_or_off(name, shared_cluster, small_dataset, tmp_path):
    text = f"{name} = [true, false]\nworkers = 1\nsteps = 1"
    sweep_id = submit_sweep(shared_cluster, small_dataset, tmp_path, text).stdout.strip()
    shared_cluster.run_command("wait", sweep_id)
    assert [job["settings"][name] for job in list_jobs(shared_cluster, sweep_id)] == ["on", "off"]


def test_wait_times_out_although_each_job_ends_during_its_poll(shared_cluster, small_dataset, tmp_path):
    text = "seed = [1, 2, 3]\nworkers = 1\nsteps = 1"
    sweep_id = submit_sweep(shared_cluster, small_dataset, tmp_path, text).stdout.strip()
    shared_cluster.run_command("wait", sweep_id)
    shared_cluster.run_command("wait", sweep_id, "--timeout", 0)

    def list_jobs_as_queued(path, body):
        return body if "/progress" in path else body.replace(b'"succeeded"', b'"queued"')

    with run_proxy(shared_cluster, tmp_path, list_jobs_as_queued) as cluster_file:
        run_halograph("wait", sweep_id, "--timeout", 0, "--cluster", cluster_file, exit_status=6)
