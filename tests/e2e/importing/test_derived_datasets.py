"""A derived dataset equals one prepared from the changed input, and keeps its unchanged files."""

import dataclasses
import shutil
import subprocess
import tempfile
from pathlib import Path

import halograph
import numpy as np
import pytest
from e2e_support import prepare_graph, run_halograph
from e2e_support.dataset_reader import read_dataset
from e2e_support.tables import write_tables

NODE_COUNT = 1000
SPEEDS = np.random.default_rng(0).normal(60, 15, (NODE_COUNT, 2)).astype(np.float32)
ALTITUDES = np.random.default_rng(1).uniform(0, 3000, NODE_COUNT).astype(np.float32)
ROWS = np.arange(NODE_COUNT)


pytestmark = pytest.mark.usefixtures("python_package_environment")


def run_derivation(dataset, output_directory, *flags, exit_status=0, **files):
    """Each keyword is a flag, and its value an array or the text of a table. Returns the standard error."""
    for name, contents in files.items():
        path = output_directory.with_name(f"new_{name}.{'csv' if isinstance(contents, str) else 'npy'}")
        path.write_text(contents) if isinstance(contents, str) else np.save(path, contents)
        flags += (f"--{name.replace('_', '-')}", path)
    return run_halograph(
        "prepare", dataset, "--overwrite", "--output", output_directory, *flags, exit_status=exit_status
    ).stderr


def assert_same_contents(directory, expected_directory):
    actual, expected = (vars(read_dataset(Path(path))) for path in (directory, expected_directory))
    for stored in (actual, expected):
        for key in ("checksum", "auxiliary_files", "format_version", "feature_files"):
            stored["manifest"].pop(key, None)
    np.testing.assert_equal(actual, expected)


def list_new_files(directory, parent):
    parent_contents = {path.read_bytes() for path in parent.iterdir()}
    return {path.name for path in directory.iterdir() if path.read_bytes() not in parent_contents}


def format_table(header, *columns):
    return "\n".join([header, *(",".join(map(str, row)) for row in zip(*columns, strict=True))]) + "\n"


def test_a_chain_of_derivations_trains_as_a_prepared_dataset_after_its_parents_are_deleted(
    small_graph, shared_cluster, tmp_path
):
    graph, parent = small_graph, prepare_graph(small_graph, tmp_path)
    wider = np.column_stack([graph.features, ALTITUDES])
    splits = {"train_index": ROWS[:300], "valid_index": ROWS >= 900, "test_index": None}
    steps = [
        ({"add_features": ALTITUDES}, {"features": wider}, {"features_0.bin"}),
        ({"labels": SPEEDS}, {"labels": SPEEDS}, {"nodes.bin", "shards.bin"}),
        ({"train_ids": ROWS[:300], "valid_ids": ROWS >= 900}, splits, {"nodes.bin", "shards.bin"}),
        ({"features": wider[:, 6:]}, {"features": wider[:, 6:]}, {"features_0.bin"}),
    ]
    for index, (files, changes, written_names) in enumerate(steps):
        derived = tmp_path / f"derived-{index}"
        graph = dataclasses.replace(graph, **changes)
        expected = prepare_graph(graph, tmp_path / f"expected-{index}")

        run_derivation(parent, derived, **files)

        assert {name for name in list_new_files(derived, parent) if "hashes" not in name} == {
            "dataset.json",
            *written_names,
        }
        shutil.rmtree(parent)
        assert_same_contents(derived, expected)
        job_ids = [shared_cluster.submit_job(dataset, 2, "--steps", 5) for dataset in (derived, expected)]
        assert (
            len({shared_cluster.finish_job(job_id, tmp_path / job_id).read_digest() for job_id in job_ids})
            == 1
        )
        parent = derived


@pytest.mark.parametrize(
    "node_ids", [ROWS * 7 % 1009, np.array([f"sensor-{row}" for row in ROWS])], ids=["integers", "text"]
)
def test_tables_are_matched_by_id_and_a_drawn_split_covers_new_labels(node_ids, small_graph, tmp_path):
    names = np.array(["bus", "car", "tram", "van"])[small_graph.labels]
    labels = format_table("id,label", node_ids[::-1], names[::-1])
    edges = tmp_path / "edges.csv"
    edges.write_text(format_table("source,target", *node_ids[small_graph.edge_index]))
    run_derivation(
        edges,
        tmp_path / "parent",
        "--seed",
        5,
        features=format_table("id,speed", node_ids, SPEEDS[:, 0]),
        labels=format_table("id,label", node_ids[:500], SPEEDS[:500, 1]),
    )
    run_derivation(
        edges,
        tmp_path / "expected",
        "--seed",
        5,
        features=format_table("id,speed,altitude", node_ids, SPEEDS[:, 0], ALTITUDES),
        labels=labels,
    )

    added = format_table("id,altitude", node_ids[::-1], ALTITUDES[::-1])
    run_derivation(tmp_path / "parent", tmp_path / "derived", labels=labels, add_features=added)

    assert_same_contents(tmp_path / "derived", tmp_path / "expected")

    run_derivation(
        tmp_path / "derived",
        tmp_path / "derived",
        splits=format_table("id,split", node_ids[:3], ["test", "train", "train"]),
    )
    stored, rows = read_dataset(tmp_path / "derived"), halograph.Dataset(tmp_path / "derived").read_node_ids()
    assert {rows[row]: stored.splits[row] for row in np.flatnonzero(stored.splits)} == dict(
        zip(map(str, node_ids[:3]), [3, 1, 1], strict=True)
    )
    assert stored.manifest["label_names"] == ["bus", "car", "tram", "van"]
    assert "split_seed" not in stored.manifest


def test_a_table_finds_the_nodes_of_arrays_whose_integer_ids_are_not_sorted(small_graph, tmp_path):
    parent = halograph.prepare_arrays(tmp_path / "parent", **vars(small_graph), node_ids=ROWS[::-1])

    run_derivation(parent.directory, tmp_path / "derived", labels=format_table("id,label", ROWS, ROWS % 3))

    np.testing.assert_array_equal(read_dataset(tmp_path / "derived").labels, ROWS[::-1] % 3)


def test_a_given_split_loses_its_unlabeled_nodes_or_is_redrawn(small_graph, small_dataset, tmp_path):
    labels = np.where(ROWS < 100, -1, ROWS % 3)

    notes = run_derivation(small_dataset, tmp_path / "kept", labels=labels)
    run_derivation(small_dataset, tmp_path / "redrawn", "--redraw-split")

    assert "less 100 nodes without a label" in notes
    np.testing.assert_array_equal(
        read_dataset(tmp_path / "kept").splits, read_dataset(small_dataset).splits * (ROWS >= 100)
    )
    graph = dataclasses.replace(small_graph, train_index=None, valid_index=None, test_index=None)
    assert_same_contents(tmp_path / "redrawn", prepare_graph(graph, tmp_path))


def test_a_target_that_is_a_stored_feature_is_refused(small_graph, small_dataset, tmp_path):
    assert "feature columns 5 are a copy" in run_derivation(
        small_dataset, tmp_path / "derived", exit_status=1, labels=small_graph.features[:, 5] * 3
    )


def test_another_file_system_gets_copies(small_dataset, tmp_path):
    if Path("/dev/shm").stat().st_dev == tmp_path.stat().st_dev:
        pytest.skip("needs two file systems")
    run_derivation(small_dataset, tmp_path / "linked", labels=SPEEDS)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        run_derivation(small_dataset, Path(directory, "copied"), labels=SPEEDS)
        assert_same_contents(Path(directory, "copied"), tmp_path / "linked")


@pytest.mark.parametrize(
    ("flags", "files", "message"),
    [
        ((), {}, "is already a dataset"),
        (("--undirected",), {"labels": SPEEDS}, "cannot change"),
        (("--task", "regression", "--redraw-split"), {}, "need --labels"),
        (("--redraw-split",), {"train_ids": ROWS}, "--redraw-split is not allowed"),
        ((), {"labels": SPEEDS[1:]}, "new_labels.npy"),
        ((), {"labels": "id,label\n5,a\n1000,b\n"}, "line 3"),
        ((), {"add_features": SPEEDS[1:]}, "row count of 999"),
        ((), {"add_features": "id,altitude\n5,1.5\n0,2.5\n"}, "has 2 rows, expected one"),
        ((), {"add_features": SPEEDS, "features": SPEEDS}, "--add-features is not allowed"),
        ((), {"splits": ROWS % 3}, "--train-ids"),
        ((), {"train_ids": ROWS, "test_ids": ROWS[:1]}, "overlap"),
    ],
)
def test_an_invalid_derivation_is_refused_and_leaves_no_files(flags, files, message, small_dataset, tmp_path):
    assert message in run_derivation(small_dataset, tmp_path / "derived", *flags, exit_status=1, **files)
    assert all(path.name.startswith("new_") for path in tmp_path.iterdir())


def test_python_derives_from_arrays(small_graph, tmp_path):
    node_ids = [f"sensor-{row}" for row in ROWS]
    parent = halograph.prepare_arrays(tmp_path / "parent", **vars(small_graph), node_ids=node_ids)
    changes = {
        "labels": np.array(["busy", "calm", None])[ROWS % 3],
        "train_index": ROWS[::3],
        "valid_index": ROWS % 3 == 1,
        "test_index": None,
    }

    derived = halograph.derive_dataset(parent, tmp_path / "derived", **changes, add_features=ALTITUDES)

    arrays = vars(small_graph) | changes | {"features": np.column_stack([small_graph.features, ALTITUDES])}
    assert_same_contents(
        derived, halograph.prepare_arrays(tmp_path / "expected", **arrays, node_ids=node_ids)
    )
    assert derived.read_node_ids() == node_ids
    with pytest.raises(halograph.InputError, match=r"^labels.*row count of 2"):
        halograph.derive_dataset(parent, tmp_path / "derived", labels=[0, 1])


def test_copy_over_a_dataset_leaves_a_derived_one_unchanged(tmp_path):
    graph = write_tables(tmp_path / "graph")
    run_halograph("prepare", graph, "--output", tmp_path / "dataset")
    run_halograph("prepare", tmp_path / "dataset", "--redraw-split", "--output", tmp_path / "derived")
    contents = (tmp_path / "derived/edges.bin").read_bytes()
    subprocess.run(["cp", graph / "edges.csv", tmp_path / "dataset/edges.bin"], check=True)
    assert (tmp_path / "derived/edges.bin").read_bytes() == contents
