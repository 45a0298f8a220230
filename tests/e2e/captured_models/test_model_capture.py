"""What export_model accepts and refuses. test_user_models.py trains the results."""

import copy
import json
import math

import halograph
import pytest

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")

functional = torch.nn.functional
GENERATOR = torch.Generator().manual_seed(0)
DATA = geometric.data.Data(
    x=torch.randn(30, 4, generator=GENERATOR),
    edge_index=torch.randint(30, (2, 90), generator=GENERATOR),
    y=torch.randint(4, (30,), generator=GENERATOR),
)


class FunctionModel(torch.nn.Module):
    def __init__(self, function):
        super().__init__()
        self.linear, self.function = torch.nn.Linear(4, 4), function

    def forward(self, x, edge_index):
        return self.function(self.linear(x), edge_index)


class ReversedGradient(torch.autograd.Function):
    @staticmethod
    def forward(_, rows):
        return rows.view_as(rows)

    @staticmethod
    def backward(_, gradient):
        return -gradient


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x, _: x if x.sum() > 1 else -x, "aten._local_scalar_dense.*branch"),
        (lambda x, edges: geometric.utils.scatter(x[edges[0]], edges[1]), "aten.max.*dim_size"),
        (lambda x, _: x.sort(dim=1).values, "aten.sort.*no such operator"),
        (lambda x, _: x + x[0], "aten.select.*order of the nodes"),
        (lambda x, _: x @ x.t() @ x, "aten.mm.*different nodes"),
        (lambda x, _: x + torch.randn_like(x), "aten.randn_like.*random"),
        (lambda x, _: x + x[x[:, 0] > 0].sum(), "aten.index.*by their values"),
        (lambda x, _: x * torch.arange(len(x))[:, None], "aten.mul.*node indices"),
        (lambda x, _: x * x.detach().numpy().max(), "Tensor.numpy"),
        (lambda x, _: x + x.data.clamp_(max=100), "aten.clamp_.*through .data"),
        (lambda x, _: setattr(x, "data", -x), "assignment to Tensor.data"),
        (lambda x, _: x.half().float(), "aten._to_copy.*float16"),
        (lambda x, _: x * x.max(dim=1, keepdim=True).indices, "aten.mul.*indices of a maximum"),
    ],
)
def test_unsupported_operator_is_refused_with_its_source_line(function, message, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match=message) as error:
        halograph.export_model(FunctionModel(function), DATA, tmp_path / "model")
    assert f"{__file__}:{function.__code__.co_firstlineno}: " in str(error.value)
    assert not (tmp_path / "model").exists()


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x, _: x / math.sqrt(len(x)), "computes differently on a second graph"),
        (lambda x, _: ReversedGradient.apply(x), "the gradient of linear.bias .* relative error"),
        (lambda x, _: x if len(x) > 100 else -x, "scores on example_data .* relative error"),
        (lambda x, _: x + DATA.x, "parameter per node"),
        (lambda x, _: (x, x), "forward returns tuple"),
        (lambda x, _: x.mean(dim=0), r"forward returns the shape \[4\]"),
        (lambda x, _: x.detach(), "no trainable parameter"),
    ],
)
def test_module_that_no_program_equals_is_refused(function, message, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match=message):
        halograph.export_model(FunctionModel(function), DATA, tmp_path)


def test_attribute_of_data_that_a_job_lacks_is_named(tmp_path):
    class LabelNetwork(geometric.nn.GraphSAGE):
        def forward(self, data):
            return super().forward(data.x * data.y[:, None], data.edge_index)

    with pytest.raises(halograph.UnsupportedModelError, match="attributes y of data"):
        halograph.export_model(LabelNetwork(4, 4, 1), DATA, tmp_path)


@pytest.mark.parametrize("has_run", [False, True])
def test_cached_graph_is_refused(has_run, tmp_path):
    module = geometric.nn.GCNConv(4, 4, cached=True)
    if has_run:
        module(DATA.x, DATA.edge_index)
    with pytest.raises(halograph.UnsupportedModelError, match="cached=False"):
        halograph.export_model(module, DATA, tmp_path)


@pytest.mark.parametrize(
    ("loss", "message"),
    [
        (lambda scores, labels: scores[:, 0] / labels.sum(), "each row by itself"),
        (functional.cross_entropy, "reduction='none'"),
        (lambda scores: scores[:, 0], "expected scores, labels and optionally sample weights"),
    ],
)
def test_loss_of_another_form_is_refused(loss, message, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match=message):
        halograph.export_model(geometric.nn.GCNConv(4, 4), DATA, tmp_path, loss=loss)


class GatedModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.linear, self.gate = torch.nn.Linear(4, 4), torch.nn.Parameter(torch.zeros(4))
        self.function, self.call_count, self.increment = torch.tanh, 0, 0

    def forward(self, x, pos=None):
        self.call_count += self.increment
        return (x if pos is None else pos) + self.gate * self.function(self.linear(x))


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda module, _: setattr(module, "function", ReversedGradient.apply), "the gradient of linear"),
        (lambda module, _: module.gate.register_hook(torch.neg), "gate has a gradient hook"),
        (lambda module, _: setattr(module, "increment", 1), "attribute call_count"),
        (lambda module, _: setattr(module.gate, "data", module.linear.bias.data), "share memory"),
        (lambda module, _: module.register_buffer("seed", torch.tensor(123456789)), "seed has an integer"),
        (lambda _, data: setattr(data, "pos", data.x), "parameter 'pos'"),
    ],
)
def test_behavior_that_one_trace_would_hide_is_refused(change, message, tmp_path):
    module, data = GatedModel(), DATA.clone()
    halograph.export_model(module, data, tmp_path)
    change(module, data)
    with pytest.raises(halograph.UnsupportedModelError, match=message):
        halograph.export_model(module, data, tmp_path)


def test_submodule_in_evaluation_mode_keeps_its_statistics(tmp_path):
    module = geometric.nn.GraphSAGE(4, 8, 3, norm="batch_norm")
    module.norms[0].eval()
    program = json.loads((halograph.export_model(module, DATA, tmp_path) / "program.json").read_text())
    assert {entry["key"].split(".module")[0] for entry in program["tensors"] if "update" in entry} == {
        "norms.1"
    }


def test_module_that_amplifies_rounding_errors_is_accepted(tmp_path):
    module = FunctionModel(lambda x, _: (1e6 * functional.silu(x)).sin())
    assert (halograph.export_model(module, DATA, tmp_path) / "program.json").exists()


def test_export_changes_neither_the_module_nor_the_random_state(tmp_path):
    module = geometric.nn.GraphSAGE(4, 8, 2, dropout=0.5, norm="batch_norm").eval()
    tensors, random_state = copy.deepcopy(module.state_dict()), torch.get_rng_state()
    halograph.export_model(module, DATA, tmp_path)
    torch.testing.assert_close(module.state_dict(), tensors, rtol=0, atol=0)
    assert not module.training
    assert torch.equal(torch.get_rng_state(), random_state)


def test_lazy_module_with_a_data_parameter_has_the_program_of_the_plain_one(tmp_path):
    class GraphSAGE(geometric.nn.GraphSAGE):
        def forward(self, data):
            return super().forward(data.x, data.edge_index)

    # The width is also the node count of the first graph on which a module could be traced.
    lazy = halograph.export_model(GraphSAGE(-1, 211, 2), DATA, tmp_path / "lazy")
    plain = halograph.export_model(geometric.nn.GraphSAGE(4, 211, 2), DATA, tmp_path / "plain")
    assert (lazy / "program.json").read_text() == (plain / "program.json").read_text()
