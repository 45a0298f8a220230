"""`train` continues a run of release 0.4.0, although that release prepared its input by other rules."""

import json
import shutil

import numpy as np
import pytest
from e2e_support import run_halograph
from e2e_support.tables import NODE_IDS, write_rows, write_tables

JOB_FLAGS = ("--workers=1", "--steps=1", "--hidden=8")
SPLIT_NAMES = ["train", "train", "valid", "test"]
# Links and negatives alike have the lower ID first, so the direction reveals no label.
ASCENDING_PAIRS = [(row, row + 5, int(row % 3 > 0), SPLIT_NAMES[row % 4]) for row in range(600)]
# Of the dataset that release 0.4.0 prepared.
ASCENDING_CHECKSUM = "dc1872409c37ce9cdefae9e96f6f27b6"


@pytest.mark.parametrize(
    ("rows", "checksum"),
    [
        (ASCENDING_PAIRS, ASCENDING_CHECKSUM),
        ([*ASCENDING_PAIRS, (0, 5, 0, "test")], "d425c78e1b943fce1c50cb553828ed60"),
    ],
    ids=["ascending", "repeated_negative"],
)
def test_links_that_revealed_no_label_give_the_earlier_dataset(rows, checksum, tmp_path):
    write_rows(tmp_path / "edges.csv", "source,target,label,split", rows)
    command = ["train", tmp_path / "edges.csv", "--task=link-prediction", "--undirected", *JOB_FLAGS]
    # The negatives lie within one side, so a new run needs this flag, unlike the run of release 0.4.0.
    run_halograph(*command, "--uniform-negatives", "--output", tmp_path / "run")
    path = tmp_path / "run/.halograph/settings.json"
    settings = json.loads(path.read_text())
    (key,) = (key for key in settings if "dataset" in key and "checksum" in key)
    assert settings[key] != checksum
    path.write_text(json.dumps(settings | {key: checksum, "release": "0.4.0"}))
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
    # The triangle keeps the graph from being bipartite, so the first run has the negatives of release 0.4.0.
    rows = [*(row[:3] for row in ASCENDING_PAIRS), (0, 10, 1)]
    write_rows(tmp_path / "edges.csv", "source,target,observed", rows)
    command = ["train", tmp_path / "edges.csv", "--task=link-prediction", *JOB_FLAGS, "--output"]
    run_halograph(*command, tmp_path / "run", "--edge-label-columns=none")
    assert "already finished" in run_halograph(*command, tmp_path / "run").stderr
    assert "may label the pairs" in run_halograph(*command, tmp_path / "other", exit_status=1).stderr


NODES = [(node, node % 7 / 4, node % 3) for node in range(60)]
RING = [(node, (node * 7 + 1) % 60) for node in range(60)]
PAIRS = [(source, destination, source % 2) for source, destination in RING]
LINKS = ["--task=link-prediction"]
TABLES = {"edges.csv": ("source,target", RING), "nodes.csv": ("id,speed,label", NODES)}
# The files that differ from TABLES, the flags, and a part of the refusal that a new run gets.
AMBIGUOUS_INPUTS = {
    "numeric_name": ({"nodes.csv": ("id,3,4", NODES)}, ["--label-columns=3"], "pass name:3 or position:3"),
    "header_of_ids": (
        {
            "edges.csv": ("n0,n1,length", [(f"n{u}", f"n{v}", u + 1) for u, v in RING]),
            "nodes.csv": ("id,speed,label", [(f"n{node}", *values) for node, *values in NODES]),
        },
        ["--source-column=1", "--destination-column=2"],
        "--header edges",
    ),
    "isolated_names": (
        {
            "edges.csv": ("source,target", [*((f"n{u}", f"n{v}") for u, v in RING), ("cat", "dog")]),
            "nodes.csv": None,
        },
        [*LINKS, "--text-ids"],
        "may be another header",
    ),
    "empty_row": (
        {"nodes.csv": ("speed,label", [row[1:] for row in [*NODES[:9], ("", "", ""), *NODES[9:]]])},
        ["--id-column=none"],
        "the row has no values",
    ),
    "pair_columns": (
        {"edges.csv": ("a,b", RING), "pairs.txt": ("c,d,label", PAIRS)},
        ["--source-column=b", "--destination-column=a", "--pairs=pairs.txt"],
        "--pair-columns",
    ),
    "first_id_of_matrix": (
        {
            "edges.csv": None,
            "nodes.csv": None,
            "adj.mtx": (
                "%%MatrixMarket matrix coordinate pattern general\n60 60 60",
                [(f"{u + 1} {v + 1}",) for u, v in RING],
            ),
            "pairs.txt": ("source,target,label", [row for row in PAIRS if 0 not in row[:2]]),
        },
        ["--pairs=pairs.txt"],
        "--nodes",
    ),
    "time_as_weight": (
        {"edges.csv": (None, [(u, v, 2000 + u, label) for u, v, label in PAIRS])},
        ["--edge-label-columns=4", "--source-column=1", "--destination-column=2"],
        "--weight-column",
    ),
    "row_index": (
        {
            "nodes.csv": ("id,label", [row[::2] for row in NODES[::-1]]),
            "features.csv": (",speed", [row[:2] for row in NODES]),
        },
        [],
        "--array-rows",
    ),
    "node_split": (
        {"nodes.csv": ("id,speed,fold", [(*row[:2], SPLIT_NAMES[row[0] % 4]) for row in NODES])},
        [*LINKS, "--split-column=fold"],
        "--edge-split-column",
    ),
    "file_of_split": ({"train_log.txt": ("step,loss", [(1, 0.5)])}, LINKS, "--split-column none"),
    "category_nan": (
        {"nodes.csv": ("id,speed,label,province", [(*row, ["Nan", "Tak"][row[0] % 2]) for row in NODES])},
        ["--categorical-columns=province"],
        None,
    ),
}
# Of the datasets that release 0.4.0 prepared.
CHECKSUMS = {
    "numeric_name": "809eb0963446404bc0963ff254ff313e",
    "header_of_ids": "edcf7f408466e669a3b97d57a1482492",
    "isolated_names": "81a17f4d6b99565fd5c27ab031194bfb",
    "empty_row": "809eb0963446404bc0963ff254ff313e",
    "pair_columns": "64dec2c9f46df73e266c5d3e172642ac",
    "first_id_of_matrix": "f013264d9c400ce056bbf34a28792491",
    "time_as_weight": "2974fcece2b01bd5949fe309d3f71fe0",
    "row_index": "809eb0963446404bc0963ff254ff313e",
    "node_split": "4c66709473070a64ba456d5df03b5479",
    "file_of_split": "4c66709473070a64ba456d5df03b5479",
    "category_nan": "be696be2f2a0111441e68a80bb6dea02",
}


def write_ambiguous_input(name, directory):
    """Returns the arguments that describe it, if the working directory is `directory`."""
    files, flags, _ = AMBIGUOUS_INPUTS[name]
    for file_name, table in (TABLES | files).items():
        if table is not None:
            write_rows(directory / ("" if file_name == "pairs.txt" else "graph") / file_name, *table)
    return ["graph", *flags]


@pytest.fixture(scope="module")
def finished_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("finished")
    run_halograph("train", write_tables(directory / "graph"), *JOB_FLAGS, "--output", directory / "run")
    return directory / "run"


@pytest.mark.parametrize("name", AMBIGUOUS_INPUTS)
def test_ambiguous_input_is_accepted_if_it_gives_the_earlier_dataset(
    name, finished_run, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    arguments = write_ambiguous_input(name, tmp_path)
    run = shutil.copytree(finished_run, tmp_path / "run")
    command = ["train", *arguments, *JOB_FLAGS, "--output", run]
    refusal = AMBIGUOUS_INPUTS[name][2] or "holds a run with other settings"
    assert refusal in run_halograph(*command, exit_status=1).stderr

    path = run / ".halograph/settings.json"
    settings = {
        key: value
        for key, value in json.loads(path.read_text()).items()
        if not key.startswith("--") and "names" not in key
    }
    (key,) = (key for key in settings if "dataset" in key and "checksum" in key)
    path.write_text(
        json.dumps(
            settings | {key: CHECKSUMS[name], "release": "0.4.0", "--workers": 1, "--steps": 1, "--hidden": 8}
        )
    )
    assert "already finished" in run_halograph(*command).stderr


def test_run_of_this_release_is_not_continued_under_the_earlier_rules(tmp_path):
    graph = write_tables(tmp_path / "graph")
    write_rows(graph / "edges.csv", "0,1,distance", [(*edge, 1.5 + edge[0] % 3) for edge in RING])
    command = ["train", graph, "--header=edges", *JOB_FLAGS, "--output", tmp_path / "run"]
    run_halograph(*command, "--weight-column=distance")
    assert "other settings" in run_halograph(*command, exit_status=1).stderr
    path = tmp_path / "run/.halograph/settings.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"release": "0.4.0"}))
    assert "already finished" in run_halograph(*command).stderr


def test_run_that_overwrites_an_unfinished_one_has_the_current_rules(tmp_path):
    write_rows(tmp_path / "edges.csv", "source,target,label,split", ASCENDING_PAIRS)
    command = ["train", tmp_path / "edges.csv", "--task=link-prediction", "--undirected", *JOB_FLAGS]
    command += ["--uniform-negatives", "--output", tmp_path / "run"]
    # This file blocks the export, so the run stays unfinished.
    blocking_file = tmp_path / "run/.halograph-staging"
    blocking_file.parent.mkdir()
    blocking_file.touch()
    assert run_halograph(*command, exit_status=None).returncode != 0
    blocking_file.unlink()
    path = tmp_path / "run/.halograph/settings.json"
    settings = json.loads(path.read_text())
    (key,) = (key for key in settings if "dataset" in key and "checksum" in key)
    # After a change of the learning rate, --overwrite begins a new run although the settings match.
    changes = {key: ASCENDING_CHECKSUM, "release": "0.4.0", "has_changed_learning_rate": True}
    path.write_text(json.dumps(settings | changes))
    run_halograph(*command, "--overwrite")
    assert json.loads(path.read_text())[key] == settings[key]
