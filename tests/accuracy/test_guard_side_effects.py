"""Jobs in which the guard's own trials of stale rows, or its damping, can cost accuracy."""

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, run_halograph, train_graph

NODE_COUNT = 6000
# The warm-up raises the rate until the loss spikes.
UNSTABLE_JOB = ("--model", "gcn", "--layers", 5, "--hidden", 32, "--learning-rate", 1, "--warmup-steps", 100)


def train_both_modes(dataset, directory, worker_count, *flags):
    """Returns the job with the default staleness, and its synchronous run."""
    flags += ("--rebalance", "off", "--threads", 1)
    run = train_graph(dataset, directory / "job", worker_count, *flags)
    return run, train_graph(dataset, directory / "synchronous", worker_count, *flags, "--staleness", 0)


def assert_stays_synchronous(run, synchronous):
    """Requires the synchronous run's weights at every step, and at least its accuracy."""
    history = run.read_history()
    (decision,) = (record["guard_decision"] for record in history if "guard_decision" in record)
    assert decision.startswith("stays fresh")
    expected_digests = [record["weights_digest"] for record in synchronous.read_history()]
    assert [record["weights_digest"] for record in history] == expected_digests
    assert run.read_summary()["validation_accuracy"] >= synchronous.read_summary()["validation_accuracy"]


def test_deep_model_with_dropout_and_a_high_cut_stays_synchronous(tmp_path):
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

    runs = train_both_modes(
        tmp_path / "dataset", tmp_path, 4, "--layers", 4, "--hidden", 32, "--dropout", 0.5
    )
    assert_stays_synchronous(*runs)


def test_job_that_continues_on_a_high_cut_obeys_the_limit_on_dropout_noise(tmp_path):
    node_count = 200_000
    run_halograph("generate", "road-sensor", "--nodes", node_count, "--output", tmp_path / "graph")
    np.save(tmp_path / "assignment.npy", np.random.default_rng(0).integers(0, 4, node_count))
    dataset = tmp_path / "dataset"
    run_halograph(
        "prepare", tmp_path / "graph", "--assignment", tmp_path / "assignment.npy", "--output", dataset
    )
    flags = ("--hidden", 32, "--dropout", 0.1, "--steps", 72, "--checkpoint")
    start = train_graph(dataset, tmp_path / "start", 1, *flags)

    run = train_graph(dataset, tmp_path / "run", 4, "--resume-from", start.path, "--steps", 76)

    ((step, decision),) = (
        (record["step"], record["guard_decision"])
        for record in run.read_history()
        if "guard_decision" in record
    )
    assert (step, decision.partition(" of the")[0]) == (73, "stays fresh: the dropout noise")
    assert run.read_summary()["max_staleness"] == 0


def test_overfitting_model_with_loss_spikes_stays_synchronous(tmp_path):
    run_halograph("generate", "road-sensor", "--nodes", 30_000, "--seed", 77, "--output", tmp_path / "graph")
    run_halograph("prepare", tmp_path / "graph", "--output", tmp_path / "dataset")

    runs = train_both_modes(
        tmp_path / "dataset", tmp_path, 4, "--model", "gin", "--hidden", 32, "--steps", 600
    )
    assert_stays_synchronous(*runs)


def find_accuracy_drop(dataset, directory, min_drop):
    """Returns the flags, synchronous run and record of a spike. Rounding decides which seeds have one."""
    for seed in range(16):
        flags = (*UNSTABLE_JOB, "--evaluation-interval", 1, "--rebalance", "off", "--seed", seed)
        run = train_graph(dataset, directory / f"seed-{seed}", 2, *flags, "--steps", 100, "--staleness", 0)
        history = run.read_history()
        spike = min(history[20:], key=lambda record: record["validation_accuracy"])
        best_accuracy = max(record["validation_accuracy"] for record in history[: spike["step"]])
        if best_accuracy > spike["validation_accuracy"] + min_drop:
            return flags, run, spike
    pytest.fail(f"no seed has a drop of min_drop={min_drop} in the validation accuracy")


def test_synchronous_job_that_ends_in_a_loss_spike_returns_its_best_model(tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=3000), tmp_path)
    flags, synchronous, spike = find_accuracy_drop(dataset, tmp_path, min_drop=0.1)
    history = synchronous.read_history()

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


def test_synchronous_job_that_stops_early_returns_the_model_of_synchronous_training(tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=3000), tmp_path)
    flags = (*UNSTABLE_JOB, "--evaluation-interval", 1, "--early-stopping-evaluations", 60)
    run, synchronous = train_both_modes(dataset, tmp_path, 2, *flags)

    assert_stays_synchronous(run, synchronous)
    assert run.read_summary()["stopped_early"]
    assert run.read_digest() == synchronous.read_digest()


def prepare_parity_graph(directory, seed, easy_bit_count):
    """A label has one bit that is a parity of features, and `easy_bit_count` bits that equal a feature."""
    spatial = pytest.importorskip("scipy.spatial")
    node_count = 20_000
    random = np.random.default_rng(seed)
    positions = random.random((node_count, 2))
    neighbors = spatial.KDTree(positions).query(positions, 4)[1][:, 1:].ravel()
    edges = np.stack([np.repeat(np.arange(node_count), 3), neighbors])
    edges = np.unique(np.hstack([edges, edges[::-1]]), axis=1)
    bits = random.integers(2, size=(node_count, 20))
    features = (2 * bits - 1).astype(np.float32)
    majorities = np.bincount(edges[1], features[edges[0], 3]) > 0
    parities = bits[:, 0] ^ bits[:, 1] ^ bits[:, 2] ^ majorities
    train_index, valid_index = np.split(random.permutation(node_count), 2)
    np.savez(
        directory / "graph.npz",
        edge_index=edges,
        features=features,
        labels=parities + 2 * bits[:, 10 : 10 + easy_bit_count] @ 2 ** np.arange(easy_bit_count),
        train_index=train_index,
        valid_index=valid_index,
    )
    run_halograph(
        "prepare", directory / "graph.npz", "--allow-label-copies", "--output", directory / "dataset"
    )
    return directory / "dataset"


@pytest.mark.parametrize(
    ("graph_seed", "easy_bit_count", "flags"),
    [
        (61, 0, ("--dropout", 0.5, "--seed", 308, "--steps", 300)),
        (66, 2, ("--dropout", 0.1, "--seed", 446, "--steps", 500)),
    ],
)
def test_job_with_a_plateau_in_its_start_stays_synchronous(tmp_path, graph_seed, easy_bit_count, flags):
    dataset = prepare_parity_graph(tmp_path, graph_seed, easy_bit_count)
    assert_stays_synchronous(*train_both_modes(dataset, tmp_path, 2, "--hidden", 32, *flags))


def test_job_whose_overfitting_hides_a_plateau_is_within_the_limit(tmp_path):
    dataset = prepare_parity_graph(tmp_path, seed=66, easy_bit_count=2)
    flags = ("--hidden", 32, "--seed", 444)
    run, synchronous = train_both_modes(dataset, tmp_path, 4, *flags, "--steps", 365)
    assert_stays_synchronous(run, synchronous)

    # Step 110 lies between the guard's two evaluations.
    archive = tmp_path / "archive"
    flags += ("--rebalance", "off")
    train_graph(dataset, tmp_path / "start", 4, *flags, "--steps", 110, "--archive-directory", archive)
    extension = train_graph(dataset, tmp_path / "extension", 4, "--resume-from", archive, "--steps", 365)
    assert_stays_synchronous(extension, synchronous)


def test_gin_whose_start_shows_no_instability_is_within_the_limit(tmp_path):
    flags = ("--nodes", 100_000, "--features", 16, "--output", tmp_path / "graph")
    run_halograph("generate", "road-sensor", *flags)
    run_halograph("prepare", tmp_path / "graph", "--output", tmp_path / "dataset")
    flags = ("--model", "gin", "--hidden", 16, "--dropout", 0.05, "--steps", 500)

    # This seed's loss first rises after step 64. With stale rows from there, it ended 1.1 points behind.
    run, synchronous = train_both_modes(tmp_path / "dataset", tmp_path, 4, *flags)
    assert_stays_synchronous(run, synchronous)
    assert "this kind of model" in run.read_history()[0]["guard_decision"]
