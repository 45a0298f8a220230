"""`prepare` replaces a dataset with other contents only with --overwrite."""

import pytest
from e2e_support import run_halograph
from e2e_support.tables import write_rows


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def rename_feature(graph):
    header, *rows = (graph / "nodes.csv").read_text().splitlines()
    names = header.split(",")
    write_rows(graph / "nodes.csv", ",".join([names[0], "renamed", *names[2:]]), zip(rows))
    return [graph]


@pytest.mark.parametrize(
    "change_input",
    [
        pytest.param(lambda graph: [graph, "--undirected"], id="flag"),
        pytest.param(lambda graph: [graph, "--seed=1"], id="seed"),
        pytest.param(rename_feature, id="names"),
        pytest.param(lambda _: ["dataset", "--redraw-split", "--seed=1"], id="derived_in_place"),
    ],
)
def test_other_contents_need_overwrite(change_input, graph, tmp_path):
    for _ in range(2):
        run_halograph("prepare", graph, "--output=dataset")
    files = read_files(tmp_path / "dataset")
    command = ["prepare", *change_input(graph), "--output=dataset"]

    assert "pass --overwrite" in run_halograph(*command, exit_status=1).stderr

    assert read_files(tmp_path / "dataset") == files
    assert sorted(path.name for path in tmp_path.iterdir()) == ["dataset", "graph"]
    run_halograph(*command, "--overwrite")
    assert read_files(tmp_path / "dataset") != files


def test_damaged_dataset_is_replaced_but_one_of_a_later_format_is_not(graph, tmp_path):
    run_halograph("prepare", graph, "--output=dataset")
    manifest = tmp_path / "dataset/dataset.json"
    text = manifest.read_text()
    manifest.write_text(text[:100])
    run_halograph("prepare", graph, "--output=dataset")
    manifest.write_text(text.replace('"format_version": 1', '"format_version": 99'))
    assert "pass --overwrite" in run_halograph("prepare", graph, "--output=dataset", exit_status=1).stderr


def test_python_functions_need_overwrite(python_package_environment):
    halograph = pytest.importorskip("halograph")
    arrays = {"features": [[1.0], [2.0], [4.0]], "quiet": True}
    halograph.prepare_arrays("dataset", edge_index=[[0], [1]], **arrays)
    with pytest.raises(halograph.InputError, match="overwrite"):
        halograph.prepare_arrays("dataset", edge_index=[[0, 1, 2], [1, 2, 0]], **arrays)
    dataset = halograph.prepare_arrays("dataset", edge_index=[[0, 1, 2], [1, 2, 0]], overwrite=True, **arrays)
    assert dataset.edge_count == 3
