"""The choice between the weight average and the optimizer's own weights at the end of a job."""

import json
import shutil

import numpy as np
import pytest
from e2e_support import run_halograph, train_graph

NODE_COUNT = 6000
NODES = np.arange(NODE_COUNT)
IS_HELD_OUT = NODES >= 0.7 * NODE_COUNT
JOB = ("--model", "gcn", "--hidden", 16, "--rebalance", "off", "--exchange", "corrected")
EVERY_STEP = ("--steps", 300, "--evaluation-interval", 1)


def prepare_rare_classes(directory, held_out_mask="valid_mask"):
    """Five of ten classes have 5 training labels each, so the loss is flat while accuracy rises."""
    random = np.random.default_rng(1)
    labels = NODES % 10
    sources = np.repeat(NODES, 5)
    targets = random.integers(NODE_COUNT, size=len(sources))
    targets = np.where(random.random(len(sources)) < 0.9, targets - targets % 10 + labels[sources], targets)
    np.savez(
        directory / "graph.npz",
        edge_index=np.stack([np.r_[sources, targets], np.r_[targets, sources]]),
        features=random.standard_normal((10, 4))[labels] + 0.2 * random.standard_normal((NODE_COUNT, 4)),
        labels=labels ^ ((labels < 4) & (random.random(NODE_COUNT) < 0.1)),
        train_mask=~IS_HELD_OUT & ((labels < 5) | (NODES < 50)),
        **{held_out_mask: IS_HELD_OUT},
    )
    run_halograph("prepare", directory / "graph.npz", "--output", directory / "dataset")
    return directory / "dataset"


def read_history_values(run, key):
    return [record[key] for record in run.read_history()]


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return prepare_rare_classes(tmp_path_factory.mktemp("rare-classes"))


@pytest.fixture(scope="module")
def long_run(dataset):
    return train_graph(dataset, dataset.parent / "long", 2, *JOB, "--seed", 2, *EVERY_STEP)


@pytest.fixture(scope="module")
def lagging_record(long_run):
    """The record of the averaged step after which the accuracy rises most within five steps."""
    history = long_run.read_history()
    return max(
        history[150:-5],
        key=lambda record: history[record["step"] + 4]["validation_accuracy"] - record["validation_accuracy"],
    )


@pytest.fixture(scope="module")
def short_run(dataset, lagging_record):
    flags = ("--seed", 2, "--steps", lagging_record["step"], "--evaluation-interval", 1)
    archive_flags = ("--archive-directory", dataset.parent / "archive")
    return train_graph(dataset, dataset.parent / "short", 2, *JOB, *flags, *archive_flags)


def test_every_result_file_describes_the_unaveraged_weights(dataset, short_run, lagging_record, tmp_path):
    summary = short_run.read_summary()
    is_correct = short_run.read_array() == np.load(dataset.parent / "graph.npz")["labels"]
    run_halograph("predict", short_run.path, dataset, "--workers", 2, "--output", tmp_path / "predicted")

    assert summary["exported_model"] == "unaveraged"
    assert summary["weights_digest"] != lagging_record["weights_digest"]
    assert summary["validation_accuracy"] > lagging_record["validation_accuracy"]
    assert summary["validation_accuracy"] == pytest.approx(is_correct[IS_HELD_OUT].mean())
    assert np.array_equal(np.load(tmp_path / "predicted" / "predictions.npy"), short_run.read_array())
    assert summary["best_metrics"].items() <= summary.items()
    best_model = (short_run.path / "best_model.safetensors").read_bytes()
    assert best_model == (short_run.path / "model.safetensors").read_bytes()


def test_unaveraged_result_is_replayed_and_changes_no_later_step(dataset, short_run, long_run, tmp_path):
    replay = train_graph(dataset, tmp_path / "replay", 2, "--replay", short_run.path)
    flags = ("--resume-from", dataset.parent / "archive", "--archive-directory", "", "--steps", 300)
    extension = train_graph(dataset, tmp_path / "extension", 2, *flags)

    assert replay.read_digest() == short_run.read_digest()
    for key in ("weights_digest", "validation_loss"):
        assert read_history_values(extension, key) == read_history_values(long_run, key)
    for key in ("weights_digest", "exported_model", "best_step", "best_metrics"):
        assert extension.read_summary()[key] == long_run.read_summary()[key]


def test_replay_of_an_unfinished_job_keeps_the_average(dataset, short_run, lagging_record, tmp_path):
    """The export of a longer job that is at this step has such a summary."""
    original = shutil.copytree(short_run.path, tmp_path / "original")
    average = {"exported_model": "final", "weights_digest": lagging_record["weights_digest"]}
    summary = short_run.read_summary() | average | {"is_finished": False}
    summary["config"]["steps"] = 300
    (original / "summary.json").write_text(json.dumps(summary))

    summary = train_graph(dataset, tmp_path / "replay", 2, "--replay", original).read_summary()

    assert average.items() <= summary.items()


def test_job_that_reaches_its_target_returns_the_better_weights(dataset, lagging_record, tmp_path):
    flags = ("--seed", 2, *EVERY_STEP, "--target-metric", lagging_record["validation_accuracy"])
    run = train_graph(dataset, tmp_path / "job", 2, *JOB, *flags)

    assert run.read_summary()["stopped_early"]
    assert run.read_summary()["validation_accuracy"] > run.read_history()[-1]["validation_accuracy"]


def test_job_without_validation_nodes_selects_by_the_training_loss(lagging_record, short_run, tmp_path):
    dataset = prepare_rare_classes(tmp_path, held_out_mask="test_mask")
    run = train_graph(dataset, tmp_path / "job", 2, *JOB, "--seed", 2, "--steps", lagging_record["step"])

    assert run.read_summary()["validation_accuracy"] is None
    assert run.read_summary()["test_accuracy"] > run.read_history()[-1]["test_accuracy"]
    assert run.read_digest() == short_run.read_digest()
