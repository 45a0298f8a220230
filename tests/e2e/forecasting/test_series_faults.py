"""Forecasting jobs whose workers or series fail, and what they read."""

import shutil
import threading
from types import SimpleNamespace

import pytest
from e2e_support import EndlessJob, wait_until
from e2e_support.range_server import serve_directory
from e2e_support.series import make_sensor_graph

FLAGS = (
    "--window",
    4,
    "--horizon",
    3,
    "--batch-size",
    2,
    "--hidden",
    8,
    "--dropout",
    0.2,
    "--time-features",
    "day",
)


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return make_sensor_graph(time_count=4000).prepare_dataset(tmp_path_factory.mktemp("series"))


@pytest.fixture
def server(dataset):
    """Counts the bytes of the series that it sends. A request for them blocks while `is_open` is not set."""
    server = SimpleNamespace(series_byte_counts=[], is_open=threading.Event())

    def observe_reply(file_name, byte_count):
        if file_name == "series_0.bin":
            server.series_byte_counts.append(byte_count)
            server.is_open.wait()

    with serve_directory(dataset.parent, observe_reply) as server.root:
        yield server
        server.is_open.set()


def test_a_killed_worker_changes_no_digest(start_cluster, dataset, tmp_path):
    cluster = start_cluster(machines=4)
    job = EndlessJob(cluster, dataset, 3, *FLAGS, "--evaluation-windows", 2, "--rebalance", "off")
    job.advance_steps(5)
    job.save_checkpoint()
    job.advance_steps(5)

    cluster.kill_process(job.get_workers()[1])
    job.wait_for_fields(state="running", recovery_count=1)
    job.advance_steps(5)

    job.assert_matches_undisturbed_run(tmp_path)


def test_workers_download_only_their_windows(start_cluster, dataset, server, tmp_path):
    cluster = start_cluster("--dataset-root", server.root, "--dataset-root", dataset)
    server.is_open.set()

    downloaded, local = (
        cluster.finish_job(
            cluster.submit_job(location, 2, *FLAGS, "--steps", 5, "--evaluation-windows", 2), tmp_path / name
        )
        for name, location in {"url": f"{server.root}/dataset", "directory": dataset}.items()
    )

    assert downloaded.read_digest() == local.read_digest()
    # 10 training windows, 6 of the evaluation and the forecast's, each in at most 2 of the 500 chunks.
    assert 0 < sum(server.series_byte_counts) <= 17 * 2 / 500 * (dataset / "series_0.bin").stat().st_size


def test_a_blocked_read_does_not_keep_the_workers_of_a_cancelled_job(
    start_cluster, dataset, server, tmp_path
):
    cluster = start_cluster("--dataset-root", server.root, "--dataset-root", dataset)
    job_id = cluster.submit_job(f"{server.root}/dataset", 2, *FLAGS)
    wait_until(lambda: server.series_byte_counts, "a read of the series")

    cluster.run_command("cancel", job_id, "--no-save")

    cluster.finish_job(cluster.submit_job(dataset, 2, *FLAGS, "--steps", 2), tmp_path / "run")
    assert not server.is_open.is_set()


@pytest.mark.parametrize("damage", ["changed byte", "swapped chunks"])
def test_a_damaged_block_fails_the_job(damage, shared_cluster, dataset, tmp_path):
    path = shutil.copytree(dataset, tmp_path / "dataset") / "series_0.bin"
    data = bytearray(path.read_bytes())
    chunk_bytes = len(data) // 500
    if damage == "changed byte":
        data[-20] ^= 1
    else:
        data[-chunk_bytes:] = data[:chunk_bytes]
    path.write_bytes(data)

    job_id = shared_cluster.submit_job(path.parent, 2, *FLAGS, "--steps", 1, "--evaluation-windows", 1)

    progress = shared_cluster.wait_for_progress(job_id, lambda progress: progress["state"] == "failed")
    assert "series_0.bin fails its checksum" in progress["reason"]
