"""The Python package trains, submits, watches and exports, and leaves no process."""

import http.server
import json
import os
import signal
import socket
import subprocess
import sys
import threading

import halograph
import numpy as np
import pytest
from e2e_support import BINARY, REPOSITORY, find_processes_using, train_graph, wait_until
from e2e_support.mock_coordinator import JOB_ID, run_mock_coordinator

ENDLESS_JOB = {"workers": 2, "hidden": 8, "steps": 1_000_000}


pytestmark = pytest.mark.usefixtures("python_package_environment")


@pytest.fixture
def cluster(shared_cluster):
    return halograph.Cluster(shared_cluster.cluster_file)


def test_the_package_has_the_version_of_the_binary():
    version_line = subprocess.run([BINARY, "--version"], capture_output=True, text=True, check=True).stdout
    assert halograph.__version__ == version_line.split()[1]


def test_training_equals_the_command_and_the_model_reproduces_it(small_graph, small_dataset, tmp_path):
    results = halograph.train_model(
        small_dataset,
        tmp_path / "run",
        workers=2,
        threads=1,
        steps=np.int64(20),
        hidden=16,
        precision="fp32",
        guard=False,
        layer_norm=True,
        residual=False,
        linear_head=False,
        class_weights=np.array([1, 2.5, 1, 1]),
        scores=True,
        embeddings=True,
    )
    flags = "--steps 20 --hidden 16 --precision fp32 --guard off --layer-norm --class-weights 1,2.5,1,1"
    expected = train_graph(small_dataset, tmp_path / "expected", 2, *flags.split())
    summary = results.read_summary()
    assert summary["weights_digest"] == expected.read_digest()
    assert [record["loss"] for record in results.read_history()] == expected.read_losses()
    assert results.read_embeddings().shape == (1000, 16)
    assert results.read_node_ids() == [str(row) for row in range(1000)]
    np.testing.assert_array_equal(results.read_predictions(), results.read_scores().argmax(axis=1))
    halograph.binary.check_option_names("train", summary["config"])

    predicted = halograph.predict_nodes(results, small_dataset, tmp_path / "predicted", scores=True)
    np.testing.assert_allclose(predicted.read_scores(), results.read_scores(), atol=1e-4)
    with pytest.raises(halograph.InputError, match="embeddings=True"):
        predicted.read_embeddings()
    with pytest.raises(halograph.CommandError, match="--steps was 20 and is now 21"):
        halograph.train_model(small_dataset, results, workers=2, steps=21)

    torch = pytest.importorskip("torch")
    scores = results.load_model()(torch.tensor(small_graph.features), torch.tensor(small_graph.edge_index))
    np.testing.assert_allclose(scores.detach(), results.read_scores(), atol=1e-4)


def test_an_exception_from_the_callback_saves_a_checkpoint_for_the_next_call(small_dataset, tmp_path):
    samples = []

    def stop_after_progress(progress):
        samples.append(progress)
        if progress.state == "running" and progress.step > 0:
            raise StopIteration

    for _ in range(2):
        with pytest.raises(StopIteration):
            halograph.train_model(small_dataset, tmp_path, on_progress=stop_after_progress, **ENDLESS_JOB)
        assert find_processes_using(tmp_path) == []
    first_stop = next(sample for sample in samples if sample.state == "running" and sample.step > 0)
    assert first_stop.saved_step is None
    assert samples[-1].saved_step >= first_stop.step


def test_an_interrupted_run_continues_at_another_learning_rate_on_request(small_dataset, tmp_path):
    def collect_losses(**options):
        losses = {}

        def record_loss(progress):
            if progress.state == "running" and progress.step > (progress.saved_step or 0) + 5:
                losses[progress.step] = progress.loss
            if len(losses) == 2:
                raise StopIteration

        with pytest.raises(StopIteration):
            halograph.train_model(
                small_dataset, tmp_path, on_progress=record_loss, staleness=0, **ENDLESS_JOB, **options
            )
        return list(losses.values())

    with pytest.raises(halograph.CommandError, match="no unfinished run"):
        collect_losses(resume=True)
    earlier, later = collect_losses(learning_rate=1e-4)
    with pytest.raises(halograph.CommandError, match="--resume accepts another"):
        collect_losses(learning_rate=0)

    first, second = collect_losses(learning_rate=0, resume=True)

    assert earlier > later >= first == second


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_a_signal_to_the_interpreter_saves_a_checkpoint_and_leaves_no_process(
    small_dataset, tmp_path, signal_number
):
    program = f"""
import signal, halograph
signal.signal(signal.SIGINT, signal.default_int_handler)
report = lambda progress: progress.step and print(progress.step, flush=True)
halograph.train_model({str(small_dataset)!r}, {str(tmp_path)!r}, on_progress=report, **{ENDLESS_JOB})
"""
    with subprocess.Popen(
        [sys.executable, "-c", program],
        env={**os.environ, "PYTHONPATH": str(REPOSITORY / "python/src")},
        stdout=subprocess.PIPE,
        start_new_session=True,
    ) as process:
        try:
            step = int(process.stdout.readline())
            assert len(find_processes_using(tmp_path)) > 2
        finally:
            os.killpg(process.pid, signal_number)
        assert process.wait() == -signal_number
    if signal_number == signal.SIGINT:
        assert find_processes_using(tmp_path) == []
    wait_until(lambda: not find_processes_using(tmp_path), "the processes to end")

    def check_saved_step(progress):
        assert progress.saved_step >= step
        raise StopIteration

    with pytest.raises(StopIteration):
        halograph.train_model(small_dataset, tmp_path, on_progress=check_saved_step, **ENDLESS_JOB)


def test_a_submitted_job_is_watched_extended_exported_and_deleted(cluster, small_dataset, tmp_path):
    name = "--steps=1 'é' $HOME"
    job = cluster.submit_job(halograph.Dataset(small_dataset), workers=2, steps=10, name=name)
    assert list(job.watch_progress())[-1].state == "succeeded"
    job.resume_job(steps=15)
    samples = []
    final = cluster.get_job(job.job_id).wait_for_success(on_progress=samples.append)
    assert (final.step, final.saved_step, final.name) == (15, 15, name)
    assert samples[-1] == final == job.get_status()
    assert final in cluster.list_jobs()
    assert len(cluster.list_workers()) == 4
    assert job.get_history(from_step=12)[-1]["step"] == 15
    assert job.get_events()[0]["message"]

    results = job.export_results(tmp_path / "run", scores=True)
    assert len(results.read_history()) == 15
    assert results.read_scores().shape == (1000, 4)
    job.delete_job()
    with pytest.raises(halograph.ApiError, match=job.job_id) as error:
        job.get_status()
    assert error.value.status == 404


def test_timeout_of_a_sweep_has_the_error_class_of_a_job(cluster, small_dataset):
    sweep = cluster.submit_sweep(small_dataset, {"seed": [0, 1]}, **ENDLESS_JOB)
    try:
        with pytest.raises(halograph.WaitTimeoutError, match="has not ended"):
            sweep.wait_for_success(timeout=0.5)
    finally:
        sweep.cancel_jobs(save=False)


def test_a_job_outlives_a_timeout_and_is_cancelled(cluster, small_dataset):
    job = cluster.submit_job(small_dataset, **ENDLESS_JOB)
    try:
        step = next(progress.step for progress in job.watch_progress() if progress.step > 0)
        with pytest.raises(halograph.WaitTimeoutError, match="is still running"):
            job.wait_for_success(timeout=0)
        job.save_checkpoint()
    finally:
        job.cancel_job()
    assert job.get_status().saved_step >= step
    with pytest.raises(halograph.JobCancelledError):
        job.wait_for_success()


def test_errors_have_types_and_messages(cluster, small_dataset, tmp_path, monkeypatch):
    diverging_job = {**ENDLESS_JOB, "learning_rate": 1e30}
    with pytest.raises(halograph.JobFailedError, match="finite"):
        cluster.submit_job(small_dataset, **diverging_job).wait_for_success()
    with pytest.raises(halograph.UsageError, match=r"keyword argument 'hiden' \(did you mean 'hidden'"):
        cluster.submit_job(small_dataset, workers=2, hiden=8)
    with pytest.raises(halograph.CommandError, match="dropout"):
        cluster.submit_job(small_dataset, workers=2, dropout=2)
    (tmp_path / "token").write_text("revoked")
    with pytest.raises(halograph.ApiError) as error:
        halograph.Cluster(cluster.cluster_file, token_file=tmp_path / "token").list_jobs()
    assert error.value.status == 401
    with pytest.raises(halograph.InputError, match="cannot read the cluster file"):
        halograph.Cluster(tmp_path / "token")
    monkeypatch.setenv("HALOGRAPH_BINARY", str(tmp_path / "absent"))
    with pytest.raises(halograph.CommandError, match="set HALOGRAPH_BINARY"):
        cluster.submit_job(small_dataset, workers=2)


def test_queries_skip_coordinators_that_refuse_or_never_answer(shared_cluster, tmp_path):
    def open_cluster(urls, **options):
        config = {"coordinator_urls": urls, "token_file": shared_cluster.config["token_file"]}
        (tmp_path / "cluster.json").write_text(json.dumps(config))
        return halograph.Cluster(tmp_path / "cluster.json", **options)

    with socket.socket() as refusing, socket.create_server(("127.0.0.1", 0)) as silent:
        refusing.bind(("127.0.0.1", 0))
        urls = [f"http://127.0.0.1:{server.getsockname()[1]}" for server in (refusing, silent)]
        assert len(open_cluster(urls + shared_cluster.config["coordinator_urls"]).list_workers()) == 4
        with pytest.raises(halograph.ClusterUnavailableError, match="refused"):
            open_cluster(urls[:1], retry_timeout=0).list_jobs()


@pytest.fixture
def leaderless_cluster_file(tmp_path):
    with run_mock_coordinator(1) as coordinator:
        coordinator.outage_reason = "no leader"
        (tmp_path / "token").write_text("token")
        cluster_file = tmp_path / "cluster.json"
        cluster_file.write_text(json.dumps({"coordinator_urls": [coordinator.url], "token_file": "token"}))
        yield cluster_file


@pytest.mark.parametrize(
    ("timeout", "retry_timeout", "expected_error"),
    [(0.3, None, halograph.WaitTimeoutError), (600, 0, halograph.ClusterUnavailableError)],
)
def test_the_error_names_the_timeout_that_passed(
    timeout, retry_timeout, expected_error, leaderless_cluster_file
):
    job = halograph.Job(halograph.Cluster(leaderless_cluster_file, retry_timeout=retry_timeout), JOB_ID)
    with pytest.raises(expected_error, match="no leader"):
        job.wait_for_success(timeout)


@pytest.mark.xfail(
    strict=True, raises=halograph.ClusterUnavailableError, reason="its listing has no deadline"
)
def test_timeout_of_a_sweep_passes_during_an_outage(leaderless_cluster_file):
    sweep = halograph.Sweep(halograph.Cluster(leaderless_cluster_file, retry_timeout=4), "sweep-0")
    with pytest.raises(halograph.WaitTimeoutError):
        sweep.wait_for_success(timeout=0.3)


@pytest.mark.parametrize("status", [502, 504])
def test_query_is_retried_after_the_json_error_of_a_proxy(status, tmp_path):
    replies = [(status, b'{"message": "no upstream"}'), (200, b'{"workers": []}')]

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            reply_status, body = replies.pop(0)
            self.send_response(reply_status)
            self.end_headers()
            self.wfile.write(body)

    with http.server.HTTPServer(("127.0.0.1", 0), ProxyHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        (tmp_path / "token").write_text("token")
        config = {"coordinator_urls": [f"http://127.0.0.1:{server.server_port}"], "token_file": "token"}
        (tmp_path / "cluster.json").write_text(json.dumps(config))
        try:
            assert halograph.Cluster(tmp_path / "cluster.json").list_workers() == []
        finally:
            server.shutdown()


def test_loaded_model_replaces_missing_features_as_training_did(tmp_path):
    torch = pytest.importorskip("torch")
    pytest.importorskip("torch_geometric")
    torch.manual_seed(0)
    x, edge_attr, edge_index = 50 + torch.randn(100, 3), 7 + torch.randn(300, 2), torch.randperm(10_000)[:300]
    edge_index = torch.stack([edge_index // 100, edge_index % 100])
    x[::7, 1] = edge_attr[::5, 0] = torch.nan
    dataset = halograph.prepare_arrays(
        tmp_path / "dataset",
        edge_index=edge_index,
        features=x,
        edge_features=edge_attr,
        edge_labels=torch.arange(300) % 3,
        missing_features="mean",
    )
    run = halograph.train_model(
        dataset, tmp_path / "run", workers=1, model="gine", hidden=8, steps=2, precision="fp32", scores=True
    )
    model = run.load_model()
    scores = model.pair_decoder(model(x, edge_index, edge_attr=edge_attr), edge_index, edge_attr)
    torch.testing.assert_close(scores, torch.tensor(run.read_scores()), rtol=0, atol=1e-4)
