"""Commands that outlast a damaged replica, a lost upload target or a slow dataset."""

import contextlib
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from e2e_support import make_community_graph, prepare_graph, run_halograph, start_halograph, wait_until
from e2e_support.proxy import run_proxy


def test_relayed_export_turns_to_the_intact_replica_of_a_large_piece(start_cluster, tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=70_000, degree=1), tmp_path)
    cluster = start_cluster()
    job_id = cluster.submit_job(dataset, 1, "--hidden", 1024, "--layers", 2, "--steps", 0, "--embeddings")
    cluster.run_command("wait", job_id)
    piece = max(
        cluster.get_json(f"/v1/jobs/{job_id}/checkpoint")["pieces"], key=lambda piece: piece["byte_count"]
    )
    assert piece["byte_count"] > 256 << 20, "a worker verifies a smaller piece before it serves it"
    replica = piece["replicas"][0]
    with Path(cluster.processes[replica["worker"]]["directory"], replica["path"]).open("r+b") as file:
        file.seek(piece["byte_count"] // 2)
        file.write(b"damage")

    def hide_workers(path, body):
        return b'{"urls": []}' if "/urls?" in path else body

    with run_proxy(cluster, tmp_path, hide_workers) as cluster_file:
        run_halograph("export", job_id, "--output", tmp_path / "run", "--cluster", cluster_file)

    embeddings = tmp_path / "run" / "embeddings.npy"
    assert b"damage" not in embeddings.read_bytes()
    embeddings.unlink()


def test_upload_starts_again_after_the_loss_of_a_target(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3)
    original = cluster.finish_job(
        cluster.submit_job(small_dataset, 1, "--steps", 10), tmp_path / "run", "--checkpoint"
    )

    def wait_for_worker_states(*expected):
        wait_until(
            lambda: (
                tuple(worker["state"] for worker in cluster.get_json("/v1/workers")["workers"]) == expected
            ),
            f"the worker states {expected}",
        )

    cluster.kill_process("worker-2")
    wait_for_worker_states("idle", "idle", "lost")
    upload_count = 0

    def kill_target(path, body):
        nonlocal upload_count
        if path.startswith("/v1/uploads?") and (upload_count := upload_count + 1) == 1:
            cluster.kill_process("worker-1")
            cluster.restart_process("worker-2")
            wait_for_worker_states("idle", "lost", "idle")
        return body

    with run_proxy(cluster, tmp_path, kill_target) as cluster_file:
        result = run_halograph(
            "submit", small_dataset, "--resume-from", original.path, "--cluster", cluster_file
        )

    assert upload_count >= 2
    assert (
        cluster.finish_job(result.stdout.strip(), tmp_path / "resumed").read_digest()
        == original.read_digest()
    )


@contextlib.contextmanager
def serve_dataset(
    dataset, manifest_delay_seconds=0, stalled_response_count=0, is_unavailable=lambda path: False
):
    """Yields the URL. The first responses for shard_graph.bin stall after half of their body."""
    remaining_stalls = threading.Semaphore(stalled_response_count)

    class SlowHandler(BaseHTTPRequestHandler):
        def do_GET(self):
            if is_unavailable(self.path):
                return
            body = (dataset / self.path.lstrip("/")).read_bytes()
            if byte_range := self.headers["Range"]:
                first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
                self.send_response(206)
                self.send_header("Content-Range", f"bytes {first}-{last}/{len(body)}")
                body = body[first : last + 1]
            else:
                time.sleep(manifest_delay_seconds)
                self.send_response(200)
            with contextlib.suppress(ConnectionError):
                self.end_headers()
                if self.path.endswith("shard_graph.bin") and remaining_stalls.acquire(blocking=False):
                    self.wfile.write(body[: len(body) // 2])
                    self.rfile.read()  # Returns when the client disconnects.
                else:
                    self.wfile.write(body)

    with ThreadingHTTPServer(("127.0.0.1", 0), SlowHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
    assert not remaining_stalls.acquire(blocking=False)


def test_submit_waits_for_a_slow_dataset_beyond_its_retry_timeout(start_cluster, small_dataset):
    # A first attempt of the submission has 9 s.
    with serve_dataset(small_dataset, manifest_delay_seconds=10) as url:
        cluster = start_cluster("--dataset-root", url)
        job_id = cluster.submit_job(url, 3, "--retry-timeout", 5)

    assert [job["job_id"] for job in cluster.get_json("/v1/jobs")["jobs"]] == [job_id]


def test_submit_retries_a_stalled_dataset_response(start_cluster, small_dataset):
    with serve_dataset(small_dataset, stalled_response_count=1) as url:
        cluster = start_cluster("--dataset-root", url)
        cluster.run_command("wait", cluster.submit_job(url, 2, "--steps", 5))


def test_export_uses_the_copy_of_a_partly_moved_dataset_on_a_server(start_cluster, small_dataset, tmp_path):
    absent_paths = set()
    with serve_dataset(small_dataset, is_unavailable=absent_paths.__contains__) as url:
        cluster = start_cluster("--dataset-root", url, "--dataset-root", small_dataset)
        # The job's workers never read the URL, so their caches lack its blocks.
        job_id = cluster.submit_job(small_dataset, 2, "--steps", 2)
        cluster.run_command("wait", job_id)
        absent_paths.add("/edges.bin")
        body = {"steps": 4, "dataset": url}
        assert cluster.send_request("POST", f"/v1/jobs/{job_id}/resume", body=body).status == 200
        cluster.run_command("cancel", job_id, "--no-save")

        flags = ("--output", tmp_path / "run", "--scores", "--dataset", small_dataset)
        result = cluster.run_command("export", job_id, *flags)

    assert "using the dataset at" not in result.stderr, "the export did not try the copy first"
    assert (tmp_path / "run/scores.npy").exists()


def test_train_reports_an_unavailable_server_and_continues_after_its_return(small_dataset, tmp_path):
    is_restored, log_path = threading.Event(), tmp_path / "log"
    flags = ("--workers", 2, "--steps", 5, "--output", tmp_path / "run")

    def is_unavailable(path):
        return path.endswith("edges.bin") and not is_restored.is_set()

    with (
        serve_dataset(small_dataset, is_unavailable=is_unavailable) as url,
        start_halograph("train", url, *flags, log_path=log_path) as process,
    ):
        wait_until(lambda: f"{url}/edges.bin" in log_path.read_text(), "the reason of the stall", 120)
        is_restored.set()
        assert process.wait(timeout=120) == 0
