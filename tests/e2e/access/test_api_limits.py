"""One user's requests neither block the API nor outlast the user."""

import contextlib
import hmac
import resource
import socket
import struct
from urllib.parse import urlsplit

import xxhash
from e2e_support import send_request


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


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, contents):
    return encode_varint(number << 3 | 2) + encode_varint(len(contents)) + contents


def rewrite_piece(directory, name, change_payload):
    """Returns the piece of step 1 and generation 1 as a field of its manifest."""
    (path,) = directory.glob(f"{name}.*")
    payload = change_payload(path.read_bytes()[40:])
    contents = path.read_bytes()[:32] + struct.pack("<Q", len(payload)) + payload
    checksum = xxhash.xxh3_128_hexdigest(contents)
    path.unlink()
    (directory / f"{name}.step-1.generation-1.{checksum}.piece").write_bytes(contents)
    piece = encode_field(1, name.encode()) + b"\x10\x01\x18\x01" + encode_field(4, checksum.encode())
    return encode_field(4, piece + b"\x28" + encode_varint(len(contents)))


def test_a_checkpoint_with_megabytes_of_text_fails_only_its_job(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    run = cluster.finish_job(cluster.submit_job(small_dataset, 2, "--steps", 1), tmp_path, "--checkpoint")
    directory = run.path / "checkpoint"
    step_record = encode_field(6, b"\x08\x01" + encode_field(8, b"x" * (9 << 20)))
    old_entry = rewrite_piece(directory, "model", lambda payload: payload)
    new_entry = rewrite_piece(directory, "model", lambda payload: payload + step_record)
    rewrite_piece(directory, "manifest", lambda payload: payload.replace(old_entry, new_entry))

    job_id = cluster.submit_job(small_dataset, 2, "--resume-from", run.path, "--steps", 5)

    assert "expected at most" in cluster.run_command("wait", job_id, "--timeout", 60, exit_status=3).stderr
