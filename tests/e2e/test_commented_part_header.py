"""A commented header applies to the later part files as it does to the rest of its own file."""

import json

import pytest
from e2e_support import run_halograph
from e2e_support.tables import write_rows

HEADER = "# destination,source\n"
ROWS = "".join(f"{node},{node // 2}\n" for node in range(5, 40))
WEIGHTED_ROWS = "".join(f"{node % 9} {node // 2} {1 + node % 3}\n" for node in range(5, 40))
CONFLICT = "contradicts the table's column order"


def prepare_parts(directory, parts, has_nodes=True, **options):
    (directory / "input/edges").mkdir(parents=True)
    for index, text in enumerate(parts):
        (directory / f"input/edges/part-{index}.csv").write_text(text)
    (directory / "input" / ("nodes.csv" if has_nodes else "labels.csv")).write_text(
        "id,x,label\n" + "".join(f"{node},{node % 7},{node % 2}\n" for node in range(40))
    )
    return run_halograph("prepare", directory / "input", "--output", directory / "dataset", **options)


@pytest.mark.parametrize(
    "parts",
    [
        [HEADER, ROWS],
        ["", "#destination,source\n", "", ROWS],
        [HEADER, HEADER + ROWS, HEADER, "# no more edges\n"],
        ["destination,source\n", "# no rows\n", ROWS],
        ["Roads\n" + HEADER + ROWS],
        [(HEADER + ROWS).replace("\n", ",\n")],
    ],
)
def test_commented_header_in_its_own_part_names_the_columns(tmp_path, parts):
    def compute_checksum(name, texts):
        prepare_parts(tmp_path / name, texts)
        return json.loads((tmp_path / name / "dataset/dataset.json").read_text())["checksum"]

    assert compute_checksum("parts", parts) == compute_checksum("whole", ["destination,source\n" + ROWS])


@pytest.mark.parametrize(
    ("parts", "message"),
    [
        (["# source,destination\n3,1\n", HEADER + ROWS], CONFLICT),
        (["source,destination\n3,1\n", HEADER + ROWS], CONFLICT),
        ([ROWS, HEADER], CONFLICT),
        ([HEADER + "# exported today\n" + ROWS], CONFLICT),
        ([HEADER, "# part 1\n" + ROWS], CONFLICT),
        (["# source,destination\n3,1\n" + HEADER + ROWS], CONFLICT),
        (["#" + HEADER + ROWS.replace(",", " ")], CONFLICT),
        (["# weight src dst\n# -----\n" + WEIGHTED_ROWS], CONFLICT),
        (["# target id\tsource id\tweight\n# 35 edges\n" + WEIGHTED_ROWS], CONFLICT),
        (["# Columns: dst src weight\n" + WEIGHTED_ROWS], CONFLICT),
        (["# src dst weight\n" + WEIGHTED_ROWS, "# src dst time\n3 1 2\n"], CONFLICT),
        (["#tag,a\n", "a,b\nb,a\n"], "may be a comment or data"),
    ],
)
def test_comment_that_changes_the_meaning_of_a_part_is_refused(tmp_path, parts, message):
    assert message in prepare_parts(tmp_path, parts, exit_status=1).stderr


def test_first_row_of_a_later_part_is_not_dropped_as_a_comment(tmp_path):
    (tmp_path / "edges").mkdir()
    (tmp_path / "edges/part-0.csv").write_text("src,dst\na,b\nb,a\n")
    (tmp_path / "edges/part-1.csv").write_text("#tag,a\nb,c\n")
    result = run_halograph("prepare", tmp_path, "--output", tmp_path / "dataset", exit_status=1)
    assert "may be a comment or data" in result.stderr


def test_error_in_a_node_id_names_the_part_and_its_line(tmp_path):
    assert (
        "part-1.csv, line 36:"
        in prepare_parts(tmp_path, [HEADER, ROWS + "NaN,1\n"], has_nodes=False, exit_status=1).stderr
    )


@pytest.mark.parametrize("title", ["# Source to destination\n#\n", "# source -> target\n"])
def test_title_with_endpoint_names_is_no_header(tmp_path, title):
    rows = ROWS.replace(",", " ").replace("\n", " 0.5\n")
    assert "from column 1 to column 2" in prepare_parts(tmp_path, [title + rows]).stderr


def test_equal_headers_are_accepted_above_different_comments(tmp_path):
    parts = ["# src dst weight\n# 35 edges\n" + WEIGHTED_ROWS, "# src dst weight\n3 1 2\n"]
    assert "to column 2, with weights in column 3" in prepare_parts(tmp_path, parts).stderr


@pytest.mark.parametrize(
    ("comment", "is_refused"),
    [("# written by node 2", False), ("# node x y label", False), ("# id y x label\n#", True)],
)
def test_comment_in_a_later_part_of_the_nodes_must_agree_with_the_header(tmp_path, comment, is_refused):
    rows = [(node, node % 7, node % 5, node % 2) for node in range(40)]
    write_rows(tmp_path / "input/nodes/part-0.txt", "id x y label", rows[:20], " ")
    write_rows(tmp_path / "input/nodes/part-1.txt", comment, rows[20:], " ")
    (tmp_path / "input/edges.csv").write_text(ROWS)
    result = run_halograph(
        "prepare", tmp_path / "input", "--output", tmp_path / "dataset", exit_status=int(is_refused)
    )
    assert (CONFLICT in result.stderr) == is_refused
