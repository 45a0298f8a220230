"""Jobs read and write only below dataset_roots, whatever links users create there."""

import json
import shutil

import pytest
from e2e_support import EndlessJob, make_community_graph, prepare_graph, run_halograph
from e2e_support.blocked_mount import block_directory


@pytest.fixture
def root(small_dataset, tmp_path):
    shutil.copytree(small_dataset, tmp_path / "root/dataset")
    return tmp_path / "root"


def post_job(cluster, dataset, **config):
    body = {"dataset": str(dataset), "workers": 2, "config": {"steps": 5, **config}}
    return cluster.send_request("POST", "/v1/jobs", body=body)


def test_a_link_after_an_absent_component_is_refused(start_cluster, root, small_dataset):
    (root / "link").symlink_to(small_dataset.parent)
    cluster = start_cluster("--dataset-root", root)
    path = f"{root}/absent/../link"

    assert post_job(cluster, f"{path}/dataset").status == 403
    assert post_job(cluster, root / "dataset", archive_directory=f"{path}/archive").status == 403


@pytest.mark.parametrize("name", ["dataset.json", "nodes.bin"])
def test_a_dataset_file_that_links_outside_is_not_read(start_cluster, root, small_dataset, name):
    cluster = start_cluster("--dataset-root", root)
    other_dataset = prepare_graph(make_community_graph(node_count=200), root / "other")
    blocking_job = EndlessJob(cluster, other_dataset, 2)
    job_id = post_job(cluster, root / "dataset").parse_json()["job_id"]
    (root / "dataset" / name).unlink()
    (root / "dataset" / name).symlink_to(small_dataset / name)

    cluster.run_command("cancel", blocking_job.job_id, "--no-save")

    assert post_job(cluster, root / "dataset").status == 403
    assert cluster.wait_for_progress(job_id, lambda job: "dataset_roots" in job["reason"])["step"] == 0


def test_an_archive_that_becomes_a_link_is_not_written(start_cluster, root, tmp_path):
    cluster = start_cluster("--dataset-root", root)
    blocking_job = EndlessJob(cluster, root / "dataset", 2)
    job_id = post_job(cluster, root / "dataset", archive_directory=f"{root}/archive").parse_json()["job_id"]
    # The target has the job's marker, so only the roots prevent the write.
    (root / "archive").rename(tmp_path / "outside")
    (marker,) = (tmp_path / "outside").iterdir()
    (root / "archive").symlink_to(tmp_path / "outside")

    cluster.run_command("cancel", blocking_job.job_id, "--no-save")

    cluster.wait_for_progress(job_id, lambda job: "dataset_roots" in job["archive_error"])
    assert list((tmp_path / "outside").iterdir()) == [marker]


def test_a_job_below_a_removed_root_is_not_resumed(start_cluster, root, tmp_path):
    cluster = start_cluster("--dataset-root", root)
    job_id = post_job(cluster, root / "dataset").parse_json()["job_id"]
    cluster.run_command("wait", job_id)
    cluster.kill_process("coordinator-0")
    cluster.cluster_file.write_text(json.dumps(cluster.config | {"dataset_roots": [f"{tmp_path}/other"]}))
    cluster.restart_process("coordinator-0")

    assert cluster.send_request("POST", f"/v1/jobs/{job_id}/resume", body={"steps": 10}).status == 403


def test_workers_get_a_path_below_the_configured_root(start_cluster, root, tmp_path):
    (tmp_path / "link").symlink_to(root)
    cluster = start_cluster("--dataset-root", tmp_path / "link")

    job_id = cluster.submit_job(tmp_path / "link/dataset", 2, "--steps", 5)

    cluster.run_command("wait", job_id)
    assert cluster.get_json(f"/v1/jobs/{job_id}")["dataset"] == f"{tmp_path}/link/dataset"


@pytest.mark.private_namespaces
def test_a_blocked_root_delays_no_job_below_another(start_cluster, root, tmp_path):
    (tmp_path / "blocked").mkdir()
    cluster = start_cluster("--dataset-root", tmp_path / "blocked", "--dataset-root", root)

    with block_directory(tmp_path / "blocked"):
        cluster.run_command("wait", post_job(cluster, root / "dataset").parse_json()["job_id"])


@pytest.mark.private_namespaces
def test_a_blocked_upload_directory_gets_a_reply(start_cluster, root):
    (root / "blocked").mkdir()
    cluster = start_cluster("--dataset-root", root, "--failure-timeout", 3)
    job_id = cluster.submit_job(root / "dataset", 2, "--steps", 5)
    cluster.run_command("wait", job_id)
    manifest = cluster.send_request("GET", f"/v1/jobs/{job_id}/manifest").body
    upload = cluster.send_request("POST", "/v1/uploads?kind=checkpoint", body=manifest).parse_json()

    with block_directory(root / "blocked"):
        reply = cluster.get_json(
            f"/v1/uploads/{upload['upload_id']}/pieces/model/urls?directory={root}/blocked/checkpoint"
        )

    assert not reply["may_read_directory"]


def test_a_repointed_root_does_not_change_the_dataset_of_a_job(start_cluster, root, tmp_path):
    other_root, link = tmp_path / "other-root", tmp_path / "link"
    run_halograph("prepare", root / "dataset", "--redraw-split", "--output", other_root / "dataset")
    link.symlink_to(root)
    cluster = start_cluster("--dataset-root", link)
    blocking_job = EndlessJob(cluster, link / "dataset", 2)
    job_id = cluster.submit_job(link / "dataset", 2, "--steps", 5)

    link.unlink()
    link.symlink_to(other_root)
    cluster.run_command("cancel", blocking_job.job_id, "--no-save", exit_status=None)

    progress = cluster.wait_for_progress(job_id, lambda progress: "checksum" in progress.get("reason", ""))
    assert progress["step"] == 0
