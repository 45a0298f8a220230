"""Machines are lost together with their disks, with and without --rack."""

import itertools
import shutil

import pytest
from e2e_support import EndlessJob, wait_until
from e2e_support.binary import start_halograph
from e2e_support.store_faults import get_directory, kill_processes, restart_processes

JOB_FLAGS = ("--steps", 4, "--hidden", 8, "--threads", 1)
EXIT_ERROR = 1
EXIT_UNAVAILABLE = 5


def list_workers(cluster):
    return {worker["name"]: worker for worker in cluster.get_json("/v1/workers")["workers"]}


def assign_racks(cluster, rack_size):
    names = cluster.get_process_names("worker")
    racks = {name: f"rack-{index // rack_size}" for index, name in enumerate(names)}
    kill_processes(cluster, names)
    for name in names:
        cluster.processes[name]["command"] += ["--rack", racks[name]]
    restart_processes(cluster, names)
    wait_until(
        lambda: {name: item["rack"] for name, item in list_workers(cluster).items()} == racks, "the racks"
    )
    return racks


def run_job(cluster, dataset, *flags):
    job_id = cluster.submit_job(dataset, 2, *(flags or JOB_FLAGS))
    cluster.run_command("wait", job_id)
    return job_id


def list_holders(cluster, job_id, piece_name):
    return [
        name
        for name in cluster.get_process_names("worker")
        if any(get_directory(cluster, name).glob(f"jobs/{job_id}/{piece_name}.step-4.*.piece"))
    ]


def stop_workers(cluster, names):
    """None of them serves a copy after the first has ended."""
    for name in names:
        cluster.pause_process(name)
    kill_processes(cluster, names)
    wait_until(lambda: all(list_workers(cluster)[name]["state"] == "lost" for name in names), "the loss")


def restart_with_empty_disks(cluster, names):
    for name in names:
        shutil.rmtree(get_directory(cluster, name))
    restart_processes(cluster, names)
    wait_until(lambda: all(list_workers(cluster)[name]["state"] != "lost" for name in names), "the return")


def test_every_piece_survives_the_loss_of_a_rack(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=6)
    racks = assign_racks(cluster, rack_size=3)
    assert "rack-1" in cluster.run_command("workers").stdout
    job_id = run_job(cluster, small_dataset)
    assert len(list_holders(cluster, job_id, "model")) >= 5
    assert len(list_holders(cluster, job_id, "manifest")) >= 5
    assert [racks[name] for name in list_holders(cluster, job_id, "results-1")] == ["rack-0", "rack-1"]
    job_rack = cluster.get_progress(job_id)["partitions"][0]["rack"]

    stop_workers(cluster, [name for name, rack in racks.items() if rack == job_rack])

    assert cluster.get_progress(job_id)["data_state"] == "available"
    result = cluster.run_command("export", job_id, "--checkpoint", "--output", tmp_path / "run")
    assert "piece" not in result.stderr
    assert len(list(tmp_path.glob("run/checkpoint/cache-*"))) == 2


def test_replicas_of_a_finished_job_move_to_new_racks(start_cluster, small_dataset):
    cluster = start_cluster(machines=4)
    job_id = run_job(cluster, small_dataset)
    assert list_holders(cluster, job_id, "cache-0") == ["worker-0", "worker-1"]

    racks = assign_racks(cluster, rack_size=2)

    def are_pieces_separated():
        return all(
            [racks[name] for name in list_holders(cluster, job_id, piece_name)] == ["rack-0", "rack-1"]
            for piece_name in ("cache-0", "cache-1", "results-0", "results-1")
        )

    wait_until(are_pieces_separated, "one replica per rack")


def test_job_survives_the_loss_of_its_machines_without_racks(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=5)
    job_id = run_job(cluster, small_dataset)
    cluster.export_job(job_id, tmp_path / "expected")
    members = list_holders(cluster, job_id, "results-0")

    stop_workers(cluster, members)

    assert "succeeded (data incomplete)" in cluster.run_command("status", job_id).stdout
    result = cluster.run_command("export", job_id, "--output", tmp_path / "down")
    assert "computed again, because piece results-0 is unavailable" in result.stderr
    restart_with_empty_disks(cluster, members)
    result = cluster.run_command("export", job_id, "--checkpoint", "--output", tmp_path / "lost")
    assert "computed again, because piece results-0 is lost" in result.stderr
    assert "the checkpoint has no caches" in result.stderr
    for name, file_name in itertools.product(("down", "lost"), ("model.safetensors", "predictions.npy")):
        assert (tmp_path / name / file_name).read_bytes() == (tmp_path / "expected" / file_name).read_bytes()
    resumed_job_id = run_job(cluster, small_dataset, "--resume-from", tmp_path / "lost", "--steps", 6)
    assert cluster.get_progress(resumed_job_id)["saved_step"] == 6


@pytest.mark.parametrize("obstacle", ["deleted dataset", "busy workers"])
def test_export_waits_for_results_that_it_cannot_compute_now(
    start_cluster, small_dataset, tmp_path, obstacle
):
    cluster = start_cluster(machines=4)
    dataset = shutil.copytree(small_dataset, tmp_path / "dataset")
    job_id = run_job(cluster, dataset)
    holders = list_holders(cluster, job_id, "results-0")
    stop_workers(cluster, holders)
    if obstacle == "deleted dataset":
        shutil.rmtree(dataset)
    else:
        EndlessJob(cluster, dataset, 2).wait_for_fields(state="running")
        EndlessJob(cluster, dataset, 2)  # It takes the returning workers.

    log_path = tmp_path / "export.log"
    arguments = ("export", job_id, "--output", tmp_path / "run", "--cluster", cluster.cluster_file)
    with start_halograph(*arguments, log_path=log_path) as export:
        wait_until(lambda: "piece results-0 is unavailable" in log_path.read_text(), "the warning")
        restart_processes(cluster, holders)
        wait_until(lambda: export.poll() is not None, "the end of the export")
    assert export.returncode == 0, log_path.read_text()
    assert (tmp_path / "run/predictions.npy").exists()


@pytest.mark.parametrize("is_removed", [True, False], ids=["removed", "emptied"])
def test_job_without_weights_says_so(start_cluster, small_dataset, tmp_path, is_removed):
    cluster = start_cluster(machines=8)
    job_id = run_job(cluster, small_dataset)
    holders = list_holders(cluster, job_id, "model")

    def check_reports(data_state, exit_status):
        message = f"piece model of step 4 is {data_state}"
        progress = cluster.get_progress(job_id)
        assert (progress["state"], progress["data_state"]) == ("succeeded", data_state)
        assert message in progress["reason"]
        assert message in cluster.run_command("status", job_id).stdout
        assert f"succeeded (data {data_state})" in cluster.run_command("list").stdout
        flags = ("--output", tmp_path / "run", "--retry-timeout", 1)
        result = cluster.run_command("export", job_id, *flags, exit_status=exit_status)
        assert message in result.stderr

    stop_workers(cluster, holders)
    check_reports("unavailable", EXIT_UNAVAILABLE)
    if is_removed:
        for name in holders:
            cluster.run_command("remove-machine", cluster.processes[name]["machine"])
    else:
        restart_with_empty_disks(cluster, holders)
    check_reports("lost", EXIT_ERROR)
