"""Jobs whose dataset is a URL."""

import pytest
from e2e_support import EndlessJob
from e2e_support.range_server import serve_directory


@pytest.fixture
def dataset_server(small_dataset):
    """The URL that has `small_dataset` below /dataset, and the bytes of edges.bin in each reply."""
    edge_byte_counts = []

    def observe_reply(file_name, byte_count):
        if file_name == "edges.bin":
            edge_byte_counts.append(byte_count)

    with serve_directory(small_dataset.parent, observe_reply) as root:
        yield root, edge_byte_counts


def test_the_spare_of_a_move_downloads_its_partition_once(start_cluster, dataset_server):
    root, edge_byte_counts = dataset_server
    cluster = start_cluster("--dataset-root", root, machines=3)
    job = EndlessJob(cluster, f"{root}/dataset", 1)
    (partition,) = job.advance_steps(1)["partitions"]
    partition_bytes = sum(edge_byte_counts)

    cluster.run_command("drain", partition["machine"])
    job.wait_for_fields(state="running", generation=2)

    assert sum(edge_byte_counts) == 2 * partition_bytes > 0
