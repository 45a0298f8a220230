"""`train`: its outputs, and what it leaves behind however it ends."""

import contextlib
import csv
import hashlib
import json
import os
import pty
import re
import resource
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import halograph
import numpy as np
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

# Takes seconds even on a fast machine, which leaves time to interrupt it.
LONG_JOB = ("--steps", 3000, "--hidden", 96, "--dropout", 0.1, "--checkpoint-interval", 100)


def get_train_arguments(graph, run, workers, *flags):
    return "train", graph, "--output", run, "--workers", workers, "--threads", 1, *flags


@contextlib.contextmanager
def start_training(graph, run, workers, *flags, step=1):
    """Yields the process, its cluster and its job ID once the job has reached `step`."""
    arguments = get_train_arguments(graph, run, workers, *flags)
    with start_halograph(*arguments, log_path=run.with_suffix(".log")) as process:
        wait_until(lambda: "step" in run.with_suffix(".log").read_text() or process.poll(), "the job")
        cluster = LocalCluster(run / ".halograph/cluster")
        cluster.read_cluster_file()
        job_id = cluster.get_json("/v1/jobs")["jobs"][0]["job_id"]
        cluster.wait_for_progress(job_id, lambda progress: progress["step"] >= step)
        yield process, cluster, job_id


@pytest.fixture(scope="module")
def undisturbed_digest(small_dataset, tmp_path_factory):
    return train_graph(small_dataset, tmp_path_factory.mktemp("undisturbed"), 2, *LONG_JOB).read_digest()


def test_writes_a_complete_run_directory_and_leaves_no_process(small_graph, tmp_path):
    run = train_graph(
        small_graph.write_files(tmp_path / "input"),
        tmp_path / "run",
        3,
        "--steps",
        60,
        "--synchronous-steps",
        0,
    )

    assert find_processes_using(run.path) == []
    assert not (run.path / ".halograph/cluster").exists()
    summary, history = run.read_summary(), run.read_history()
    assert [record["step"] for record in history] == list(range(1, 61))
    assert summary["steps"] == summary["optimizer_step_count"] == summary["config"]["steps"] == 60
    assert summary["max_staleness"] == max(record["max_staleness"] for record in history) == 7
    assert summary["fresh_step_count"] == sum(record["exchange_mode"] == "fresh" for record in history)
    assert summary["recovery_count"] == summary["rebalance_count"] == summary["cache_rebuild_count"] == 0
    assert summary["digest_comparable"] is True
    assert 0 < summary["step_seconds_median"] <= summary["step_seconds_p99"] < summary["job_seconds"]
    assert summary["peak_worker_memory_bytes"] > 0
    bytes_sent = summary["bytes_sent"]
    assert all(bytes_sent[key] > 0 for key in ("boundary", "all_reduce", "evaluation", "checkpoint", "setup"))
    assert bytes_sent["total"] >= sum(count for key, count in bytes_sent.items() if key != "total")
    assert summary["best_metrics"]["validation_accuracy"] == max(
        record.get("validation_accuracy", 0) for record in history
    )

    is_correct = run.read_array() == small_graph.labels
    assert summary["validation_accuracy"] == pytest.approx(is_correct[small_graph.valid_index].mean())
    assert summary["test_accuracy"] == pytest.approx(is_correct[small_graph.test_index].mean())
    assert summary["validation_accuracy"] > 0.85

    weights = (run.path / "model.safetensors").read_bytes()
    data_offset = 8 + int.from_bytes(weights[:8], "little")
    tensors = json.loads(weights[8:data_offset])
    tensors.pop("__metadata__", None)
    data = b"".join(weights[data_offset:][slice(*tensors[key]["data_offsets"])] for key in sorted(tensors))
    assert hashlib.sha256(data).hexdigest() == summary["weights_digest"] == history[-1]["weights_digest"]


def test_shows_a_progress_bar_on_a_terminal(small_dataset, tmp_path):
    controller, terminal = pty.openpty()
    arguments = get_train_arguments(small_dataset, tmp_path / "run", 2, *LONG_JOB)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, controller)
        process = stack.enter_context(subprocess.Popen([BINARY, *map(str, arguments)], stderr=terminal))
        # After the test's timeout nobody reads the terminal, so the process would block for good.
        stack.callback(process.kill)
        os.close(terminal)
        output = b""
        with contextlib.suppress(OSError):  # EIO marks the end.
            while chunk := os.read(controller, 65536):
                output += chunk
        process.wait()

    assert process.returncode == 0
    line = rb"running \[#+-+\] +\d+% .* left\r\nstep \d+/3000 loss \S+ val_acc \S+% staleness \d saved \d+\r"
    assert re.search(line, output), output


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_leaves_no_process_after_a_signal_and_resumes_to_the_same_weights(
    signal_number, small_dataset, undisturbed_digest, tmp_path
):
    run = tmp_path / "run"
    graph = small_dataset.parent / "input"
    with start_training(graph, run, 2, *LONG_JOB) as (process, cluster, job_id):
        saved_step = cluster.wait_for_saved_step(job_id)["saved_step"]
        os.killpg(process.pid, signal_number)
        exit_status = process.wait(timeout=120)
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not find_processes_using(run), "the kernel to end the cluster", timeout=30)
    else:
        assert exit_status == 128 + signal_number
        assert find_processes_using(run) == []

    result = run_halograph(*get_train_arguments(graph, run, 2, *LONG_JOB))

    assert saved_step <= int(re.search(r"Resuming from step (\d+)", result.stderr)[1]) < 3000
    assert RunDirectory(run).read_digest() == undisturbed_digest
    assert [record["step"] for record in RunDirectory(run).read_history()] == list(range(1, 3001))


@pytest.mark.parametrize("workers", [1, 2])
def test_ctrl_c_saves_the_steps_since_the_last_checkpoint(workers, small_dataset, tmp_path):
    run = tmp_path / "run"
    flags = ("--steps", 1_000_000, "--overwrite")  # The same command resumes, even with this flag.
    with start_training(small_dataset, run, workers, *flags, step=20) as (process, _, _):
        os.killpg(process.pid, signal.SIGINT)
        assert process.wait(timeout=120) == 130
    run.with_suffix(".log").unlink()

    with start_training(small_dataset, run, workers, *flags) as (_, cluster, job_id):
        assert cluster.get_progress(job_id)["saved_step"] >= 20


def test_ctrl_c_saves_a_checkpoint_when_it_also_ends_the_reader_of_the_output(small_dataset, tmp_path):
    run = tmp_path / "run"
    arguments = get_train_arguments(small_dataset, run, 2, "--steps", 1_000_000)
    with subprocess.Popen([BINARY, *map(str, arguments)], stderr=subprocess.PIPE) as process:
        assert any(re.search(rb"step [1-9]", line) for line in process.stderr)
        process.stderr.close()
        process.send_signal(signal.SIGINT)
    assert process.returncode == 130

    with start_training(small_dataset, run, 2, "--steps", 1_000_000) as (_, cluster, job_id):
        assert cluster.get_progress(job_id)["saved_step"] > 0


def test_restarts_crashed_nodes(small_dataset, undisturbed_digest, tmp_path):
    run = tmp_path / "run"
    with start_training(small_dataset, run, 2, *LONG_JOB, step=150) as (process, cluster, _):
        cluster.kill_process("worker-1")
        cluster.kill_process("coordinator-0")
        assert process.wait(timeout=300) == 0, run.with_suffix(".log").read_text()

    assert RunDirectory(run).read_summary()["recovery_count"] >= 1
    assert RunDirectory(run).read_digest() == undisturbed_digest
    assert find_processes_using(run) == []


def test_refuses_to_resume_with_other_settings_or_another_dataset(small_dataset, tmp_path):
    run = tmp_path / "run"
    flags = ("--steps", 1_000_000, "--hidden", 16)
    with start_training(small_dataset, run, 2, *flags) as (process, _, _):
        concurrent = run_halograph(*get_train_arguments(small_dataset, run, 2, *flags), exit_status=1)
        assert f"in use by process {process.pid}" in concurrent.stderr

    message = run_halograph(*get_train_arguments(small_dataset, run, 3, *flags[:2]), exit_status=1).stderr
    assert "--hidden was 16 and is now 64" in message
    assert "--workers was 2 and is now 3" in message
    assert "--steps" not in message

    other_graph = make_community_graph(seed=1).write_files(tmp_path / "other")
    message = run_halograph(*get_train_arguments(other_graph, run, 2, *flags), exit_status=1).stderr
    assert "the dataset's checksum was" in message


@pytest.mark.parametrize(("first_value", "second_value"), [("auto", 0), (0, "auto")])
def test_refuses_a_change_of_a_setting_that_stays_automatic(
    small_dataset, tmp_path, first_value, second_value
):
    arguments = get_train_arguments(small_dataset, tmp_path / "run", 1, "--steps", 2, "--synchronous-steps")
    run_halograph(*arguments, first_value)

    message = run_halograph(*arguments, second_value, exit_status=1).stderr

    assert (
        f"--synchronous-steps was {json.dumps(first_value)} and is now {json.dumps(second_value)}" in message
    )
    assert "already finished" in run_halograph(*arguments, first_value).stderr


def test_refuses_a_setting_that_the_earlier_release_lacked(small_dataset, tmp_path):
    arguments = get_train_arguments(small_dataset, tmp_path / "run", 1, "--steps", 2)
    run_halograph(*arguments)
    (path,) = (tmp_path / "run").glob(".*/settings.json")
    settings = json.loads(path.read_text())
    settings.pop("--synchronous-steps", None)
    path.write_text(json.dumps(settings))

    message = run_halograph(*arguments, "--synchronous-steps", 8, exit_status=1).stderr

    assert '--synchronous-steps was "auto" and is now 8' in message
    assert "already finished" in run_halograph(*arguments).stderr


def test_keeps_finished_results_unless_told_to_overwrite(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "run", 2, "--steps", 2, "--scores", "--checkpoint")
    summary = run.read_summary()

    train_graph(small_dataset, run.path, 2, "--steps", 2, "--scores")
    run_halograph(*get_train_arguments(small_dataset, run.path, 2, "--steps", 3), exit_status=1)
    assert run.read_summary() == summary

    train_graph(small_dataset, run.path, 2, "--steps", 3, "--overwrite")
    assert run.read_summary()["steps"] == 3
    assert not (run.path / "scores.npy").exists()
    assert not (run.path / "checkpoint").exists()


@pytest.mark.parametrize("evaluation_interval", [1, 25])
def test_a_non_finite_loss_fails_the_run_and_other_settings_are_then_accepted(
    evaluation_interval, small_dataset, tmp_path
):
    run = tmp_path / "run"
    arguments = get_train_arguments(
        small_dataset, run, 2, "--steps", 20, "--evaluation-interval", evaluation_interval
    )

    assert "finite" in run_halograph(*arguments, "--learning-rate", 1e30, exit_status=3).stderr
    assert find_processes_using(run) == []
    assert list(run.iterdir()) == []

    run_halograph(*arguments)


@pytest.mark.parametrize(
    ("limit_name", "limit", "exit_status", "message"),
    [
        ("RLIMIT_AS", 4 << 30, 0, "succeeded"),
        ("RLIMIT_AS", 600 << 20, 1, "ulimit -v 614400"),
        ("RLIMIT_FSIZE", 8 << 20, 1, "its disk is full or over a quota"),
    ],
)
def test_succeeds_under_a_resource_limit_or_names_it(
    limit_name, limit, exit_status, message, small_dataset, tmp_path
):
    def set_limit():
        resource.setrlimit(getattr(resource, limit_name), (limit, limit))

    flags = ("--workers", 2, "--threads", 1, "--steps", 5, "--output", tmp_path)
    result = run_halograph(
        "train", small_dataset, *flags, exit_status=exit_status, timeout=60, preexec_fn=set_limit
    )
    assert message in result.stderr
    assert find_processes_using(tmp_path) == []


def test_two_runs_on_one_host_do_not_collide(small_dataset, tmp_path):
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda name: train_graph(small_dataset, tmp_path / name, 2), ["a", "b"]))
    assert runs[0].read_digest() == runs[1].read_digest()


def test_every_output_row_carries_the_users_node_id_and_label_name(tmp_path):
    graph = make_community_graph(node_count=200, class_count=2)
    node_ids = ["900", "7", "42", 'a,"b"', "=1+1", *(f"sensor {index}" for index in range(195))]
    directory = graph.write_files(tmp_path / "input")
    (directory / "node_ids.txt").write_text("".join(f"{node_id}\n" for node_id in node_ids))
    (directory / "label_names.txt").write_text("free flow\njam, heavy\n")

    run = train_graph(directory, tmp_path / "run", 2, "--steps", 30)

    assert (run.path / "node_ids.txt").read_text().splitlines() == node_ids
    with (run.path / "predictions.csv").open(newline="") as table:
        rows = list(csv.DictReader(table))
    assert [row["node_id"] for row in rows] == [*node_ids[:4], "'=1+1", *node_ids[5:]]
    assert [row["prediction"] for row in rows] == [["free flow", "jam, heavy"][c] for c in run.read_array()]
    assert np.mean(run.read_array() == graph.labels) > 0.85

    expected = {node_id: row["prediction"] for node_id, row in zip(node_ids, rows, strict=True)}
    records = map(json.loads, (run.path / "predictions.jsonl").read_text().splitlines())
    assert {record["node_id"]: record["prediction"] for record in records} == expected
    assert halograph.Results(run.path).read_predictions_by_id() == expected
    result = run_halograph("predict", run.path, directory, "--output", tmp_path / "predictions")
    assert 'an apostrophe before 1 node IDs or label names, such as "=1+1"' in result.stderr


@pytest.mark.parametrize(
    ("flags", "exit_status", "message"),
    [
        (["--workers", 0], 2, "expected a number from 1 to 1000"),
        (["--workers", 2, "--layers", "three"], 1, 'layers is "three", expected an integer'),
        (["--workers", 2, "--undirected"], 2, "--undirected has no effect"),
        (["--workers", 2, "--initial-weights", "/dev/null"], 1, "/dev/null"),
        ([], 2, "--workers is required"),
    ],
)
def test_bad_arguments_are_named_and_leave_no_files(flags, exit_status, message, small_dataset, tmp_path):
    result = run_halograph("train", small_dataset, "--output", tmp_path, *flags, exit_status=exit_status)
    assert message in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(("file_name", "worker_count"), [("nodes.bin", 2), ("edges.bin", 1)])
def test_train_names_a_missing_file_and_continues_once_it_returns(
    small_dataset, tmp_path, file_name, worker_count
):
    dataset = shutil.copytree(small_dataset, tmp_path / "dataset", ignore=shutil.ignore_patterns(file_name))
    command = ("train", dataset, "--output", tmp_path / "run", "--workers", worker_count, "--steps", 5)

    error_line = run_halograph(*command, exit_status=1, timeout=60).stderr.splitlines()[-1]

    assert file_name in error_line
    shutil.copy(small_dataset / file_name, dataset)
    run_halograph(*command)
