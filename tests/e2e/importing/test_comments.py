"""A comment is ignored, is the header, or is refused with the flag that decides."""

import halograph
import numpy as np
import pytest
from e2e_support import BINARY, run_halograph, train_graph
from e2e_support.importing import import_graph, read_refusal, run_prepare
from e2e_support.tables import write_rows

HEADER = "# destination,source\n"
ROWS = "".join(f"{node},{node // 2}\n" for node in range(5, 40))
WEIGHTED_ROWS = "".join(f"{node % 9} {node // 2} {1 + node % 3}\n" for node in range(5, 40))
NODE_ROWS = [(node, node % 7, node % 5, node % 2) for node in range(40)]
CONFLICT = "contradicts the table's column order"
UNDECIDED = "may name the columns of a table that has no header line"


def write_edge_parts(directory, parts, node_file="nodes.csv"):
    write_rows(directory / "input" / node_file, "id,speed,slope,label", NODE_ROWS)
    (directory / "input/edges").mkdir()
    for index, text in enumerate(parts):
        (directory / f"input/edges/part-{index}.csv").write_text(text)
    return directory / "input"


def write_node_parts(directory, headers, rows=NODE_ROWS):
    for index, header in enumerate(headers):
        write_rows(directory / f"input/nodes/part-{index}.csv", header, rows[index :: len(headers)])
    (directory / "input/edges.csv").write_text(ROWS)
    return directory / "input"


def compute_checksum(path, *flags):
    return import_graph(path, *flags).manifest["checksum"]


@pytest.mark.parametrize(
    "parts",
    [
        [HEADER, ROWS],
        ["", "#destination,source\n", "", ROWS],
        [HEADER, HEADER + ROWS, HEADER, "# no more edges\n"],
        ["destination,source\n", "# no rows\n", ROWS],
        ["Roads\n" + HEADER + ROWS],
        [(HEADER + ROWS).replace("\n", ",\n")],
        ["# Directed graph\n# ToNodeId FromNodeId\n" + ROWS.replace(",", " ")],
        ["# source,destination\n# types: int,int\nRoads\ndestination,source\n" + ROWS],
    ],
)
def test_header_with_default_names_needs_no_flag(tmp_path, parts):
    expected = compute_checksum(write_edge_parts(tmp_path / "clean", ["destination,source\n" + ROWS]))
    assert compute_checksum(write_edge_parts(tmp_path, parts)) == expected


@pytest.mark.parametrize(
    "comment",
    [
        "# Directed graph: roads.txt\n# Nodes: 40 Edges: 35",
        "% sym unweighted",
        "# user item",
        "# source -> target",
        "# Data source",
        "# Roads, north",
        "# types: int,int",
        "# src dst weight",
        "# Topology from sensors with a link to source code",
        "# Directed edge A->B means a vote from user A to user B\n# FromNodeId ToNodeId Sign",
    ],
)
def test_comments_above_integer_pairs_need_no_flag(tmp_path, comment):
    expected = compute_checksum(write_edge_parts(tmp_path / "clean", [ROWS, "3,1\n"]))
    assert (
        compute_checksum(write_edge_parts(tmp_path, [f"{comment}\n{ROWS}", "# Roads, south\n3,1\n"]))
        == expected
    )


@pytest.mark.parametrize(
    ("comment", "rows"),
    [
        *(
            (comment, ROWS)
            for comment in [
                HEADER + "# exported today",
                "# dst_ip src_ip",
                "# target,regulator",
                "# target -> source",
                "# Columns: v u",
                "# dst src weight",
                "# weight,target_id,source_id",
                "# ToNodeId\tFromNodeId\tSign",
            ]
        ),
        ("## destination,source", ROWS.replace(",", " ")),
        ("# to node, from node", ROWS.replace(",", " ")),
        ("# target id\tsource id", ROWS.replace(",", " ")),
        *(
            (comment, WEIGHTED_ROWS)
            for comment in [
                "# weight src dst",
                "# weight src dst\n# -----",
                "# target id\tsource id\tweight\n# 35 edges",
                "# Columns: dst src weight",
                "# src,dst,distance\n# -----",
                "# Columns: src dst distance",
                "# columns = dst src weight",
                "# dst src weight (km)",
                "# protocol,src_ip,dst_ip",
                "# protocol src_ip dst_ip",
                "# from_station,to_station,distance",
                "# Columns: 1=weight,2=src,3=dst",
                "# Columns: year,author,author",
                "# src dst (weighted)",
                "# source -> target",
                "# Topology from sensors",
                "# nodes=40,edges=40,directed=true",
                "# types: int,int,float",
            ]
        ),
    ],
    ids=lambda text: text.partition("\n")[0],
)
def test_other_comments_above_edges_without_a_header_need_a_flag(tmp_path, comment, rows):
    path = write_edge_parts(tmp_path, [f"{comment}\n{rows}"])
    assert UNDECIDED in read_refusal(path)
    assert compute_checksum(path, "--no-header=edges") == compute_checksum(
        write_edge_parts(tmp_path / "clean", [rows])
    )


@pytest.mark.parametrize(
    ("comment", "header"),
    [
        ("# id,speed,slope,label\n# 40 rows", "id,speed,slope,label"),
        ("# sensor_id,speed,slope,class", "sensor_id,speed,slope,class"),
        ("# Columns: sensor_id speed (km/h) slope class\n# ---", "sensor_id,speed,slope,class"),
        ("# community id\n#", "community,id"),
        ("# Community IDs", "Community,IDs"),
    ],
)
def test_comment_header_flag_makes_a_comment_the_header(tmp_path, comment, header):
    rows = NODE_ROWS if header.count(",") == 3 else [(node % 7, 7 * node % 40) for node in range(40)]
    path = write_node_parts(tmp_path, [comment, comment], rows)
    assert UNDECIDED in read_refusal(path)
    expected = compute_checksum(write_node_parts(tmp_path / "clean", [header, header], rows))
    assert compute_checksum(path, "--comment-header=nodes") == expected


@pytest.mark.parametrize(("comment", "count"), [("# Sensors", 0), ("# key,a,b,c\n# int,int,int,int", 2)])
def test_comment_header_flag_needs_exactly_one_candidate(tmp_path, comment, count):
    assert f"{count} comments above" in read_refusal(
        write_node_parts(tmp_path, [comment]), "--comment-header=nodes"
    )


def test_syntax_flags_apply_in_python_and_to_predict(tmp_path, monkeypatch):
    monkeypatch.setenv("HALOGRAPH_BINARY", str(BINARY))
    monkeypatch.chdir(tmp_path)
    path = write_node_parts(tmp_path, ["# sensor_id speed slope class"])
    (path / "nodes/_committed_17").touch()
    halograph.prepare_files(path, "dataset", comment_header="nodes", skip_part_checks=True)
    train_graph(tmp_path / "dataset", tmp_path / "run", 1, "--steps=1")
    run_halograph(
        "predict", "run", path, "--comment-header=nodes", "--skip-part-checks", "--output=predicted"
    )
    np.testing.assert_array_equal(np.load("predicted/predictions.npy"), np.load("run/predictions.npy"))


@pytest.mark.parametrize(
    "parts",
    [
        ["# source,destination\n3,1\n", HEADER + ROWS],
        ["source,destination\n3,1\n", HEADER + ROWS],
        ["source,destination\n3,1\n# dst,src\n" + ROWS],
        ["# source,destination\n3,1\n" + HEADER + ROWS],
        ["# src dst weight\n" + WEIGHTED_ROWS, "# src dst time\n3 1 2\n"],
        [WEIGHTED_ROWS + "# protocol src_ip dst_ip\n3 1 2\n"],
        [f"src dst weight\n{WEIGHTED_ROWS}# weight from to\n3 1 2\n"],
        [f"src dst weight\n{WEIGHTED_ROWS}# src dst time\n3 1 2\n"],
        [ROWS, HEADER],
        [HEADER, "# part 1\n" + ROWS],
        ["# user item\n" + ROWS, "# item user\n3,1\n"],
        [ROWS, "# user item\n1,3\n", "# Item,User\n3,1\n"],
        [ROWS + "# user item\n1,3\n# item user\n3,1\n"],
        [f"src dst weight\n{WEIGHTED_ROWS}# user item stars\n1 3 2\n# item user stars\n3 1 2\n"],
        [ROWS + "# dst src weight\n3,1\n"],
        [HEADER + ROWS, "# src dst weight\n3,1\n"],
    ],
)
def test_later_comment_that_may_change_the_edge_columns_is_refused(tmp_path, parts):
    message = read_refusal(write_edge_parts(tmp_path, parts))
    assert CONFLICT in message or UNDECIDED in message


@pytest.mark.parametrize(
    "headers",
    [
        ["# sensor_id,speed,slope,lit", "# sensor_id,slope,speed,lit"],
        ["# sensor_id,speed,slope,lit", "# sensor_id,Slope,width,lit"],
        ["# id,speed,slope,lit\n# 20 rows", "# id,slope,speed,lit\n# 20 rows"],
        ["# sensor_id speed slope lit", "# sensor_id width lanes lit"],
        ["id,speed,slope,lit", "# id slope speed lit\n#"],
        ["id,speed,slope,lit\n# id,slope,width,lit"],
    ],
)
def test_later_comment_that_may_change_the_node_columns_is_refused(tmp_path, headers):
    flags = ["--comment-header=nodes"] if headers[0].startswith("#") else []
    assert CONFLICT in read_refusal(write_node_parts(tmp_path, headers), *flags)


@pytest.mark.parametrize(
    "header",
    [
        "src,dst,weight\n# source node, target node, metres\n",
        "# Columns: source node, target node, length in m\nsrc,dst,weight\n",
        "src,dst,weight\n# end of title\n",
        "# source node, target node, metres\n# src,dst,weight\n",
        "# Road network export\n# src,dst,weight\n",
    ],
)
def test_descriptions_are_accepted_in_concatenated_files(tmp_path, header):
    text = 2 * (header + WEIGHTED_ROWS.replace(" ", ","))
    assert 'to column "dst", with weights in column "weight"' in run_prepare(
        write_edge_parts(tmp_path, [text])
    )


@pytest.mark.parametrize("comment", ["# id, degrees, degrees, class", "# -,km/h,%,-", "# rows sorted by id"])
def test_descriptions_are_accepted_below_the_header_of_the_nodes(tmp_path, comment):
    headers = [f"id,lon,lat,label\n{comment}"] * 2
    assert 'features: "lon", "lat"; labels: "label"' in run_prepare(write_node_parts(tmp_path, headers))


@pytest.mark.parametrize("parts", [["#tag,a\n", "a,b\nb,a\n"], ["src,dst\na,b\nb,a\n", "#tag,a\nb,c\n"]])
def test_first_row_of_a_part_is_not_dropped_as_a_comment(tmp_path, parts):
    assert "may be a comment or data" in read_refusal(write_edge_parts(tmp_path, parts) / "edges")


def test_error_in_a_node_id_names_the_part_and_its_line(tmp_path):
    path = write_edge_parts(tmp_path, [HEADER, ROWS + "NaN,1\n"], node_file="labels.csv")
    assert "part-1.csv, line 36:" in read_refusal(path)
