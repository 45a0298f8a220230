"""A header with fewer names than some row has fields is never skipped as a title."""

import re

import pytest
from e2e_support.importing import assert_edges, import_graph, read_refusal
from e2e_support.tables import EDGES, LABELS, write_rows


def write_table_with_note(path, header, rows, delimiter=","):
    lines = [header, *(",".join(map(str, row)) for row in rows)]
    notes = ["see below" if index == 6 else "" for index in range(len(lines))]
    path.write_text(
        "".join(f"{line},{note}\n" for line, note in zip(lines, notes, strict=True)).replace(",", delimiter)
    )
    return path


@pytest.mark.parametrize("delimiter", [",", ";", "\t"])
@pytest.mark.parametrize(
    ("header", "prefix", "flags"),
    [
        ("to,from", "", ["--weight-column=none"]),
        ("callee,caller", "", []),
        ("to,from", "", ["--header=edges"]),
        ("drug,gene", "n", ["--header=edges", "--text-ids"]),
    ],
)
def test_note_beside_edges_is_refused(header, prefix, flags, delimiter, tmp_path):
    rows = [[f"{prefix}{node}" for node in edge] for edge in EDGES]
    path = write_table_with_note(tmp_path / "edges.csv", header, rows, delimiter)
    assert re.search(
        "header of 2 names, but line 7 has 3 fields|line 7: .* is too long", read_refusal(path, *flags)
    )


@pytest.mark.parametrize(
    ("name", "header", "rows"),
    [
        ("nodes.csv", "id,speed,label", [(node, node % 7, label) for node, label in enumerate(LABELS)]),
        ("features.csv", "sensor,speed", [(node, node % 7) for node in range(len(LABELS))]),
        ("labels.csv", "id,label", list(enumerate(LABELS))),
        ("splits.csv", "id,split", [(node, "train") for node in range(len(LABELS))]),
    ],
)
def test_note_beside_a_table_of_nodes_is_refused(name, header, rows, graph):
    assert "may be a header of" in read_refusal(
        graph, f"--{name[:-4]}", write_table_with_note(graph / name, header, rows)
    )


def test_note_beside_pairs_is_refused(graph):
    pairs = write_table_with_note(graph.parent / "candidates.csv", "target,source", EDGES[:50])
    assert "may be a header of 2 names" in read_refusal(graph, "--pairs", pairs, "--pair-columns=1,2")


def test_single_name_above_a_row_index_is_refused(graph):
    write_rows(graph / "nodes.csv", "label", enumerate(LABELS))
    assert "name every column, including a row index" in read_refusal(graph)


def test_later_part_with_a_short_header_is_refused(tmp_path):
    (tmp_path / "edges").mkdir()
    write_rows(tmp_path / "edges/part-0.csv", "source,target,note", [(*edge, "") for edge in EDGES[:50]])
    write_table_with_note(tmp_path / "edges/part-1.csv", "target,source", EDGES[50:])
    assert "part-1.csv: line 1" in read_refusal(tmp_path / "edges")


def test_title_is_skipped_above_a_header_or_with_a_flag(tmp_path):
    rows = [(*edge, 1.5) for edge in EDGES]
    path = write_rows(tmp_path / "edges.csv", "Roads, spring\nsource,target,length", rows)
    assert_edges(import_graph(path))
    write_rows(path, "Roads, spring", rows)
    assert "pass --no-header edges" in read_refusal(path)
    assert import_graph(path, "--no-header=edges").manifest["edge_count"] == len(rows)
