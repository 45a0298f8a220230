"""Which columns and values are node IDs."""

import string

import numpy as np
import pytest
from e2e_support.importing import SHUFFLED_ROWS, assert_edges, assert_graph, import_graph, read_refusal
from e2e_support.tables import EDGES, FEATURES, LABELS, NODE_COUNT, write_rows


def add_row_index(rows, first_index=0):
    return [(index, *row) for index, row in enumerate(rows, first_index)]


@pytest.mark.parametrize(
    "names",
    [",sensor_id", '"",id', "Unnamed: 0,SensorID", "index,node", "row_id,sensor_id", "X,id", "...1,id"],
)
def test_a_row_index_is_neither_the_id_nor_a_feature(graph, names):
    write_rows(graph / "nodes.csv", f"{names},speed,flow,label", add_row_index(SHUFFLED_ROWS))
    write_rows(graph / "edges.csv", ",Unnamed: 0.1,a,b", add_row_index(add_row_index(EDGES)))
    assert_graph(import_graph(graph))


def test_the_row_index_is_the_id_if_no_other_column_can_be(graph):
    write_rows(
        graph / "nodes.csv",
        ",zone_id,speed,flow,label",
        [(node, node % 5, *row) for node, *row in SHUFFLED_ROWS],
    )
    assert_graph(import_graph(graph, "--ignore-columns", "zone_id"))


@pytest.mark.parametrize(
    "indices",
    [range(len(EDGES)), range(5, 3 * len(EDGES) + 5, 3), np.random.default_rng(2).permutation(len(EDGES))],
    ids=["whole", "filtered", "shuffled"],
)
def test_a_row_index_before_unnamed_endpoints_needs_a_flag(graph, indices):
    write_rows(graph / "edges.csv", None, zip(indices, *EDGES.T, strict=True))
    assert "or a row index" in read_refusal(graph)
    assert "or a row index" in read_refusal(graph, "--weight-column", "none")
    assert_graph(import_graph(graph, "--source-column", 2, "--destination-column", 3))


def test_the_short_header_of_r_stands_above_the_right_columns(graph):
    rows = [(f'"{index}"', *row) for index, *row in add_row_index(SHUFFLED_ROWS, 1)]
    write_rows(graph / "nodes.csv", '"id" "speed" "flow" "label"', rows, " ")
    assert_graph(import_graph(graph))


@pytest.mark.parametrize("names", [",station", "OBJECTID,sensor_id", "id,sensor_id", None])
def test_two_possible_id_columns_need_a_flag(graph, names):
    write_rows(graph / "nodes.csv", names and f"{names},speed,flow,label", add_row_index(SHUFFLED_ROWS))
    assert "select the IDs with --id-column" in read_refusal(graph)
    assert_graph(import_graph(graph, "--id-column", 2, "--label-columns", 5))


def write_parts(directory, parts):
    directory.mkdir()
    for index, text in enumerate(parts):
        (directory / f"part-{index}.csv").write_text(text)
    return directory


@pytest.mark.parametrize(
    "parts",
    [
        ["source,target\na,b\nTarget,Source\nc,b\n"],
        ['source,target\na,b\n"source","target"\nb,c\n'],
        ["# source,target\na,b\n", "target,source\nc,b\n"],
        ["a,b\nb,c\n", "target,source\n"],
        ["# source,target\na,b\n", "dst,src\nc,b\n"],
    ],
)
def test_later_row_of_column_names_is_data_only_with_a_header_flag(tmp_path, parts):
    directory = write_parts(tmp_path / "edges", parts)
    for flags in ([], ["--text-ids"]):
        assert "may be another header" in read_refusal(directory, *flags)
    flag = "--header" if parts[0].startswith("source") else "--no-header"
    assert f"--text-ids and {flag} edges" in read_refusal(directory)
    assert import_graph(directory, "--text-ids", flag, "edges").manifest["edge_count"] == 3


@pytest.mark.parametrize(
    "parts",
    [
        ["source,target\na,b\n", "cited,citing\nc,b\n"],
        ["a,b\ntarget,source\nc,b\n"],
    ],
)
def test_later_header_among_text_ids_is_refused(tmp_path, parts):
    directory = write_parts(tmp_path / "edges", parts)
    table = write_rows(tmp_path / "table.csv", "id,label", zip("abc", [0, 1, 1], strict=True))
    for flags in ([], ["--labels", table]):
        message = read_refusal(directory, *flags)
        assert "header" in message.partition("error:")[2].replace(str(tmp_path), "")
        assert "--text-ids" in message
    read_refusal(directory, "--nodes", table)
    assert "may be another header" in read_refusal(directory, "--text-ids")
    assert "another header" in read_refusal(directory, "--nodes", table, "--skip-unknown-edges")
    nodes = write_rows(tmp_path / "nodes.csv", "id", zip([*"abc", "cited", "citing", "source", "target"]))
    assert import_graph(directory, "--nodes", nodes).manifest["edge_count"] == 3


@pytest.mark.parametrize(
    ("parts", "flags"),
    [
        (["source,target\na,b\n", "gene,drug\nc,b\n"], []),
        (["source,target\na,b\nprotein2,protein1\nc,b\nprotein2,protein1\n"], []),
        (["gene,drug\na,b\ndrug,gene\nc,b\n"], ["--header=edges"]),
        (["source,target\n" + "".join(f"p{row},p0\n" for row in range(20)) + "gene,drug\np1,p2\n"], []),
    ],
)
def test_isolated_edge_that_may_be_a_header_is_refused(tmp_path, parts, flags):
    assert "may be another header" in read_refusal(
        write_parts(tmp_path / "edges", parts), "--text-ids", *flags
    )


def test_isolated_edges_of_codes_and_connected_names_are_data(tmp_path):
    parts = ["source,target\na,b\nann@x,bob@x\nparent,child\n", "child,b\ncat7,dog\n"]
    assert import_graph(write_parts(tmp_path / "edges", parts), "--text-ids").manifest["edge_count"] == 5


@pytest.mark.parametrize("flag", ["--nodes", "--labels"])
def test_text_ids_need_no_flag_if_a_table_lists_every_node(tmp_path, flag):
    edges = write_rows(tmp_path / "edges.csv", "source,target", ["ab", "bc"])
    table = write_rows(tmp_path / "table.csv", "id,label", zip("abc", [0, 1, 1], strict=True))
    assert_edges(import_graph(edges, flag, table), np.array([[0, 1], [1, 2]]))


@pytest.mark.parametrize("types", [("String", "String"), ("VARCHAR(20)", "LowCardinality(Nullable(String))")])
def test_row_of_column_types_in_every_table_is_refused(tmp_path, types):
    edges = write_rows(tmp_path / "graph/edges.csv", "source,target", [types, "ab", "bc"])
    write_rows(tmp_path / "graph/nodes.csv", "id,label", [types, "ax", "bx", "cy"])
    for arguments in ([tmp_path / "graph"], [edges], [edges, "--text-ids"]):
        assert "looks like a row of column types" in read_refusal(*arguments)


@pytest.mark.parametrize(
    ("second_edge", "flags"), [(("text", "object"), ()), (("text", "word"), ("--header", "edges"))]
)
def test_node_ids_may_be_type_names(tmp_path, second_edge, flags):
    edges = write_rows(tmp_path / "edges.csv", "source,target", [("string", "text"), second_edge])
    assert import_graph(edges, "--text-ids", *flags).manifest["edge_count"] == 2


@pytest.mark.parametrize("empty_row", [0, 5])
def test_row_without_values_does_not_shift_the_row_numbers_of_nodes(graph, empty_row):
    write_rows(graph / "edges.csv", "source,target", EDGES[(EDGES < NODE_COUNT - 1).all(axis=1)])

    def write_nodes(empty_fields):
        rows = [*zip(*FEATURES.T, LABELS, strict=True), ("", "", "")]
        rows[empty_row] = empty_fields
        write_rows(graph / "nodes.csv", "speed,flow,label", rows)

    write_nodes(("", "", ""))
    assert f"line {empty_row + 2}: the row has no values" in read_refusal(graph, "--id-column=none")
    write_nodes(("NA", "", ""))
    np.testing.assert_array_equal(import_graph(graph, "--id-column=none").labels[6:], LABELS[6:])


def test_blank_line_within_one_column_without_ids_is_refused(graph):
    write_rows(graph / "edges.csv", "source,target", EDGES[(EDGES < NODE_COUNT - 1).all(axis=1)])
    (graph / "nodes.csv").unlink(missing_ok=True)
    lines = ["label", *map(str, LABELS), "", ""]
    (graph / "labels.csv").write_text("\n".join(lines))
    np.testing.assert_array_equal(import_graph(graph, "--id-column=none").labels, LABELS)
    lines[6] = ""
    (graph / "labels.csv").write_text("\n".join(lines))
    assert "line 7: the row has no values" in read_refusal(graph, "--id-column=none")


def test_row_index_beside_ids_in_another_order_needs_a_flag(graph):
    write_rows(graph / "features.csv", ",speed,flow", add_row_index(FEATURES))
    write_rows(graph / "nodes.csv", "id,label", enumerate(LABELS))
    assert_graph(import_graph(graph))
    write_rows(graph / "nodes.csv", "id,label", reversed(list(enumerate(LABELS))))
    assert "may follow the node IDs or the rows of" in read_refusal(graph)
    for flag in ("--array-rows=id", "--feature-id-column=1"):
        assert_graph(import_graph(graph, flag))


@pytest.mark.parametrize(
    ("name", "lines", "cause"),
    [
        ("node_ids.txt", [*range(1, NODE_COUNT), 7], f'lines 7 and {NODE_COUNT} have the same node ID, "7"'),
        ("label_names.txt", "aba", "gives two classes the same name"),
    ],
)
def test_repeated_line_in_the_numpy_layout_is_refused(graph, name, lines, cause):
    for array_name, array in {"edge_index": EDGES, "features": FEATURES, "labels": LABELS % 3}.items():
        np.save(graph / f"{array_name}.npy", array)
    (graph / name).write_text("".join(f"{line}\n" for line in lines))
    assert cause in read_refusal(graph)


def test_header_of_unusual_names_among_words_is_refused(tmp_path):
    directory = write_parts(tmp_path / "edges", ["source,target\ncat,dog\ngene,drug\ndog,fox\n"])
    message = read_refusal(directory, "--text-ids")
    assert "may be another header" in message
    assert "pass --header edges" in message
    assert import_graph(directory, "--text-ids", "--header=edges").manifest["edge_count"] == 3


def list_word_edges(source_prefix, destination_prefix):
    """300 random edges among 26 words of each prefix, and 20 isolated edges."""
    generator = np.random.default_rng(0)
    rows = [
        (source_prefix + first, destination_prefix + second)
        for first, second in generator.choice(list(string.ascii_lowercase), (300, 2))
    ]
    rows += [(f"lone{letter}", f"other{letter}") for letter in string.ascii_lowercase[:20]]
    return [rows[index] for index in generator.permutation(len(rows))]


def write_swapped_rows(path, rows):
    return write_rows(
        path, "source,target", [*rows[:160], ("drug", "gene"), *(row[::-1] for row in rows[160:])]
    )


@pytest.mark.parametrize("prefixes", [("gene", "drug"), ("node", "node")])
def test_many_isolated_edges_between_words_are_data_with_a_header_flag(prefixes, tmp_path):
    rows = list_word_edges(*prefixes)
    for listed_rows in (rows, sorted(rows), sorted(rows + [row[::-1] for row in rows])):
        path = write_rows(tmp_path / "edges.csv", "source,target", listed_rows)
        assert "pass --header edges" in read_refusal(path, "--text-ids")
        assert import_graph(path, "--text-ids", "--header=edges").manifest["edge_count"] == len(listed_rows)


@pytest.mark.parametrize("prefixes", [("gene", "drug"), ("node", "node")], ids=["bipartite", "other"])
def test_header_among_many_isolated_edges_is_refused(prefixes, tmp_path):
    path = write_swapped_rows(tmp_path / "edges.csv", list_word_edges(*prefixes))
    assert "may be another header" in read_refusal(path, "--text-ids")
