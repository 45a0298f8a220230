"""The weighted mean of halograph.torch_models."""

import pytest
import torch
from halograph.torch_models import ExtendedGraphSAGE


@pytest.mark.parametrize("exponent", [-148, 125])
def test_scores_do_not_depend_on_the_magnitude_of_edge_weights(exponent):
    torch.manual_seed(0)
    model = ExtendedGraphSAGE(in_channels=4, hidden_channels=8, num_layers=2, out_channels=3).eval()
    features, edge_index = torch.randn(20, 4), torch.randint(19, (2, 150))
    weights = torch.randint(1, 8, (150,)).double()

    scores = model(features, edge_index, (weights * 2.0**exponent).float())

    torch.testing.assert_close(scores, model(features, edge_index, weights.float()))
