"""A fault during the rounds that carry the halo's features changes no weights."""

import subprocess

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, train_graph, wait_until

pytestmark = pytest.mark.private_namespaces

WORKER_COUNT = 3
NODE_COUNT = 9000
JOB_FLAGS = ("--steps", 4, "--synchronous-steps", 2, "--hidden", 16, "--rebalance", "off")


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    """The halos have about 100 MB of features, which take three rounds. The rows need padding."""
    graph = make_community_graph(NODE_COUNT, feature_count=1501)
    graph.edge_index[0] = np.random.default_rng(0).integers(NODE_COUNT, size=graph.edge_index.shape[1])
    return prepare_graph(graph, tmp_path_factory.mktemp("wide"))


@pytest.fixture(scope="module")
def reference_digest(dataset, tmp_path_factory):
    output_directory = tmp_path_factory.mktemp("reference") / "run"
    return train_graph(dataset, output_directory, WORKER_COUNT, *JOB_FLAGS).read_digest()


def run_nft(command):
    return subprocess.check_output(["nft", command], text=True)


def limit_worker_traffic(cluster, megabytes):
    """The large packets between workers are dropped once their total exceeds `megabytes`."""
    workers = cluster.get_json("/v1/workers")["workers"]
    ports = ", ".join(worker["address"].rpartition(":")[2] for worker in workers)
    rules = "".join(
        f"tcp {field} {{ {ports} }} meta length > 1000 quota name budget counter name dropped drop; "
        for field in ("sport", "dport")
    )
    chain = f"chain input {{ type filter hook input priority 0; {rules}}}"
    run_nft(
        f"table ip faults {{ counter dropped {{}}; quota budget {{ over {megabytes} mbytes; }}; {chain}; }}"
    )


@pytest.mark.parametrize("spare_count", [0, 1])
def test_worker_killed_between_rounds_of_features(
    spare_count, dataset, reference_digest, start_cluster, tmp_path
):
    cluster = start_cluster(machines=WORKER_COUNT + spare_count)
    limit_worker_traffic(cluster, megabytes=45)
    job_id = cluster.submit_job(dataset, WORKER_COUNT, *JOB_FLAGS, "--threads", 1)
    wait_until(lambda: "packets 0 " not in run_nft("list counter ip faults dropped"), "a dropped packet")
    progress = cluster.get_progress(job_id)
    assert progress["step"] == 0

    worker = progress["partitions"][1]["worker"]
    cluster.kill_process(worker)
    run_nft("delete table ip faults")
    if spare_count == 0:
        cluster.restart_process(worker)

    run = cluster.finish_job(job_id, tmp_path / "run")
    assert run.read_summary()["recovery_count"] >= 1
    assert run.read_digest() == reference_digest
