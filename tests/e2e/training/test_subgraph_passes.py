"""The precision and reproducibility of the subgraph passes, through the command line."""

from pathlib import Path

import numpy as np
import pytest
from e2e_support import make_community_graph, prepare_graph, train_graph


def test_int16_loss_matches_fp32_with_zero_feature_rows_and_layer_norm(tmp_path):
    graph = make_community_graph(300)
    graph.features[::3] = 0
    graph.edge_index = graph.edge_index[:, (graph.edge_index % 3 != 0).all(axis=0)]
    dataset = prepare_graph(graph, tmp_path)
    flags = ("--model", "gcn", "--layer-norm", "--steps", 1)
    expected, actual = (
        train_graph(dataset, tmp_path / precision, 1, *flags, "--precision", precision).read_losses()
        for precision in ("fp32", "int16")
    )
    np.testing.assert_allclose(actual, expected, rtol=1e-3)


@pytest.mark.skipif("avx512" not in Path("/proc/cpuinfo").read_text(), reason="needs AVX-512")
@pytest.mark.parametrize("decoder", ["dot", "mlp"])
def test_link_prediction_digest_is_independent_of_the_instruction_set(tmp_path, monkeypatch, decoder):
    graph = make_community_graph(300)
    input_directory = tmp_path / "input"
    input_directory.mkdir()
    np.save(input_directory / "edge_index.npy", graph.edge_index)
    np.save(input_directory / "features.npy", graph.features)
    flags = ("--task", "link-prediction", "--decoder", decoder, "--steps", 3)
    digests = []
    for instruction_set in ("avx2", "avx512"):
        monkeypatch.setenv("HALOGRAPH_INSTRUCTION_SET", instruction_set)
        digests.append(train_graph(input_directory, tmp_path / instruction_set, 1, *flags).read_digest())
    assert digests[0] == digests[1]
