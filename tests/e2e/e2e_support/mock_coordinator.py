"""Serves web/ and fixed API replies on loopback, for states that are too costly to create with processes."""

import contextlib
import json
import mimetypes
import random
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from .binary import REPOSITORY

JOB_ID = "job-1"


def make_partitions(partition_count: int) -> list[dict[str, Any]]:
    """Healthy partitions whose busy times differ by up to 10%."""
    generator = random.Random(0)
    return [
        {
            "partition": index,
            "worker": f"worker-{index}",
            "machine": f"machine-{index // 16}",
            "step": 200,
            "max_staleness": generator.randint(6, 8),
            "busy_seconds": generator.uniform(0.095, 0.105),
            "wait_seconds": 0.2,
            "round_trip_seconds": 0.001,
            "straggler": False,
            "straggler_cause": None,
            "work_share": 1,
            "report_age_seconds": 0.2,
            "is_unresponsive": False,
        }
        for index in range(partition_count)
    ]


class MockCoordinator(ThreadingHTTPServer):
    """Has one running job. Tests modify `progress`, `replies` and `outage_reason` while it serves."""

    def __init__(self, partition_count: int) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        # While it is not empty, every API request gets status 503.
        self.outage_reason = ""
        self.requested_paths: list[str] = []
        self.progress: dict[str, Any] = {
            "job_id": JOB_ID,
            "name": "mock job",
            "owner": "admin",
            "state": "running",
            "reason": "",
            "step": 200,
            "total_steps": 400,
            "saved_step": 100,
            "staleness_bound": 8,
            "exchange_mode": "stale",
            "exchange_reason": "",
            "priority": "normal",
            "loss": 0.005,
            "metrics": {},
            "partitions": make_partitions(partition_count),
        }
        workers = [
            {**entry, "name": entry["worker"], "state": "busy"} for entry in self.progress["partitions"]
        ]
        history = [{"step": step, "loss": 1 / step, "exchange_mode": "stale"} for step in range(1, 201)]
        self.replies: dict[str, Any] = {
            "/web/coordinators.json": [self.url],
            "/v1/user": {"name": "admin", "is_administrator": True},
            "/v1/workers": {"workers": workers, "is_simulated": False},
            "/v1/jobs": {"jobs": [self.progress]},
            f"/v1/jobs/{JOB_ID}": {
                "dataset": "/data/roads",
                "dataset_info": {"task": "multiclass"},
                "config": {
                    "model": "sage",
                    "layers": 3,
                    "hidden": 64,
                    "optimizer": "adam",
                    "learning_rate": 0.003,
                },
                "job_id": JOB_ID,
                "owner": "admin",
            },
            f"/v1/jobs/{JOB_ID}/progress": self.progress,
            f"/v1/jobs/{JOB_ID}/history": {"history": history},
            f"/v1/jobs/{JOB_ID}/logs": {"events": []},
        }


class RequestHandler(BaseHTTPRequestHandler):
    server: MockCoordinator

    def parse_request(self) -> bool:
        is_valid = super().parse_request()
        if is_valid:
            self.server.requested_paths.append(self.path)
        return is_valid

    def do_GET(self) -> None:
        files = {f"/web/{path.name}": path for path in (REPOSITORY / "web").iterdir()}
        if path := files.get("/web/index.html" if self.path == "/" else self.path):
            self.send_reply(200, path.read_bytes(), str(mimetypes.guess_type(path)[0]))
        elif self.server.outage_reason:
            self.send_reply(503, json.dumps({"error": self.server.outage_reason}).encode())
        elif reply := self.server.replies.get(
            self.path, self.server.replies.get(self.path.partition("?")[0])
        ):
            self.send_reply(200, json.dumps(reply).encode())
        else:
            self.send_reply(404, b'{"error": "no such route"}')

    def send_reply(self, status: int, body: bytes, content_type: str = "application/json") -> None:
        with contextlib.suppress(ConnectionError):
            self.send_response(status)
            self.send_header("Content-Type", content_type)
            self.end_headers()
            self.wfile.write(body)

    def log_message(self, *arguments: object) -> None:
        pass


@contextlib.contextmanager
def run_mock_coordinator(partition_count: int) -> Iterator[MockCoordinator]:
    with MockCoordinator(partition_count) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
