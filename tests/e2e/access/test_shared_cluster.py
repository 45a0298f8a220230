"""Many users on one cluster: tokens, ownership, the queue, and the API's refusals."""

import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from e2e_support import TERMINAL_STATES, EndlessJob, send_request, wait_until

USER_COUNT = 40
JOB_COUNT = 100
SEED_COUNT = 5


def add_user(cluster, name):
    return cluster.send_request("POST", "/v1/users", body={"name": name}).parse_json()["token"]


def make_body(dataset, workers=1, **config):
    return {"dataset": str(dataset), "workers": workers, "config": {"steps": 5, "threads": 1, **config}}


def submit_body(cluster, body, **options):
    response = cluster.send_request("POST", "/v1/jobs", body=body, **options)
    assert response.status == 200, response.body
    return response.parse_json()["job_id"]


def wait_for_end(cluster, job_id):
    return cluster.wait_for_progress(
        job_id, lambda progress: progress["state"] in TERMINAL_STATES, timeout=400
    )


def list_job_files(cluster, job_id):
    directories = [Path(cluster.processes[name]["directory"]) for name in cluster.get_process_names("worker")]
    return [path for directory in directories for path in directory.glob(f"jobs/{job_id}/*")]


def test_every_job_of_40_users_finishes_once_while_nodes_are_killed(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=3, workers_per_machine=2, coordinators=3)
    bodies = [
        make_body(small_dataset, 1 + seed % 3, steps=60, checkpoint_interval=20, hidden=16, seed=seed)
        for seed in range(SEED_COUNT)
    ]
    reference_ids = [submit_body(cluster, body) for body in bodies]
    references = [cluster.finish_job(job_id, tmp_path / job_id) for job_id in reference_ids]
    assert len({run.read_digest() for run in references}) == SEED_COUNT
    tokens = [add_user(cluster, f"user-{index}") for index in range(USER_COUNT)]
    # This job occupies every worker until all others are queued, so the faults hit a busy cluster.
    blocker = EndlessJob(cluster, small_dataset, 6, "--rebalance", "off")
    blocker.wait_for_fields(state="running")
    cluster.pause_process("worker-5")

    def submit_twice(index):
        options = {"token": tokens[index % USER_COUNT], "headers": {"Idempotency-Key": f"key-{index}"}}
        body = bodies[index % SEED_COUNT]
        if index == JOB_COUNT // 2:
            cluster.kill_process(leader)
        job_id = submit_body(cluster, body, **options)
        assert submit_body(cluster, body, **options) == job_id
        return job_id

    leader = cluster.get_json("/v1/health")["leader"]
    with ThreadPoolExecutor(8) as executor:
        job_ids = list(executor.map(submit_twice, range(JOB_COUNT)))
    cluster.restart_process(leader)
    cluster.resume_process("worker-5")
    cluster.run_command("cancel", blocker.job_id)

    def find_busy_worker():
        workers = cluster.get_json("/v1/workers")["workers"]
        return next((worker["name"] for worker in workers if worker["job_id"] in job_ids), None)

    wait_for_end(cluster, job_ids[0])
    cluster.kill_process(wait_until(find_busy_worker, "a busy worker"))

    assert {wait_for_end(cluster, job_id)["state"] for job_id in job_ids} == {"succeeded"}
    listed_ids = [job["job_id"] for job in cluster.get_json("/v1/jobs")["jobs"]]
    assert sorted(listed_ids) == sorted([*job_ids, *reference_ids, blocker.job_id])
    for index, job_id in enumerate(job_ids):
        run = cluster.export_job(job_id, tmp_path / job_id)
        reference = references[index % SEED_COUNT]
        assert run.read_digest() == reference.read_digest()
        assert (run.read_array() == reference.read_array()).all()
        assert [record["step"] for record in run.read_history()] == list(range(1, 61))
        assert cluster.get_progress(job_id)["owner"] == f"user-{index % USER_COUNT}"


def test_users_take_turns(start_cluster, small_dataset):
    cluster = start_cluster()
    blocker = EndlessJob(cluster, small_dataset, 2)
    tokens = {name: add_user(cluster, name) for name in ("first", "second")}
    owners = ["first", "first", "first", "second", "second"]
    job_ids = [
        submit_body(cluster, make_body(small_dataset, 2, steps=1_000_000), token=tokens[owner])
        for owner in owners
    ]
    progress = cluster.get_progress(job_ids[3])
    assert progress["state"] == "queued"
    assert "position 2" in progress["reason"]
    cluster.run_command("cancel", blocker.job_id)
    # Each job runs until its owner has had more worker time than the other user.
    used_seconds = dict.fromkeys(tokens, 0.0)
    for _ in job_ids:
        [job] = wait_until(lambda: cluster.get_json("/v1/jobs?state=running")["jobs"], "the next job")
        deficit = max(used_seconds.values()) - used_seconds[job["owner"]]
        cluster.run_command("update", job["job_id"], "--time-limit", deficit + 0.2)
        used_seconds[job["owner"]] += wait_for_end(cluster, job["job_id"])["run_seconds"]
    start_times = [cluster.get_json(f"/v1/jobs/{job_id}/logs")["events"][1]["time"] for job_id in job_ids]
    assert sorted(range(5), key=start_times.__getitem__) == [0, 3, 1, 4, 2]


def test_oversized_and_failing_jobs_hold_up_no_other(shared_cluster, small_dataset):
    oversized_id = submit_body(shared_cluster, make_body(small_dataset, 5))
    failing_id = submit_body(shared_cluster, make_body(small_dataset, 2, steps=50, learning_rate=1e30))
    assert (
        wait_for_end(shared_cluster, submit_body(shared_cluster, make_body(small_dataset, 4)))["state"]
        == "succeeded"
    )
    failed = shared_cluster.get_progress(failing_id)
    assert failed["state"] == "failed"
    assert "finite" in failed["reason"]
    oversized = shared_cluster.get_progress(oversized_id)
    assert oversized["state"] == "stalled"
    assert "needs 5 workers" in oversized["reason"]
    shared_cluster.run_command("cancel", oversized_id)


def test_only_the_owner_or_an_administrator_changes_a_job(shared_cluster, small_dataset):
    owner, other = add_user(shared_cluster, "owner"), add_user(shared_cluster, "other")
    path = "/v1/jobs/" + submit_body(shared_cluster, make_body(small_dataset, 5), token=owner)

    def get_status(method, suffix, **options):
        return shared_cluster.send_request(method, path + suffix, **options).status

    assert get_status("GET", "/progress", token=other) == 200
    for method, suffix in [("POST", "/cancel"), ("POST", "/resume"), ("POST", "/checkpoint"), ("DELETE", "")]:
        assert get_status(method, suffix, token=other) == 403
    assert get_status("DELETE", "", token=owner) == 409
    assert get_status("POST", "/cancel", token=owner) == 200
    assert get_status("POST", "/resume", token=owner) == 200
    assert get_status("POST", "/cancel") == 200
    assert get_status("DELETE", "") == 200
    assert get_status("GET", "/progress") == 404
    for method, route in [
        ("POST", "/v1/users"),
        ("GET", "/v1/users"),
        ("POST", "/v1/machines/machine-0/drain"),
    ]:
        body = {"name": "intruder"} if method == "POST" else None
        assert shared_cluster.send_request(method, route, token=owner, body=body).status == 403


def test_tokens_are_revocable_and_not_stored(shared_cluster):
    def get_status(token):
        return shared_cluster.send_request("GET", "/v1/jobs", token=token).status

    first_token = add_user(shared_cluster, "temporary")
    second_token = add_user(shared_cluster, "temporary")
    assert [get_status(token) for token in (None, "", "guess", first_token, second_token)] == [401] * 4 + [
        200
    ]
    files = Path(shared_cluster.processes["coordinator-0"]["directory"]).rglob("*.wal")
    log = b"".join(path.read_bytes() for path in files)
    assert b"temporary" in log
    assert second_token.encode() not in log
    shared_cluster.run_command("user", "remove", "temporary")
    assert get_status(second_token) == 401


def test_idempotency_key_belongs_to_one_user_and_one_body(shared_cluster, small_dataset):
    options = {"headers": {"Idempotency-Key": "repeated"}}
    job_id = submit_body(shared_cluster, make_body(small_dataset), **options)
    changed = shared_cluster.send_request(
        "POST", "/v1/jobs", body=make_body(small_dataset, seed=1), **options
    )
    assert changed.status == 409
    token = add_user(shared_cluster, "neighbor")
    assert submit_body(shared_cluster, make_body(small_dataset), token=token, **options) != job_id


def test_extended_job_equals_a_longer_one(shared_cluster, small_dataset, tmp_path):
    flags = ("--threads", 1, "--guard", "off")
    expected = shared_cluster.finish_job(
        shared_cluster.submit_job(small_dataset, 2, "--steps", 60, *flags), tmp_path / "long"
    )
    job_id = shared_cluster.submit_job(small_dataset, 2, "--steps", 30, *flags)
    wait_for_end(shared_cluster, job_id)
    assert "more --steps" in shared_cluster.run_command("resume", job_id, exit_status=1).stderr
    shared_cluster.run_command("resume", job_id, "--steps", 60)
    run = shared_cluster.finish_job(job_id, tmp_path / "extended")
    assert run.read_digest() == expected.read_digest()
    assert run.read_summary()["digest_comparable"]
    history = shared_cluster.get_json(f"/v1/jobs/{job_id}/history?from_step=11")["history"]
    assert [point["loss"] for point in history] == run.read_losses()[10:]


def test_uploaded_checkpoint_continues_exactly(shared_cluster, small_dataset, tmp_path):
    flags = ("--threads", 1, "--guard", "off")
    expected = shared_cluster.finish_job(
        shared_cluster.submit_job(small_dataset, 2, "--steps", 60, *flags), tmp_path / "long"
    )
    shared_cluster.finish_job(
        shared_cluster.submit_job(small_dataset, 2, "--steps", 30, *flags), tmp_path / "half", "--checkpoint"
    )
    resume_flags = ("--steps", 60, "--resume-from", tmp_path / "half")
    job_id = shared_cluster.submit_job(small_dataset, 2, *resume_flags)
    run = shared_cluster.finish_job(job_id, tmp_path / "continued")
    assert run.read_digest() == expected.read_digest()
    assert run.read_summary()["digest_comparable"]
    refusal = shared_cluster.run_command("submit", small_dataset, *resume_flags, "--seed", 7, exit_status=1)
    assert "seed" in refusal.stderr


def test_only_retained_checkpoints_stay_on_disk(start_cluster, small_dataset):
    cluster = start_cluster()
    job_id = submit_body(
        cluster, make_body(small_dataset, 2, steps=100, checkpoint_interval=10, keep_checkpoints=2)
    )
    wait_for_end(cluster, job_id)

    def list_stored_steps():
        return {
            re.search(r"step-(\d+)", path.name)[1]
            for path in list_job_files(cluster, job_id)
            if "model" in path.name
        }

    wait_until(lambda: len(list_stored_steps()) == 2, "old checkpoints to be deleted")
    for step in list_stored_steps():
        assert cluster.send_request("GET", f"/v1/jobs/{job_id}/pieces/model?step={step}").status == 200
    assert "100" in list_stored_steps()

    cluster.kill_process("worker-0")
    failure = cluster.run_command("delete", job_id, "--retry-timeout", 1, exit_status=5)
    assert "the change is in effect" in failure.stderr
    cluster.restart_process("worker-0")
    wait_until(lambda: not list_job_files(cluster, job_id), "the job's files to be deleted")
    cluster.run_command("delete", job_id)


def test_jobs_read_and_write_only_below_the_dataset_roots(start_cluster, small_dataset, tmp_path):
    root = tmp_path / "root"
    shutil.copytree(small_dataset, root / "inside")
    shutil.copytree(small_dataset, tmp_path / "root-sibling")
    (root / "link").symlink_to(small_dataset)
    cluster = start_cluster("--dataset-root", root)
    for body in [
        make_body(small_dataset),
        make_body(root / "link"),
        make_body(f"{root}/../root-sibling"),
        make_body(tmp_path / "root-sibling"),
        make_body(root / "inside", archive_directory=str(tmp_path / "archive")),
    ]:
        response = cluster.send_request("POST", "/v1/jobs", body=body)
        assert (response.status, b"dataset_roots" in response.body) == (403, True), body
    assert wait_for_end(cluster, submit_body(cluster, make_body(root / "inside")))["state"] == "succeeded"


@pytest.mark.parametrize(
    ("change", "expected_text"),
    [
        ({"workers": 0}, "workers is 0"),
        ({"workers": "2"}, "expected an integer"),
        ({"workers": None}, "needs the keys"),
        ({"worker": 2}, "key 'worker'"),
        ({"name": "x" * 1001}, "at most 1000 bytes"),
        ({"dataset": "relative"}, "absolute path"),
        ({"dataset": "/no/such/dataset"}, "/no/such/dataset"),
        ({"config": {"hiden": 4}}, "hiden"),
        ({"config": {"layers": 0}}, "layers is 0"),
        ({"config": json.loads("[" * 20 + "]" * 20)}, "nested"),
    ],
)
def test_invalid_submission_is_refused(shared_cluster, small_dataset, change, expected_text):
    response = shared_cluster.send_request("POST", "/v1/jobs", body=make_body(small_dataset) | change)
    assert response.status == 400
    assert expected_text in response.parse_json()["error"]


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status"),
    [
        ("POST", "/v1/jobs", b"{", 400),
        ("POST", "/v1/jobs", b'{"name": "\xff"}', 400),
        ("POST", "/v1/uploads", b"not a model state", 400),
        ("POST", "/v1/uploads?kind=checkpoint", b"not a manifest", 400),
        ("PUT", "/v1/uploads/unknown/pieces/model", b"bytes", 404),
        ("GET", "/v1/jobs/%ff/progress", None, 404),
        ("GET", "/v1/jobs/unknown/progress?wait_seconds=nan", None, 400),
        ("POST", "/v1/machines/unknown/drain", None, 404),
        ("DELETE", "/v1/machines/machine-0", None, 409),
        ("POST", "/v1/users", {"name": "admin"}, 400),
        ("POST", "/v1/users", {"name": "a/b"}, 400),
        ("PUT", "/v1/jobs", None, 405),
    ],
)
def test_invalid_request_is_refused(shared_cluster, method, path, body, expected_status):
    response = shared_cluster.send_request(method, path, body=body)
    assert response.status == expected_status
    assert response.parse_json()["error"]


def test_metrics_follow_a_job(shared_cluster, small_dataset):
    job = EndlessJob(shared_cluster, small_dataset, 2)
    saved_step = job.save_checkpoint()["saved_step"]
    lines = shared_cluster.send_request("GET", "/metrics").body.decode().splitlines()
    shared_cluster.run_command("cancel", job.job_id)
    values = {
        name: float(value) for name, value in (line.split() for line in lines if not line.startswith("#"))
    }
    assert values[f'halograph_job_saved_step{{job_id="{job.job_id}"}}'] == saved_step
    assert values[f'halograph_job_step{{job_id="{job.job_id}"}}'] >= saved_step
    assert sum(value for name, value in values.items() if name.startswith("halograph_workers")) == 4


def test_every_described_route_but_health_needs_a_token(shared_cluster):
    url = shared_cluster.config["coordinator_urls"][0]
    paths = send_request(url, "GET", "/openapi.json").parse_json()["paths"]
    assert "/v1/jobs/{job_id}/progress" in paths
    for path, operations in paths.items():
        for method in operations:
            response = send_request(url, method.upper(), re.sub(r"\{\w+\}", "name", path))
            assert response.status == (200 if path == "/v1/health" else 401), (method, path)
