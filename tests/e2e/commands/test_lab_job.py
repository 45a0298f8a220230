"""The tools of the full-size benchmark, at a size that `generate` can store."""

import subprocess

import numpy as np
import pytest
from e2e_support import BINARY, run_halograph, train_graph

pytest.importorskip("scipy")

from bench.lab_job.check_predictions import RemoteDataset, check_predictions

GRAPH_NODES = 64 * 300
GRAPH_FLAGS = ["--nodes", str(GRAPH_NODES), "--features", "20", "--seed", "3"]


@pytest.fixture(scope="module")
def dataset_url(tmp_path_factory):
    program, index = BINARY.with_name("shard_server"), tmp_path_factory.mktemp("index")
    subprocess.run([program, "index", index, *GRAPH_FLAGS], check=True)
    command = [program, "serve", index, *GRAPH_FLAGS, "--port", "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        yield server.stdout.readline().strip()
        server.kill()


def test_served_graph_equals_the_generated_one(dataset_url, tmp_path):
    run_halograph("generate", "road-sensor", *GRAPH_FLAGS, "--output", tmp_path)
    dataset, nodes = RemoteDataset(dataset_url), np.arange(GRAPH_NODES)
    input_rows, splits, labels = dataset.read_records(nodes)[:, :3].T
    edges = [
        (source, destination)
        for destination, sources in zip(input_rows, dataset.read_sources(nodes), strict=True)
        for source in input_rows[sources]
    ]

    assert sorted(edges) == sorted(zip(*np.load(tmp_path / "edge_index.npy"), strict=True))
    assert np.array_equal(dataset.read_features(nodes), np.load(tmp_path / "features.npy")[input_rows])
    assert np.array_equal(labels, np.load(tmp_path / "labels.npy")[input_rows])
    for split, name in enumerate(["train", "valid", "test"], start=1):
        assert np.array_equal(np.sort(input_rows[splits == split]), np.load(tmp_path / f"{name}_index.npy"))


def test_check_accepts_a_jobs_predictions_and_refuses_shifted_ones(dataset_url, tmp_path):
    run = train_graph(dataset_url, tmp_path, 3, "--hidden", 16, "--steps", 30)
    report = check_predictions(dataset_url, run.path, sample_size=300, max_degree=40)
    assert report["checked_node_count"] > 250
    assert report["mismatch_count"] == 0

    np.save(run.path / "predictions.npy", np.roll(run.read_array(), 1))
    assert check_predictions(dataset_url, run.path, sample_size=300, max_degree=40)["mismatch_count"] > 100
