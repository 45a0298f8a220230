"""The NumPy layout: what prepare stores, what it refuses, and what a failure leaves behind."""

import json
import os
import resource
import signal
import time
from pathlib import Path

import numpy as np
import pytest
from e2e_support import make_community_graph, run_halograph, start_halograph, wait_until
from e2e_support.dataset_reader import read_dataset

NAN = float("nan")
# Four nodes: a directed triangle and an isolated node.
TINY_ARRAYS = {
    "edge_index": np.array([[0, 1, 2], [1, 2, 0]]),
    "features": np.arange(8, dtype=np.float32).reshape(4, 2),
    "labels": np.array([0, 1, 0, 1]),
    "train_index": np.array([0, 1]),
    "valid_index": np.array([2]),
}


@pytest.fixture
def prepare_arrays(tmp_path_factory):
    """Prepares TINY_ARRAYS with some arrays replaced, or removed by None. Returns (result, dataset)."""

    def prepare(*flags, exit_status=0, **changes):
        directory = tmp_path_factory.mktemp("graph")
        for name, array in (TINY_ARRAYS | changes).items():
            if array is not None:
                np.save(directory / f"{name}.npy", array)
        dataset = directory / "dataset"
        result = run_halograph("prepare", directory, "--output", dataset, *flags, exit_status=exit_status)
        assert dataset.exists() == (exit_status == 0)
        assert not list(directory.glob(".*"))
        return result, read_dataset(dataset) if exit_status == 0 else None

    return prepare


def sort_edges(edge_index, edge_weight=None):
    rows = np.vstack([edge_index] if edge_weight is None else [edge_index, edge_weight])
    return rows[:, np.lexsort(rows[::-1])]


def get_checksum(dataset):
    return json.loads((dataset / "dataset.json").read_text())["checksum"]


@pytest.mark.parametrize("node_count", [300, 40_000])
def test_dataset_holds_exactly_the_input(prepare_arrays, node_count):
    graph = make_community_graph(node_count)
    assert (graph.edge_index[0] == graph.edge_index[1]).any()
    graph.edge_index = np.hstack([graph.edge_index, graph.edge_index[:, :50]])
    graph.edge_weight = np.random.default_rng(0).random(graph.edge_index.shape[1], np.float32)
    result, stored = prepare_arrays(**vars(graph))

    assert np.array_equal(
        sort_edges(stored.edge_index, stored.edge_weight), sort_edges(graph.edge_index, graph.edge_weight)
    )
    assert np.array_equal(stored.features, graph.features)
    assert np.array_equal(stored.labels, graph.labels)
    for split, nodes in enumerate([graph.train_index, graph.valid_index, graph.test_index], 1):
        assert np.array_equal(np.flatnonzero(stored.splits == split), np.sort(nodes))
    assert "not symmetric" in result.stderr


def test_checksum_depends_on_the_seed_but_not_on_threads_memory_or_edge_order(tmp_path):
    graph = make_community_graph(40_000)
    graph.write_files(tmp_path / "input")
    graph.edge_index = np.random.default_rng(0).permutation(graph.edge_index, axis=1)
    graph.write_files(tmp_path / "shuffled")

    def prepare(input_name, *flags):
        run_halograph("prepare", tmp_path / input_name, "--output", tmp_path / "dataset", *flags)
        return get_checksum(tmp_path / "dataset")

    expected_checksum = prepare("input", "--threads", 1)
    assert prepare("shuffled", "--threads", 7, "--memory-limit", "140MiB") == expected_checksum
    assert prepare("input", "--seed", 1, "--overwrite") != expected_checksum


def test_other_forms_of_the_arrays_give_the_same_dataset(prepare_arrays):
    edge_index, features = TINY_ARRAYS["edge_index"], TINY_ARRAYS["features"]
    forms = [{"edge_index": edge_index.astype(dtype)} for dtype in ("i1", "u2", "<i4", ">i4", ">u8", "f8")]
    forms += [{"features": features.astype(dtype)} for dtype in ("f2", ">f4", "f8", "u1", "i8")]
    forms += [
        {"edge_index": np.asfortranarray(edge_index)},
        {"edge_index": np.ascontiguousarray(edge_index.T)},
        {"edge_index": np.asfortranarray(edge_index.T)},
        {"features": np.asfortranarray(features)},
        {"labels": np.array([[0.0], [1.0], [0.0], [1.0]])},
        {"labels": np.array([False, True, False, True])},
        {"train_index": np.array([True, True, False, False])},
        {"train_index": None, "train_mask": np.array([1, 1, 0, 0], np.uint8)},
        {"valid_index": None, "val_mask": np.array([[False], [False], [True], [False]])},
    ]
    expected_manifest = prepare_arrays()[1].manifest
    for form in forms:
        assert prepare_arrays(**form)[1].manifest == expected_manifest, form


def test_undirected_adds_only_the_missing_reverse_edges(prepare_arrays):
    edge_index = np.array([[0, 0, 1, 1, 2, 3], [1, 1, 0, 2, 2, 3]])
    result, stored = prepare_arrays("--undirected", edge_index=edge_index)
    assert sort_edges(stored.edge_index).tolist() == [[0, 0, 1, 1, 1, 2, 2, 3], [1, 1, 0, 0, 2, 1, 2, 3]]
    assert "added 2 reverse edges" in result.stderr
    assert stored.manifest["is_symmetric"]


def test_undirected_keeps_the_weights_that_both_directions_have(prepare_arrays):
    edge_index, edge_weight = np.array([[0, 1, 1], [1, 0, 2]]), np.array([1.0, 2.0, 3.0])
    result, stored = prepare_arrays("--undirected", edge_index=edge_index, edge_weight=edge_weight)
    assert sort_edges(stored.edge_index, stored.edge_weight).T.tolist() == [
        [0, 1, 1],
        [1, 0, 2],
        [1, 2, 3],
        [2, 1, 3],
    ]
    assert "different weights" in result.stderr


def test_a_seeded_split_covers_the_labeled_nodes(prepare_arrays):
    labels = np.where(np.arange(20_000) % 2 == 0, np.arange(20_000) % 3, -1)
    arrays = {"features": np.ones((20_000, 1)), "labels": labels, "train_index": None, "valid_index": None}
    result, stored = prepare_arrays(**arrays)
    assert "60/20/20" in result.stderr
    assert np.bincount(stored.splits[labels >= 0]) == pytest.approx([0, 6000, 2000, 2000], rel=0.06)
    assert not stored.splits[labels < 0].any()
    assert not np.array_equal(prepare_arrays("--seed", 1, **arrays)[1].splits, stored.splits)


@pytest.mark.parametrize(
    ("labels", "flags", "expected_task", "expected_labels"),
    [
        ([[0.0], [1.0], [1.0], [NAN]], [], "multiclass", [0, 1, 1, -1]),
        ([2, 1, 0, -100], [], "multiclass", [2, 1, 0, -1]),
        ([0.5, -2, 1, NAN], [], "regression", [[0.5], [-2], [1], [NAN]]),
        ([1, -2, 900, 4], ["--task", "regression"], "regression", [[1], [-2], [900], [4]]),
        ([[1, 1], [0, 0], [0, 1], [NAN, 1]], [], "multilabel", [[1, 1], [0, 0], [0, 1], [NAN, 1]]),
        ([[1, 0], [0, 1], [0, 1], [0, 0]], ["--task", "multiclass"], "multiclass", [0, 1, 1, -1]),
    ],
)
def test_labels_decide_the_task(prepare_arrays, labels, flags, expected_task, expected_labels):
    stored = prepare_arrays(*flags, labels=np.array(labels))[1]
    assert stored.manifest["task"] == expected_task
    assert np.array_equal(stored.labels, expected_labels, equal_nan=True)


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"edge_index": [[0, 1, 9], [1, 4, 0]]}, "edge_index.npy: edge 1 is (1, 4)"),
        ({"edge_index": [[0, 1, -1], [1, 2, 0]]}, "edge_index.npy: edge 2 is (-1, 0)"),
        ({"edge_index": [[0, 1, 2**32], [1, 2, 0]]}, "edge_index.npy: edge 2 is (4294967296, 0)"),
        ({"edge_index": [[0, 1, 2], [1, 2.5, 0]]}, "edge_index.npy: row 1, column 1: value 2.5"),
        ({"edge_index": np.zeros((3, 3), int)}, "edge_index.npy has shape (3, 3)"),
        ({"edge_index": [["a"], ["b"]]}, "edge_index.npy: dtype <U1"),
        ({"edge_weight": [1, -2, 1]}, "edge_weight.npy: row 1: weight -2 is negative"),
        ({"edge_weight": [1, 1, NAN]}, "edge_weight.npy: row 2: weight nan"),
        ({"edge_weight": [1, 1]}, "edge_weight.npy has shape (2,), expected (3,)"),
        ({"features": [[0, 0], [0, 0], [0, NAN], [0, 0]]}, "features.npy: row 2, column 1: the value is NaN"),
        ({"features": [[0], [1e300], [0], [0]]}, "features.npy: row 1, column 0: the value is infinite"),
        ({"features": np.zeros((4, 2, 2))}, "features.npy: shape (4, 2, 2)"),
        ({"labels": [0, 1, 0]}, "labels.npy has shape (3,), expected 4 rows"),
        ({"labels": [[0.0], [NAN], [1.0], [1.0]]}, "train_index.npy: row 1: node 1 has no label"),
        ({"labels": [0.5, float("inf"), 1, 1]}, "labels.npy: row 1: label inf"),
        ({"labels": [3.0, 5.0, 4.0, 1.0]}, "pass --task multiclass or --task regression"),
        ({"labels": [1, 1, -1, 1]}, "the labels are -1 and 1, but a negative class means unlabeled"),
        ({"labels": [[1, NAN], [0, NAN], [1, NAN], [0, NAN]]}, "no row has a value in every column"),
        ({"labels": [120, 45000, 800, 7]}, "pass --task multiclass or --task regression"),
        ({"labels": [[1, 0], [0, 1], [0, 1], [1, 0]]}, "pass --task multiclass or --task multilabel"),
        (
            {"valid_index": [3, 1]},
            "valid_index.npy: row 1: the splits overlap: node 1 is also in train_index.npy",
        ),
        ({"train_index": [0, 4]}, "train_index.npy: row 1: node 4 is not in the range"),
        ({"train_index": [1, 1, 0, 0]}, "train_index.npy: row 1: node 1 is listed twice"),
        ({"train_index": [True, False]}, "train_index.npy has 2 rows"),
        ({"train_mask": [True, True, False, False]}, "define the same split"),
        ({"train_index": None}, "no train_index.npy"),
    ],
)
def test_bad_input_is_named(prepare_arrays, changes, expected_text):
    assert expected_text in prepare_arrays(exit_status=1, **changes)[0].stderr


@pytest.mark.parametrize("text", ["a\nb\n\n \n", "a\rb\r", "\ufeffa\r\nb"])
def test_line_ends_and_final_blank_lines_add_no_class(tmp_path, text):
    for name, array in TINY_ARRAYS.items():
        np.save(tmp_path / f"{name}.npy", array)
    (tmp_path / "label_names.txt").write_bytes(text.encode())
    run_halograph("prepare", tmp_path, "--output", tmp_path / "dataset")
    assert read_dataset(tmp_path / "dataset").manifest["label_names"] == ["a", "b"]


def test_negative_weights_are_accepted_on_request(prepare_arrays):
    stored = prepare_arrays("--allow-negative-weights", edge_weight=np.array([1, -2, 1]))[1]
    assert stored.manifest["has_negative_edge_weights"]
    assert sorted(stored.edge_weight) == [-2, 1, 1]


def test_a_failure_keeps_the_earlier_dataset(small_graph, tmp_path):
    input_directory, dataset = small_graph.write_files(tmp_path / "input"), tmp_path / "dataset"
    run_halograph("prepare", input_directory, "--output", dataset)
    features_path = input_directory / "features.npy"
    features_path.write_bytes(features_path.read_bytes()[:-1])
    result = run_halograph("prepare", input_directory, "--output", dataset, exit_status=1)
    assert "features.npy: the file is truncated" in result.stderr
    assert np.array_equal(read_dataset(dataset).features, small_graph.features)


def test_other_files_are_never_replaced(small_graph, tmp_path):
    input_directory, dataset = small_graph.write_files(tmp_path / "input"), tmp_path / "dataset"
    run_halograph("prepare", input_directory, "--output", dataset)
    (dataset / "notes.txt").write_text("mine")
    for command in (
        ["prepare", input_directory, "--output", dataset],
        ["prepare", input_directory, "--output", input_directory],
        ["generate", "road-sensor", "--nodes", 100, "--output", input_directory],
    ):
        assert "which this command did not write" in run_halograph(*command, exit_status=1).stderr
    assert (dataset / "notes.txt").read_text() == "mine"
    assert np.array_equal(np.load(input_directory / "features.npy"), small_graph.features)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_an_interruption_keeps_the_earlier_dataset(small_graph, tmp_path, signal_number):
    dataset, partial_directory = tmp_path / "dataset", tmp_path / ".dataset.partial"
    small_command = ["prepare", small_graph.write_files(tmp_path / "small"), "--output", dataset]
    run_halograph(*small_command)
    run_halograph(
        "generate", "road-sensor", "--nodes", 500_000, "--features", 2, "--output", tmp_path / "large"
    )
    large_command = ["prepare", tmp_path / "large", "--output", dataset, "--threads", 1]
    with start_halograph(*large_command, log_path=tmp_path / "log") as process:
        wait_until(lambda: (partial_directory / "scratch").exists(), "prepare to start")
        process.send_signal(signal.SIGSTOP)
        assert "another process is writing" in run_halograph(*small_command, exit_status=1).stderr
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        assert process.wait() != 0
    assert np.array_equal(read_dataset(dataset).features, small_graph.features)
    assert partial_directory.exists() == (signal_number == signal.SIGKILL)
    run_halograph(*small_command)
    assert not partial_directory.exists()


def is_sigabrt_caught(pid):
    """True only inside METIS, which installs handlers of SIGABRT and SIGTERM for the duration of a call."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return int(status["SigCgt"], 16) >> (signal.SIGABRT - 1) & 1


@pytest.mark.parametrize("command", ["prepare", "plan"])
def test_sigterm_inside_metis_is_an_ordinary_interruption(tmp_path, command):
    graph, dataset = tmp_path / "graph", tmp_path / "dataset"
    # Each node of so small a graph is a shard, so METIS takes much of the time.
    run_halograph("generate", "road-sensor", "--nodes", 12_000, "--features", 2, "--output", graph)
    arguments = ["prepare", graph, "--output", dataset]
    if command == "plan":
        run_halograph(*arguments)
        arguments = ["plan", dataset, "--workers", 999]
    with start_halograph(*arguments, log_path=tmp_path / "log") as process:
        # The process runs in slices, so that it is stopped inside METIS when the signal arrives.
        while True:
            process.send_signal(signal.SIGSTOP)
            event = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
            assert event.si_code == os.CLD_STOPPED, "the command ended before it was seen inside METIS"
            if is_sigabrt_caught(process.pid):
                break
            process.send_signal(signal.SIGCONT)
            time.sleep(0.001)
        process.send_signal(signal.SIGTERM)
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 128 + signal.SIGTERM, (tmp_path / "log").read_text()
    assert not (tmp_path / ".dataset.partial").exists()


def prepare_within_limit(input_directory, dataset, limit_bytes):
    """The kernel refuses any allocation beyond the limit."""

    def set_limit():
        resource.setrlimit(resource.RLIMIT_DATA, (limit_bytes, limit_bytes))

    flags = ["--memory-limit", limit_bytes, "--threads", 2]
    run_halograph("prepare", input_directory, "--output", dataset, *flags, preexec_fn=set_limit)


def test_files_of_four_times_the_memory_limit_are_prepared(tmp_path):
    limit_bytes = 80 << 20
    run_halograph(
        "generate", "road-sensor", "--nodes", 4000, "--features", 21_000, "--output", tmp_path / "input"
    )
    assert (tmp_path / "input/features.npy").stat().st_size >= 4 * limit_bytes
    prepare_within_limit(tmp_path / "input", tmp_path / "dataset", limit_bytes)
    assert np.array_equal(
        read_dataset(tmp_path / "dataset").features, np.load(tmp_path / "input/features.npy")
    )
    for large_file in ("input/features.npy", "dataset/nodes.bin"):
        (tmp_path / large_file).unlink()


def test_a_star_is_prepared_within_the_limit_that_the_refusal_names(tmp_path):
    leaves = np.arange(1, 300_000)
    edge_index = np.hstack([np.stack([leaves, 0 * leaves]), np.stack([0 * leaves, leaves])])
    np.save(tmp_path / "edge_index.npy", edge_index)
    np.save(tmp_path / "features.npy", np.ones((300_000, 1), np.float32))
    dataset = tmp_path / "dataset"
    refusal = run_halograph(
        "prepare", tmp_path, "--output", dataset, "--memory-limit", "10MiB", exit_status=1
    )
    required_mib = int(refusal.stderr.split("pass --memory-limit ")[1].split("MiB")[0])
    prepare_within_limit(tmp_path, dataset, required_mib << 20)
    assert np.array_equal(sort_edges(read_dataset(dataset).edge_index), sort_edges(edge_index))
