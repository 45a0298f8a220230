"""The jobs and clusters that `train`, `export`, `predict` and `compare` create for themselves."""

import json
import os
import re
import shutil
import signal
import subprocess

import numpy as np
import pytest
from e2e_support import (
    BINARY,
    make_community_graph,
    prepare_graph,
    run_halograph,
    start_halograph,
    train_graph,
    wait_until,
)

JOB = ("--steps", 2, "--hidden", 8, "--threads", 1)


@pytest.mark.parametrize(
    ("command", "loses_machine"), [("predict", False), ("compare", False), ("compare", True)]
)
def test_an_interrupted_command_deletes_its_job(
    command, loses_machine, start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster()
    arguments = [train_graph(small_dataset, tmp_path / "run", 1, *JOB).path] if command == "predict" else []
    # The job cannot start, because the cluster has two workers.
    arguments += [
        small_dataset,
        "--workers",
        3,
        "--output",
        tmp_path / "output",
        "--cluster",
        cluster.cluster_file,
    ]
    with start_halograph(command, *arguments, log_path=tmp_path / "log") as process:
        wait_until(lambda: "step" in (tmp_path / "log").read_text(), "the job")
        if loses_machine:
            cluster.kill_process("worker-1")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 130
    assert cluster.get_json("/v1/jobs")["jobs"] == []


def test_compare_refuses_a_dataset_that_is_replaced_between_its_jobs(start_cluster, small_graph, tmp_path):
    cluster, dataset, log_path = start_cluster(), prepare_graph(small_graph, tmp_path), tmp_path / "log"
    blocking_job_id = cluster.submit_job(dataset, 2, "--steps", 1_000_000, "--threads", 1)
    arguments = ("compare", dataset, "--workers", 2, *JOB, "--cluster", cluster.cluster_file)
    with start_halograph(*arguments, log_path=log_path) as process:
        job_id = wait_until(lambda: re.search(r"Running (\S+) as", log_path.read_text()), "the first job")[1]
        process.send_signal(signal.SIGSTOP)
        cluster.run_command("cancel", blocking_job_id, "--no-save")
        cluster.run_command("wait", job_id)
        prepare_graph(make_community_graph(seed=1), tmp_path)
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 1
    assert "checksum" in log_path.read_text()


@pytest.mark.parametrize("has_replacement", [True, False])
def test_export_computes_scores_on_the_named_copy_of_a_replaced_dataset(
    has_replacement, shared_cluster, small_graph, tmp_path
):
    dataset = prepare_graph(small_graph, tmp_path)
    job_id = shared_cluster.submit_job(dataset, 2, *JOB)
    expected = shared_cluster.finish_job(job_id, tmp_path / "expected", "--scores")
    copy = dataset.rename(tmp_path / "copy")
    if has_replacement:
        prepare_graph(make_community_graph(seed=1), tmp_path)

    shared_cluster.run_command("export", job_id, "--output", tmp_path / "run", "--scores", exit_status=1)
    run = shared_cluster.export_job(job_id, tmp_path / "run", "--scores", "--dataset", copy)

    np.testing.assert_array_equal(run.read_array("scores"), expected.read_array("scores"))


def test_export_computes_scores_after_the_parent_of_the_dataset_was_renamed(
    shared_cluster, small_graph, tmp_path
):
    (tmp_path / "old").mkdir()
    dataset = prepare_graph(small_graph, tmp_path / "old")
    job_id = shared_cluster.submit_job(dataset, 2, *JOB)
    expected = shared_cluster.finish_job(job_id, tmp_path / "expected", "--scores")
    copy = dataset.parent.rename(tmp_path / "new") / dataset.name

    run = shared_cluster.export_job(job_id, tmp_path / "run", "--scores", "--dataset", copy)

    np.testing.assert_array_equal(run.read_array("scores"), expected.read_array("scores"))


def test_export_computes_scores_on_the_workers_that_remain(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    job_id = cluster.submit_job(small_dataset, 3, *JOB)
    expected = cluster.finish_job(job_id, tmp_path / "expected", "--scores")
    cluster.kill_process("worker-2")
    wait_until(lambda: "lost" in cluster.run_command("workers").stdout, "the loss of the worker")

    cluster.run_command("export", job_id, "--scores", "--output", tmp_path / "run", timeout=60)

    np.testing.assert_allclose(np.load(tmp_path / "run/scores.npy"), expected.read_array("scores"), atol=1e-4)


def test_export_computes_results_whose_replicas_are_all_lost(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 2, *JOB, "--scores")
    expected = cluster.finish_job(job_id, tmp_path / "expected")
    cluster.stop_cluster()
    for path in cluster.directory.glob("worker-*/jobs/*/results-1.*"):
        path.unlink()
    cluster.start_cluster()

    run = cluster.export_job(job_id, tmp_path / "run", "--retry-timeout", 10)

    np.testing.assert_allclose(run.read_array("scores"), expected.read_array("scores"), atol=1e-4)


def test_a_forward_pass_reserves_no_memory_for_training(shared_cluster, small_dataset):
    def get_reserved_bytes(job_id):
        shared_cluster.run_command("wait", job_id)
        return shared_cluster.get_json(f"/v1/jobs/{job_id}")["summary"]["estimated_worker_memory_bytes"]

    flags = (*JOB, "--hidden", 256, "--model", "gin")
    default_bytes = get_reserved_bytes(shared_cluster.submit_job(small_dataset, 2, *flags))
    exact_bytes = get_reserved_bytes(shared_cluster.submit_job(small_dataset, 2, *flags, "--staleness", 0))
    job_id = shared_cluster.submit_job(small_dataset, 2, *flags, "--staleness", 0, "--steps", 0)
    assert get_reserved_bytes(job_id) < min(default_bytes, exact_bytes)

    shared_cluster.run_command("resume", job_id, "--steps", 2)
    assert get_reserved_bytes(job_id) == exact_bytes


def test_compare_reports_an_undefined_metric_as_null(tmp_path):
    graph = make_community_graph()
    graph.labels = np.zeros((1000, 2), np.uint8)
    graph.labels[graph.train_index[0]] = 1
    dataset = prepare_graph(graph, tmp_path, "--task", "multilabel")
    result = run_halograph("compare", dataset, "--workers", 1, *JOB, "--steps", 40, "--json")
    assert json.loads(result.stdout)["gap"] is None


def test_train_restarts_a_node_that_ends_before_the_cluster_is_ready(small_dataset, tmp_path):
    """The first start of etcd kills the coordinator, which is its parent."""
    script = (
        f'mkdir {tmp_path}/started 2>/dev/null && kill -KILL $PPID && exit\nexec {shutil.which("etcd")} "$@"'
    )
    (tmp_path / "etcd").write_text(f"#!/bin/sh\n{script}\n")
    (tmp_path / "etcd").chmod(0o755)
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}

    result = run_halograph(
        "train", small_dataset, "--workers", 1, *JOB, "--output", tmp_path / "run", env=environment
    )

    assert "coordinator-0 ended unexpectedly and was restarted" in result.stderr


@pytest.mark.skipif(not shutil.which("strace"), reason="scripts/test.sh installs strace")
def test_train_works_without_flock(small_dataset, tmp_path):
    strace = ["strace", "-o", tmp_path / "trace", "--trace=flock", "--inject=flock:error=ENOSYS"]
    train = ["train", small_dataset, "--workers", 1, *JOB, "--output", tmp_path / "run"]
    subprocess.run([*strace, BINARY, *map(str, train)], check=True)
    assert "(INJECTED)" in (tmp_path / "trace").read_text()
