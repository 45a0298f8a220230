"""A client whose link to the coordinators is slow."""

import contextlib
import json
import socket
import socketserver
import threading
import time
from urllib.parse import urlsplit

import pytest
from e2e_support import run_halograph, train_graph
from e2e_support.proxy import run_proxy


def forward_bytes(source, destination, bytes_per_second):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            time.sleep(len(data) / bytes_per_second)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def run_throttling_proxy(url, bytes_per_second):
    target = urlsplit(url)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection((target.hostname, target.port)) as upstream:
                arguments = (self.request, upstream, bytes_per_second)
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
                forward_bytes(upstream, self.request, bytes_per_second)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{target.scheme}://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()


BELOW_MINIMUM_RATE = pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="journal/slow-upload-of-weights.md"
)


@pytest.mark.parametrize("hidden", [1024, pytest.param(384, marks=BELOW_MINIMUM_RATE)])
def test_upload_of_weights_outlasts_the_request_timeout(start_cluster, small_dataset, tmp_path, hidden):
    flags = ("--threads", 1, "--hidden", hidden, "--steps", 1)
    weights = train_graph(small_dataset, tmp_path / "run", 1, *flags).path / "model.safetensors"
    cluster = start_cluster(machines=2, coordinators=1)
    config = json.loads(cluster.cluster_file.read_text())
    client_file = cluster.cluster_file.with_name("client.json")
    # The upload has the weights and two moments, and a request's usual timeout is 30 s.
    bytes_per_second = 3 * weights.stat().st_size / 33

    with run_throttling_proxy(config["coordinator_urls"][0], bytes_per_second) as url:
        client_file.write_text(json.dumps(config | {"coordinator_urls": [url]}))
        flags += ("--initial-weights", weights, "--cluster", client_file, "--retry-timeout", 20)
        job_id = run_halograph("submit", small_dataset, "--workers", 1, *flags).stdout.strip()

    cluster.run_command("wait", job_id)


@pytest.mark.parametrize("is_responsive", [True, False])
def test_upload_of_weights_is_repeated_only_if_the_coordinator_stops_answering(
    start_cluster, small_dataset, tmp_path, is_responsive
):
    flags = ("--threads", 1, "--steps", 1)
    weights = train_graph(small_dataset, tmp_path / "run", 1, *flags).path / "model.safetensors"
    cluster = start_cluster(machines=2, coordinators=1)
    has_first_upload, has_second_upload = threading.Event(), threading.Event()

    def delay_reply(path, body):
        if path == "/v1/uploads":
            (has_second_upload if has_first_upload.is_set() else has_first_upload).set()
        if path == "/v1/uploads" or (has_first_upload.is_set() and not is_responsive):
            has_second_upload.wait(45 if is_responsive else 120)
        return body

    with run_proxy(cluster, tmp_path, delay_reply) as client_file:
        flags += ("--initial-weights", weights, "--cluster", client_file)
        job_id = run_halograph("submit", small_dataset, "--workers", 1, *flags).stdout.strip()

    assert has_second_upload.is_set() != is_responsive
    cluster.run_command("wait", job_id)
