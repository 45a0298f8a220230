"""A job's whole history through the API and Python, TensorBoard events, and /metrics."""

import ssl
import subprocess

import halograph
import pytest
from e2e_support import EndlessJob

pytestmark = pytest.mark.usefixtures("python_package_environment")

SMALL_JOB = {"workers": 1, "hidden": 4, "layers": 1, "threads": 1}


def read_metrics(cluster):
    lines = cluster.send_request("GET", "/metrics").body.decode().splitlines()
    return {name: float(value) for name, value in (line.split() for line in lines if line[0] != "#")}


def test_pages_of_a_running_job_have_every_saved_step(shared_cluster, small_dataset, tmp_path):
    running_job = EndlessJob(
        shared_cluster, small_dataset, 1, "--layers", 1, "--checkpoint-interval", 1_000_000
    )
    job = halograph.Cluster(shared_cluster.cluster_file).get_job(running_job.job_id)
    assert job.read_history() == []
    # The first checkpoint then writes a history piece.
    running_job.advance_steps(8200)
    running_job.save_checkpoint()
    running_job.advance_steps(10)
    saved_step = running_job.save_checkpoint()["saved_step"]
    assert shared_cluster.get_json(f"/v1/jobs/{job.job_id}/checkpoint")["history_pieces"]

    pages = list(job.read_history_pages(page_size=3000))

    job.cancel_job()
    exported = job.export_results(tmp_path / "run").read_history()
    records = [record for page in pages for record in page]
    assert max(map(len, pages)) == 3000
    assert len(records) >= saved_step
    assert records == exported[: len(records)]
    piece_step = shared_cluster.get_json(f"/v1/jobs/{job.job_id}/checkpoint")["history_pieces"][0]["step"]
    for step in (piece_step - 1, piece_step, len(exported), len(exported) + 1):
        assert job.read_history(step) == exported[step - 1 :]
    for query in ("limit=0", "limit=10001", "from_step=-1"):
        assert shared_cluster.send_request("GET", f"/v1/jobs/{job.job_id}/steps?{query}").status == 400


def test_followed_history_has_each_step_once_through_a_crash_and_a_failover(start_cluster, small_dataset):
    cluster = start_cluster()
    running_job = EndlessJob(cluster, small_dataset, 2, "--checkpoint-interval", 50)
    job = halograph.Cluster(cluster.cluster_file).get_job(running_job.job_id)
    pages = job.read_history_pages(follow=True)
    records = next(pages)
    for name in ("worker-0", "coordinator-0"):
        cluster.kill_process(name)
        cluster.restart_process(name)
        records += next(pages)
    running_job.advance_steps(10)
    job.cancel_job()
    records += [record for page in pages for record in page]
    assert records == job.export_results("run").read_history()
    assert records[-1]["generation"] > 1


def read_scalars(log_directory, tag):
    """Returns the steps and values of `tag`. As in TensorBoard, a session's start discards earlier ones."""
    from tensorboardX.proto.event_pb2 import Event

    scalars = []
    content = b"".join(path.read_bytes() for path in sorted(log_directory.glob("events.out.tfevents.*")))
    while content:
        # A record is its length, a checksum, the event and another checksum.
        end = 12 + int.from_bytes(content[:8], "little")
        event, content = Event.FromString(content[12:end]), content[end + 4 :]
        if event.HasField("session_log"):
            scalars = [scalar for scalar in scalars if scalar[0] < event.step]
        scalars += [(event.step, value.simple_value) for value in event.summary.value if value.tag == tag]
    return scalars


def test_tensorboard_events_have_the_history(shared_cluster, small_dataset, tmp_path):
    pytest.importorskip("tensorboardX")
    cluster = halograph.Cluster(shared_cluster.cluster_file)
    job = cluster.submit_job(small_dataset, steps=30, evaluation_interval=10, **SMALL_JOB)

    job.write_tensorboard(tmp_path / "followed", follow=True)
    results = job.export_results(tmp_path / "run")
    for source in (job, results):
        source.write_tensorboard(tmp_path / "repeated")

    for name in ("followed", "repeated"):
        for tag, step_count in (("loss", 30), ("validation_accuracy", 3)):
            expected = [
                (record["step"], pytest.approx(record[tag]))
                for record in results.read_history()
                if tag in record
            ]
            assert len(expected) == step_count
            assert read_scalars(tmp_path / name, tag) == expected


def test_metrics_have_owners_and_validation_but_no_loss_without_steps(
    shared_cluster, small_dataset, tmp_path
):
    token_file = tmp_path / "token"
    token_file.write_text(shared_cluster.run_command("user", "add", "a.b@lab").stdout)
    job = EndlessJob(shared_cluster, small_dataset, 4, "--evaluation-interval", 1, "--token-file", token_file)
    job.advance_steps(5)
    queued_id = shared_cluster.submit_job(small_dataset, 1, "--priority", "low")

    values = read_metrics(shared_cluster)

    for job_id in (queued_id, job.job_id):
        shared_cluster.run_command("cancel", job_id)
    running, queued = f'job_id="{job.job_id}"', f'job_id="{queued_id}"'
    assert values[f'halograph_job_info{{{running},owner="a.b@lab",priority="normal",state="running"}}'] == 1
    assert values[f'halograph_job_info{{{queued},owner="admin",priority="low",state="queued"}}'] == 1
    assert [values[f"halograph_job_workers{{{labels}}}"] for labels in (running, queued)] == [4, 0]
    for name in ("loss", "validation_loss", "validation_accuracy"):
        assert values[f"halograph_job_{name}{{{running}}}"] > 0
        assert f"halograph_job_{name}{{{queued}}}" not in values


def test_metrics_have_the_certificate_expiry(shared_cluster):
    certificate = shared_cluster.cluster_file.parent / "credentials/node.pem"
    output = subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in", certificate], text=True)
    expected_time = ssl.cert_time_to_seconds(output.strip().removeprefix("notAfter="))
    expiry_time = read_metrics(shared_cluster)["halograph_certificate_expiry_timestamp_seconds"]
    assert expiry_time == pytest.approx(expected_time, abs=60)
