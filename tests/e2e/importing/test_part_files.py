"""A directory of part files is one table, if they are exactly one finished write."""

import numpy as np
import pytest
from e2e_support import run_halograph
from e2e_support.importing import assert_edges, assert_graph, import_graph, read_refusal
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_IDS, write_rows, write_tables


@pytest.mark.parametrize(
    ("name", "header"), [("edges.csv", "source,target"), ("edges", "a,b"), ("edges", None)]
)
def test_a_directory_of_part_files_is_one_table(graph, name, header):
    (graph / "edges.csv").unlink()
    for index, rows in enumerate([[], EDGES[::2], [], EDGES[1::2]]):
        last_path = write_rows(graph / name / f"part-{index:05}.csv", header, rows)
    (graph / name / "_SUCCESS").touch()
    assert_graph(import_graph(graph))
    assert_edges(import_graph(graph / name))

    write_rows(last_path, header, [(5, 6), (5, 9999)])
    assert f"part-00003.csv, line {3 if header else 2}: " in read_refusal(graph)
    write_rows(last_path, "target,source", EDGES)
    assert "part-00003.csv" in read_refusal(graph)


def test_a_part_with_only_the_header_names_the_columns_of_later_parts(tmp_path):
    write_rows(tmp_path / "edges/part-0.csv", "destination,source,distance", [])
    write_rows(tmp_path / "edges/part-1.csv", None, [])
    write_rows(tmp_path / "edges/part-2.csv", None, [(*edge, 7.5) for edge in EDGES[:, ::-1]])
    expected = import_graph(write_rows(tmp_path / "whole.csv", "source,destination", EDGES)).manifest
    assert import_graph(tmp_path / "edges").manifest == expected


def test_directory_with_a_role_name_is_read_or_reported(graph):
    write_tables(graph, speed=None, flow=None)
    for index, rows in enumerate(np.split(NODE_IDS, 2)):
        write_rows(graph / f"features/data_{index}.csv", "id,a,b", zip(rows, *FEATURES[rows].T, strict=True))
    np.testing.assert_allclose(import_graph(graph).features, FEATURES)
    (graph / "features/data_1.csv").rename(graph / "features/north.csv")
    assert "data_0.csv and north.csv differ" in read_refusal(graph)
    (graph / "features/data_0.csv").rename(graph / "features/south.csv")
    assert '"features" may hold them' in read_refusal(graph)


def write_edge_parts(graph, names=("part-0.csv", "part-1.csv")):
    (graph / "edges.csv").unlink()
    for index, name in enumerate(names):
        write_rows(graph / "edges" / name, "source,target", EDGES[index :: len(names)])
    return graph / "edges"


@pytest.mark.parametrize(
    "name",
    [
        "part-1.csv.bak",
        "part-1.csv~",
        "target.csv",
        "merged.csv",
        "part-1.csv.~1~",
        "part-1.csv.1",
        "part-1 (1).csv",
        "part-1(1).csv",
        "part-1 2.csv",
        "part-1_copy.csv",
        "part-1-Copy1.csv",
        "Copy of part-1.csv",
    ],
)
def test_another_file_among_part_files_is_refused(graph, name):
    directory = write_edge_parts(graph, ["part-0.csv", "part-1.csv", name])
    for path in (graph, directory):
        message = read_refusal(path)
        assert name in message
        assert "may be a copy" in message
    assert_graph(import_graph(graph, "--skip-part-checks"))


@pytest.mark.parametrize(
    "names",
    [
        ["data_9.csv", "data_10.csv"],
        ["0.part", "1.part"],
        ["00000009.csv", "0000000a.csv"],
        ["part-00000-of-00002.csv", "part-00001-of-00002.csv"],
        ["day1-0-of-1.csv", "day2-0-of-2.csv", "day2-1-of-2.csv"],
        [
            "part-00000-3f2a9c1e-77aa-4b0c-9d1e-0123456789ab-c000.csv",
            "part-00000-b81d04f7-0c5e-4e62-a3f9-fedcba987654-c000.csv",
        ],
        ["3f2a9c1e77aa4b0c9d1e0123456789ab-0.csv", "b81d04f70c5e4e62a3f9fedcba987654-0.csv"],
    ],
)
def test_part_names_may_differ_in_numbers_and_uuids(graph, names):
    directory = write_edge_parts(graph, names)
    for name in ("_SUCCESS", "._SUCCESS.crc", f".{names[0]}.crc", ".DS_Store", ".keep", "success"):
        (directory / name).touch()
    write_rows(directory / "header.csv", "source,target", [])
    assert_graph(import_graph(graph))


@pytest.mark.parametrize(
    "marker",
    [
        "_temporary/0/part-2.csv",
        "_started_17",
        "_committed_17",
        ".spark-staging-1/part-2.csv",
        ".part-2.inprogress.a1",
        "part-2.csv._COPYING_",
        "part-2.csv.tmp",
    ],
)
def test_marker_of_an_unfinished_or_replaced_write_is_refused(graph, marker):
    directory = write_edge_parts(graph)
    run_halograph("check-parts", directory)
    write_rows(directory / marker, None, [])
    expected_message = f"{marker.partition('/')[0]} may mark an unfinished or replaced write"
    assert expected_message in read_refusal(graph)
    assert expected_message in run_halograph("check-parts", directory, exit_status=1).stderr
    assert_graph(import_graph(graph, "--skip-part-checks"))


def test_table_without_a_committed_part_is_refused(graph):
    write_rows(graph / "labels/_temporary/part-0.csv", "id,label", enumerate(LABELS))
    assert "_temporary may mark" in read_refusal(graph)


def test_marker_above_a_partition_directory_is_refused(tmp_path):
    directory = write_rows(tmp_path / "roads/year=2024/part-0.csv", "source,target", EDGES).parent
    (tmp_path / "roads/_temporary").mkdir()
    assert "_temporary may mark" in read_refusal(directory)


@pytest.mark.parametrize("link_method", ["symlink_to", "hardlink_to"])
def test_part_that_is_linked_twice_is_refused(graph, link_method):
    directory = write_edge_parts(graph)
    getattr(directory / "part-2.csv", link_method)(directory / "part-0.csv")
    assert "part-2.csv are the same file" in read_refusal(graph)


def test_part_names_may_count_in_letters(graph):
    directory = write_edge_parts(graph, ["xay", "xaz", "xba", "xbb"])
    assert_graph(import_graph(graph, "--edges", directory))
    (directory / "xbb").rename(directory / "xbc")
    assert "xba and xbc differ" in read_refusal(graph, "--edges", directory)


@pytest.mark.parametrize(
    ("shards", "message"),
    [(["0-of-3", "2-of-3"], "3 parts, but 2"), (["0-of-1", "0-of-2", "1-of-2"], "1 parts, but 3")],
    ids=["unfinished", "replaced"],
)
def test_part_count_must_be_the_one_in_the_names(graph, shards, message):
    write_edge_parts(graph, [f"part-{shard}.csv" for shard in shards])
    assert message in read_refusal(graph)
    assert_graph(import_graph(graph, "--skip-part-checks"))
