"""Adds and removes users, and lists the users, jobs and workers on every coordinator."""

import itertools
import threading
from pathlib import Path

from .api_client import ApiClient, ClusterAccess
from .records import RecordWriter

POLL_INTERVAL_SECONDS = 0.2
MAX_USER_COUNT = 20


def record_administration(
    access: ClusterAccess, output_directory: Path, stop_request: threading.Event
) -> None:
    """No change is repeated, so only one without a reply has an unknown outcome."""
    client = ApiClient(access, RecordWriter(output_directory, "administrator"))
    user_names = []
    for index, url in enumerate(itertools.cycle(access.urls)):
        if stop_request.wait(POLL_INTERVAL_SECONDS):
            return
        for collection in ("users", "jobs", "workers"):
            if client.send_request(url, "GET", f"/v1/{collection}").status != 200:
                break
        else:
            if len(user_names) == MAX_USER_COUNT:
                client.send_request(url, "DELETE", f"/v1/users/{user_names.pop(0)}")
            elif client.send_request(url, "POST", "/v1/users", {"name": f"user-{index}"}).status == 200:
                user_names.append(f"user-{index}")
