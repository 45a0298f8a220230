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
        (["# src,dst,distance\n# -----\n" + WEIGHTED_ROWS], CONFLICT),
        (["# Columns: src dst distance\n" + WEIGHTED_ROWS], CONFLICT),
        (["# columns = dst src weight\n" + WEIGHTED_ROWS], CONFLICT),
        (["# dst src weight (km)\n" + WEIGHTED_ROWS], CONFLICT),
        (["# dst_ip src_ip\n" + ROWS], CONFLICT),
        (["# user item\n" + ROWS, "# item user\n3,1\n"], CONFLICT),
        (["# protocol,src_ip,dst_ip\n" + WEIGHTED_ROWS], CONFLICT),
        (["# from_station,to_station,distance\n" + WEIGHTED_ROWS], CONFLICT),
        (["# Columns: protocol,src_ip,dst_ip\n" + WEIGHTED_ROWS], CONFLICT),
        (["# Columns: 1=weight,2=src,3=dst\n" + WEIGHTED_ROWS], CONFLICT),
        (["# Columns: year,author,author\n" + WEIGHTED_ROWS], CONFLICT),
        (["# target,regulator\n" + ROWS], CONFLICT),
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


@pytest.mark.parametrize(
    "title",
    [
        "# Source to destination\n#\n",
        "# source -> target\n",
        "# Directed: source -> target\n",
        "# Topology from sensors\n",
        "# weight in km\n# src dst weight\n#\n",
        "# Roads, sensors, counts\n",
    ],
)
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


@pytest.mark.parametrize(
    "header",
    [
        "src,dst,weight\n# source node, target node, metres\n",
        "# Columns: source node, target node, length in m\nsrc,dst,weight\n",
        "# source node, target node, metres\n# src,dst,weight\n",
    ],
)
def test_column_descriptions_are_accepted_in_concatenated_files(tmp_path, header):
    text = 2 * (header + WEIGHTED_ROWS.replace(" ", ","))
    assert 'to column "dst", with weights in column "weight"' in prepare_parts(tmp_path, [text]).stderr


def test_parts_may_have_different_titles_with_a_comma(tmp_path):
    parts = ["# Roads, north\n" + ROWS, "# Roads, south\n3,1\n"]
    assert "from column 1 to column 2" in prepare_parts(tmp_path, parts).stderr


def prepare_node_parts(directory, headers, exit_status, rows=None):
    rows = rows or [(node, node % 7, node % 5, node % 2) for node in range(40)]
    for index, header in enumerate(headers):
        write_rows(directory / f"input/nodes/part-{index}.csv", header, rows[index :: len(headers)], ",")
    (directory / "input/edges.csv").write_text(ROWS)
    return run_halograph(
        "prepare", directory / "input", "--output", directory / "dataset", exit_status=exit_status
    )


@pytest.mark.parametrize(
    "headers",
    [
        ["# sensor_id,speed,slope,lit", "# sensor_id,slope,speed,lit"],
        ["# sensor_id,speed,slope,lit", "# sensor_id,Slope,width,lit"],
        ["# id,speed,slope,lit\n# 20 rows", "# id,slope,speed,lit\n# 20 rows"],
        ["# id,speed,slope,label\n# 40 rows"],
        ["# sensor_id,speed,slope,class"],
        ["# sensor_id speed slope class"],
        ["# sensor_id,speed,slope,lit", "# sensor_id,width,lanes,lit"],
    ],
)
def test_unused_commented_header_that_changes_the_node_columns_is_refused(tmp_path, headers):
    assert CONFLICT in prepare_node_parts(tmp_path, headers, exit_status=1).stderr


@pytest.mark.xfail(strict=True, reason="Words between spaces that identify only one column are read as prose")
@pytest.mark.parametrize("headers", [["# lit id\n#"], ["# sensor_id speed", "# sensor_id width"]])
def test_header_that_resembles_prose_is_refused(tmp_path, headers):
    rows = [(node, 7 * node % 40) for node in range(40)]
    assert CONFLICT in prepare_node_parts(tmp_path, headers, exit_status=1, rows=rows).stderr


@pytest.mark.parametrize(
    "header",
    [
        "id,lon,lat,label\n# id, degrees, degrees, class",
        "# sensor_id,speed,slope,lit\n# 20 rows",
        "# Labels, roads, Boston, 2020\n#",
        "# id,speed,slope,lit\n# -,km/h,%,-",
    ],
)
def test_comments_that_agree_with_the_node_columns_are_accepted(tmp_path, header):
    assert "node IDs in column" in prepare_node_parts(tmp_path, [header, header], exit_status=0).stderr


OTHER_NAMES = pytest.mark.xfail(
    strict=True, reason="Other names resemble the first row of a part without a header"
)


@pytest.mark.parametrize(
    "parts",
    [
        ["source,target\na,b\nTarget,Source\nc,b\n"],
        ['source,target\na,b\n"source","target"\nb,c\n'],
        ["# source,target\na,b\n", "target,source\nc,b\n"],
        ["a,b\nb,c\n", "target,source\n"],
        ["# source,target\na,b\n", "dst,src\nc,b\n"],
        pytest.param(["source,target\na,b\n", "cited,citing\nc,b\n"], marks=OTHER_NAMES),
        pytest.param(
            ["a,b\ntarget,source\nc,b\n"],
            marks=pytest.mark.xfail(strict=True, reason="Only a first row is matched with default names"),
        ),
    ],
)
def test_later_header_among_text_ids_is_refused(tmp_path, parts):
    (tmp_path / "edges").mkdir()
    for index, text in enumerate(parts):
        (tmp_path / f"edges/part-{index}.csv").write_text(text)
    arguments = ("prepare", tmp_path / "edges", "--output", tmp_path / "dataset")
    assert "may be another header" in run_halograph(*arguments, exit_status=1).stderr
    run_halograph(*arguments, "--text-ids")
    assert json.loads((tmp_path / "dataset/dataset.json").read_text())["edge_count"] == 3


@pytest.mark.parametrize(
    ("line_index", "comment"),
    [(0, "# user99,red"), (9, "# user99,green"), (0, "# classes: dark,light"), (0, "# seed=1,version=2")],
)
def test_disabled_row_or_metadata_is_no_header(tmp_path, line_index, comment):
    write_rows(
        tmp_path / "input/edges.csv", "source,target", [("user0", f"user{node}") for node in range(40)]
    )
    lines = [f"user{node},{('red', 'blue')[node % 2]}" for node in range(40)]
    lines.insert(line_index, comment)
    (tmp_path / "input/labels.csv").write_text("\n".join(lines))
    run_halograph("prepare", tmp_path / "input", "--output", tmp_path / "dataset")


@pytest.mark.xfail(strict=True, reason="A comment with one field per column may be a header")
@pytest.mark.parametrize("comment", ["# nodes=40,edges=40,directed=true", "# types: int,int,float"])
def test_metadata_above_edges_is_no_header(tmp_path, comment):
    prepare_parts(tmp_path, [f"{comment}\n{WEIGHTED_ROWS}"])


@pytest.mark.xfail(strict=True, reason="Words between spaces without default names are read as prose")
def test_edge_header_that_resembles_prose_is_refused(tmp_path):
    prepare_parts(tmp_path, ["# protocol src_ip dst_ip\n" + WEIGHTED_ROWS], exit_status=1)
