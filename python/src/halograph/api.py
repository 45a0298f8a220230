"""Queries of the HTTP API. Requests that change state go through the binary."""

import http.client
import json
import socket
import ssl
import time
import urllib.parse
from pathlib import Path
from typing import Any

from .errors import ApiError, ClusterUnavailableError, InputError
from .options import StrPath

# Every node's certificate has this name, whatever its host.
NODE_CERTIFICATE_NAME = "halograph"
# Short, because a paused coordinator accepts the connection and never answers. It doubles after a timeout.
FIRST_ATTEMPT_SECONDS = 3.0
RETRY_DELAY_SECONDS = 0.2


class ApiClient:
    """Sends GET requests to each coordinator in turn. It uses no proxy and follows no redirect."""

    def __init__(self, cluster_file: Path, token_file: StrPath | None) -> None:
        try:
            config = json.loads(cluster_file.read_bytes())
            self._urls = [urllib.parse.urlsplit(url) for url in config["coordinator_urls"]]
            token_path = Path(token_file or cluster_file.parent / config["token_file"])
            self._token = token_path.read_text(encoding="ascii").strip()
            self._ca_file = cluster_file.parent / config["ca_file"] if config.get("ca_file") else None
        except (OSError, ValueError, KeyError, TypeError) as error:
            cause = f"{type(error).__name__}: {error}"
            raise InputError(f"cannot read the cluster file {cluster_file} or its token: {cause}") from error
        if not self._urls or any(
            url.scheme not in ("http", "https") or not url.hostname for url in self._urls
        ):
            raise InputError(f"{cluster_file}: coordinator_urls must list http:// or https:// URLs")
        if len(self._token.split()) != 1:
            raise InputError(f"{token_path} must hold one token and nothing else")

    def get_json(self, path: str, retry_timeout: float) -> Any:
        """Tries every coordinator at least once, and again until `retry_timeout` seconds have passed."""
        deadline = time.monotonic() + retry_timeout
        attempt_seconds = FIRST_ATTEMPT_SECONDS
        while True:
            failures: dict[str, Exception] = {}
            for index, url in enumerate(self._urls):
                try:
                    reply = self._send_request(url, path, attempt_seconds)
                except (OSError, http.client.HTTPException) as error:
                    failures[url.geturl()] = error
                else:
                    self._urls = self._urls[index:] + self._urls[:index]
                    return reply
            errors = failures.values()
            is_untrusted = all(isinstance(error, ssl.SSLCertVerificationError) for error in errors)
            if is_untrusted or time.monotonic() >= deadline:
                causes = "".join(f"\n  {url}: {error}" for url, error in failures.items())
                raise ClusterUnavailableError(f"no coordinator could answer GET {path}:{causes}")
            if any(isinstance(error, TimeoutError) for error in errors):
                attempt_seconds *= 2
            time.sleep(RETRY_DELAY_SECONDS)

    def _open_socket(self, url: urllib.parse.SplitResult, timeout: float) -> socket.socket:
        if url.scheme == "http":
            return socket.create_connection((url.hostname, url.port or 80), timeout)
        context = ssl.create_default_context(cafile=self._ca_file)
        return context.wrap_socket(
            socket.create_connection((url.hostname, url.port or 443), timeout),
            server_hostname=NODE_CERTIFICATE_NAME if self._ca_file else url.hostname,
        )

    def _send_request(self, url: urllib.parse.SplitResult, path: str, timeout: float) -> Any:
        connection = http.client.HTTPConnection(url.netloc)
        with self._open_socket(url, timeout) as connection.sock:
            headers = {"Authorization": f"Bearer {self._token}"}
            connection.request("GET", url.path.rstrip("/") + path, headers=headers)
            with connection.getresponse() as response:
                status, body = response.status, response.read()
                successors = json.loads(response.getheader("Halograph-Replaced-Urls", "{}"))
        urls = [url.geturl().rstrip("/") for url in self._urls]
        self._urls = [urllib.parse.urlsplit(successors.get(url, url)) for url in urls]
        try:
            reply = json.loads(body)
        except ValueError:
            raise ConnectionError(f"the reply has HTTP status {status} and is not JSON") from None
        if status == http.HTTPStatus.OK:
            return reply
        message = (reply.get("error") if isinstance(reply, dict) else None) or f"HTTP status {status}"
        # A proxy answers 502 or 504 for a coordinator that is down.
        if http.HTTPStatus.BAD_GATEWAY <= status <= http.HTTPStatus.GATEWAY_TIMEOUT:
            raise ConnectionError(message)
        raise ApiError(message, status)
