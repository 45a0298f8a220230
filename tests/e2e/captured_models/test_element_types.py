"""A program computes in float32, so it emulates or refuses the effects of a module's other dtypes."""

import halograph
import numpy as np
import pytest

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")

pytestmark = pytest.mark.usefixtures("python_package_environment")

GENERATOR = torch.Generator().manual_seed(0)
FEATURES = torch.randn(300, 2, generator=GENERATOR)
EDGE_INDEX = torch.randint(300, (2, 1200), generator=GENERATOR)
# No operation below depends on its dtype for these values.
EXAMPLE_FEATURES = torch.zeros_like(FEATURES)
LACKS_INTEGERS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a program has only floats")


class Network(torch.nn.Module):
    """Appends the column `compute_column(x, edge_index)` to the features."""

    def __init__(self, compute_column):
        super().__init__()
        torch.manual_seed(0)
        self.layer, self.compute_column = torch.nn.Linear(3, 1), compute_column

    def forward(self, x, edge_index):
        return self.layer(torch.cat([x, self.compute_column(x, edge_index).to(x.dtype)[:, None]], dim=1))


def export_module(module, features=EXAMPLE_FEATURES):
    return halograph.export_model(module, geometric.data.Data(features, EDGE_INDEX), "model")


def scatter_masks(x, edge_index):
    return geometric.utils.scatter(x[edge_index[0]][:, 0] > 0, edge_index[1], dim_size=len(x))


def reduce_masks(x, edge_index):
    return (x[:, 1] > 0).scatter_reduce(0, edge_index[1], x[edge_index[0]][:, 0] > 0, "sum")


def average_integers(x, edge_index):
    values = (x[:, 0] > 0).long()
    return values.scatter_reduce(0, edge_index[1], values[edge_index[0]], "mean")


def assign_column(dtype, x, _):
    result = torch.zeros(len(x), dtype=dtype)
    result[:] = x[:, 0]
    return result


@pytest.mark.parametrize(
    "compute_column",
    [
        lambda x, _: (x[:, 0] > 0) + (x[:, 1] > 0),
        lambda x, _: (x[:, 0] > 0).add_(x[:, 1] > 0),
        lambda x, _: (x > 0).sum(dim=1, dtype=torch.bool),
        lambda x, _: (x > 0).sum(dim=1),
        scatter_masks,
        reduce_masks,
        lambda *arguments: assign_column(torch.bool, *arguments),
        pytest.param(lambda x, _: ((x[:, 0] > 0) * 300).to(torch.uint8), marks=LACKS_INTEGERS),
        pytest.param(lambda x, _: x.sum(dim=1, dtype=torch.long), marks=LACKS_INTEGERS),
        pytest.param(average_integers, marks=LACKS_INTEGERS),
    ],
    ids=[
        "add",
        "in_place",
        "any",
        "count",
        "scatter",
        "reduce",
        "assignment",
        "overflow",
        "truncation",
        "mean",
    ],
)
def test_job_has_the_result_of_pytorch_beyond_the_values_of_the_example(compute_column):
    module = Network(compute_column)
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=FEATURES, labels=FEATURES[:, 0]
    )
    run = halograph.train_model(dataset, "run", model=export_module(module), workers=1, steps=1, scores=True)
    expected = run.load_model(encoder=module)(FEATURES, EDGE_INDEX).detach()
    np.testing.assert_allclose(run.read_scores(), expected, atol=1e-4)


def test_assignment_to_integers_is_refused():
    with pytest.raises(halograph.UnsupportedModelError, match=r"it rounds to torch\.int64"):
        export_module(Network(lambda *arguments: assign_column(torch.long, *arguments)))


@pytest.mark.parametrize(
    "add_offset",
    [
        lambda column, offset: column.double() + offset - offset,
        lambda column, offset: (column.square().mean(dtype=torch.float64) + offset - offset) * column,
    ],
    ids=["rows", "mean"],
)
def test_module_is_refused_only_if_its_result_needs_float64(add_offset):
    def make_network(offset):
        return Network(lambda x, _: add_offset(x[:, 0], offset))

    export_module(make_network(1.0), FEATURES)
    with pytest.raises(halograph.UnsupportedModelError, match="computes in float64"):
        export_module(make_network(1e9), FEATURES)


@pytest.mark.parametrize(
    ("marker", "dtype"),
    [
        pytest.param(-1, torch.long, id="-1"),
        pytest.param(-100, torch.float32, id="-100"),
        pytest.param(
            255,
            torch.float32,
            id="255",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="it may be a real target"
            ),
        ),
    ],
)
def test_loss_must_treat_a_missing_label_as_it_treats_the_marker_of_the_example(marker, dtype):
    labels = (FEATURES > 0).to(dtype).masked_fill(FEATURES.abs() < 0.5, marker)

    def export_loss(compute_losses):
        data = geometric.data.Data(FEATURES, EDGE_INDEX, y=labels)
        module = geometric.nn.GraphSAGE(2, 4, 2, 2, dropout=0.5)
        halograph.export_model(module, data, "model", lambda scores, y: compute_losses(scores, y).sum(dim=1))

    export_loss(lambda scores, y: (scores - torch.where(y >= 0, y, 0)).square() * (y >= 0))
    export_loss(lambda scores, y: (scores - y.nan_to_num()).square() * ~y.isnan() + scores.square())
    export_loss(lambda scores, y: (scores - (y == 1).float()).square() * (y >= 0))
    export_loss(lambda scores, y: (scores - y).square())  # A regression.
    with pytest.raises(halograph.UnsupportedModelError, match="multiply by labels >= 0"):
        export_loss(lambda scores, y: (scores - (y == 1).float()).square() * (y != marker))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it takes NaN for neither 0 nor 1")
def test_weighted_loss_that_masks_only_the_marker_is_refused():
    def compute_losses(scores, y):
        return ((scores - (y == 1).float()).square() * torch.where(y == 0, 1.0, 2.0) * (y != -1)).sum(dim=1)

    labels = (FEATURES > 0).float().masked_fill(FEATURES.abs() < 0.5, -1)
    data = geometric.data.Data(FEATURES, EDGE_INDEX, y=labels)
    with pytest.raises(halograph.UnsupportedModelError, match="multiply by labels >= 0"):
        halograph.export_model(geometric.nn.GraphSAGE(2, 4, 2, 2), data, "model", compute_losses)
