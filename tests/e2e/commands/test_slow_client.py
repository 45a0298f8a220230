"""A client whose link to the coordinators is slow."""

import contextlib
import json
import socket
import socketserver
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.proxy import run_proxy

CLIENT_GROUP_ID = 4321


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


@pytest.mark.parametrize("hidden", [1024, 384])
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


@pytest.mark.private_namespaces
def test_a_checkpoint_crosses_a_link_on_which_its_piece_outlasts_the_request_timeout(
    start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 1, "--threads", 1, "--hidden", 256, "--steps", 1)
    run = cluster.finish_job(job_id, tmp_path / "run", "--checkpoint")
    (model_path,) = run.path.glob("checkpoint/model.*.piece")
    # Only the throttled proxy is open to the clients, so the leader relays the pieces.
    with run_throttling_proxy(cluster.config["coordinator_urls"][0], model_path.stat().st_size / 35) as url:
        rule = f"meta skgid {CLIENT_GROUP_ID} tcp dport != {urlsplit(url).port} reject with tcp reset"
        subprocess.run(
            ["nft", f"table ip faults {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"],
            check=True,
        )
        client_file = cluster.cluster_file.with_name("client.json")
        client_file.write_text(json.dumps(cluster.config | {"coordinator_urls": [url]}))

        def run_client(*arguments):
            return run_halograph(
                *arguments, "--cluster", client_file, "--retry-timeout", 20, group=CLIENT_GROUP_ID
            )

        with ThreadPoolExecutor() as executor:
            export = executor.submit(run_client, "export", job_id, "--output", tmp_path / "slow")
            resumed_id = run_client(
                "submit", small_dataset, "--resume-from", run.path, "--steps", 2
            ).stdout.strip()
            export.result()

    assert RunDirectory(tmp_path / "slow").read_digest() == run.read_digest()
    cluster.run_command("wait", resumed_id)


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
