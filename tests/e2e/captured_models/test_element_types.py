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
        lambda x, _: ((x[:, 0] > 0) * 300).to(torch.uint8),
        lambda x, _: x.sum(dim=1, dtype=torch.long),
        average_integers,
        lambda *arguments: assign_column(torch.long, *arguments),
        lambda x, _: (30 * x[:, 0]).to(torch.int8) * 5 - (30 * x[:, 1]).to(torch.int8),
        lambda x, _: -(x[:, 0] > 0).byte(),
        lambda x, _: (100 * x[:, 0]).long() // 7 + (100 * x[:, 1]).long() % -7,
        lambda x, _: (100 * x[:, 0]).int().div(7, rounding_mode="trunc") + (100 * x[:, 1]).long().fmod(7),
        lambda x, _: x[:, 0].long().masked_fill(x[:, 1] > 0, 2.5),
        lambda x, _: x[:, 0].floor() + x[:, 1].ceil(),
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
        "integer_assignment",
        "narrow_product",
        "negation",
        "floor_division",
        "truncated_division",
        "fraction_as_filling",
        "floor",
    ],
)
def test_job_has_the_result_of_pytorch_beyond_the_values_of_the_example(compute_column):
    module = Network(compute_column)
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=FEATURES, labels=FEATURES[:, 0], allow_label_copies=True
    )
    run = halograph.train_model(dataset, "run", model=export_module(module), workers=1, steps=1, scores=True)
    expected = run.load_model(encoder=module)(FEATURES, EDGE_INDEX).detach()
    np.testing.assert_allclose(run.read_scores(), expected, atol=1e-4)


@pytest.mark.parametrize(
    "compute_column",
    [
        lambda x, _: (10_000 * x[:, 0]).long() * 2_654_435_761 % 1000,
        lambda x, _: (10**9 * x[:, 0]).long() + 1 - (10**9 * x[:, 0]).long(),
        lambda x, _: (10**9 * x[:, 0]).long() + 1 == (10**9 * x[:, 0]).long(),
        lambda x, _: (10**5 * x[:, 0]).int() * (10**5 * x[:, 1]).int(),
        lambda x, _: (x[:, 0] >= 0).long() // (x[:, 0] >= 0).long() > 0,
    ],
    ids=["hash", "difference", "comparison", "overflow", "zero_by_zero"],
)
def test_integer_that_float32_cannot_hold_fails_the_job(compute_column):
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=FEATURES, labels=FEATURES[:, 0], allow_label_copies=True
    )
    with pytest.raises(halograph.JobFailedError, match="in integer arithmetic; expected a magnitude below"):
        halograph.train_model(
            dataset, "run", model=export_module(Network(compute_column)), workers=1, steps=1
        )


@pytest.mark.xfail(strict=True, raises=halograph.JobFailedError, reason="it takes the base's logarithm")
def test_negative_base_may_have_a_tensor_as_its_exponent():
    module = Network(lambda x, _: x[:, 0] ** (2 + (x[:, 1] > 0)))
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=FEATURES, labels=FEATURES[:, 0], allow_label_copies=True
    )
    run = halograph.train_model(dataset, "run", model=export_module(module), workers=1, steps=1, scores=True)
    expected = run.load_model(encoder=module)(FEATURES, EDGE_INDEX).detach()
    np.testing.assert_allclose(run.read_scores(), expected, atol=1e-4)


def test_large_counts_may_be_added_and_compared():
    def compute_column(x, _):
        first, second = ((x[:, column] > 0).sum() * 10**6 for column in (0, 1))
        return x[:, 0] * (first > second + first) + first / (first + second - 1).clamp(min=1)

    module = Network(compute_column)
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=FEATURES, labels=FEATURES[:, 0], allow_label_copies=True
    )
    run = halograph.train_model(dataset, "run", model=export_module(module), workers=1, steps=1, scores=True)
    expected = run.load_model(encoder=module)(FEATURES, EDGE_INDEX).detach()
    np.testing.assert_allclose(run.read_scores(), expected, atol=1e-4)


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
        pytest.param(255, torch.float32, id="255"),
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


@pytest.mark.parametrize("has_marker", [False, True])
@pytest.mark.parametrize(
    "apply_mask",
    [
        lambda losses, y: losses * (y != -1),
        lambda losses, y: losses.masked_fill(y < 0, 0),
        lambda losses, y: losses * (y + 1 != 0),
        lambda losses, y: losses * ((y != -1) + 0.1),
    ],
    ids=["unequal", "negative", "shifted", "smoothed"],
)
def test_weighted_loss_that_masks_only_the_marker_is_refused(apply_mask, has_marker):
    def compute_losses(scores, y):
        return apply_mask((scores - (y == 1).float()).square() * torch.where(y == 0, 1.0, 2.0), y).sum(dim=1)

    labels = (FEATURES > 0).float().masked_fill((FEATURES.abs() < 0.5) & has_marker, -1)
    data = geometric.data.Data(FEATURES, EDGE_INDEX, y=labels)
    with pytest.raises(halograph.UnsupportedModelError, match="multiply by labels >= 0"):
        halograph.export_model(geometric.nn.GraphSAGE(2, 4, 2, 2), data, "model", compute_losses)


def test_loss_that_masks_two_markers_of_the_example_but_not_nan_is_refused():
    def compute_losses(scores, y):
        return (scores - (y == 1).float()).square().masked_fill(y < 0, 0).sum(dim=1)

    labels = (FEATURES > 0).float().masked_fill(FEATURES.abs() < 0.5, -1).masked_fill(FEATURES > 1, -100)
    data = geometric.data.Data(FEATURES, EDGE_INDEX, y=labels)
    with pytest.raises(halograph.UnsupportedModelError, match="multiply by labels >= 0"):
        halograph.export_model(geometric.nn.GraphSAGE(2, 4, 2, 2), data, "model", compute_losses)
