"""The whitened optimizer on real clusters."""

import json

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from test_training_results import EXACT, compute_reference_scores

WHITENED = ("--optimizer", "whitened", "--hidden", 16)


def test_the_default_job_stops_by_itself_and_exports_its_best_model(small_graph, small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path, 3, *WHITENED, "--scores")

    summary = run.read_summary()
    assert summary["stopped_early"]
    assert summary["exported_model"] == "best"
    assert summary["best_step"] < summary["steps"]
    history = [json.loads(line) for line in (run.path / "history.jsonl").read_text().splitlines()]
    assert run.read_digest() == history[summary["best_step"] - 1]["weights_digest"]
    assert (run.path / "model.safetensors").read_bytes() == (run.path / "best_model.safetensors").read_bytes()
    scores = compute_reference_scores(run, small_graph)
    np.testing.assert_allclose(run.read_array("scores"), scores, atol=1e-4)
    accuracy = (scores.argmax(axis=1) == small_graph.labels)[small_graph.valid_index].mean()
    assert summary["validation_accuracy"] == pytest.approx(accuracy)


def test_a_replay_of_the_default_job_returns_the_same_best_model(small_dataset, tmp_path):
    original = train_graph(small_dataset, tmp_path / "original", 3, *WHITENED)
    assert original.read_summary()["exported_model"] == "best"
    run_halograph("train", small_dataset, "--replay", original.path, "--output", tmp_path / "replay")
    assert RunDirectory(tmp_path / "replay").read_digest() == original.read_digest()


def test_synchronous_losses_do_not_depend_on_the_worker_count(small_dataset, tmp_path):
    flags = (*WHITENED, *EXACT, "--steps", 6, "--dropout", 0.1)
    runs = [train_graph(small_dataset, tmp_path / str(count), count, *flags) for count in (1, 4)]
    assert runs[1].read_losses() == pytest.approx(runs[0].read_losses(), rel=1e-3)


def test_a_resumed_job_equals_an_uninterrupted_one(small_dataset, tmp_path):
    expected = train_graph(
        small_dataset, tmp_path / "expected", 3, *WHITENED, "--synchronous-steps", 0, "--steps", 30
    )
    archive = tmp_path / "archive"
    train_graph(
        small_dataset,
        tmp_path / "first",
        3,
        *WHITENED,
        "--synchronous-steps",
        0,
        "--steps",
        14,
        "--archive-directory",
        archive,
    )

    run = RunDirectory(tmp_path / "resumed")
    run_halograph("train", small_dataset, "--resume-from", archive, "--steps", 30, "--output", run.path)

    assert run.read_losses() == expected.read_losses()
    assert run.read_digest() == expected.read_digest()
