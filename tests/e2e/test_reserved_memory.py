"""A worker's peak memory against what admission reserves for it."""

import numpy as np
import pytest
from e2e_support import train_graph


@pytest.mark.xfail(
    reason="the estimate is too low for int8 at a high cut", strict=False, raises=AssertionError
)
def test_int8_job_with_a_high_cut_stays_within_its_reservation(tmp_path):
    node_count, generator = 100_000, np.random.default_rng(0)
    directory = tmp_path / "input"
    directory.mkdir()
    np.save(directory / "edge_index.npy", generator.integers(0, node_count, (2, 3 * node_count)))
    np.save(directory / "features.npy", generator.standard_normal((node_count, 16)))
    np.save(directory / "labels.npy", generator.integers(0, 6, node_count))
    flags = ("--undirected", "--hidden", 128, "--precision", "int8")
    flags += ("--steps", 20, "--synchronous-steps", 8, "--checkpoint-interval", 5)

    summary = train_graph(directory, tmp_path / "run", 3, *flags).read_summary()

    assert summary["peak_worker_memory_bytes"] <= summary["estimated_worker_memory_bytes"]
