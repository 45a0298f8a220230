"""Names of features and classes that are easily taken for one another."""

import json

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, train_graph
from e2e_support.tables import FEATURES, LABELS, NODE_COUNT, write_tables

JOB = ("--hidden", 8, "--layers", 2, "--steps", 30)


def write_features(directory, columns):
    return write_tables(directory, speed=None, flow=None, **columns)


def run_predict(run, graph, exit_status=0):
    output = run.path.parent / "predicted"
    return run_halograph(
        "predict", run.path, graph, "--output", output, "--overwrite", exit_status=exit_status
    ).stderr


def test_swapped_columns_that_differ_only_in_punctuation_are_refused(tmp_path):
    columns = {"flow_t+1": FEATURES[:, 0], "flow_t-1": FEATURES[:, 1]}
    run = train_graph(write_features(tmp_path / "graph", columns), tmp_path / "run", 1, *JOB)
    swapped = write_features(tmp_path / "swapped", dict(reversed(columns.items())))

    run_predict(run, tmp_path / "graph")
    assert "in another order" in run_predict(run, swapped, exit_status=1)

    # Releases up to 0.2.0 recorded no exact names.
    summary = run.read_summary()
    del summary["dataset_info"]["feature_name_hashes"]["exact"]
    (run.path / "summary.json").write_text(json.dumps(summary))
    run_predict(run, tmp_path / "graph")
    assert "does not record their order" in run_predict(run, swapped, exit_status=1)


def test_the_named_features_are_checked_after_an_array_was_added(tmp_path):
    columns = {"a": FEATURES[:, 0], "b": FEATURES[:, 1]}
    altitude = np.linspace(-1, 1, NODE_COUNT) ** 2
    np.save(tmp_path / "altitude.npy", altitude)
    source, dataset = tmp_path / "source", tmp_path / "dataset"
    run_halograph("prepare", write_features(tmp_path / "graph", columns), "--output", source)
    run_halograph("prepare", source, "--add-features", tmp_path / "altitude.npy", "--output", dataset)
    run = train_graph(dataset, tmp_path / "run", 1, *JOB)
    swapped = write_features(tmp_path / "swapped", {**dict(reversed(columns.items())), "c": altitude})

    run_predict(run, dataset)
    run_predict(run, write_features(tmp_path / "same", {**columns, "c": altitude}))
    assert "in another order" in run_predict(run, swapped, exit_status=1)
    run_halograph("prepare", swapped, "--overwrite", "--output", dataset)
    assert "cannot be compared" in run_predict(run, dataset, exit_status=1)


@pytest.mark.parametrize("class_numbers", [[1, 2, 10], [-1, 1, 2]])
def test_numbers_are_class_names_for_a_model_trained_with_text_labels(class_numbers, tmp_path):
    graph = write_tables(tmp_path / "graph", label=np.array(class_numbers)[LABELS])
    run = train_graph(graph, tmp_path / "run", 1, *JOB, "--text-labels")
    predicted = RunDirectory(tmp_path / "predicted")

    run_predict(run, graph)
    for key in ("dataset_checksum", "validation_accuracy"):
        assert predicted.read_summary()[key] == run.read_summary()[key]

    dataset = tmp_path / "dataset"
    run_halograph("prepare", graph, "--task", "multiclass", "--output", dataset)
    assert "no metrics are reported" in run_predict(run, dataset)
    tune = ("train", dataset, "--workers", 1, *JOB, "--initial-weights", run.path / "model.safetensors")
    run_halograph(*tune, "--output", tmp_path / "tuned", exit_status=1)
