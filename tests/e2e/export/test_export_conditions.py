"""What `export` does with datasets and workers that are not as the job left them."""

import shutil

import pytest
from e2e_support import EndlessJob, prepare_graph, run_halograph, start_halograph, wait_until

JOB = ("--steps", 2, "--hidden", 8, "--threads", 1)


def test_export_keeps_the_node_ids_of_a_dataset(shared_cluster, small_graph, tmp_path):
    graph, dataset = small_graph.write_files(tmp_path / "graph"), tmp_path / "dataset"
    node_ids = "".join(f"sensor-{node}\n" for node in range(len(small_graph.features)))
    (graph / "node_ids.txt").write_text(node_ids)
    run_halograph("prepare", graph, "--output", dataset)
    job_id = shared_cluster.submit_job(dataset, 2, *JOB)
    shared_cluster.finish_job(job_id, tmp_path / "run")

    result = shared_cluster.run_command("export", job_id, "--output", dataset, "--overwrite", exit_status=1)

    assert "belongs to a dataset" in result.stderr
    assert (dataset / "node_ids.txt").read_text() == node_ids
    assert not (dataset / "summary.json").exists()

    # A copy of the manifest makes no dataset.
    shutil.copy(dataset / "dataset.json", tmp_path / "run")
    shared_cluster.export_job(job_id, tmp_path / "run")


@pytest.mark.parametrize(("file_name", "is_truncated"), [("edges.bin", False), ("nodes.bin", True)])
def test_export_uses_the_copy_of_a_partly_moved_dataset(
    start_cluster, small_graph, tmp_path, file_name, is_truncated
):
    cluster, dataset = start_cluster(machines=2), prepare_graph(small_graph, tmp_path)
    job_id = cluster.submit_job(dataset, 2, *JOB)
    cluster.finish_job(job_id, tmp_path / "finished")
    copy = shutil.copytree(dataset, tmp_path / "copy")
    (dataset / file_name).unlink()
    if is_truncated:
        (dataset / file_name).write_bytes((copy / file_name).read_bytes()[:-1])

    cluster.run_command(
        "export", job_id, "--output", tmp_path / "run", "--scores", "--dataset", copy, timeout=20
    )

    assert (tmp_path / "run/scores.npy").exists()
    assert file_name in cluster.run_command("submit", dataset, "--workers", 2, exit_status=1).stderr


def test_export_ends_after_a_drain_while_its_job_is_queued(start_cluster, small_dataset, tmp_path):
    timeout_seconds = 2
    cluster = start_cluster("--failure-timeout", timeout_seconds, machines=4)
    job_id = cluster.submit_job(small_dataset, 4, "--steps", 2, "--hidden", 8, "--threads", 1)
    cluster.run_command("wait", job_id)
    running_job = EndlessJob(cluster, small_dataset, 2, "--priority", "high")
    running_job.advance_steps(1)
    # This user's export cannot preempt the running job.
    cluster.run_command("user", "add", "reader", "--output", tmp_path / "reader")
    flags = ("--scores", "--output", tmp_path / "run", "--cluster", tmp_path / "reader/cluster.json")

    with start_halograph("export", job_id, *flags, log_path=tmp_path / "export.log") as export_process:
        wait_until(lambda: cluster.get_json("/v1/jobs?state=queued")["jobs"], "the inference job")
        cluster.run_command("drain", "machine-3")
        cluster.run_command("cancel", running_job.job_id, "--no-save")

        wait_until(lambda: export_process.poll() is not None, "the export to end", 10 * timeout_seconds)

    assert export_process.returncode == 0
    assert (tmp_path / "run/scores.npy").exists()
