"""No value of any field of a request or of an uploaded manifest causes status 500 or ends a process."""

import random
from urllib.parse import quote

import pytest
from e2e_support import TERMINAL_STATES, is_process_running
from e2e_support.protobuf import encode_field

CONFIG = {"layers": 2, "hidden": 8, "threads": 1, "steps": 2}
# The cluster has four workers, so no job with these bodies runs.
WORKER_COUNT = 5
JSON_VALUES = [
    None,
    True,
    0,
    -1,
    2**31,
    2**63,
    2**64,
    1e308,
    0.5,
    "",
    "\0",
    "é" * 3000,
    [],
    [[]],
    [{}],
    {"": []},
]
QUERY_VALUES = ["", "0", "-1", "nan", "1e400", str(2**63 - 1), "%00", "%ff", ",,", "x" * 3000]
FIELD_VALUES = [0, 1, 2, -1, 2**31, 2**63 - 1, b"", b"{}", b"\xff", b"../model", b"[" * 9999]


@pytest.fixture(scope="module")
def operations(shared_cluster):
    paths = shared_cluster.get_json("/openapi.json")["paths"]
    return [(method.upper(), path, paths[path][method]) for path in paths for method in paths[path]]


@pytest.fixture(scope="module")
def saved_job_id(shared_cluster, small_dataset):
    body = {"dataset": str(small_dataset), "workers": 2, "config": CONFIG | {"steps": 1}}
    job_id = shared_cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]
    shared_cluster.run_command("wait", job_id)
    return job_id


def send_checked_request(cluster, method, path, body=None):
    response = cluster.send_request(method, path, body=body, timeout=60)
    assert response.status < 500, (method, path, body, response.body)
    assert all(is_process_running(process["pid"]) for process in cluster.processes.values())
    return response


def format_path(path, job_id):
    unknown_ids = dict.fromkeys(("sweep_id", "upload_id", "download_id", "machine"), "unknown")
    return path.format(job_id=job_id, name="model", **unknown_ids)


def test_mutated_query_parameters(shared_cluster, operations, saved_job_id):
    for method, path, operation in operations:
        for name in (entry["name"] for entry in operation.get("parameters", []) if entry["in"] == "query"):
            for value in QUERY_VALUES:
                query = f"?{name}={quote(value, safe='%')}"
                send_checked_request(shared_cluster, method, format_path(path, saved_job_id) + query)


def test_mutated_body_fields(start_cluster, operations, small_dataset):
    cluster = start_cluster()
    submission = {"dataset": str(small_dataset), "workers": WORKER_COUNT, "config": CONFIG}
    valid_bodies = {
        "/v1/jobs": submission,
        "/v1/sweeps": submission | {"sweep": {"seed": [1]}},
        "/v1/users": {"name": "ada"},
    }
    job_id = cluster.send_request("POST", "/v1/jobs", body=submission).parse_json()["job_id"]
    generator = random.Random(1)
    for method, path, operation in operations:
        content = operation.get("requestBody", {}).get("content", {}).get("application/json")
        fields = content["schema"]["properties"] if content else {}
        changes = [{name: value} for name in fields for value in JSON_VALUES]
        for name in fields.get("config", {}).get("properties", {}):
            value = generator.choice(JSON_VALUES)
            changes.append({"sweep": {name: [value]}} if "sweep" in fields else {"config": {name: value}})
        for change in changes:
            send_checked_request(
                cluster, method, format_path(path, job_id), valid_bodies.get(path, {}) | change
            )


@pytest.mark.parametrize(
    "field_path",
    [(1,), (2,), (3,), (5,), (7,), (8,), (9,), (10,), (150,), (160,), (6, 1), (6, 2)]
    + [(4, number) for number in range(1, 7)],
    ids=str,
)
def test_mutated_manifest_fields(shared_cluster, small_dataset, operations, saved_job_id, field_path):
    cluster = shared_cluster
    manifest = cluster.send_request("GET", f"/v1/jobs/{saved_job_id}/manifest").body
    config = cluster.get_json(f"/v1/jobs/{saved_job_id}")["config"] | {"steps": 2}
    names = [piece["name"] for piece in cluster.get_json(f"/v1/jobs/{saved_job_id}/checkpoint")["pieces"]]
    for value in FIELD_VALUES:
        added_field = value
        for number in reversed(field_path):
            added_field = encode_field(number, added_field)
        # Of a field that is not repeated, the added value replaces the saved one.
        response = send_checked_request(
            cluster, "POST", "/v1/uploads?kind=checkpoint", manifest + added_field
        )
        if response.status != 200:
            continue
        upload_id = response.parse_json()["upload_id"]
        for name in names:
            piece = cluster.send_request("GET", f"/v1/jobs/{saved_job_id}/pieces/{name}").body
            send_checked_request(cluster, "PUT", f"/v1/uploads/{upload_id}/pieces/{name}", piece)
        body = {
            "dataset": str(small_dataset),
            "workers": 2,
            "config": config,
            "initial_state_upload": upload_id,
        }
        if send_checked_request(cluster, "POST", "/v1/jobs", body).status != 200:
            continue
        cluster.wait_for_progress(upload_id, lambda progress: progress["state"] in TERMINAL_STATES)
        for method, path, _ in operations:
            if method == "GET":
                send_checked_request(cluster, method, format_path(path, upload_id))
