"""Quotes, concatenation and compression of text files."""

import gzip

import numpy as np
import pytest
from e2e_support.importing import (
    assert_edges,
    assert_graph,
    import_graph,
    read_refusal,
)
from e2e_support.tables import EDGES, NODE_IDS, write_rows, write_tables


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        ("\ufeffsource,target\na,b\n\ufeffsource,target\nb,c\n", "a b c"),
        ("#nodes 3\n1 2\n#7 8\n## a comment\n#source target\n2 3\n", "1 2 3"),
        ("source,target\n1e+06,1.2e+07\n1.234567E7,1000000\n", "1000000 12000000 12345670"),
        ("start,end,lanes,limit\n1,2,4,50\n2,3,2,30\n", "1 2 3"),
        (" source target\n0 a b\n1 b c\n", "a b c"),
        ('source target note\na b "one\ntwo"\nb c three\n', "a b c"),
        ('source target note\na b 5,"wide\nb c "one, two\n\n# three"\n', "a b c"),
        ('source,target,note\na,b,5 "wide\nb,c,7 "wide\n', "a b c"),
    ],
)
def test_ordinary_edge_list_needs_no_flag(tmp_path, text, expected_ids):
    (tmp_path / "graph").mkdir()
    (tmp_path / "graph/edges.txt").write_text(text)
    if "a" in expected_ids:
        write_rows(tmp_path / "graph/nodes.csv", "id", expected_ids.split())
    assert import_graph(tmp_path / "graph").manifest["edge_count"] == 2
    assert (tmp_path / "dataset/node_ids.txt").read_text().split() == expected_ids.split()


def test_concatenated_files_may_repeat_their_header(graph):
    write_rows(graph / "edges.csv", "source,target", [*EDGES[:900], ("source", "target"), *EDGES[900:]])
    assert_graph(import_graph(graph))


@pytest.mark.parametrize("row_interval", [1, 300])
def test_backslash_escape_is_named(graph, row_interval):
    write_tables(graph, name=np.where(NODE_IDS % row_interval, "Gate", r'"Gate \"A\" north"'))
    assert "line 2: a quoted field escapes a quote with a backslash" in read_refusal(graph)


def test_only_members_may_follow_a_gzip_member(graph):
    lines = (graph / "edges.csv").read_bytes().splitlines(keepends=True)
    first_member, remainder = gzip.compress(b"".join(lines[:500])), b"".join(lines[500:])
    second_member = gzip.compress(remainder)
    path = graph / "edges.csv.gz"
    for empty_member in (b"", gzip.compress(b"")):
        path.write_bytes(empty_member.join([b"", first_member, second_member, b""]))
        assert_edges(import_graph(path))
    for tail in (remainder, bytes(512), *(second_member[:size] for size in (1, 10, 300, -8, -1))):
        path.write_bytes(first_member + tail)
        assert "truncated, damaged or followed by uncompressed bytes" in read_refusal(path)
