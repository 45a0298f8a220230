"""A minimal HTTP client that returns error statuses instead of raising them."""

import http.client
import json
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit


@dataclass(frozen=True)
class HttpResponse:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def parse_json(self) -> Any:
        return json.loads(self.body)


def send_request(
    base_url: str,
    method: str,
    path: str,
    *,
    token: str | None = None,
    body: object = None,
    headers: dict[str, str] | None = None,
    timeout: float = 30,
) -> HttpResponse:
    """Sends `body` as it is if it is bytes, and otherwise as JSON. Raises OSError without a reply."""
    all_headers = dict(headers or {})
    if token is not None:
        all_headers["Authorization"] = f"Bearer {token}"
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
        all_headers["Content-Type"] = "application/json"
    connection = http.client.HTTPConnection(urlsplit(base_url).netloc, timeout=timeout)
    try:
        connection.request(method, path, body, all_headers)
        response = connection.getresponse()
        return HttpResponse(response.status, response.headers, response.read())
    except http.client.HTTPException as error:
        raise ConnectionError(f"{method} {base_url}{path} got an incomplete reply") from error
    finally:
        connection.close()
