"""Compares the lists of jobs and users with the changes that the API had confirmed."""

import math
from dataclasses import dataclass

from ..evidence import Evidence
from ..report import Promise, Report


@dataclass
class Lifetime:
    cluster_id: str
    creation_time: float
    removal_request_time: float = math.inf
    removal_time: float = math.inf


def find_lifetimes(evidence: Evidence, collection: str, key: str) -> dict[str, Lifetime]:
    """Of the elements whose creation was confirmed, by their `key`."""
    lifetimes: dict[str, Lifetime] = {}
    for reply in sorted(evidence.list_replies("POST", f"/v1/{collection}"), key=lambda r: r["reply_time"]):
        lifetimes.setdefault(
            (reply["request_body"] | reply["body"])[key], Lifetime(reply["cluster_id"], reply["reply_time"])
        )
    for request in evidence.records["request"]:
        lifetime = lifetimes.get(request["path"].removeprefix(f"/v1/{collection}/"))
        if lifetime and request["method"] == "DELETE":
            lifetime.removal_request_time = min(lifetime.removal_request_time, request["request_time"])
            if request["status"] == 200:
                lifetime.removal_time = min(lifetime.removal_time, request["reply_time"])
    return lifetimes


def check_collection(evidence: Evidence, collection: str, key: str, report: Report) -> None:
    lifetimes = find_lifetimes(evidence, collection, key)
    for reply in evidence.list_replies("GET", f"/v1/{collection}"):
        listed = {element[key] for element in reply["body"][collection]}
        start_time, end_time = reply["request_time"], reply["reply_time"]
        wrong_elements = {
            name: lifetime
            for name, lifetime in lifetimes.items()
            if lifetime.cluster_id == reply["cluster_id"]
            and (
                lifetime.removal_time < start_time
                if name in listed
                else lifetime.creation_time < start_time and end_time < lifetime.removal_request_time
            )
        }
        message = f"{reply['url']}/v1/{collection} at {start_time:.3f} lists {sorted(listed)}, despite"
        report.check_promise(Promise.CHANGES_KEPT, not wrong_elements, message, wrong_elements)


def check_changes(evidence: Evidence, report: Report) -> None:
    check_collection(evidence, "jobs", "job_id", report)
    check_collection(evidence, "users", "name", report)
