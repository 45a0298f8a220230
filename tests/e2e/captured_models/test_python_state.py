"""export_model runs the user's own objects. It captures or refuses their Python state, and restores it."""

import copy
import functools
import itertools
import json
import random
import types
from concurrent.futures import ThreadPoolExecutor

import halograph
import numpy as np
import pytest
import test_user_models
from test_user_models import (
    CLASS_COUNT,
    DATA,
    GRADIENT_FLAGS,
    GRAPH,
    assert_close,
    compute_scores,
    functional,
    geometric,
    torch,
)

torch_models = pytest.importorskip("halograph.torch_models")

dataset = test_user_models.dataset
SETTINGS = {"step": 0}
global_step = 0


class Network(torch.nn.Module):
    """Applies `function(self, rows)` to its hidden rows, through a closure."""

    def __init__(self, function=lambda self, x: self.dropout(x), **attributes):
        torch.manual_seed(0)
        super().__init__()
        self.first, self.second = geometric.nn.SAGEConv(DATA.num_features, 8), torch.nn.Linear(8, CLASS_COUNT)
        self.dropout, self.function = torch.nn.Dropout(0.5), lambda x: function(self, x)
        vars(self).update(attributes)

    def forward(self, x, edge_index, **_):
        return self.second(self.function(self.first(x, edge_index).relu()))


def export_program(module, directory, loss=None):
    return json.loads((halograph.export_model(module, DATA, directory, loss) / "program.json").read_text())


def list_operators(program, mode, name="scores"):
    indices = {program[mode][name]}
    for index in reversed(range(len(program["values"]))):
        indices.update(program["values"][index][3] if index in indices else [])
    return {program["values"][index][0] for index in indices}


def compute_losses(scores, labels):
    return functional.cross_entropy(scores, labels, reduction="none")


@pytest.mark.parametrize("is_training", [False, True])
def test_dropout_behind_a_closure_follows_the_mode(is_training, tmp_path):
    program = export_program(Network().train(is_training), tmp_path)
    assert "dropout" in list_operators(program, "training")
    assert "dropout" not in list_operators(program, "evaluation")


def test_loss_module_follows_the_mode(tmp_path):
    class Loss(torch.nn.Module):
        def forward(self, scores, labels):
            return compute_losses(scores.sin() if self.training else scores, labels)

    program = export_program(Network(), tmp_path, Loss())
    assert "sin" in list_operators(program, "training", "losses")
    assert "sin" not in list_operators(program, "evaluation", "losses")


def test_auxiliary_loss_that_forward_stores_is_trained(dataset, run_job, tmp_path):
    def store_penalty(module, x):
        module.penalty = x.square().mean()
        return x

    def add_penalty(scores, labels):
        return compute_losses(scores, labels) + module.penalty

    module, rows = Network(store_penalty, penalty=0.0), GRAPH.train_index
    model = halograph.export_model(module, DATA, tmp_path, add_penalty)
    assert module.penalty == 0.0
    run = run_job(dataset, "--model", model, "--steps", 3)
    optimizer = torch.optim.Adam(module.parameters(), lr=0.01)
    for actual in run.read_losses():
        optimizer.zero_grad()
        (expected := add_penalty(compute_scores(module)[rows], DATA.y[rows]).mean()).backward()
        optimizer.step()
        assert actual == pytest.approx(expected.item(), rel=1e-4)


def count_in_global_variable(_):
    global global_step
    global_step += 1
    return global_step


def count_in_global_dictionary(_):
    SETTINGS["step"] += 1
    return SETTINGS["step"]


def count_in_class_attribute(module):
    type(module).call_count = getattr(module, "call_count", 0) + 1
    return module.call_count


def count_in_namespace(module):
    module.options.step += 1
    return module.options.step


def count_in_tensor(module):
    count = module.counter.item()
    if module.training:
        module.counter += 1
    return count


def count_in_list(module):
    module.calls.append(None)
    return len(module.calls)


def count_in_array(module):
    module.counts[0] += 1
    return module.counts[0]


def make_nonlocal_counter():
    count = 0

    def count_calls(_):
        nonlocal count
        count += 1
        return count

    return count_calls


def describe_state(module):
    generators = [module.generator.bit_generator.state, module.python_generator.getstate()]
    counters = [global_step, SETTINGS, module.options, module.counter.item(), module.calls, module.counts[0]]
    return copy.deepcopy([generators, counters, hasattr(module, "call_count")])


@pytest.mark.parametrize(
    "read_number",
    [
        count_in_global_variable,
        count_in_global_dictionary,
        count_in_class_attribute,
        count_in_namespace,
        count_in_tensor,
        count_in_list,
        count_in_array,
        make_nonlocal_counter(),
        lambda module: next(module.steps),
        lambda module: 1001 * module.generator.random(),
        lambda module: 1001 * module.python_generator.random(),
        lambda _: 1000 * np.random.random(),
    ],
)
def test_state_that_changes_between_passes_is_refused_and_restored(read_number, tmp_path):
    module = Network(
        lambda module, x: x if read_number(module) <= 1000 else -x,
        options=types.SimpleNamespace(step=0),
        counter=torch.zeros(()),
        calls=[],
        counts=np.zeros(1),
        steps=itertools.count(),
        generator=np.random.default_rng(0),
        python_generator=random.Random(0),
    )
    expected, weights = describe_state(module), copy.deepcopy(module.state_dict())
    with pytest.raises(
        halograph.UnsupportedModelError, match=r"changes the Python attribute|an earlier pass"
    ):
        halograph.export_model(module, DATA, tmp_path)
    assert describe_state(module) == expected
    torch.testing.assert_close(module.state_dict(), weights, rtol=0, atol=0)


def test_counter_of_a_loss_is_refused(tmp_path):
    class DeferredLoss:
        call_count = 0

        def compute(self, scale, scores, labels):
            self.call_count += 1
            return compute_losses(scores, labels) * (scale if self.call_count > 100 else 1)

    with pytest.raises(halograph.UnsupportedModelError, match="call_count"):
        halograph.export_model(Network(), DATA, tmp_path, functools.partial(DeferredLoss().compute, 2))


def drop_small_gradients(gradient):
    return gradient * (gradient.abs() > 1e-7)


class SparseGradient(torch.autograd.Function):
    forward = staticmethod(lambda _, rows: rows.view_as(rows))
    backward = staticmethod(lambda _, gradient: drop_small_gradients(gradient))


@pytest.mark.parametrize(
    "function",
    [
        lambda _, x: (x.register_hook(drop_small_gradients), x)[1],
        lambda _, x: (x.grad_fn.register_prehook(lambda gradients: gradients), x)[1],
        lambda _, x: SparseGradient.apply(x),
    ],
)
def test_gradient_change_below_the_tolerance_is_refused(function, tmp_path):
    with pytest.raises(halograph.UnsupportedModelError, match=r"gradient hook|custom autograd\.Function"):
        halograph.export_model(Network(function), DATA, tmp_path)


def test_backward_hook_of_a_submodule_is_refused(tmp_path):
    module = Network()
    module.second.register_full_backward_hook(lambda _, gradients, __: (drop_small_gradients(gradients[0]),))
    with pytest.raises(halograph.UnsupportedModelError, match="gradient hook"):
        halograph.export_model(module, DATA, tmp_path)


class SkipNetwork(Network):
    def forward(self, x, edge_index):
        return super().forward(x, edge_index) + self.skip(x)


class SequentialNetwork(torch.nn.Module):
    def __init__(self, model):
        super().__init__()
        self.model = model

    def forward(self, x, edge_index):
        return self.model(x + torch.zeros(np.int64(len(x)), 1), edge_index)


def test_embeddings_are_hidden_rows(tmp_path):
    skip_network = SkipNetwork()
    skip_network.skip = torch.nn.Linear(DATA.num_features, CLASS_COUNT)
    for module in (skip_network, geometric.nn.GAT(DATA.num_features, 8, 2, CLASS_COUNT, edge_dim=3)):
        program = export_program(module, tmp_path)
        assert program["values"][program["evaluation"]["embeddings"]][:3] == ["leaky_relu", "node", 8]


def test_embeddings_may_be_mapped_only_in_messages(tmp_path):
    layers = [geometric.nn.FeaStConv(DATA.num_features, 8), geometric.nn.FeaStConv(8, CLASS_COUNT)]
    steps = [(layers[0], "x, edge_index -> x"), torch.nn.Tanh(), (layers[1], "x, edge_index -> x")]
    program = export_program(SequentialNetwork(geometric.nn.Sequential("x, edge_index", steps)), tmp_path)
    assert program["values"][program["evaluation"]["embeddings"]][:3] == ["tanh", "node", 8]


def test_copy_is_refused_only_if_it_reads_the_original_as_a_global(monkeypatch):
    module = SequentialNetwork(geometric.nn.SAGEConv(DATA.num_features, 2))
    monkeypatch.setitem(globals(), "model", module)
    assert torch_models.build_model({}, module).model is not module.model
    module.read_weight = lambda: model.model.lin_l.weight  # noqa: F821
    with pytest.raises(ValueError, match="refers to the original module"):
        torch_models.build_model({}, module)


def test_loaded_model_has_its_own_closures(dataset, run_job, tmp_path):
    module = Network(lambda module, x: module.dropout(x) + module.second.bias.sum())
    run = run_job(dataset, "--model", halograph.export_model(module, DATA, tmp_path), *GRADIENT_FLAGS)
    assert_close(
        run.read_array("scores"), compute_scores(halograph.Results(run.path).load_model(encoder=module))
    )
    assert module.training


class EdgeNetwork(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = geometric.nn.TransformerConv(DATA.num_features, 1, edge_dim=3)

    def forward(self, x, edge_index, edge_attr):
        return self.layer(x, edge_index, edge_attr)[:, 0]


class DataNetwork(EdgeNetwork):
    def forward(self, data):
        return super().forward(data.x, data.edge_index, data.edge_attr)


@pytest.mark.parametrize("module_class", [EdgeNetwork, DataNetwork])
def test_loaded_model_applies_the_standardization(module_class, run_job, tmp_path):
    graph, module = test_user_models.make_graph(), module_class()
    graph.labels = 3000 + 200 * graph.features[:, 0]
    graph.features, graph.edge_features = 500 + 40 * graph.features, 70 + 9 * graph.edge_features
    data = test_user_models.convert_graph(graph)
    flags = ("--model", halograph.export_model(module, DATA, tmp_path / "model"), "--standardize", "on")
    run = run_job(test_user_models.prepare_graph(graph, tmp_path), *flags, "--steps", 5)
    model = module
    # The second encoder already has the hooks of the first load.
    for _ in range(2):
        model = torch_models.load_model(run.path, encoder=model)
        scores = (
            model(data)
            if module_class is DataNetwork
            else model(data.x, data.edge_index, edge_attr=data.edge_attr)
        )
        assert_close(run.read_array("scores").ravel(), scores)
    assert np.array_equal(data.x, graph.features)


def test_requires_grad_is_restored(tmp_path):
    class FreezingNetwork(Network):
        def train(self, mode=True):
            self.first.requires_grad_(mode)
            return super().train(mode)

    halograph.export_model(module := FreezingNetwork(), DATA, tmp_path)
    assert all(parameter.requires_grad for parameter in module.parameters())


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.parametrize("is_training", [False, True])
def test_scripted_submodule_is_restored(is_training, tmp_path):
    module = Network(lambda module, x: module.pretrained(x))
    module.pretrained = torch.jit.script(torch.nn.Linear(8, 8))
    weights = copy.deepcopy(module.train(is_training).state_dict())
    halograph.export_model(module, DATA, tmp_path)
    for actual in (module.state_dict(), torch_models.load_file(tmp_path / "initial.safetensors")):
        torch.testing.assert_close(dict(actual), dict(weights), rtol=0, atol=0)
    assert module.pretrained.training == is_training


def test_large_container_is_compared_and_restored_without_a_walk(tmp_path):
    class Entry:
        @property
        def __dict__(self):
            raise AssertionError("the capture visited an entry of a large container")

    def count_calls(module, x):
        module.rows["calls"] += 1
        return x

    rows = dict.fromkeys(range(5000), Entry()) | {"calls": 0}
    halograph.export_model(Network(rows=rows), DATA, tmp_path)
    with pytest.raises(halograph.UnsupportedModelError, match="changes the Python attribute rows"):
        halograph.export_model(Network(count_calls, rows=rows), DATA, tmp_path)
    assert rows["calls"] == 0


def append_activations(module, x):
    module.activations.append(x.detach())
    module.by_layer["first"] += [x]
    return module.by_layer["first"][-1]


def test_activations_may_be_appended_to_a_list(tmp_path):
    activations = []
    module = Network(append_activations, activations=activations, by_layer={"first": []})
    assert export_program(module, tmp_path) == export_program(Network(lambda _, x: x), tmp_path)
    assert module.activations is activations
    assert (activations, module.by_layer) == ([], {"first": []})


@pytest.mark.parametrize(
    "read_list",
    [
        lambda module: len(module.calls),
        lambda module: sum(module.calls),
        lambda module: len(module.calls[-2000:]),
        lambda module: len(module.aliases[0]),
    ],
)
def test_growing_list_that_is_read_is_refused(read_list, tmp_path):
    module = Network(
        lambda module, x: module.calls.append(1) or (x if read_list(module) < 1000 else -x), calls=[]
    )
    if "aliases" in read_list.__code__.co_names:
        module.aliases = (module.calls,)
    with pytest.raises(halograph.UnsupportedModelError, match="changes the Python attribute"):
        halograph.export_model(module, DATA, tmp_path)
    assert module.calls == []


ACTIVATIONS = {"relu": torch.nn.ReLU()}
DEFAULT_ACTIVATION = torch.nn.PReLU()


def test_submodule_may_be_a_default_argument_or_a_global_activation():
    class SharingNetwork(Network):
        def __init__(self, activation=DEFAULT_ACTIVATION):
            super().__init__(lambda self, x: self.output_activation(self.activation(x)))
            self.activation, self.output_activation = activation, self.get_activation("relu")

        def get_activation(self, name):
            return ACTIVATIONS[name]

    module = SharingNetwork()
    model = torch_models.build_model({}, module)
    assert model.activation.weight is not DEFAULT_ACTIVATION.weight
    assert torch.equal(compute_scores(model), compute_scores(module))


def test_rewritten_assertion_does_not_lead_to_the_state_of_the_test_runner(request):
    def check_width(rows):
        assert rows.shape[1] > 0

    objects = halograph.object_graph.walk_objects({"function": check_width})

    assert not any(value is request.config for _, value in objects)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the change equals one by forward")
def test_change_of_another_thread_outlasts_an_export(tmp_path):
    options, new_writer = types.SimpleNamespace(writer=None), object()

    def wait_for_other_thread(_, x):
        with ThreadPoolExecutor() as executor:
            executor.submit(setattr, options, "writer", new_writer)
        return x

    halograph.export_model(Network(wait_for_other_thread), DATA, tmp_path)
    assert options.writer is new_writer
