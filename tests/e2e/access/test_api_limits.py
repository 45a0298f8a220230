"""One user's requests neither block the API nor outlast the user."""

import contextlib
import hmac
import resource
import socket
from urllib.parse import urlsplit

from e2e_support import send_request
from e2e_support.protobuf import encode_field


def test_requests_without_their_bodies_do_not_block_other_users(start_cluster):
    cluster = start_cluster()
    cluster.kill_process("coordinator-0")
    cluster.restart_process(
        "coordinator-0", preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (512, 512))
    )
    cluster.get_json("/v1/jobs")
    url = cluster.config["coordinator_urls"][0]
    headers = (
        b"POST /v1/jobs HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\nExpect: 100-continue\r\n\r\n"
    )

    with contextlib.ExitStack() as stack:
        for _ in range(512 // 4):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
            connection.sendall(headers)
            assert b"100 Continue" in connection.recv(100)

        assert send_request(url, "GET", "/v1/jobs", token=cluster.token).status == 200


def test_a_revoked_token_gets_401_whatever_its_body(shared_cluster):
    token = shared_cluster.run_command("user", "add", "former").stdout.strip()
    shared_cluster.run_command("user", "remove", "former")

    for path in ("/v1/jobs", "/v1/uploads", "/v1/users"):
        assert shared_cluster.send_request("POST", path, body={"invalid": 1}, token=token).status == 401


def test_a_signed_url_expires(shared_cluster, small_dataset):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 1)
    shared_cluster.run_command("wait", job_id)
    url = urlsplit(shared_cluster.get_json(f"/v1/jobs/{job_id}/pieces/model/urls")["urls"][0])
    *segments, expiry_time, _ = url.path.split("/")[2:]
    secret = (shared_cluster.directory / "credentials/secret").read_bytes()

    for age_seconds, expected_status in ((60, 200), (3660, 403)):
        path = f"/{'/'.join(segments)}/{int(expiry_time) - age_seconds}/"
        signature = hmac.digest(secret, f"transfer GET{path}".encode(), "sha256").hex()
        response = send_request(f"http://{url.netloc}", "GET", f"/{signature}{path}?offset=0&length=1")
        assert response.status == expected_status


def test_announced_uploads_do_not_block_other_users(shared_cluster):
    url = shared_cluster.config["coordinator_urls"][0]
    with contextlib.ExitStack() as stack:
        for name in ("first", "second"):
            token = shared_cluster.run_command("user", "add", name).stdout.strip()
            shared_cluster.run_command("user", "remove", name)
            headers = f"POST /v1/uploads HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n"
            headers += f"Content-Length: {1 << 30}\r\nExpect: 100-continue\r\n\r\n"
            for expected_status in (b" 100 ", b" 503 "):
                connection = stack.enter_context(socket.create_connection(("127.0.0.1", urlsplit(url).port)))
                connection.sendall(headers.encode())
                assert expected_status in connection.recv(100)

        body = encode_field(2, bytes(2 << 20))
        assert send_request(url, "POST", "/v1/uploads", token=shared_cluster.token, body=body).status == 200


def test_a_long_setting_is_listed_by_its_checksum(shared_cluster, small_dataset):
    job_ids = [
        shared_cluster.submit_job(
            small_dataset, 1, "--steps", 1, "--class-weights", f"{weight:.40f},1,1,{1:.40f}"
        )
        for weight in (1, 2)
    ]
    for job_id in job_ids:
        shared_cluster.run_command("wait", job_id)

    jobs = shared_cluster.get_json(f"/v1/jobs?job_ids={','.join(job_ids)}")["jobs"]

    assert [len(job["settings"]["class_weights"]) for job in jobs] == [32, 32]


def test_a_sweep_refuses_a_config_that_is_no_object(shared_cluster, small_dataset):
    body = {"dataset": str(small_dataset), "workers": 1, "config": '{"steps": 5}', "sweep": {"seed": [1, 2]}}

    response = shared_cluster.send_request("POST", "/v1/sweeps", body=body)

    assert (response.status, response.parse_json()["error"]) == (
        400,
        "config has type string, expected an object",
    )
