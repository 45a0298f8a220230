"""`train` continues a run of release 0.4.0, although that release prepared its input by other rules."""

import json

import numpy as np
import pytest
from e2e_support import run_halograph
from e2e_support.tables import FEATURES, LABELS, NODE_COUNT, NODE_IDS, write_rows, write_tables

JOB_FLAGS = ("--workers=1", "--steps=1", "--hidden=8")
SPLIT_NAMES = ["train", "train", "valid", "test"]
# Links and negatives alike have the lower ID first, so the direction reveals no label.
ASCENDING_PAIRS = [(row, row + 5, int(row % 3 > 0), SPLIT_NAMES[row % 4]) for row in range(600)]


@pytest.mark.parametrize(
    ("rows", "checksum"),
    [
        (ASCENDING_PAIRS, "dc1872409c37ce9cdefae9e96f6f27b6"),
        ([*ASCENDING_PAIRS, (0, 5, 0, "test")], "d425c78e1b943fce1c50cb553828ed60"),
    ],
    ids=["ascending", "repeated_negative"],
)
def test_links_that_revealed_no_label_give_the_earlier_dataset(rows, checksum, tmp_path):
    write_rows(tmp_path / "edges.csv", "source,target,label,split", rows)
    command = ["train", tmp_path / "edges.csv", "--task=link-prediction", "--undirected", *JOB_FLAGS]
    run_halograph(*command, "--output", tmp_path / "run")
    path = tmp_path / "run/.halograph/settings.json"
    settings = json.loads(path.read_text())
    (key,) = (key for key in settings if "dataset" in key and "checksum" in key)
    assert settings[key] != checksum
    path.write_text(json.dumps(settings | {key: checksum}))
    assert "already finished" in run_halograph(*command, "--output", tmp_path / "run").stderr


def test_similar_categories_need_no_flag_in_the_same_input(tmp_path):
    versions = np.array(["1.1", "1.10"])[NODE_IDS % 2]
    graph = write_tables(tmp_path / "graph", version=versions)
    command = ["train", graph, "--categorical-columns=version", *JOB_FLAGS, "--output", tmp_path / "run"]
    run_halograph(*command, "--allow-similar-categories")
    assert "already finished" in run_halograph(*command).stderr
    write_tables(graph, version=versions[::-1])
    assert "--allow-similar-categories" in run_halograph(*command, exit_status=1).stderr


def test_binary_edge_column_needs_no_flag_in_the_same_input(tmp_path):
    write_rows(tmp_path / "edges.csv", "source,target,observed", [row[:3] for row in ASCENDING_PAIRS])
    command = ["train", tmp_path / "edges.csv", "--task=link-prediction", *JOB_FLAGS, "--output"]
    run_halograph(*command, tmp_path / "run", "--edge-label-columns=none")
    assert "already finished" in run_halograph(*command, tmp_path / "run").stderr
    assert "may label the pairs" in run_halograph(*command, tmp_path / "other", exit_status=1).stderr


@pytest.mark.xfail(strict=True, reason="no fallback reads an ambiguous number as release 0.4.0 did")
def test_numeric_column_name_needs_no_prefix_in_the_same_input(tmp_path):
    graph = write_tables(tmp_path / "graph")
    write_rows(graph / "nodes.csv", "id,0,1,2", zip(range(NODE_COUNT), *FEATURES.T, LABELS, strict=True))
    command = ["train", graph, *JOB_FLAGS, "--output", tmp_path / "run"]
    run_halograph(*command, "--label-columns=name:2")
    assert "already finished" in run_halograph(*command, "--label-columns=2").stderr
