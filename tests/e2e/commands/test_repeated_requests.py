"""A client repeats a request, and the first attempt takes effect too, or arrives late."""

import contextlib
import json
import socket
import ssl
import threading
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from e2e_support import EndlessJob, run_halograph


@contextlib.contextmanager
def run_first_coordinator(cluster, handle_attempt, tls_context=None):
    """Yields a function that runs a command whose first attempt goes to `handle_attempt`.

    That gets a function which delivers the attempt, and returns a status, or None to close the connection.
    """

    class RequestHandler(BaseHTTPRequestHandler):
        def handle_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            deliver = partial(
                cluster.send_request, self.command, self.path, body=body, headers=dict(self.headers)
            )
            if status := handle_attempt(deliver):
                self.send_error(status)

        do_GET = do_POST = do_DELETE = handle_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        cluster_file = write_cluster_file(cluster, [url, *cluster.config["coordinator_urls"]])
        try:
            yield lambda *arguments: run_halograph(*arguments, "--cluster", cluster_file)
        finally:
            server.shutdown()


def write_cluster_file(cluster, urls):
    path = cluster.directory / "client.json"
    path.write_text(json.dumps({**cluster.config, "coordinator_urls": urls}))
    return path


def test_abandoned_attempts_that_arrive_late_change_nothing(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    job = EndlessJob(cluster, small_dataset, 2)
    abandoned_attempts = []
    with run_first_coordinator(cluster, abandoned_attempts.append) as run_command:
        run_command("user", "add", "ada", "--output", tmp_path / "ada")
        run_command("cancel", job.job_id)
        run_command("drain", "--undo", "machine-1")
        deleted_job_id = run_command("submit", small_dataset, "--workers", 3).stdout.strip()
    cluster.run_command("resume", job.job_id)
    cluster.run_command("cancel", deleted_job_id)
    cluster.run_command("delete", deleted_job_id)
    job.wait_for_fields(state="running")
    cluster.send_request("POST", "/v1/machines/machine-1/drain")
    for deliver in abandoned_attempts:
        deliver()
    assert (
        cluster.send_request("GET", "/v1/user", token=(tmp_path / "ada/token").read_text().strip()).status
        == 200
    )
    assert [entry["job_id"] for entry in cluster.get_json("/v1/jobs?state=unfinished")["jobs"]] == [
        job.job_id
    ]
    assert cluster.get_json("/v1/workers")["workers"][1]["state"] == "draining"


def test_late_submission_without_an_attempt_number_creates_no_job_after_a_deletion(
    start_cluster, small_dataset
):
    cluster = start_cluster()
    body = {"dataset": str(small_dataset), "workers": 1, "config": {"steps": 1, "threads": 1}}
    deliver = partial(cluster.send_request, "POST", "/v1/jobs", body=body, headers={"Idempotency-Key": "key"})
    job_id = deliver().parse_json()["job_id"]
    cluster.run_command("wait", job_id)
    cluster.run_command("delete", job_id)

    # The abandoned attempt, which its retry has overtaken.
    assert deliver().parse_json()["job_id"] == job_id

    assert cluster.get_json("/v1/jobs")["jobs"] == []


def test_commands_succeed_if_their_first_reply_is_lost(start_cluster, small_dataset, tmp_path):
    def lose_reply(deliver):
        deliver()

    cluster = start_cluster(machines=3)
    cluster.kill_process("worker-2")
    job = EndlessJob(cluster, small_dataset, 2)
    job.advance_steps(1)
    cluster.run_command("cancel", job.job_id)
    with run_first_coordinator(cluster, lose_reply) as run_command:
        run_command("resume", job.job_id)
        run_command("user", "add", "ada", "--output", tmp_path / "ada")
        assert (
            cluster.send_request("GET", "/v1/user", token=(tmp_path / "ada/token").read_text().strip()).status
            == 200
        )
        run_command("user", "remove", "ada")
        run_command("remove-machine", "machine-2")
    assert sum(event.startswith("resumed") for event in job.get_events()) == 1


def test_repeated_cancellation_spares_a_resumed_job_also_under_a_new_leader(start_cluster, small_dataset):
    cluster = start_cluster()
    job = EndlessJob(cluster, small_dataset, 2)

    def cancel_job(attempt):
        return cluster.send_request(
            "POST",
            f"/v1/jobs/{job.job_id}/cancel?wait_seconds=0",
            body={"save": False},
            headers={"Halograph-Attempt": attempt},
        )

    assert cancel_job("request/0").parse_json()["state"] == "cancelled"
    cluster.run_command("resume", job.job_id)
    cluster.kill_process("coordinator-0")
    cluster.restart_process("coordinator-0")
    assert cancel_job("request/1").parse_json()["state"] != "cancelled"
    assert cancel_job("request/0").status == 409
    assert cancel_job("request").status == 400


@pytest.mark.parametrize("status", [502, 504])
def test_client_passes_over_a_proxy_whose_coordinator_is_down(shared_cluster, status):
    with run_first_coordinator(shared_cluster, lambda _: status) as run_command:
        assert "worker-0" in run_command("workers").stdout


def test_client_passes_over_a_coordinator_with_an_untrusted_certificate(shared_cluster):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    credentials = shared_cluster.directory / "credentials"
    context.load_cert_chain(credentials / "node.pem", credentials / "node-key.pem")
    with run_first_coordinator(shared_cluster, lambda _: 500, context) as run_command:
        assert "worker-0" in run_command("workers").stdout


def test_wait_ends_at_its_timeout_while_no_coordinator_answers(shared_cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        cluster_file = write_cluster_file(shared_cluster, [f"http://127.0.0.1:{listener.getsockname()[1]}"])
        result = run_halograph(
            "wait", "job-0", "--timeout", 1, "--cluster", cluster_file, exit_status=None, timeout=30
        )
    assert result.returncode == 6
    assert "--timeout 1" in result.stderr
