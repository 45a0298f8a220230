"""Tokens, dataset roots and malformed requests, against a local cluster."""

import contextlib
import json
import socket
import subprocess
from urllib.parse import urlsplit

import pytest
from e2e_support import run_halograph

ENDLESS = ("--steps", 1_000_000, "--hidden", 16, "--threads", 1)


def add_user(cluster, name, directory, *flags):
    """Returns a function that runs a command as the new user."""
    cluster.run_command("user", "add", name, "--output", directory / name, *flags)
    cluster_file = directory / name / "cluster.json"
    return lambda *arguments, **options: run_halograph(*arguments, "--cluster", cluster_file, **options)


def connect_to(url):
    return socket.create_connection((urlsplit(url).hostname, urlsplit(url).port), timeout=60)


def read_until_closed(connection):
    reply = b""
    with contextlib.suppress(ConnectionResetError):
        while chunk := connection.recv(65536):
            reply += chunk
    return reply


@pytest.mark.parametrize("token", [None, "", "wrong"])
def test_requests_need_a_valid_token(token, shared_cluster):
    for method, path in [
        ("GET", "/v1/jobs"),
        ("POST", "/v1/jobs"),
        ("GET", "/v1/jobs/any/progress"),
        ("GET", "/v1/workers"),
        ("POST", "/v1/users"),
        ("POST", "/v1/uploads"),
        ("GET", "/metrics"),
    ]:
        assert shared_cluster.send_request(method, path, token=token).status == 401, path


def test_only_the_owner_or_an_administrator_controls_a_job(shared_cluster, small_dataset, tmp_path):
    run_as_owner = add_user(shared_cluster, "owner", tmp_path)
    run_as_other = add_user(shared_cluster, "other", tmp_path)
    run_as_administrator = add_user(shared_cluster, "chief", tmp_path, "--administrator")
    assert sorted(path.name for path in (tmp_path / "owner").iterdir()) == ["cluster.json", "token"]
    job_id = run_as_owner("submit", small_dataset, "--workers", 2, *ENDLESS).stdout.strip()

    assert "owner" in run_as_other("list").stdout
    run_as_other("cancel", job_id, exit_status=1)
    run_as_owner("cancel", job_id)
    for command in [("resume", job_id), ("delete", job_id), ("user", "add", "x"), ("drain", "machine-0")]:
        run_as_other(*command, exit_status=1)
    assert shared_cluster.get_progress(job_id)["state"] == "cancelled"
    run_as_administrator("delete", job_id)


def test_a_replaced_or_removed_token_stops_working(shared_cluster, tmp_path):
    run_with_old_token = add_user(shared_cluster, "visitor", tmp_path)
    (tmp_path / "token").write_text(shared_cluster.run_command("user", "add", "visitor").stdout)

    run_with_old_token("list", exit_status=1)
    shared_cluster.run_command("list", "--token-file", tmp_path / "token")
    assert "visitor" in shared_cluster.run_command("user", "list").stdout

    shared_cluster.run_command("user", "remove", "visitor")
    result = shared_cluster.run_command("list", "--token-file", tmp_path / "token", exit_status=1)
    assert "token" in result.stderr


def test_node_directories_and_logs_hold_no_credentials(shared_cluster, small_dataset):
    shared_cluster.run_command("wait", shared_cluster.submit_job(small_dataset, 2, *ENDLESS, "--steps", 2))
    secrets = [shared_cluster.token.encode(), (shared_cluster.directory / "credentials/secret").read_bytes()]
    paths = [
        path
        for name in [*shared_cluster.processes, "logs"]
        for path in (shared_cluster.directory / name).rglob("*")
    ]
    assert any(path.suffix == ".piece" for path in paths)
    for path in filter(lambda path: path.is_file(), paths):
        contents = path.read_bytes()
        assert not any(secret in contents for secret in [*secrets, b"PRIVATE KEY"]), path


def test_jobs_read_and_write_only_below_the_dataset_roots(start_cluster, small_dataset, tmp_path):
    root = tmp_path / "root"
    root.mkdir()
    (root / "link").symlink_to(small_dataset)
    for name in ("root/dataset", "root-sibling"):
        run_halograph("prepare", small_dataset.parent / "input", "--output", tmp_path / name)
    cluster = start_cluster("--dataset-root", root)

    def submit_job(dataset, **config):
        body = {"dataset": str(dataset), "workers": 2, "config": {"steps": 1, **config}}
        return cluster.send_request("POST", "/v1/jobs", body=body).status

    own_url = cluster.config["coordinator_urls"][0]
    for dataset in [
        small_dataset,
        root / "link",
        tmp_path / "root-sibling",
        root / "../root-sibling",
        own_url,
    ]:
        assert submit_job(dataset) == 403, dataset
    assert submit_job(root / "dataset", archive_directory=str(tmp_path / "archive")) == 403
    assert submit_job(root / "dataset", archive_directory=str(root / "dataset/dataset.json/archive")) == 400
    assert cluster.get_json("/v1/jobs")["jobs"] == []
    cluster.run_command("wait", cluster.submit_job(root / "dataset", 2, "--steps", 1))


def test_a_repeated_submission_makes_one_job(shared_cluster, small_dataset):
    body = {"dataset": str(small_dataset), "workers": 1, "name": "repeated", "config": {"steps": 1}}
    for _ in range(2):
        response = shared_cluster.send_request(
            "POST", "/v1/jobs", body=body, headers={"Idempotency-Key": "k"}
        )
        shared_cluster.run_command("wait", response.parse_json()["job_id"])
    assert [job["name"] for job in shared_cluster.get_json("/v1/jobs")["jobs"]].count("repeated") == 1


def test_malformed_requests_are_refused_and_harm_no_job(start_cluster, small_dataset):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 2, *ENDLESS)
    before = cluster.wait_for_progress(job_id, lambda progress: progress["step"] > 0)
    url = cluster.config["coordinator_urls"][0]
    stalled_connection = connect_to(url)
    stalled_connection.sendall(b"GET /v1/jobs HTTP/1.1\r\nHost:")

    valid_body = {"dataset": str(small_dataset), "workers": 2}
    changes = [{"workers": 0}, {"workers": 2**64}, {"workers": "2"}, {"dataset": 1}, {"dataset": "/a\0b"}]
    changes += [{"config": []}, {"config": {"steps": -1}}, {"config": {"step": 1}}, {"name": "x" * 100_000}]
    bodies = [
        b"",
        b"{",
        b"[]",
        b"\xff\xfe",
        b"[" * 100_000,
        b'{"config":' + b"[" * 99_999 + b"]" * 99_999 + b"}",
    ]
    for body in bodies + [json.dumps({**valid_body, **change}).encode() for change in changes]:
        response = cluster.send_request("POST", "/v1/jobs", body=body)
        assert response.status in (400, 413), body[:100]
        assert response.parse_json()["error"]
    assert cluster.send_request("POST", "/v1/uploads", body=b"\xff" * 100).status == 400
    for path in [
        "/v1/jobs/%ff/progress",
        "/v1/jobs/..%2F..%2Ftoken",
        f"/v1/jobs/{job_id}/progress?wait_seconds=nan",
        f"/v1/jobs/{job_id}/pieces/..%2Flock?step=0&generation=1&offset=0&length=1",
        f"/v1/jobs/{job_id}/pieces/model?step=0&generation=1&offset=-1&length=99999999999999999999",
    ]:
        assert cluster.send_request("GET", path).status in (400, 404), path

    authorization = f"Authorization: Bearer {cluster.token}\r\n".encode()
    for request, status in [
        (b"\x00\x01 not http\r\n\r\n", b"400"),
        (b"POST /v1/jobs HTTP/1.1\r\n" + authorization + b"Content-Length: -1\r\n\r\n", b"400"),
        (b"POST /v1/jobs HTTP/1.1\r\n" + authorization + b"Content-Length: 99999999999\r\n\r\n", b"413"),
        (b"GET /v1/jobs HTTP/1.1\r\nCookie: " + b"x" * 60_000 + b"\r\n\r\n", b"431"),
    ]:
        with connect_to(url) as connection:
            connection.sendall(request)
            assert read_until_closed(connection).startswith(b"HTTP/1.1 " + status), request[:40]

    node_addresses = [worker["address"] for worker in cluster.get_json("/v1/workers")["workers"]]
    for address in [*node_addresses, f"127.0.0.1:{cluster.config['coordinators'][0]['control_port']}"]:
        with connect_to(f"//{address}") as connection:
            connection.sendall(b"\xff" * 1000)
            read_until_closed(connection)
    with stalled_connection:
        read_until_closed(stalled_connection)

    step = cluster.get_progress(job_id)["step"]
    after = cluster.wait_for_progress(job_id, lambda progress: progress["step"] > step)
    assert after["generation"] == before["generation"]
    assert len(cluster.get_json("/v1/jobs")["jobs"]) == 1


def test_long_polls_hold_up_no_other_request(start_cluster, small_dataset):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 3)  # It never starts.
    request = (
        f"GET /v1/jobs/{job_id}/progress?wait_seconds=20 HTTP/1.0\r\nAuthorization: Bearer {cluster.token}"
    )
    with contextlib.ExitStack() as stack:
        polls = [stack.enter_context(connect_to(cluster.config["coordinator_urls"][0])) for _ in range(240)]
        for poll in polls:
            poll.sendall(f"{request}\r\n\r\n".encode())
        cluster.run_command("cancel", job_id)
        # A poll that had delayed the cancellation would have ended before it.
        assert all(b'"state":"cancelled"' in read_until_closed(poll) for poll in polls)


def test_an_upload_that_parsing_would_expand_is_refused(shared_cluster):
    weights, unknown_field, empty_step_record = b"\x12\x04\0\0\0\0", b"  ", b"\x32\0"
    for extra_bytes, expected in [
        (b"", 200),
        (unknown_field * 100_000, 400),
        (empty_step_record * 100_000, 400),
    ]:
        assert (
            shared_cluster.send_request("POST", "/v1/uploads", body=weights + extra_bytes).status == expected
        )


@pytest.mark.private_namespaces
@pytest.mark.parametrize("mount_option", ["ro", "size=4k"])
def test_unwritable_output_directory_keeps_the_earlier_token(start_cluster, tmp_path, mount_option):
    cluster = start_cluster(machines=2)
    run_as_user = add_user(cluster, "user", tmp_path)
    output_directory = tmp_path / "unwritable"
    output_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", mount_option, "tmpfs", output_directory], check=True)

    result = cluster.run_command("user", "add", "user", "--output", output_directory, exit_status=1)

    assert str(output_directory) in result.stderr
    run_as_user("list")
    assert not list(output_directory.iterdir())
