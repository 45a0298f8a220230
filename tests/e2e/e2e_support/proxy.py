"""A reverse proxy on loopback that can delay or alter the replies of a coordinator and its workers."""

import contextlib
import json
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .cluster import LocalCluster
from .http_client import send_request

LOOPBACK_PREFIX = "http://127.0.0.1:"


@contextlib.contextmanager
def run_proxy(
    cluster: LocalCluster,
    directory: Path,
    filter_reply: Callable[[str, bytes], bytes],
    proxies_workers: bool = False,
) -> Iterator[Path]:
    """Yields a cluster file. `filter_reply` maps a path and its reply's body to the new body."""

    class RequestHandler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path.startswith("/worker/"):
                port, path = self.path.removeprefix("/worker/").split("/", 1)
                reply = send_request(LOOPBACK_PREFIX + port, self.command, f"/{path}", body=body)
            else:
                reply = cluster.send_request(self.command, self.path, body=body)
            body = filter_reply(self.path, reply.body)
            if proxies_workers and "/urls?" in self.path:
                body = body.replace(LOOPBACK_PREFIX.encode(), f"{url}/worker/".encode())
            with contextlib.suppress(ConnectionError):
                self.send_response(reply.status)
                self.end_headers()
                self.wfile.write(body)

        do_GET = do_POST = do_PUT = do_DELETE = forward_request  # noqa: N815

    with ThreadingHTTPServer(("127.0.0.1", 0), RequestHandler) as proxy:
        url = f"{LOOPBACK_PREFIX}{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        cluster_file = directory / "proxy.json"
        cluster_file.write_text(json.dumps({**cluster.config, "coordinator_urls": [url]}))
        try:
            yield cluster_file
        finally:
            proxy.shutdown()
