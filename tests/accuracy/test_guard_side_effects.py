"""Jobs in which the guard's own trials of stale rows, or its damping, can cost accuracy."""

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, run_halograph, train_graph

NODE_COUNT = 6000


def assert_within_limit(dataset, directory, *flags):
    """The reference is the lower of two synchronous runs, which differ in their worker count."""

    def measure_accuracy(name, worker_count, *more_flags):
        run = train_graph(dataset, directory / name, worker_count, "--rebalance", "off", *flags, *more_flags)
        return run.read_summary()["validation_accuracy"]

    expected = min(measure_accuracy(f"synchronous-{count}", count, "--staleness", 0) for count in (2, 4))
    assert measure_accuracy("job", 4) > expected - 0.01


def test_deep_model_with_dropout_and_a_high_cut_is_within_the_limit(tmp_path):
    random = np.random.default_rng(1)
    nodes = np.arange(NODE_COUNT)
    features = random.standard_normal((NODE_COUNT, 16))
    labels = (np.roll(features, -2, axis=0) @ random.standard_normal((16, 6))).argmax(axis=1)
    is_training = random.random(NODE_COUNT) < 0.5
    np.savez(
        tmp_path / "graph.npz",
        edge_index=np.stack([np.roll(nodes, -1), nodes]),
        features=features + 5,
        labels=labels,
        train_mask=is_training,
        valid_mask=~is_training,
    )
    np.save(tmp_path / "assignment.npy", random.integers(0, 4, NODE_COUNT))
    flags = ("--assignment", tmp_path / "assignment.npy", "--output", tmp_path / "dataset")
    run_halograph("prepare", tmp_path / "graph.npz", *flags)

    assert_within_limit(tmp_path / "dataset", tmp_path, "--layers", 4, "--hidden", 32, "--dropout", 0.5)


def test_overfitting_model_with_loss_spikes_is_within_the_limit(tmp_path):
    run_halograph("generate", "road-sensor", "--nodes", 30_000, "--seed", 77, "--output", tmp_path / "graph")
    run_halograph("prepare", tmp_path / "graph", "--output", tmp_path / "dataset")

    assert_within_limit(tmp_path / "dataset", tmp_path, "--model", "gin", "--hidden", 32, "--steps", 600)


def test_synchronous_job_that_ends_in_a_loss_spike_returns_its_best_model(tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=3000), tmp_path)
    flags = ("--model", "gcn", "--layers", 5, "--hidden", 32, "--learning-rate", 1, "--warmup-steps", 100)
    flags += ("--evaluation-interval", 1, "--rebalance", "off")
    synchronous = train_graph(dataset, tmp_path / "synchronous", 2, *flags, "--steps", 100, "--staleness", 0)
    history = synchronous.read_history()
    spike = min(history[20:], key=lambda record: record["validation_accuracy"])

    archive = tmp_path / "archive"
    run = train_graph(
        dataset, tmp_path / "job", 2, *flags, "--steps", spike["step"], "--archive-directory", archive
    )
    replay = train_graph(dataset, tmp_path / "replay", 2, "--replay", run.path)
    extension_flags = ("--resume-from", archive, "--archive-directory", "", "--steps", 101)
    extension = train_graph(dataset, tmp_path / "extension", 2, *extension_flags)

    summary = run.read_summary()
    assert summary["validation_accuracy"] > spike["validation_accuracy"] + 0.1
    assert summary["exported_model"] == "best"
    assert run.read_digest() == replay.read_digest() == history[summary["best_step"] - 1]["weights_digest"]
    assert extension.read_history()[99]["weights_digest"] == synchronous.read_digest()


@pytest.mark.xfail(
    reason="any deviation shifts the step at which the plateau ends; the gap depends on the instruction set",
    strict=False,
    raises=AssertionError,
)
def test_job_that_ends_as_it_leaves_a_late_plateau_is_within_the_limit(tmp_path):
    spatial = pytest.importorskip("scipy.spatial")
    node_count = 20_000
    random = np.random.default_rng(61)
    positions = random.random((node_count, 2))
    neighbors = spatial.KDTree(positions).query(positions, 4)[1][:, 1:].ravel()
    edges = np.stack([np.repeat(np.arange(node_count), 3), neighbors])
    edges = np.unique(np.hstack([edges, edges[::-1]]), axis=1)
    bits = random.integers(2, size=(node_count, 20))
    features = (2 * bits - 1).astype(np.float32)
    majorities = np.bincount(edges[1], features[edges[0], 3]) > 0
    train_index, valid_index = np.split(random.permutation(node_count), 2)
    np.savez(
        tmp_path / "graph.npz",
        edge_index=edges,
        features=features,
        labels=bits[:, 0] ^ bits[:, 1] ^ bits[:, 2] ^ majorities,
        train_index=train_index,
        valid_index=valid_index,
    )
    run_halograph("prepare", tmp_path / "graph.npz", "--output", tmp_path / "dataset")
    flags = ("--hidden", 32, "--dropout", 0.5, "--seed", 308, "--steps", 300, "--rebalance", "off")

    synchronous = train_graph(tmp_path / "dataset", tmp_path / "synchronous", 2, *flags, "--staleness", 0)
    run = train_graph(tmp_path / "dataset", tmp_path / "job", 2, *flags)

    expected = synchronous.read_summary()["validation_accuracy"]
    assert run.read_summary()["validation_accuracy"] > expected - 0.01
