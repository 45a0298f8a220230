"""The leader is blocked or fails between two transactions of one request."""

import base64
import contextlib
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from e2e_support import send_request, wait_until
from e2e_support.external_etcd import run_external_etcd
from e2e_support.store_faults import get_directory, kill_processes, restart_processes


class ProxyHandler(BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        proxy = self.server
        body = self.rfile.read(int(self.headers["Content-Length"]))
        operations = json.loads(body).get("success", [])
        keys = [base64.b64decode(write["key"]) for entry in operations for write in entry.values()]
        is_commit = any(key.endswith(b"/header") for key in keys)
        if is_commit and proxy.trigger_keys and not proxy.is_released.is_set():
            proxy.is_blocking.set()
            proxy.is_released.wait()
            if proxy.drops_blocked_commits:
                return
        if is_commit and proxy.is_trigger(keys):
            proxy.trigger_keys = keys
        with contextlib.suppress(OSError):
            response = send_request(proxy.etcd_url, "POST", self.path, body=body)
            self.send_response(response.status)
            self.end_headers()
            self.wfile.write(response.body)


class EtcdProxy(ThreadingHTTPServer):
    """Blocks the commits after the first whose keys satisfy `is_trigger`, until the release."""

    request_queue_size = 128

    def __init__(self, etcd_url):
        super().__init__(("127.0.0.1", 0), ProxyHandler)
        self.etcd_url = etcd_url
        self.is_trigger = lambda keys: False
        self.trigger_keys = []
        self.drops_blocked_commits = True
        self.is_blocking, self.is_released = threading.Event(), threading.Event()


@pytest.fixture
def proxy(tmp_path):
    with run_external_etcd(tmp_path / "etcd") as etcd, EtcdProxy(etcd.url) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.is_released.set()
        server.shutdown()


@pytest.fixture
def cluster(proxy, start_cluster):
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    kill_processes(cluster, ["coordinator-0"])
    cluster.processes["coordinator-0"]["command"] += ["--etcd", f"http://127.0.0.1:{proxy.server_port}"]
    cluster.restart_process("coordinator-0")
    cluster.run_command("user", "add", "ada")
    return cluster


@contextlib.contextmanager
def run_until_blocked(proxy, is_trigger, function):
    proxy.is_trigger = is_trigger
    with ThreadPoolExecutor() as executor:
        future = executor.submit(function)
        try:
            assert proxy.is_blocking.wait(60)
            yield future
        finally:
            proxy.is_released.set()


@pytest.mark.parametrize(
    ("path", "deleted_key"),
    [("/v1/users/ada", b"/users/ada"), ("/v1/machines/machine-2", b"/workers/worker-2")],
)
def test_repeated_deletion_succeeds_after_a_failure_that_follows_its_change(
    cluster, proxy, path, deleted_key
):
    cluster.kill_process("worker-2")
    wait_until(lambda: cluster.get_json("/v1/health")["worker_count"] == 2, "the worker's loss")

    def send_deletion():
        return cluster.send_request("DELETE", path, headers={"Halograph-Attempt": "request/1"})

    with run_until_blocked(
        proxy, lambda keys: any(key.endswith(deleted_key) for key in keys), send_deletion
    ) as reply:
        kill_processes(cluster, ["coordinator-0"])
        cluster.restart_process("coordinator-0")
    assert reply.result().status == 200


def test_reply_waits_until_the_holders_have_stored_its_confirmation(cluster, proxy):
    def revoke_token():
        return cluster.send_request("DELETE", "/v1/users/ada", headers={"Halograph-Attempt": "request/0"})

    # Only a copy with the confirmation, which is the next commit, reveals the change after a hidden rollback.
    proxy.is_trigger = lambda keys: any(b"/users/" in key for key in keys)
    proxy.drops_blocked_commits = False
    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        reply = executor.submit(revoke_token)
        assert proxy.is_blocking.wait(60)
        for name in ("worker-0", "worker-1"):
            cluster.pause_process(name)
            stack.callback(cluster.resume_process, name)
        proxy.is_released.set()
        assert not wait([reply], timeout=1).done
    assert reply.result().status == 200


def test_sweep_is_completed_after_a_failover_that_loses_its_uploads(cluster, proxy, small_dataset, tmp_path):
    job_count = 60
    first_id = cluster.submit_job(small_dataset, 1, "--steps", 1, "--threads", 1, "--hidden", 8)
    cluster.finish_job(first_id, tmp_path / "run")
    (tmp_path / "sweep.toml").write_text(f"seed = {list(range(job_count))}\n")

    def submit_sweep():
        # The cluster has too few workers, so no job starts.
        flags = ["--initial-weights", tmp_path / "run/model.safetensors", "--sweep", tmp_path / "sweep.toml"]
        return cluster.run_command("submit", small_dataset, "--workers", 4, "--threads", 1, *flags)

    with run_until_blocked(
        proxy, lambda keys: sum(b"/manifests/" in key for key in keys) > 5, submit_sweep
    ) as result:
        kill_processes(cluster, cluster.processes)
        for name in cluster.get_process_names("worker"):
            for path in get_directory(cluster, name).glob("jobs/*"):
                if not any(path.name.encode() in key for key in proxy.trigger_keys):
                    shutil.rmtree(path)
        restart_processes(cluster, cluster.processes)
    assert "starts again" in result.result().stderr
    jobs = [job for job in cluster.get_json("/v1/jobs?limit=1000")["jobs"] if job["job_id"] != first_id]
    assert {job["sweep_id"] for job in jobs} == {result.result().stdout.strip()}
    assert len({job["name"] for job in jobs}) == len(jobs) == job_count
