"""How `export` treats the directories of datasets."""

import shutil

import pytest
from e2e_support import prepare_graph, run_halograph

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
