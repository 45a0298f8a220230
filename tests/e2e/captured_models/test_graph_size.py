"""A captured module may use the numbers of nodes and edges, but its decisions must not depend on them."""

import bisect
import math
import warnings

import halograph
import numpy as np
import pytest
import test_user_models
from test_user_models import CLASS_COUNT, DATA, assert_close, geometric, load_weights, torch

dataset = test_user_models.dataset


class Network(torch.nn.Module):
    def __init__(self, function):
        torch.manual_seed(0)
        super().__init__()
        self.layer, self.function = geometric.nn.SAGEConv(DATA.num_features, CLASS_COUNT), function

    def forward(self, data):
        return self.function(self.layer(data.x, data.edge_index), data)


def export_program(function, directory):
    return (halograph.export_model(Network(function), DATA, directory) / "program.json").read_text()


def compare_stored_conversion(convert):
    def is_selected(data):
        count = convert(data.x.size(0))
        data.x / count
        return 5000 < count < 6000

    return is_selected


def compare_stored_builtins(data):
    node_count, edge_count = int(data.x.size(0)), float(data.num_edges)
    return edge_count > 50 * node_count


def compare_argument(rows, count):
    rows / count
    return count > 5000


CONDITIONS = {
    "argument": lambda data: compare_argument(data.x, len(data.x)),
    "numpy_argument": lambda data: compare_argument(data.x, np.float32(len(data.x))),
    "stride": lambda data: data.edge_index.stride(0) > 50_000,
    "threshold": lambda data: len(data.x) > 5000,
    "large_threshold": lambda data: data.x.size(0) > 10**12,
    "small_threshold": lambda data: data.num_nodes < 20,
    "interval": lambda data: 5000 < len(data.x) < 6000,
    "float_interval": lambda data: 5e3 < data.x.shape[0] < 6e3,
    "equality": lambda data: data.num_nodes == 2708,
    "shape": lambda data: data.x.shape == (2708, DATA.num_features),
    "ratio": lambda data: data.num_edges / data.num_nodes > 50,
    "product": lambda data: data.edge_index.size(1) > 12.5 * len(data.x),
    "remainder": lambda data: not len(data.x) % 1000,
    "bytes": lambda data: 10**6 < data.x.nbytes < 2 * 10**6,
    "no_self_loops": lambda data: not len(data.edge_index[0][data.edge_index[0] == data.edge_index[1]]),
    "logarithm": lambda data: int(math.log10(data.x.numel())) == 9,
    "set": lambda data: len(data.x) in {2708, 3327},
    "range": lambda data: len(data.x) in range(5000, 6000),
    "bisection": lambda data: bisect.bisect([5000, 6000], len(data.x)) == 1,
    "index": lambda data: [0, 1, 0][min(len(data.x) // 5000, 2)],
    "tensor": lambda data: torch.tensor(2 * len(data.x)).item() == 5416,
    "builtins": compare_stored_builtins,
    "numpy_scalar": compare_stored_conversion(np.float32),
    "numpy_operand": lambda data: np.int64(5000) < len(data.x) < np.int64(6000),
    "numpy_function": lambda data: np.round(np.log10(len(data.x))) == 7,
}


@pytest.mark.parametrize("name", CONDITIONS)
def test_branch_on_the_size_is_refused(name, tmp_path):
    is_selected = CONDITIONS[name]
    with pytest.raises(
        halograph.UnsupportedModelError, match=r"(?s)depends on the graph's size.*graph_size.py"
    ):
        export_program(lambda x, data: 2 * x if is_selected(data) else x, tmp_path)
    assert not {"len", "int", "float"} & globals().keys()


@pytest.mark.parametrize(
    "function",
    [
        lambda x, _: x * (1 + len(x) % 1000 // 999),
        lambda x, _: x / min(len(x), 5000),
        lambda x, _: x / min(np.float32(len(x)), 5000),
        lambda x, _: x / (np.int64(len(x)) % 5000),
    ],
)
def test_factor_that_is_regular_only_on_most_graphs_is_refused(function, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match="depends on the graph's size"):
        export_program(function, tmp_path)


@pytest.mark.parametrize("rows", [slice(5000), slice(-5000, None)], ids=["first", "last"])
def test_slice_that_has_all_rows_only_on_small_graphs_is_refused(rows, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match="depends on the order of the nodes"):
        export_program(lambda x, _: x - x[rows].mean(0), tmp_path)


def divide_after_checks(x, data):
    assert x.shape[0] == data.num_nodes > 0
    assert isinstance(x.size(0), int)
    if data.num_edges < len(x):
        raise ValueError(f"{len(x):,} nodes have too few edges")
    if len(x) > 10**6:
        with warnings.catch_warnings(action="ignore"):
            warnings.warn("this is slow", stacklevel=1)
    return x / len(x)


def divide_by_stored_conversions(x, _):
    node_count = int(x.size(0))
    divisor = float(node_count)
    return x.view(node_count, x.numel() // node_count) / divisor if isinstance(divisor, float) else x


@pytest.mark.parametrize(
    "function",
    [
        divide_after_checks,
        divide_by_stored_conversions,
        lambda x, _: x[: len(x)][-len(x) :][0:] / len(x),
        lambda x, _: x / np.float32(len(x)),
        lambda x, _: x.to(float).float() / float(len(x)),
        lambda x, _: x.expand(torch.broadcast_shapes(x.shape, (1, CLASS_COUNT))) / len(x),
        lambda x, _: x / len(x) if "%d nodes" % len(x) else x,  # noqa: UP031
        lambda x, _: x.view((np.int64(len(x)), x.size(1))) / len(x),
        lambda x, data: x / max(data.num_nodes, 1),
        lambda x, _: x.reshape(*x.shape[:-1], -1) / x.shape[:1].numel(),
    ],
)
def test_size_may_be_checked_and_passed_to_pytorch(function, tmp_path):
    assert export_program(function, tmp_path) == export_program(lambda x, _: x / x.size(0), tmp_path)


@pytest.mark.parametrize(
    "compute_factor",
    [
        lambda data: 1 / len(data.x),
        lambda data: 1 / (data.num_nodes - 1),
        lambda data: data.x.size(0) ** -0.5,
        lambda data: 0.01 * data.num_edges / data.x.numel(),
    ],
    ids=["reciprocal", "difference", "root", "ratio"],
)
def test_arithmetic_on_sizes_follows_the_graph_of_the_job(compute_factor, dataset, run_job, tmp_path):
    module = Network(lambda x, data: x - x.sum(dim=0) * compute_factor(data))
    run = run_job(dataset, "--model", halograph.export_model(module, DATA, tmp_path / "model"), "--steps", 1)
    assert_close(run.read_array("scores"), load_weights(module, run)(DATA))
