"""Runs `prepare` on variants of the graph in tables.py."""

import subprocess
import sys

import numpy as np

from .binary import BINARY, run_halograph
from .dataset_reader import read_dataset
from .tables import EDGES, FEATURES, LABELS, NODE_COUNT

ORDER = np.random.default_rng(1).permutation(NODE_COUNT)
SHUFFLED_ROWS = list(zip(ORDER, *FEATURES[ORDER].T, LABELS[ORDER], strict=True))
SPLITS = np.repeat([1, 2, 3, 0], [200, 100, 90, 10])
SPLIT_NAMES = np.array(["", "train", "valid", "test"])
# Every node is in a split.
FULL_SPLITS = np.repeat([1, 2, 3], [250, 100, 50])


def run_prepare(path, *flags, exit_status=0):
    output = path.parent / "dataset"
    return run_halograph(
        "prepare", path, "--threads=2", "--overwrite", "--output", output, *flags, exit_status=exit_status
    ).stderr


def import_graph(path, *flags):
    run_prepare(path, *flags)
    return read_dataset(path.parent / "dataset")


def read_refusal(path, *flags):
    return run_prepare(path, *flags, exit_status=1)


def measure_peak_bytes(path, *flags):
    # A child's peak includes the memory of the process that forked it, so a small interpreter starts it.
    launcher = (
        "import resource, subprocess, sys; subprocess.check_call(sys.argv[1:]);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    command = [BINARY, "prepare", path, "--overwrite", "--output", path.parent / "dataset", *flags]
    return int(subprocess.check_output([sys.executable, "-S", "-c", launcher, *command]).split()[-1]) << 10


def assert_edges(stored, edges=EDGES):
    assert sorted(stored.edge_index.T.tolist()) == sorted(edges.tolist())
    assert stored.edge_weight is None


def assert_graph(stored, edges=EDGES, features=FEATURES):
    assert_edges(stored, edges)
    np.testing.assert_array_equal(stored.features, features.astype(np.float32))
    np.testing.assert_array_equal(stored.labels, LABELS)
