"""Whatever a user uploads, it can fail only that user's job."""

import json
import random
import struct

import pytest
import xxhash
from e2e_support import TERMINAL_STATES, EndlessJob, is_process_running, wait_until
from e2e_support.protobuf import encode_field

MODEL_FLAGS = ("--layers", 2, "--hidden", 8, "--threads", 1)
WEIGHT_COUNT = 204


@pytest.fixture(scope="module")
def saved_run(shared_cluster, small_dataset, tmp_path_factory):
    job_id = shared_cluster.submit_job(small_dataset, 2, *MODEL_FLAGS, "--steps", 1)
    return shared_cluster.finish_job(job_id, tmp_path_factory.mktemp("run"), "--checkpoint")


def encode_piece(name, payload):
    """Returns the file of step 1 and generation 1, and its field of a manifest."""
    contents = b"HALOPIEC" + struct.pack("<IIqQQ", 1, 40, 1, 1, len(payload)) + payload
    values = (name.encode(), 1, 1, xxhash.xxh3_128_hexdigest(contents).encode(), len(contents))
    return contents, encode_field(4, b"".join(encode_field(*field) for field in enumerate(values, 1)))


def upload_manifest(cluster, saved_run, piece_fields):
    job = cluster.get_json(f"/v1/jobs/{saved_run.read_summary()['job_id']}")
    manifest = encode_field(2, 1) + encode_field(3, 1) + piece_fields
    manifest += encode_field(7, json.dumps(job["config"]).encode())
    manifest += encode_field(8, job["dataset_info"]["checksum"].encode())
    return cluster.send_request("POST", "/v1/uploads?kind=checkpoint", body=manifest).parse_json()[
        "upload_id"
    ]


def submit_changed_state(cluster, dataset, saved_run, added_fields, worker_count=2, **settings):
    """Of a field that is not repeated, the added value replaces the saved one."""
    (path,) = (saved_run.path / "checkpoint").glob("model.*")
    contents, piece_field = encode_piece("model", path.read_bytes()[40:] + added_fields)
    upload_id = upload_manifest(cluster, saved_run, piece_field)
    for offset in range(0, len(contents), 8 << 20):
        url = f"/v1/uploads/{upload_id}/pieces/model?offset={offset}"
        assert cluster.send_request("PUT", url, body=contents[offset : offset + (8 << 20)]).status == 200
    config = saved_run.read_summary()["config"] | {"steps": 3, **settings}
    body = {
        "dataset": str(dataset),
        "workers": worker_count,
        "config": config,
        "initial_state_upload": upload_id,
    }
    return cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]


def wait_for_end(cluster, job_id):
    """Also asserts that the job was not retried, and that no process has ended."""
    progress = cluster.wait_for_progress(
        job_id, lambda progress: progress["state"] in TERMINAL_STATES or progress["recovery_count"] > 0
    )
    cluster.run_command("cancel", job_id, exit_status=None)
    assert progress["state"] in TERMINAL_STATES, progress["reason"]
    assert all(is_process_running(process["pid"]) for process in cluster.processes.values())
    return progress


@pytest.mark.parametrize(
    ("added_fields", "message"),
    [
        (encode_field(6, encode_field(1, 1_000_000)), "record of step=1000000, expected 1 to 1"),
        (encode_field(6, b"") * 100_000, "record of step=0"),
        (encode_field(6, encode_field(1, 1) + encode_field(8, b"x" * (9 << 20))), "expected at most"),
        (encode_field(72, encode_field(1, encode_field(6, b"") * 100_000)), "expected at most"),
        (encode_field(3, b"1234"), "4 bytes of first_moments"),
        (encode_field(36, b"1234"), "1 values of training_weights"),
        (encode_field(44, bytes(2)), "replay_record has 1 steps"),
    ],
    ids=[
        "late-record",
        "empty-records",
        "long-text",
        "nested-records",
        "short-moments",
        "short-weights",
        "short-replay",
    ],
)
def test_an_invalid_state_fails_its_job_at_once(
    shared_cluster, small_dataset, saved_run, added_fields, message
):
    job_id = submit_changed_state(shared_cluster, small_dataset, saved_run, added_fields)

    progress = wait_for_end(shared_cluster, job_id)

    assert progress["state"] == "failed"
    assert message in progress["reason"]


def test_the_leader_reads_no_record_of_an_invalid_state(shared_cluster, small_dataset, saved_run):
    record = encode_field(6, encode_field(1, 1_000_000))
    job_id = submit_changed_state(shared_cluster, small_dataset, saved_run, record, worker_count=9)
    shared_cluster.wait_for_saved_step(job_id)

    history = shared_cluster.get_json(f"/v1/jobs/{job_id}/history")["history"]
    steps = shared_cluster.send_request("GET", f"/v1/jobs/{job_id}/steps")

    shared_cluster.run_command("cancel", job_id)
    assert history == []
    assert steps.status == 409


def test_the_leader_reads_the_records_of_a_large_state_in_little_memory(
    start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster()
    job_id = cluster.submit_job(small_dataset, 2, *MODEL_FLAGS, "--steps", 1)
    saved_run = cluster.finish_job(job_id, tmp_path, "--checkpoint")
    weights = encode_field(2, bytes(260 << 20))
    job_id = submit_changed_state(cluster, small_dataset, saved_run, weights, worker_count=9)
    cluster.wait_for_saved_step(job_id)

    steps = cluster.get_json(f"/v1/jobs/{job_id}/steps")["steps"]

    assert [record["loss"] for record in steps] == saved_run.read_losses()
    with open(f"/proc/{cluster.processes['coordinator-0']['pid']}/status") as status:
        (peak_kibibytes,) = (int(line.split()[1]) for line in status if line.startswith("VmHWM"))
    assert peak_kibibytes < 200 << 10


@pytest.mark.parametrize("seed", range(3))
def test_mutated_states_crash_no_process(shared_cluster, small_dataset, saved_run, seed):
    generator = random.Random(seed)
    numbers = [*range(1, 16), 20, 30, 35, 36, 37, 44, 45, 50, 51, 70, 72, 73, 76, 77, 160, 210, 290]

    def draw_value(depth=0):
        if depth < 3 and generator.random() < 0.5:
            return b"".join(encode_field(generator.randint(1, 8), draw_value(depth + 1)) for _ in range(3))
        return generator.choice([0, 1, 2, -1, 2**31, 2**63 - 1, b"", b"\xff" * 4 * WEIGHT_COUNT, b"[" * 9999])

    for _ in range(12):
        field = encode_field(generator.choice(numbers), draw_value())
        job_id = submit_changed_state(shared_cluster, small_dataset, saved_run, field)
        wait_for_end(shared_cluster, job_id)
        for route in ("", "/progress", "/history", "/steps", "/checkpoint", "/logs"):
            assert shared_cluster.send_request("GET", f"/v1/jobs/{job_id}{route}").status in (200, 404, 409)


def submit_weights(cluster, dataset, added_fields=b"", **keys):
    state = encode_field(2, bytes(4 * WEIGHT_COUNT)) + added_fields
    upload_id = cluster.send_request("POST", "/v1/uploads", body=state).parse_json()["upload_id"]
    config = {"layers": 2, "hidden": 8, "steps": 9, "rebalance": False}
    body = {
        "dataset": str(dataset),
        "workers": 2,
        "config": config,
        "initial_state_upload": upload_id,
        **keys,
    }
    return cluster.send_request("POST", "/v1/jobs", body=body).parse_json()["job_id"]


def test_weights_need_no_moments(shared_cluster, small_dataset):
    assert wait_for_end(shared_cluster, submit_weights(shared_cluster, small_dataset))["state"] == "succeeded"


def test_nested_replay_maps_fail_only_their_job(shared_cluster, small_dataset, saved_run):
    fields = b"".join(encode_field(number, bytes(4 * WEIGHT_COUNT)) for number in (3, 4))
    fields += encode_field(160, b"[" * 200_000 + b"]" * 200_000)
    maps = [{**saved_run.read_history()[0]["partition_map"], "first_step": 0, "next_step": 5}]

    progress = wait_for_end(
        shared_cluster, submit_weights(shared_cluster, small_dataset, fields, partition_maps=maps)
    )

    assert "no valid map" in progress["reason"]


def test_a_metric_that_is_not_a_number_has_no_sign(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(
        small_dataset, 2, *MODEL_FLAGS, "--steps", 1, "--evaluation-interval", 1_000_000
    )
    saved_run = shared_cluster.finish_job(job_id, tmp_path, "--checkpoint")
    metric = encode_field(1, b"validation_loss") + b"\x11" + struct.pack("<Q", 0xFFF8 << 48)
    scheduled_metrics = encode_field(72, encode_field(2, metric))
    job_id = submit_changed_state(
        shared_cluster, small_dataset, saved_run, scheduled_metrics, steps=1_000_000
    )

    def find_sample():
        lines = shared_cluster.send_request("GET", "/metrics").body.decode().splitlines()
        return [line.split()[-1] for line in lines if f'validation_loss{{job_id="{job_id}"' in line]

    sample = wait_until(find_sample, "the validation loss")
    shared_cluster.run_command("cancel", job_id)
    assert sample == ["NaN"]


def test_unfinished_uploads_do_not_stop_checkpoints(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster()
    saved_run = cluster.finish_job(cluster.submit_job(small_dataset, 2, "--steps", 1), tmp_path)
    names = ["model", *(f"cache-{index}" for index in range(255))]
    upload_id = upload_manifest(cluster, saved_run, b"".join(encode_piece(name, b"")[1] for name in names))
    for name in names:
        assert cluster.send_request("PUT", f"/v1/uploads/{upload_id}/pieces/{name}", body=b"H").status == 200

    job = EndlessJob(cluster, small_dataset, 2)
    job.save_checkpoint()

    assert not any("already open" in cluster.get_log_path(name).read_text() for name in cluster.processes)
