"""A commented header applies to the later part files as it does to the rest of its own file."""

import json

import pytest
from e2e_support import run_halograph

HEADER = "# destination,source\n"
ROWS = "".join(f"{node},{node // 2}\n" for node in range(5, 40))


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
        (["# source,destination\n3,1\n", HEADER + ROWS], "has the commented header"),
        (["source,destination\n3,1\n", HEADER + ROWS], "has the commented header"),
        ([ROWS, HEADER], "has the commented header"),
        ([HEADER + "# exported today\n" + ROWS], "reverses the edges"),
        ([HEADER, "# part 1\n" + ROWS], "reverses the edges"),
        (["# source,destination\n3,1\n" + HEADER + ROWS], "reverses the edges"),
        (["#" + HEADER + ROWS.replace(",", " ")], "reverses the edges"),
        (["#tag,a\n", "a,b\nb,a\n"], "may be a comment or data"),
    ],
)
def test_comment_that_changes_the_meaning_of_a_part_is_refused(tmp_path, parts, message):
    assert message in prepare_parts(tmp_path, parts, exit_status=1).stderr


def test_error_in_a_node_id_names_the_part_and_its_line(tmp_path):
    assert (
        "part-1.csv, line 36:"
        in prepare_parts(tmp_path, [HEADER, ROWS + "NaN,1\n"], has_nodes=False, exit_status=1).stderr
    )


@pytest.mark.parametrize("title", ["# Source to destination\n#\n", "# source -> target\n"])
def test_title_with_endpoint_names_is_no_header(tmp_path, title):
    rows = ROWS.replace(",", " ").replace("\n", " 0.5\n")
    assert "from column 1 to column 2" in prepare_parts(tmp_path, [title + rows]).stderr
