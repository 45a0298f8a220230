"""What a later `train` makes of an unfinished run."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
from pathlib import Path

import pytest
from e2e_support import (
    BINARY,
    LocalCluster,
    RunDirectory,
    find_processes_using,
    make_community_graph,
    run_halograph,
    start_halograph,
    train_graph,
    wait_until,
)
from e2e_support.tables import GRAPH, NODE_COUNT, write_tables

MODEL = ("--workers", 2, "--threads", 1, "--hidden", 8, "--synchronous-steps", 0)
ENDLESS_JOB = (*MODEL, "--steps", 1_000_000, "--checkpoint-interval", 1_000_000)


@contextlib.contextmanager
def start_job(graph, run, *flags):
    """Yields the process of `train`, its cluster and its job ID once the job has made a step."""
    log_path = run.with_suffix(".log")
    log_path.unlink(missing_ok=True)
    with start_halograph("train", graph, "--output", run, *ENDLESS_JOB, *flags, log_path=log_path) as process:
        wait_until(lambda: re.search(r"step \d+/", log_path.read_text()) or process.poll(), "the job")
        assert process.poll() is None, log_path.read_text()
        cluster = LocalCluster(run / ".halograph/cluster")
        cluster.read_cluster_file()
        job_id = cluster.get_json("/v1/jobs")["jobs"][0]["job_id"]
        cluster.wait_for_progress(
            job_id, lambda job: job["state"] == "running" and job["step"] > (job["saved_step"] or 0)
        )
        yield process, cluster, job_id


def interrupt_job(graph, run, *flags):
    """Returns the job's description."""
    with start_job(graph, run, *flags) as (process, cluster, job_id):
        description = cluster.get_json(f"/v1/jobs/{job_id}")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 130
    return description


@contextlib.contextmanager
def pause_and_end_job(process, cluster, job_id, *resume_flags):
    """Lets an endless job end after a few more steps. `train` is paused until the exit."""
    process.send_signal(signal.SIGSTOP)
    wait_until(lambda: "State:\tT" in Path(f"/proc/{process.pid}/status").read_text(), "the pause")
    # Outlasts the last request of `train`, which would otherwise report the cancellation.
    cluster.get_json(f"/v1/jobs/{job_id}/progress?wait_seconds=1")
    cluster.run_command("cancel", job_id)
    step_count = cluster.get_progress(job_id)["saved_step"] + 20
    cluster.run_command("resume", job_id, "--steps", step_count, *resume_flags)
    cluster.run_command("wait", job_id, exit_status=None)
    yield
    process.send_signal(signal.SIGCONT)


def end_job(process, cluster, job_id, *resume_flags):
    """Returns the exit status of `train`."""
    with pause_and_end_job(process, cluster, job_id, *resume_flags):
        pass
    return process.wait()


def test_the_results_of_another_job_stay(shared_cluster, small_dataset, tmp_path):
    run = tmp_path / "run"
    job_id = shared_cluster.submit_job(small_dataset, 1, "--steps", 1)
    with start_job(small_dataset, run) as training:
        shared_cluster.finish_job(job_id, run, "--checkpoint")
        assert end_job(*training) == 1
    train = ("train", small_dataset, "--output", run, *ENDLESS_JOB)

    assert "not a result of this job" in run_halograph(*train, exit_status=1).stderr
    assert RunDirectory(run).read_summary()["job_id"] == job_id

    run_halograph(*train, "--overwrite")
    assert RunDirectory(run).read_summary()["job_id"] == training[2]


def test_a_run_that_began_with_overwrite_continues_without_it(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "run", 1, "--steps", 1)
    job_id = interrupt_job(small_dataset, run.path, "--overwrite")["job_id"]
    with start_job(small_dataset, run.path, "--resume") as training:
        assert end_job(*training) == 0
    assert run.read_summary()["job_id"] == job_id


def test_a_failed_job_keeps_other_files_in_last_saved(small_dataset, tmp_path):
    run = tmp_path / "run"
    earlier_digest = train_graph(small_dataset, run / "last-saved", 1, "--steps", 1).read_digest()
    with start_job(small_dataset, run) as training:
        assert end_job(*training, "--learning-rate", 1e30) == 3
    assert RunDirectory(run / "last-saved").read_digest() == earlier_digest


def test_overwrite_discards_a_run_whose_learning_rate_was_changed(small_dataset, tmp_path):
    run = tmp_path / "run"
    job_id = interrupt_job(small_dataset, run, "--learning-rate", 0.02)["job_id"]
    assert interrupt_job(small_dataset, run, "--learning-rate", 0.001, "--resume")["job_id"] == job_id
    assert interrupt_job(small_dataset, run, "--learning-rate", 0.001, "--overwrite")["job_id"] != job_id


def test_resume_without_a_learning_rate_keeps_that_of_the_run(small_dataset, tmp_path):
    interrupt_job(small_dataset, tmp_path / "run", "--learning-rate", 0.002)
    assert interrupt_job(small_dataset, tmp_path / "run", "--resume")["config"]["learning_rate"] == 0.002


def test_resume_refuses_another_learning_rate_once_the_job_has_succeeded(small_dataset, tmp_path):
    run = RunDirectory(tmp_path / "run")
    with start_job(small_dataset, run.path, "--learning-rate", 0.002) as (process, cluster, job_id):
        with pause_and_end_job(process, cluster, job_id):
            process.kill()
        process.wait()
    wait_until(lambda: not find_processes_using(cluster.directory), "the end of the cluster")
    train = ("train", small_dataset, "--output", run.path, *ENDLESS_JOB, "--learning-rate")

    assert "no step would use" in run_halograph(*train, 0.5, "--resume", exit_status=1).stderr

    run_halograph(*train, 0.002)
    assert run.read_summary()["config"]["learning_rate"] == 0.002


def test_a_run_of_release_0_1_0_keeps_the_defaults_of_that_release(small_dataset, tmp_path):
    run = tmp_path / "run"
    model = ("--model", "gin", "--hidden", 128)
    expected = interrupt_job(small_dataset, run, *model, "--learning-rate", 0.01, "--layer-norm", "off")
    settings = json.loads((run / ".halograph/settings.json").read_text())
    del settings["--optimizer"]
    (run / ".halograph/settings.json").write_text(json.dumps(settings))

    continued = interrupt_job(small_dataset, run, *model)

    assert (continued["job_id"], continued["config"]) == (expected["job_id"], expected["config"])


@pytest.mark.parametrize("flags", [(), ("--overwrite", "--loss", "huber")])
def test_a_refused_command_leaves_the_checkpoints_and_the_dataset_of_the_run(flags, small_dataset, tmp_path):
    run = tmp_path / "run"
    job_id = interrupt_job(small_dataset.parent / "input", run)["job_id"]
    other_graph = make_community_graph(seed=1).write_files(tmp_path / "other")

    run_halograph("train", other_graph, "--output", run, *ENDLESS_JOB, *flags, exit_status=1)

    assert interrupt_job(run / ".halograph/dataset", run)["job_id"] == job_id


def test_a_run_from_an_archive_continues_after_adding_to_that_archive(small_dataset, tmp_path):
    archive = tmp_path / "archive"
    train_graph(
        small_dataset,
        tmp_path / "first",
        2,
        "--hidden",
        8,
        "--synchronous-steps",
        0,
        "--steps",
        2,
        "--archive-directory",
        archive,
    )
    job_id = interrupt_job(small_dataset, tmp_path / "run", "--resume-from", archive)["job_id"]
    assert list(archive.glob(f"{job_id}/step-*"))
    assert interrupt_job(small_dataset, tmp_path / "run", "--resume-from", archive)["job_id"] == job_id


def test_the_cluster_of_a_finished_run_is_never_continued(small_dataset, tmp_path):
    """An interruption of --export-best leaves such a cluster, with a job other than the training job."""
    run = train_graph(small_dataset, tmp_path / "run", 2, "--steps", 5)
    cluster = LocalCluster(run.path / ".halograph/cluster")
    try:
        cluster.start_cluster()
        cluster.run_command("wait", cluster.submit_job(small_dataset, 2, "--steps", 0))
    finally:
        cluster.stop_cluster()
    for path in run.path.glob("[!.]*"):
        path.unlink()

    assert train_graph(small_dataset, run.path, 2, "--steps", 5).read_summary()["steps"] == 5


@pytest.fixture
def default_sighup_action():
    """Under nohup, a command would inherit SIG_IGN, and keep ignoring SIGHUP."""
    previous_action = signal.signal(signal.SIGHUP, signal.SIG_DFL)
    yield
    signal.signal(signal.SIGHUP, previous_action)


@pytest.mark.usefixtures("default_sighup_action")
@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGHUP])
def test_a_repeated_signal_still_saves_a_checkpoint(signal_number, small_dataset, tmp_path):
    run = tmp_path / "run"
    with start_job(small_dataset, run) as (process, cluster, _):
        # Without the coordinator, the checkpoint cannot be saved before the second signal.
        cluster.pause_process("coordinator-0")
        process.send_signal(signal_number)
        wait_until(lambda: "Saving a checkpoint" in run.with_suffix(".log").read_text(), "the first signal")
        process.send_signal(signal_number)
        status_path = Path(f"/proc/{process.pid}/status")
        wait_until(lambda: re.search(r"ShdPnd:\t0+\n|State:\tZ", status_path.read_text()), "its delivery")
        cluster.resume_process("coordinator-0")
        assert process.wait() == 128 + signal_number

    with start_job(small_dataset, run) as (_, cluster, job_id):
        assert cluster.get_progress(job_id)["saved_step"]


@pytest.mark.parametrize("exports_best", [False, True])
def test_results_describe_the_trained_dataset_after_it_was_replaced(exports_best, tmp_path):
    run, dataset = tmp_path / "run", tmp_path / "dataset"
    graph = GRAPH.write_files(tmp_path / "graph")
    node_ids = "".join(f"sensor {index}\n" for index in range(NODE_COUNT))
    (graph / "node_ids.txt").write_text(node_ids)
    run_halograph("prepare", graph, "--output", dataset)
    (graph / "node_ids.txt").write_text(node_ids.replace("sensor", "other"))

    with start_job(dataset, run, *["--export-best"] * exports_best) as (process, cluster, job_id):
        with pause_and_end_job(process, cluster, job_id):
            run_halograph("prepare", graph, "--overwrite", "--output", dataset)
        assert process.wait() == (1 if exports_best else 0)

    assert (run / "node_ids.txt").read_text() == node_ids
    assert list(run.glob("best/*")) == []


def test_a_run_continues_although_its_port_is_in_use(small_dataset, tmp_path):
    run = tmp_path / "run"
    job_id = interrupt_job(small_dataset, run)["job_id"]
    (coordinator,) = json.loads((run / ".halograph/cluster/cluster.json").read_text())["coordinators"]
    with (
        socket.create_server(("127.0.0.1", coordinator["etcd_peer_port"])),
        start_job(small_dataset, run) as training,
    ):
        assert training[1].get_progress(job_id)["saved_step"]
        assert end_job(*training) == 0


def test_an_archive_may_have_an_unreadable_subdirectory(small_dataset, tmp_path):
    archive = tmp_path / "archive"
    train_graph(small_dataset, tmp_path / "first", 1, "--steps=1", "--archive-directory", archive)
    (archive / "lost+found").mkdir(mode=0)
    command = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    command += [
        BINARY,
        "train",
        small_dataset,
        "--resume-from",
        archive,
        "--steps=2",
        "--output",
        tmp_path / "run",
    ]
    subprocess.run(command, check=True)
    assert RunDirectory(tmp_path / "run").read_summary()["steps"] == 2


@pytest.mark.parametrize("has_succeeded", [False, True])
def test_a_renamed_run_directory_continues_with_the_same_weights(has_succeeded, tmp_path):
    graph = write_tables(tmp_path / "graph")
    with start_job(graph, tmp_path / "old", "--rebalance=off") as (process, cluster, job_id):
        if has_succeeded:
            with pause_and_end_job(process, cluster, job_id):
                process.kill()
        else:
            process.send_signal(signal.SIGINT)
        process.wait()
    wait_until(lambda: not find_processes_using(cluster.directory), "the end of the cluster")
    run = RunDirectory((tmp_path / "old").rename(tmp_path / "new"))

    if has_succeeded:
        run_halograph("train", graph, "--output", run.path, *ENDLESS_JOB, "--rebalance=off")
    else:
        with start_job(graph, run.path, "--rebalance=off") as training:
            assert end_job(*training) == 0

    summary = run.read_summary()
    run_halograph(
        "train",
        graph,
        "--output",
        tmp_path / "expected",
        *MODEL,
        "--rebalance=off",
        "--steps",
        summary["steps"],
    )
    assert (summary["job_id"], run.read_digest()) == (
        job_id,
        RunDirectory(tmp_path / "expected").read_digest(),
    )


def test_a_job_resumes_only_on_its_own_dataset_below_the_roots(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--dataset-root", small_dataset, "--dataset-root", tmp_path / "other")
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 1)
    cluster.run_command("wait", job_id)
    run_halograph("prepare", write_tables(tmp_path / "graph"), "--output", tmp_path / "other")
    shutil.copytree(small_dataset, tmp_path / "copy")
    for name, status in (("other", 409), ("copy", 403)):
        body = {"steps": 2, "dataset": str(tmp_path / name)}
        assert cluster.send_request("POST", f"/v1/jobs/{job_id}/resume", body=body).status == status


def test_a_run_directory_that_is_renamed_with_its_archive_continues(tmp_path):
    graph, old, new = write_tables(tmp_path / "graph"), tmp_path / "old", tmp_path / "new"
    job_id = interrupt_job(graph, old, "--archive-directory", old / "archive")["job_id"]
    old.rename(new)
    old_entry = max(new.glob(f"archive/{job_id}/step-*"))

    mistyped = ("train", graph, "--output", new, *ENDLESS_JOB, "--archive-directory", new / "absent")
    assert "--archive-directory was" in run_halograph(*mistyped, exit_status=1).stderr
    assert interrupt_job(graph, new, "--archive-directory", new / "archive")["job_id"] == job_id

    assert "Resuming from step" in new.with_suffix(".log").read_text()
    assert "not archived" not in new.with_suffix(".log").read_text()
    assert max(new.glob(f"archive/{job_id}/step-*")) > old_entry
    assert not old.exists()


def test_a_finished_run_refuses_a_checkpoint_that_it_cannot_write(small_dataset, tmp_path):
    train = ("train", small_dataset, "--output", tmp_path / "run", *MODEL, "--steps", 1)
    run_halograph(*train)
    assert "has no checkpoint" in run_halograph(*train, "--checkpoint", exit_status=1).stderr
    run_halograph(*train, "--checkpoint", "--overwrite")
    assert "already finished" in run_halograph(*train, "--checkpoint").stderr


def test_the_hint_for_the_best_model_omits_resume(small_dataset, tmp_path):
    train = ("train", small_dataset, "--output", tmp_path, *MODEL, "--steps", 300, "--evaluation-interval", 1)
    train += ("--staleness", 0, "--rebalance", "off")
    # The export fails, which leaves the run unfinished.
    (tmp_path / ".halograph-staging").touch()
    run_halograph(*train, exit_status=1)
    (tmp_path / ".halograph-staging").unlink()
    assert "with --export-best and without --resume" in run_halograph(*train, "--resume").stdout
    run_halograph(*train, "--export-best")


def test_the_dataset_of_a_run_is_kept_once_it_was_the_input(tmp_path):
    graph, run = write_tables(tmp_path / "graph"), tmp_path / "run"
    blocking_file = run / ".halograph-staging"  # The failed export leaves the run unfinished.
    run.mkdir()
    blocking_file.touch()
    flags = (*MODEL, "--steps", 2, "--output", run)
    run_halograph("train", graph, *flags, exit_status=1)
    blocking_file.unlink()

    for other_flags in ([], ["--export-best"], ["--overwrite"]):
        run_halograph("train", run / ".halograph/dataset", *flags, *other_flags)
        assert (run / ".halograph/dataset/dataset.json").exists()


def test_fine_tuning_in_place_is_not_repeated_after_a_failure_of_export_best(small_dataset, tmp_path):
    flags = ("--hidden", 8, "--steps", 2)
    run = train_graph(small_dataset, tmp_path / "run", 1, *flags)
    flags += ("--initial-weights", run.path / "model.safetensors", "--overwrite", "--export-best")
    blocking_file = run.path / "best/.halograph-staging"
    blocking_file.parent.mkdir()
    blocking_file.touch()
    first_digest = run.read_digest()
    run_halograph(
        "train", small_dataset, "--workers=1", "--threads=1", *flags, "--output", run.path, exit_status=1
    )
    tuned_digest = run.read_digest()
    assert tuned_digest != first_digest
    blocking_file.unlink()

    assert train_graph(small_dataset, run.path, 1, *flags).read_digest() == tuned_digest

    assert (run.path / "best/model.safetensors").exists()
    assert train_graph(small_dataset, run.path, 1, *flags).read_digest() != tuned_digest


def test_pending_export_best_does_not_keep_a_run_from_other_weights(small_dataset, tmp_path):
    run, flags = tmp_path / "run", ("--hidden", 8, "--steps", 2)
    (run / "best").mkdir(parents=True)
    for seed in (0, 1):
        source = train_graph(small_dataset, tmp_path / str(seed), 1, *flags, "--seed", seed)
        shutil.copy(source.path / "model.safetensors", run / f"{seed}.safetensors")
    (run / "best/.halograph-staging").touch()
    command = ("train", small_dataset, "--workers=1", *flags, "--overwrite", "--export-best", "--output", run)
    digests = set()
    for seed in (0, 1):
        run_halograph(*command, "--initial-weights", run / f"{seed}.safetensors", exit_status=1)
        digests.add(RunDirectory(run).read_digest())
    assert len(digests) == 2


def test_archive_that_is_older_than_the_results_beside_it_is_refused(shared_cluster, small_dataset, tmp_path):
    cluster, archive = shared_cluster, tmp_path / "archive"
    job_id = cluster.submit_job(small_dataset, 1, "--steps", 2, "--archive-directory", archive)
    cluster.finish_job(job_id, archive, "--checkpoint")
    cluster.run_command("resume", job_id, "--steps", 4)
    cluster.run_command("wait", job_id)
    cluster.run_command("resume", job_id, "--steps", 6, "--archive-directory", tmp_path / "other")
    cluster.finish_job(job_id, archive)
    error = cluster.run_command("submit", small_dataset, "--resume-from", archive, exit_status=1).stderr
    assert "results of step 6" in error
    assert "checkpoint of step 4" in error
