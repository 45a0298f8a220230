"""Exports of running jobs, and the ways by which a checkpoint's bytes leave and enter a cluster."""

import json
import threading
import time
from urllib.parse import urlsplit

import pytest
from e2e_support import EndlessJob, RunDirectory, run_halograph, send_request, wait_until
from e2e_support.proxy import run_proxy

JOB = ("--threads", 1, "--rebalance", "off", "--synchronous-steps", 0)


@pytest.fixture(scope="module")
def finished_job(shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 20, *JOB)
    shared_cluster.run_command("wait", job_id)
    return job_id


def list_piece_files(cluster, step):
    return list(cluster.directory.glob(f"worker-*/jobs/*/cache-*.step-{step}.*"))


def is_relayed_piece(path):
    return "/pieces/" in path and "offset=" in path


def test_an_export_outlasts_later_checkpoints_its_lease_and_the_leader(
    start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster("--failure-timeout", 2)
    job = EndlessJob(cluster, small_dataset, 2)
    step = job.save_checkpoint()["saved_step"]
    is_replaced = threading.Event()
    lock = threading.Lock()

    def delay_first_piece(path, body):
        if "/urls?" in path:
            with lock:
                if not is_replaced.is_set():
                    cluster.kill_process("coordinator-0")
                    cluster.restart_process("coordinator-0")
                    job.save_checkpoint()
                    time.sleep(13)  # The lease lasts six failure timeouts.
                    is_replaced.set()
        return body

    with run_proxy(cluster, tmp_path, delay_first_piece) as cluster_file:
        run_halograph("export", job.job_id, "--checkpoint", "--cluster", cluster_file, "--output", tmp_path)

    assert is_replaced.is_set()
    assert RunDirectory(tmp_path).read_summary()["steps"] == step
    wait_until(lambda: not list_piece_files(cluster, step), "the deletion of the exported checkpoint")


def test_a_client_of_0_4_0_gets_no_lease(shared_cluster, finished_job):
    """It would export the last model of a job whose result is its synchronous one."""
    path = f"/v1/jobs/{finished_job}/downloads/outdated"
    response = shared_cluster.send_request("POST", path, headers={"User-Agent": "halograph"})

    assert response.status == 400
    assert "0.4.0 or earlier" in response.parse_json()["error"]


def test_an_abandoned_lease_expires(start_cluster, small_dataset):
    cluster = start_cluster("--failure-timeout", 2)
    job = EndlessJob(cluster, small_dataset, 2)
    step = job.save_checkpoint()["saved_step"]
    path = f"/v1/jobs/{job.job_id}/downloads/abandoned"
    assert cluster.send_request("POST", path).status == 200
    job.save_checkpoint()
    cluster.run_command("cancel", job.job_id)

    assert cluster.send_request("PUT", path).parse_json() == {"lease_seconds": 12}
    assert len(list_piece_files(cluster, step)) == 4
    wait_until(lambda: not list_piece_files(cluster, step), "the deletion of the leased checkpoint")
    assert cluster.send_request("PUT", path).status == 404


@pytest.mark.parametrize("way", ["shared directory", "direct", "relayed"])
def test_a_checkpoint_passes_the_leader_only_if_the_workers_are_unreachable(
    way, shared_cluster, finished_job, small_dataset, tmp_path
):
    paths = []

    def record_path(path, body):
        paths.append(path)
        if "/urls?" not in path:
            return body
        reply = json.loads(body)
        if way == "relayed":  # The workers answer no TLS handshake.
            reply["urls"] = [url.replace("http:", "https:") for url in reply["urls"]]
        if way == "direct":
            reply["may_read_directory"] = False
        if way == "shared directory" and "/uploads/" in path:
            # The client's copy disappears, so the upload succeeds only if the workers read the other.
            name = path.split("/")[5]
            (source,) = (tmp_path / "client-copy/checkpoint").glob(f"{name}.*")
            assert reply["may_read_directory"]
            source.unlink()
            reply = shared_cluster.get_json(path.replace("client-copy", "saved"))
        return json.dumps(reply).encode()

    with run_proxy(shared_cluster, tmp_path, record_path) as cluster_file:
        connection = ("--cluster", cluster_file)
        for name in ("saved", "client-copy"):
            run_halograph("export", finished_job, "--checkpoint", "--output", tmp_path / name, *connection)
        submission = ("submit", small_dataset, "--resume-from", tmp_path / "client-copy", *connection)
        job_id = run_halograph(*submission).stdout.strip()

    resumed = shared_cluster.finish_job(job_id, tmp_path / "resumed")
    assert resumed.read_digest() == RunDirectory(tmp_path / "saved").read_digest()
    relayed_resources = {path.split("/")[2] for path in paths if is_relayed_piece(path)}
    assert relayed_resources == ({"jobs", "uploads"} if way == "relayed" else set())


def test_a_signed_url_permits_one_method_on_one_file(shared_cluster, finished_job):
    path = f"/v1/jobs/{finished_job}/pieces/cache-0"
    url = urlsplit(shared_cluster.get_json(f"{path}/urls")["urls"][0])

    def request_range(method, signed_path, query="offset=5&length=100"):
        return send_request(f"http://{url.netloc}", method, f"{signed_path}?{query}")

    assert request_range("GET", url.path).body == shared_cluster.send_request("GET", path).body[5:105]
    assert request_range("GET", url.path, "offset=-1&length=1").status == 400
    assert request_range("PUT", url.path).status == 403
    assert request_range("GET", url.path.replace("cache-0", "cache-1")).status == 403
    assert request_range("GET", url.path + "%2Ftmp").status == 403


def test_workers_read_no_directory_outside_the_dataset_roots(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster("--dataset-root", small_dataset)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 1, *JOB)
    saved = cluster.finish_job(job_id, tmp_path, "--checkpoint")
    manifest = cluster.send_request("GET", f"/v1/jobs/{job_id}/manifest").body
    upload = cluster.send_request("POST", "/v1/uploads?kind=checkpoint", body=manifest).parse_json()

    for directory, expected in [(small_dataset, True), (tmp_path, False), (small_dataset / "..", False)]:
        reply = cluster.get_json(f"/v1/uploads/{upload['upload_id']}/pieces/model/urls?directory={directory}")
        assert reply["may_read_directory"] == expected
    cluster.run_command("wait", cluster.submit_job(small_dataset, 2, "--resume-from", saved.path))


def test_the_backup_of_a_waiting_job_has_the_settings_of_its_resumption(
    shared_cluster, small_dataset, tmp_path
):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 2, *JOB)
    shared_cluster.run_command("wait", job_id)
    shared_cluster.run_command("resume", job_id, "--steps", 5, "--learning-rate", 0.002, "--workers", 64)
    shared_cluster.run_command("export", job_id, "--checkpoint", "--output", tmp_path / "backup")
    shared_cluster.run_command("cancel", job_id)

    restored_id = shared_cluster.submit_job(small_dataset, 2, "--resume-from", tmp_path / "backup")

    summary = shared_cluster.finish_job(restored_id, tmp_path / "restored").read_summary()
    assert (summary["steps"], summary["config"]["learning_rate"]) == (5, 0.002)


@pytest.mark.parametrize("piece_name", ["results-1", "cache-1", "model"])
@pytest.mark.parametrize("damage", ["deleted", "truncated", "altered"])
def test_a_backup_needs_only_its_model(piece_name, damage, shared_cluster, small_dataset, tmp_path):
    archive = tmp_path / "archive"
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 5, "--archive-directory", archive, *JOB)
    expected_losses = shared_cluster.finish_job(job_id, tmp_path / "first").read_losses()
    (path,) = archive.glob(f"*/step-*/{piece_name}.*")
    content = path.read_bytes()
    path.unlink()
    if damage != "deleted":
        path.write_bytes(content[:-1] + (bytes([content[-1] ^ 1]) if damage == "altered" else b""))

    submit = ("submit", small_dataset, "--resume-from", archive, "--steps", 8)
    result = shared_cluster.run_command(*submit, exit_status=int(piece_name == "model"))

    assert (piece_name in result.stderr) == (piece_name != "results-1")
    if piece_name != "model":
        losses = shared_cluster.finish_job(result.stdout.strip(), tmp_path / "restored").read_losses()
        assert (len(losses), losses[:5]) == (8, expected_losses)


def test_an_export_keeps_a_later_step_than_the_cluster_has(shared_cluster, finished_job, tmp_path):
    """The later model stands for one that the job had saved before a rollback of the cluster."""
    shared_cluster.export_job(finished_job, tmp_path, "--checkpoint")
    (model,) = tmp_path.glob("checkpoint/model.*")
    model = model.rename(model.with_name(model.name.replace("step-20", "step-30")))
    export = ("export", finished_job, "--checkpoint", "--output", tmp_path)
    assert "has step 30" in shared_cluster.run_command(*export, exit_status=1).stderr
    assert model.exists()
    shared_cluster.run_command(*export, "--overwrite")

    summary = RunDirectory(tmp_path).read_summary()
    (tmp_path / "summary.json").write_text(json.dumps(summary | {"steps": 40}))
    result = shared_cluster.run_command("export", finished_job, "--output", tmp_path, exit_status=1)
    assert "has step 40" in result.stderr
