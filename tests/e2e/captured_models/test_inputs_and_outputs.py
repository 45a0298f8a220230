"""Captured models with probabilities as scores, edge weights that are not stored, or indices as inputs."""

import halograph
import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph
from e2e_support.tables import EDGES, NODE_IDS, write_rows, write_tables

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")

pytestmark = pytest.mark.usefixtures("python_package_environment")

NODE_COUNT = 400
GENERATOR = torch.Generator().manual_seed(0)
FEATURES = torch.randn(NODE_COUNT, 3, generator=GENERATOR)
EDGE_INDEX = torch.randint(NODE_COUNT, (2, 1200), generator=GENERATOR).unique(dim=1)
LABELS = (FEATURES[:, :2] + FEATURES[:, 2:] / 4 > 0.5).float()
TEST_NODES = np.arange(200, NODE_COUNT)


class Classifier(torch.nn.Module):
    def __init__(self, activate):
        super().__init__()
        self.layer, self.activate = torch.nn.Linear(3, 2), activate
        with torch.no_grad():
            self.layer.weight.copy_(8 * torch.eye(2, 3))
            self.layer.bias.fill_(-4)

    def forward(self, x):
        return self.activate(self.layer(x))


@pytest.mark.parametrize(
    ("activate", "threshold"),
    [
        (torch.sigmoid, 0.5),
        (lambda x: x.sigmoid().clamp(1e-7, 1 - 1e-7), 0.5),
        (lambda x: 1 - (-x).sigmoid(), 0.5),
        (lambda x: (x / 50 + 0.5).clamp(0, 1), 0.5),
        (lambda x: torch.stack([x, -x], dim=2).softmax(2)[:, :, 0], 0.5),
        (lambda x: (x / 50 + 0.5).relu().clamp(max=1), 0.5),
        (lambda x: x.sigmoid().sqrt(), 0.5),
        (torch.nn.functional.softplus, 0.5),
        (lambda x: 1 - torch.exp(-torch.nn.functional.softplus(x)), 0.5),
        (lambda x: torch.nn.functional.softplus(x) - np.log(2), 0),
        (torch.nn.functional.elu, 0),
        (torch.nn.functional.mish, 0),
        pytest.param(lambda x: torch.nn.functional.softplus(x, beta=2), 0.5, id="scaled_softplus"),
        pytest.param(
            lambda x: 1 - torch.stack([x, -x], dim=2).softmax(2)[:, :, 1], 0.5, id="complement_of_softmax"
        ),
        (lambda x: (x / (1 + x.abs()) + 1) / 2, 0.5),
        (lambda x: torch.stack([x, -x], dim=2).log_softmax(2)[:, :, 0].exp().square().sqrt(), 0.5),
        (lambda x: x * x.sigmoid(), 0),
        (torch.relu, 0),
        (torch.tanh, 0),
    ],
)
def test_threshold_of_the_labels_suits_the_range_of_the_scores(activate, threshold):
    splits = {"train_index": np.arange(100), "valid_index": np.arange(100, 200), "test_index": TEST_NODES}
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=FEATURES, labels=LABELS, task="multilabel", **splits
    )
    data = geometric.data.Data(FEATURES, EDGE_INDEX, y=LABELS)
    model = halograph.export_model(
        Classifier(activate), data, "model", loss=lambda scores, y: (scores - y).square().mean(1)
    )

    run = halograph.train_model(dataset, "run", model=model, workers=1, steps=1, scores=True)

    expected = run.read_scores() > threshold
    assert 0.2 < expected.mean() < 0.4
    np.testing.assert_array_equal(run.read_predictions(), expected)
    assert run.read_summary()["test_accuracy"] == pytest.approx(
        (expected == LABELS.numpy())[TEST_NODES].mean()
    )


class WeightedNetwork(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = geometric.nn.GraphConv(3, 2)

    def forward(self, x, edge_index, edge_weight):
        return self.layer(x, edge_index, 1 + edge_weight)


def test_dataset_of_a_matrix_of_ones_has_weights_for_a_captured_model(tmp_path):
    ones, labels = torch.ones(EDGE_INDEX.shape[1]), LABELS[:, 0].long()
    weighted = halograph.prepare_arrays(
        "weighted", edge_index=EDGE_INDEX, edge_weight=ones.cumsum(0) % 3, features=FEATURES, labels=labels
    )
    matrix = geometric.utils.to_scipy_sparse_matrix(EDGE_INDEX, num_nodes=NODE_COUNT).tocsr()
    arrays = {f"adj_{name}": getattr(matrix, name) for name in ("data", "indices", "indptr", "shape")}
    np.savez("graph.npz", **arrays, x=FEATURES, y=labels)
    unweighted = halograph.prepare_files("graph.npz", "ones")
    model = halograph.export_model(
        WeightedNetwork(), geometric.data.Data(FEATURES, EDGE_INDEX, edge_weight=ones), "model"
    )

    for name, dataset in {"first": weighted, "second": unweighted}.items():
        run = halograph.train_model(dataset, name, model=model, workers=2, steps=2)
        run_halograph(
            "predict", name, unweighted.directory, "--scores", "--output", tmp_path / f"{name}-scores"
        )

        expected = run.load_model(encoder=WeightedNetwork())(FEATURES, EDGE_INDEX, ones).detach()
        np.testing.assert_allclose(
            RunDirectory(tmp_path / f"{name}-scores").read_array("scores"), expected, atol=1e-4
        )


def encode_index(table, index):
    return torch.nn.functional.one_hot(index, 40).float() @ table.weight


class LookupNetwork(torch.nn.Module):
    def __init__(self, look_up):
        super().__init__()
        torch.manual_seed(0)
        self.table, self.look_up = torch.nn.Embedding(40, 1), look_up

    def forward(self, x, edge_index, edge_attr):
        edge_values = self.look_up(self.table, edge_attr[:, 1])
        return self.look_up(self.table, x[:, 1]) + geometric.utils.scatter(
            edge_values, edge_index[1], 0, len(x)
        )


@pytest.mark.parametrize(
    "look_up",
    [
        lambda table, index: table(index),
        lambda table, index: table.weight[index],
        encode_index,
        lambda table, index: table(39 - index),
        lambda table, index: table.weight.t().expand(len(index), -1).gather(1, index[:, None]),
    ],
    ids=["embedding", "index", "one_hot", "computed", "gather"],
)
def test_index_outside_its_table_fails_the_job(look_up, request):
    def make_indices(row_count, entry_count):
        rows = torch.arange(row_count)
        return torch.stack([rows % 2 - 1, rows % entry_count], dim=1)

    def train(name, node_entry_count=40, edge_entry_count=40, **options):
        x, edge_attr = (
            make_indices(NODE_COUNT, node_entry_count),
            make_indices(EDGE_INDEX.shape[1], edge_entry_count),
        )
        dataset = halograph.prepare_arrays(
            f"{name}-dataset",
            edge_index=EDGE_INDEX,
            features=x,
            edge_features=edge_attr,
            labels=FEATURES[:, 0],
        )
        return halograph.train_model(dataset, name, model="model", workers=2, steps=1, **options)

    data = geometric.data.Data(
        make_indices(NODE_COUNT, 40), EDGE_INDEX, make_indices(EDGE_INDEX.shape[1], 40)
    )
    halograph.export_model(LookupNetwork(look_up), data, "model")

    train("valid")
    is_computed = request.node.callspec.id == "computed"
    index_name = "a computed integer" if is_computed else "column 1 of x"
    with pytest.raises(halograph.HalographError, match=f"{index_name} in a table of 40 entries"):
        train("standardized", edge_entry_count=5, standardize=True)
    message = "has the negative value -1" if is_computed else "column 1 of edge_attr .* has the value 40"
    with pytest.raises(halograph.HalographError, match=message):
        train("unknown", edge_entry_count=41)


class SharedTableNetwork(torch.nn.Module):
    def __init__(self, index_form):
        super().__init__()
        self.table, self.index_form = torch.nn.Embedding(10, 2), index_form

    def forward(self, x, edge_index):
        if self.index_form == "per_edge":
            rows = self.table(x[edge_index[0]][:, 2])
            return geometric.utils.scatter(rows, edge_index[1], 0, len(x)).sum(dim=1)
        indices = x[:, 1:]
        if self.index_form == "rearranged":
            indices = torch.stack([x[:, 2], x[:, 1]], dim=1)
        return self.table(indices.flatten()).view(len(x), 4).sum(dim=1)


@pytest.mark.parametrize("index_form", ["flattened", "per_edge", "rearranged"])
def test_index_among_several_columns_must_be_in_its_table(index_form):
    def train(name, features):
        dataset = halograph.prepare_arrays(
            f"{name}-dataset", edge_index=EDGE_INDEX, features=features, labels=FEATURES[:, 0]
        )
        halograph.train_model(dataset, name, model="model", workers=1, steps=1)

    x = torch.arange(NODE_COUNT)[:, None] % torch.tensor([50, 7, 10])
    halograph.export_model(SharedTableNetwork(index_form), geometric.data.Data(x, EDGE_INDEX), "model")
    train("valid", x)
    with pytest.raises(halograph.HalographError, match=r"column 2 of x .* has the value 10"):
        train("unknown", x + torch.tensor([0, 0, 1]))


def train_with_negative_indices(module):
    """Returns the job's scores and those of PyTorch. The example data has no negative index."""
    x, edge_attr = (
        torch.arange(2 * count).reshape(-1, 2) % 41 - 1 for count in (NODE_COUNT, EDGE_INDEX.shape[1])
    )
    dataset = halograph.prepare_arrays(
        "dataset", edge_index=EDGE_INDEX, features=x, edge_features=edge_attr, labels=FEATURES[:, 0]
    )
    model = halograph.export_model(module, geometric.data.Data(x.abs(), EDGE_INDEX, edge_attr.abs()), "model")
    run = halograph.train_model(dataset, "run", model=model, workers=1, steps=1, scores=True)
    return run.read_scores(), run.load_model(encoder=module)(x, EDGE_INDEX, edge_attr).detach()


@pytest.mark.parametrize(
    "look_up",
    [
        lambda table, index: table.weight[index] * (index >= 0)[:, None],
        lambda table, index: table.weight[index].tanh().masked_fill((index == -1)[:, None], 2),
        lambda table, index: table(torch.where(index < 0, index + 40, index)),
        lambda table, index: torch.cat([table.weight, torch.zeros(1, 1)])[index],
        lambda table, index: torch.where(index[:, None] == torch.arange(40), table.weight[:, 0], 0).sum(
            1, True
        ),
        lambda table, index: table.weight[index] * (index != 5)[:, None],
        lambda table, index: table.weight[index],
    ],
    ids=["masked", "filled", "wrapped", "padded", "comparison", "other_mask", "no_mask"],
)
def test_negative_index_gives_the_result_of_pytorch(look_up):
    np.testing.assert_allclose(*train_with_negative_indices(LookupNetwork(look_up)), atol=1e-4)


def test_negative_index_may_be_masked_by_another_lookup():
    class TypedNetwork(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.table = torch.nn.Parameter(torch.randn(40, 2))
            # Column 1 is -1 only where column 0 is 39.
            self.register_buffer("has_category", (torch.arange(40) < 39).float()[:, None])

        def forward(self, x, edge_index, edge_attr):
            return (self.table[x[:, 1]] * self.has_category[x[:, 0]]).sum(dim=1, keepdim=True)

    np.testing.assert_allclose(*train_with_negative_indices(TypedNetwork()), atol=1e-4)


class EmbeddingNetwork(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.layers = torch.nn.Embedding(40, 2), geometric.nn.GraphSAGE(3, 4, 2, 1, act="elu")

    def forward(self, x, edge_index, edge_attr):
        return self.layers(torch.cat([x[:, :1], self.table(x[:, 1])], dim=1), edge_index)


@pytest.mark.parametrize(
    "make_module",
    [
        lambda: LookupNetwork(
            lambda table, index: table.weight.index_select(0, index) * (index != 5)[:, None]
        ),
        EmbeddingNetwork,
    ],
    ids=["index_select", "embedding"],
)
def test_negative_index_that_pytorch_refuses_fails_the_job(make_module):
    with pytest.raises(halograph.HalographError, match=r"column 1 of .* the negative value -1"):
        train_with_negative_indices(make_module())


@pytest.mark.parametrize(
    "combine", [lambda is_level, x: is_level.float(), lambda is_level, x: x.masked_fill(is_level, 0)]
)
def test_comparison_with_a_range_accepts_any_value(combine):
    class LevelNetwork(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.layer = torch.nn.Linear(4, 1)

        def forward(self, x):
            return self.layer(combine(x[:, :1] == torch.arange(4), x))

    x = torch.arange(4 * NODE_COUNT).reshape(-1, 4) % 17 / 2
    dataset = halograph.prepare_arrays("dataset", edge_index=EDGE_INDEX, features=x, labels=FEATURES[:, 0])
    model = halograph.export_model(LevelNetwork(), geometric.data.Data(x, EDGE_INDEX), "model")
    run = halograph.train_model(dataset, "run", model=model, workers=1, steps=1, scores=True)
    np.testing.assert_allclose(
        run.read_scores(), run.load_model(encoder=LevelNetwork())(x).detach(), atol=1e-4
    )


def test_missing_label_of_a_node_model_does_not_apply_to_edges(tmp_path):
    graph = write_tables(tmp_path / "graph")
    data = geometric.data.Data(FEATURES[:, :2], EDGE_INDEX)
    model = halograph.export_model(geometric.nn.GraphSAGE(2, 3, 1), data, "model")
    flags = ("--workers=1", "--steps=1", "--model", model)
    run_halograph("train", graph, *flags, "--missing-label=0", "--task=multiclass", "--output=nodes")
    edges = [(source, target, (source + target) % 3) for source, target in EDGES]
    write_rows(graph / "edges.csv", "source,target,delay", edges)

    flags += ("--edge-label-columns=delay", "--initial-weights=nodes/model.safetensors")
    assert "--missing-label" not in run_halograph("train", graph, *flags, "--output=edges").stderr


def test_new_decoder_of_a_node_model_has_the_classes_of_the_edges(tmp_path):
    graph = write_tables(tmp_path / "graph")
    data = geometric.data.Data(FEATURES[:, :2], EDGE_INDEX)
    model = halograph.export_model(geometric.nn.GraphSAGE(2, 3, 1), data, "model")
    flags = ("--workers=1", "--steps=1", "--scores", "--model", model)
    run_halograph("train", graph, *flags, "--output=nodes")
    write_rows(graph / "edges.csv", "source,target,fraud", [(*edge, sum(edge) % 2) for edge in EDGES])
    flags += ("--edge-label-columns=fraud", "--initial-weights=nodes/model.safetensors")
    run_halograph("train", graph, *flags, "--output=edges")
    assert RunDirectory(tmp_path / "edges").read_array("scores").shape[1] == 2


def train_edges_after_nodes(directory, node_labels, edge_labels, output_count, *node_flags):
    """Returns the run of an edge task whose encoder is a captured model of nodes. The labels are repeated."""
    graph = write_tables(directory / "graph", label=np.resize(node_labels, len(NODE_IDS)))
    data = geometric.data.Data(FEATURES[:, :2], EDGE_INDEX)
    model = halograph.export_model(geometric.nn.GraphSAGE(2, output_count, 1), data, "model")
    command = ("train", graph, "--workers=1", "--steps=1", "--scores", "--model", model)
    run_halograph(*command, *node_flags, "--output=nodes")
    rows = [(*edge, edge_labels[sum(edge) % len(edge_labels)]) for edge in EDGES]
    write_rows(graph / "edges.csv", "source,target,outcome", rows)
    command += ("--edge-label-columns=outcome", "--initial-weights=nodes/model.safetensors")
    run_halograph(*command, "--output=edges")
    return RunDirectory(directory / "edges")


@pytest.mark.parametrize(
    ("node_labels", "edge_labels", "task", "output_count"),
    [
        (["1", "2", "3+"], [-0.7, 0.1, 1.3, 2.5], "regression", 1),
        (["bot", "fraud", "legit"], ["fraud", "legit"], "multiclass", 2),
    ],
)
def test_new_decoder_ignores_the_class_names_of_the_nodes(
    node_labels, edge_labels, task, output_count, tmp_path
):
    run = train_edges_after_nodes(tmp_path, node_labels, edge_labels, 3, "--text-labels")
    info = run.read_summary()["dataset_info"]
    assert (info["task"], info["output_count"]) == (task, output_count)


def test_new_decoder_ignores_the_target_units_of_the_nodes(tmp_path):
    prices = 300000.5 + 500 * NODE_IDS
    run = train_edges_after_nodes(tmp_path, prices, [18.5, 20.1, 22.3], 1, "--standardize=on")
    assert run.read_summary()["test_rmse"] < 100
