"""An HTTP client of one cluster."""

import http.client
import itertools
import json
import ssl
import time
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from .records import RecordWriter

REQUEST_TIMEOUT_SECONDS = 5


@dataclass(frozen=True)
class Reply:
    """`status` is 0 if no reply arrived."""

    status: int
    body: Any


class ClusterAccess:
    """The part of cluster.json that a client needs. Relative paths are relative to that file."""

    def __init__(self, cluster_file: Path) -> None:
        config = json.loads(cluster_file.read_text())
        self.cluster_file = cluster_file
        self.cluster_id: str = config.get("cluster_id", "")
        self.urls: list[str] = config["coordinator_urls"]
        self.failure_timeout: float = config.get("failure_timeout_seconds", 10)
        self.token = (cluster_file.parent / config["token_file"]).read_text().strip()
        ca_file = config.get("ca_file")
        self.tls_context = (
            ssl.create_default_context(cafile=cluster_file.parent / ca_file) if ca_file else None
        )


class ApiClient:
    """Keeps one connection per coordinator, and records every request and reply. Not thread-safe."""

    def __init__(self, access: ClusterAccess, writer: RecordWriter) -> None:
        self._access = access
        self._writer = writer
        self._connections = {url: self._make_connection(url) for url in access.urls}

    def _make_connection(self, url: str) -> http.client.HTTPConnection:
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(
                parts.netloc, timeout=REQUEST_TIMEOUT_SECONDS, context=self._access.tls_context
            )
        return http.client.HTTPConnection(parts.netloc, timeout=REQUEST_TIMEOUT_SECONDS)

    def send_request(
        self,
        url: str,
        method: str,
        path: str,
        body: object = None,
        idempotency_key: str | None = None,
        attempt: str = "",
    ) -> Reply:
        headers = {"Authorization": f"Bearer {self._access.token}", "Content-Type": "application/json"}
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        if attempt:
            headers["Halograph-Attempt"] = attempt
        content = None if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        if isinstance(body, bytes):
            content, body, headers["Content-Type"] = body, None, "application/octet-stream"
        connection = self._connections[url]
        request_time = time.time()
        try:
            connection.request(method, path, content, headers)
            response = connection.getresponse()
            reply = Reply(response.status, json.loads(response.read()))
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            reply = Reply(0, {"error": repr(error)})
        self._writer.write_record(
            "request",
            request_time=request_time,
            reply_time=time.time(),
            url=url,
            cluster_id=self._access.cluster_id,
            method=method,
            path=path,
            request_body=body,
            idempotency_key=idempotency_key,
            status=reply.status,
            body=reply.body,
        )
        return reply

    def retry_request(
        self,
        method: str,
        path: str,
        body: object = None,
        idempotency_key: str | None = None,
        timeout: float = 600,
        numbers_attempts: bool = False,
    ) -> Reply:
        """Tries each coordinator in turn until one gives a status other than 503. With
        `numbers_attempts`, an abandoned attempt cannot take effect after a later one."""
        request_id = uuid.uuid4()
        attempts = (f"{request_id}/{number}" if numbers_attempts else "" for number in itertools.count(1))
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            for url in self._access.urls:
                reply = self.send_request(url, method, path, body, idempotency_key, next(attempts))
                if reply.status not in (0, 503):
                    return reply
            time.sleep(0.2)
        raise TimeoutError(f"no coordinator answered {method} {path} within {timeout} s")

    def close_connections(self) -> None:
        for connection in self._connections.values():
            connection.close()
