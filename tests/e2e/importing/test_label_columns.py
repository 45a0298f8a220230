"""Labels and class names in text tables."""

import numpy as np
import pytest
from e2e_support.importing import ORDER, SPLITS, import_graph, read_refusal, run_prepare
from e2e_support.tables import LABELS, NODE_IDS, write_tables


@pytest.mark.parametrize("names", [[f"Station {node}" for node in NODE_IDS], NODE_IDS], ids=["text", "ids"])
def test_display_names_are_not_classes(graph, names):
    assert "may be names" in read_refusal(write_tables(graph, label=names))


def test_labels_of_minus_one_and_one_need_a_flag(graph):
    write_tables(graph, label=np.where(LABELS == 0, -1, 1))
    assert "--text-labels" in read_refusal(graph)
    np.testing.assert_array_equal(import_graph(graph, "--text-labels").labels, LABELS != 0)


@pytest.mark.parametrize(
    ("names", "expected_names"),
    [(["disputed", "false", "true"],) * 2, (["false", "TRUE", "true"], ["False", "True"])],
)
def test_booleans_are_renamed_only_in_a_boolean_column(graph, names, expected_names):
    write_tables(graph, label=np.array(names)[LABELS])
    assert import_graph(graph).manifest["label_names"] == expected_names


def test_missing_label_matches_numbers_or_is_reported(graph):
    targets = np.where(SPLITS == 0, -999.0, ORDER + 0.5)
    write_tables(graph, label=targets)
    np.testing.assert_array_equal(
        np.isnan(import_graph(graph, "--missing-label=-999").labels[:, 0]), SPLITS == 0
    )
    assert "matches no label" in run_prepare(graph, "--missing-label=-99")
    np.save(graph / "labels.npy", targets)
    assert "is an array" in read_refusal(graph, "--missing-label=-999")


@pytest.mark.parametrize("task", ["multilabel", "regression"])
def test_boolean_column_is_one_and_zero_in_a_task_without_classes(task, tmp_path):
    checksums = [
        import_graph(write_tables(tmp_path / "graph", label=values), "--task", task).manifest["checksum"]
        for values in (LABELS == 1, (LABELS == 1).astype(int))
    ]
    assert checksums[0] == checksums[1]
