"""The default settings use neither int8 nor a quorum."""

from e2e_support import make_community_graph, prepare_graph, train_graph


def test_a_large_graph_does_not_default_to_int8(tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=100_000, degree=2), tmp_path)

    run = train_graph(dataset, tmp_path / "run", 2, "--hidden", 8, "--steps", 1)

    assert run.read_summary()["config"]["precision"] in ("bf16", "fp32")
