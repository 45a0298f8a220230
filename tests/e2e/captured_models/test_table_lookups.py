"""Captured lookups in tables, and matrix products over the nodes, against PyTorch."""

import copy

import halograph
import numpy as np
import pytest
from e2e_support import prepare_graph, run_halograph
from test_user_models import (
    CLASS_COUNT,
    GRADIENT_FLAGS,
    NODE_COUNT,
    assert_close,
    convert_graph,
    functional,
    geometric,
    load_weights,
    make_graph,
    torch,
)

nn = torch.nn
ENTRY_COUNT = 9000


def make_indexed_graph():
    """Columns 0 and 1 of the nodes and column 0 of the edges are indices, a third of which are 7."""
    graph, random = make_graph(), np.random.default_rng(3)
    for indices in (graph.features[:, :2], graph.edge_features[:, :1]):
        indices[:] = np.where(
            random.random(indices.shape) < 1 / 3, 7, random.integers(ENTRY_COUNT, size=indices.shape)
        )
    return graph


GRAPH = make_indexed_graph()
DATA = convert_graph(GRAPH)


class TableNetwork(nn.Module):
    def __init__(self, compute_rows, **options):
        super().__init__()
        torch.manual_seed(0)
        self.table, self.compute_rows = nn.Embedding(ENTRY_COUNT, 5, **options), compute_rows
        self.layer = geometric.nn.SAGEConv(5, CLASS_COUNT)

    def forward(self, data):
        return self.layer(self.compute_rows(self.table, data).tanh(), data.edge_index)


def sum_edges(rows, data):
    return geometric.utils.scatter(rows, data.edge_index[1], dim_size=len(data.x), reduce="mean")


def assert_equal_gradients(module, run):
    loss = functional.cross_entropy(module(DATA)[GRAPH.train_index], DATA.y[GRAPH.train_index])
    loss.backward()
    assert run.read_losses() == pytest.approx([loss.item()], rel=1e-5)
    flatten, trained = nn.utils.parameters_to_vector, load_weights(module, run)
    gradient = flatten(parameter.grad.to_dense() for parameter in module.parameters())
    update = flatten(module.parameters()) - flatten(trained.parameters())
    assert_close(update.detach().numpy(), gradient / gradient.norm())
    assert_close(run.read_array("scores"), trained(DATA))


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return prepare_graph(GRAPH, tmp_path_factory.mktemp("graph"))


LOOKUPS = {
    "column": lambda table, data: table(data.x[:, 0].long()) * data.x[:, 2:3],
    "columns": lambda table, data: table(data.x[:, :2].int()).sum(dim=1),
    "from_the_end": lambda table, data: table.weight[-1 - data.x[:, 0].long()],
    "second_axis": lambda table, data: table.weight.t().sin()[:, data.x[:, 1].long()].t(),
    "hour_of_day": lambda table, data: table(data.x[:, 0].long() // 12 % 24),
    "edges": lambda table, data: sum_edges(table(data.edge_attr[:, 0].long()), data),
    "sources": lambda table, data: sum_edges(table(data.x[data.edge_index[0], 1].long()), data),
    "whole_graph": lambda table, data: table((data.x[:, 2].mean() + 3.5).long()) * data.x[:, 3:],
}


@pytest.mark.parametrize("name", LOOKUPS)
def test_lookup_has_the_outputs_and_gradients_of_pytorch(name, dataset, run_job, tmp_path):
    module = TableNetwork(LOOKUPS[name])
    model = halograph.export_model(module, DATA, tmp_path / "model")
    assert_equal_gradients(module, run_job(dataset, "--model", model, "--threads", 3, *GRADIENT_FLAGS))


@pytest.mark.parametrize("has_padded_example", [False, True])
@pytest.mark.parametrize("options", [{"padding_idx": 7}, {"padding_idx": 7 - ENTRY_COUNT, "sparse": True}])
def test_padding_row_is_not_trained(options, has_padded_example, dataset, run_job, tmp_path):
    module, example = TableNetwork(LOOKUPS["columns"], **options), copy.deepcopy(DATA)
    if not has_padded_example:
        example.x[example.x == 7] = 8
    run = run_job(
        dataset, "--model", halograph.export_model(module, example, tmp_path / "model"), *GRADIENT_FLAGS
    )

    assert not load_weights(module, run).table.weight[7].any()
    assert_equal_gradients(module, run)


@pytest.mark.parametrize(
    ("options", "message"),
    [({"scale_grad_by_freq": True}, "scale_grad_by_freq"), ({"max_norm": 100}, "renorm")],
)
def test_embedding_option_that_the_example_does_not_reveal_is_refused(options, message, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match=message):
        halograph.export_model(TableNetwork(LOOKUPS["column"], **options), DATA, tmp_path)


@pytest.mark.usefixtures("python_package_environment")
def test_standardized_index_is_refused_although_the_module_truncates_it(dataset):
    model = halograph.export_model(
        TableNetwork(lambda table, data: table.weight[data.x[:, 1].long()]), DATA, "model"
    )
    with pytest.raises(halograph.HalographError, match=f"column 1 of x in a table of {ENTRY_COUNT} entries"):
        halograph.train_model(dataset, "run", model=model, workers=1, steps=1, standardize=True)


@pytest.mark.usefixtures("python_package_environment")
def test_index_in_a_loss_is_checked_only_for_nodes_with_labels(tmp_path):
    graph = copy.deepcopy(GRAPH)
    graph.labels[graph.test_index[:20]] = -1
    graph.test_index = graph.test_index[20:]
    dataset, example = prepare_graph(graph, tmp_path), copy.deepcopy(DATA)
    example.y = example.y % 2

    def train(name, weight_count):
        def compute_losses(scores, labels):
            weights = functional.embedding(labels, torch.linspace(1, 2, weight_count)[:, None])
            return functional.cross_entropy(scores, labels, reduction="none") * weights[:, 0]

        model = halograph.export_model(
            TableNetwork(LOOKUPS["column"]), example, f"{name}-model", compute_losses
        )
        halograph.train_model(dataset, name, model=model, workers=2, steps=1)

    train("complete", CLASS_COUNT)
    with pytest.raises(halograph.HalographError, match=f"in a table of {CLASS_COUNT - 1} entries"):
        train("short", CLASS_COUNT - 1)


def test_plan_times_a_model_with_lookups_and_edge_weights_without_a_dataset(tmp_path):
    def compute_rows(table, data):
        return table(data.x[:, 0].long() - 1) * sum_edges(data.edge_weight[:, None], data)

    model = halograph.export_model(TableNetwork(compute_rows), DATA, tmp_path)
    sizes = ("--nodes", 2000, "--edges", 8000, "--features", DATA.num_features, "--classes", CLASS_COUNT)
    run_halograph("plan", *sizes, "--workers", 2, "--model", model)


class LinearAttention(nn.Module):
    def __init__(self, head_count, width):
        super().__init__()
        torch.manual_seed(0)
        self.shape = (-1, 3, head_count, width)
        self.encoder = nn.Linear(DATA.num_features - 2, 3 * head_count * width)
        self.layer = geometric.nn.GCNConv(head_count * width, CLASS_COUNT)

    def forward(self, data):
        queries, keys, values = self.encoder(data.x[:, 2:]).tanh().view(self.shape).unbind(1)
        products = torch.einsum("nhk,nhv->hkv", keys, values[:, :, 1:]) / NODE_COUNT
        attended = torch.einsum("nhk,hkv->nhv", queries, products)
        return self.layer(torch.cat([attended, values[:, :, :1]], dim=2).flatten(1), data.edge_index)


@pytest.mark.parametrize(("head_count", "width"), [(3, 5), (1, 288)])
def test_linear_attention_has_the_outputs_and_gradients_of_pytorch(
    head_count, width, dataset, run_job, tmp_path
):
    module = LinearAttention(head_count, width)
    model = halograph.export_model(module, DATA, tmp_path / "model")
    assert_equal_gradients(module, run_job(dataset, "--model", model, "--threads", 3, *GRADIENT_FLAGS))
