"""A model from load_model can be captured and transformed like any other module."""

import copy
import pickle
import types

import halograph
import pytest

torch = pytest.importorskip("torch")
geometric = pytest.importorskip("torch_geometric")
torch_models = pytest.importorskip("halograph.torch_models")

pytestmark = pytest.mark.usefixtures("python_package_environment")

GENERATOR = torch.Generator().manual_seed(0)
FEATURES = 5 + torch.randn(100, 3, generator=GENERATOR)
INCOMPLETE_FEATURES = FEATURES.where(torch.arange(300).reshape(100, 3) % 7 > 0, torch.nan)
EDGE_INDEX = torch.randint(100, (2, 300), generator=GENERATOR)
DATA = geometric.data.Data(FEATURES, EDGE_INDEX, y=torch.arange(100) % 3)
JOB_OPTIONS = {"workers": 1, "steps": 2, "scores": True}


class Network(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = torch.nn.Linear(3, 3)

    def forward(self, x: torch.Tensor, edge_index: torch.Tensor) -> torch.Tensor:
        return self.layer(x)


def train_module(module, features, directory, **options):
    dataset = halograph.prepare_arrays(
        directory / "dataset",
        edge_index=EDGE_INDEX,
        features=features,
        labels=DATA.y,
        missing_features="mean",
    )
    model = halograph.export_model(module, DATA, directory / "model")
    return halograph.train_model(dataset, directory / "run", model=model, **JOB_OPTIONS, **options)


def assert_scores(run, scores):
    torch.testing.assert_close(scores, torch.tensor(run.read_scores()), rtol=0, atol=1e-4)


def test_replacement_of_missing_features_survives_export_and_vmap(tmp_path):
    run = train_module(Network(), INCOMPLETE_FEATURES, tmp_path)
    model = run.load_model(encoder=Network())
    assert_scores(
        run, torch.export.export(model, (FEATURES, EDGE_INDEX)).module()(INCOMPLETE_FEATURES, EDGE_INDEX)
    )
    assert_scores(run, torch.func.vmap(lambda x: model(x, EDGE_INDEX))(INCOMPLETE_FEATURES[None])[0])


def test_hooks_that_a_run_captured_stay_in_its_model(tmp_path):
    encoder = train_module(Network(), INCOMPLETE_FEATURES, tmp_path / "first").load_model(encoder=Network())
    run = train_module(encoder, FEATURES, tmp_path / "second")
    model = run.load_model(encoder=encoder)
    assert_scores(run, model(FEATURES, EDGE_INDEX))
    assert model(INCOMPLETE_FEATURES, EDGE_INDEX).isfinite().all()
    with pytest.raises(ValueError, match="load that model again"):
        run.load_model(encoder=Network())


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.parametrize("features", [FEATURES, INCOMPLETE_FEATURES], ids=["complete", "incomplete"])
def test_loaded_model_can_be_scripted(features, tmp_path):
    run = train_module(Network(), features, tmp_path)
    assert_scores(run, torch.jit.script(run.load_model(encoder=Network()))(features, EDGE_INDEX))


def scale_rows(rows, factor=2):
    return factor * rows


def test_copy_of_an_encoder_keeps_the_identity_of_plain_functions():
    encoder = Network()
    encoder.functions = [torch.nn.functional.relu, scale_rows]
    model = torch_models.build_model({}, encoder)
    assert model.functions == encoder.functions
    assert pickle.loads(pickle.dumps(model)).functions == encoder.functions


def test_copy_of_a_closure_refers_to_the_containers_of_the_copy():
    encoder = Network()
    outputs = encoder.outputs = {}
    encoder.layer.register_forward_hook(lambda _, __, output: outputs.update(layer=output))
    model = torch_models.build_model({}, encoder)
    model(FEATURES, EDGE_INDEX)
    assert (list(model.outputs), outputs) == (["layer"], {})


def test_copies_of_closures_share_their_variables():
    encoder, stored_output = Network(), None

    def store_output(_module, _arguments, output):
        nonlocal stored_output
        stored_output = output

    encoder.layer.register_forward_hook(store_output)
    encoder.get_output = lambda: stored_output + encoder.layer.bias
    encoder(FEATURES, EDGE_INDEX)
    model = torch_models.build_model({}, encoder)
    expected = model(-FEATURES, EDGE_INDEX) + model.layer.bias
    torch.testing.assert_close(model.get_output(), expected)


def test_copy_sees_what_a_hook_stores_through_a_helper_object():
    encoder = Network()
    encoder.outputs = {}
    recorder = types.SimpleNamespace(outputs=encoder.outputs)
    encoder.layer.register_forward_hook(lambda _, __, output: recorder.outputs.update(layer=output))
    encoder(FEATURES, EDGE_INDEX)
    model = torch_models.build_model({}, encoder)
    expected = model(-FEATURES, EDGE_INDEX)
    torch.testing.assert_close(model.outputs["layer"], expected)


def make_storing_hook(outputs):
    return lambda _, __, output: outputs.update(layer=output)


def test_copy_sees_what_a_hook_stores_in_a_container_outside_the_module():
    encoder, outputs = Network(), {}
    encoder.layer.register_forward_hook(make_storing_hook(outputs))
    encoder.get_output = lambda: outputs["layer"] + encoder.layer.bias
    with torch.no_grad():
        encoder(FEATURES, EDGE_INDEX)
    model = torch_models.build_model({}, encoder)
    expected = model(-FEATURES, EDGE_INDEX) + model.layer.bias
    torch.testing.assert_close(model.get_output(), expected)


GLOBAL_STATE = types.SimpleNamespace(output=None)


def test_copy_sees_what_a_hook_stores_in_a_global_object():
    encoder = Network()
    encoder.state = GLOBAL_STATE
    encoder.layer.register_forward_hook(lambda _, __, output: setattr(GLOBAL_STATE, "output", output))
    encoder(FEATURES, EDGE_INDEX)
    model = torch_models.build_model({}, encoder)
    expected = model(-FEATURES, EDGE_INDEX)
    torch.testing.assert_close(model.state.output, expected)


def scale_by_options(rows, options={"factor": 2}):  # noqa: B006
    return options["factor"] * rows


def test_copy_can_be_pickled_if_a_default_argument_is_an_attribute():
    encoder = Network()
    encoder.function, encoder.options = scale_by_options, scale_by_options.__defaults__[0]
    assert pickle.loads(pickle.dumps(torch_models.build_model({}, encoder))).function(1) == 2


class LimitedNetwork(Network):
    def forward(self, x, edge_index, limit: float = float("inf")):
        return self.layer(x).clamp(max=limit)


STANDARDIZED = {"standardization": {"features": [[0, 3, 5, 2]], "targets": [[0, 3, 3000, 200]]}}


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize(
    "make_encoder",
    [
        LimitedNetwork,
        lambda: geometric.nn.GCN(3, 4, 2, 3),
        lambda: geometric.nn.SAGEConv(3, 3),
        lambda: geometric.nn.Sequential(
            "x, edge_index", [(geometric.nn.SAGEConv(3, 3), "x, edge_index -> x")]
        ),
    ],
)
def test_script_of_any_encoder_applies_the_standardization(make_encoder):
    model = torch_models.build_model(STANDARDIZED, make_encoder())
    expected = model(FEATURES, EDGE_INDEX)
    assert expected.mean() > 1000
    torch.testing.assert_close(torch.jit.script(model)(FEATURES, EDGE_INDEX), expected)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_scripting_keeps_the_order_of_hooks_and_a_parent_picklable():
    parent = torch.nn.ModuleList([torch_models.build_model(STANDARDIZED, Network())])
    expected = parent[0](FEATURES, EDGE_INDEX)
    torch.jit.script(parent)
    torch.testing.assert_close(pickle.loads(pickle.dumps(parent))[0](FEATURES, EDGE_INDEX), expected)
    encoder = Network()
    encoder.register_forward_hook(lambda _, __, scores: scores.tanh())
    with pytest.raises(RuntimeError, match="their order would change"):
        torch.jit.script(torch_models.build_model(STANDARDIZED, encoder))


class DataNetwork(Network):
    def forward(self, data):
        return self.layer(data.x)


class KeywordNetwork(Network):
    def forward(self, x, **options):
        return self.layer(x)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
@pytest.mark.parametrize(("make_encoder", "argument"), [(DataNetwork, DATA), (KeywordNetwork, FEATURES)])
def test_failure_to_script_a_parent_keeps_the_conversions(make_encoder, argument):
    parent = torch.nn.ModuleList([torch_models.build_model(STANDARDIZED, make_encoder())])
    expected = parent[0](argument)
    with pytest.raises(RuntimeError):
        torch.jit.script(parent)
    torch.testing.assert_close(parent[0](argument), expected)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_copy_of_a_scripted_parent_has_its_current_mode():
    parent = torch.nn.ModuleList([torch_models.build_model(STANDARDIZED, Network())]).train()
    torch.jit.script(parent)
    parent.eval()
    for result in (copy.deepcopy(parent), pickle.loads(pickle.dumps(parent))):
        assert not result[0].training
        script = torch.jit.script(result[0])
        assert not script.training
        torch.testing.assert_close(script(FEATURES, EDGE_INDEX), parent[0](FEATURES, EDGE_INDEX))


class EdgeNetwork(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = geometric.nn.TransformerConv(3, 1, edge_dim=2)

    def forward(self, x, edge_index, edge_attr: torch.Tensor | None = None):
        return self.layer(x, edge_index, edge_attr)


@pytest.mark.filterwarnings("ignore:.*torch.jit")
def test_saved_script_converts_inputs_and_outputs(tmp_path):
    edge_attr = 70 + 9 * torch.randn(300, 2, generator=torch.Generator().manual_seed(1))
    arrays = {"edge_index": EDGE_INDEX, "features": INCOMPLETE_FEATURES, "edge_features": edge_attr}
    dataset = halograph.prepare_arrays(
        "dataset",
        **arrays,
        labels=3000 + 200 * FEATURES[:, 0],
        missing_features="mean",
        allow_label_copies=True,
    )
    data = geometric.data.Data(FEATURES, EDGE_INDEX, edge_attr)
    program = halograph.export_model(EdgeNetwork(), data, "model")
    run = halograph.train_model(dataset, "run", model=program, standardize="on", **JOB_OPTIONS)
    model = run.load_model(encoder=run.load_model(encoder=EdgeNetwork()))
    torch.jit.save(torch.jit.script(model), "model.pt")
    script = torch.jit.load("model.pt")
    model = pickle.loads(pickle.dumps(model))
    assert script.state_dict().keys() == model.state_dict().keys()
    for function in (script.forward, model):
        scores = function(INCOMPLETE_FEATURES, EDGE_INDEX, edge_attr=edge_attr)
        torch.testing.assert_close(scores, torch.tensor(run.read_scores()), rtol=0, atol=0.1)


@pytest.mark.parametrize(
    ("arrays", "options"),
    [
        ({"features": 60 + 15 * FEATURES}, {}),
        ({"features": FEATURES - 5, "edge_weight": 1 + torch.arange(300) % 3}, {"model": "gcn"}),
    ],
    ids=["standardized", "weighted"],
)
def test_layerwise_inference_that_would_omit_a_part_of_the_model_is_refused(arrays, options):
    dataset = halograph.prepare_arrays("dataset", edge_index=EDGE_INDEX, labels=DATA.y, **arrays)
    models = [
        halograph.train_model(dataset, "run", **JOB_OPTIONS, **options).load_model(),
        torch_models.build_model(STANDARDIZED, geometric.nn.GCN(3, 4, 2, 3)),
    ]
    for model in models:
        with pytest.raises(NotImplementedError, match="call the model"):
            pickle.loads(pickle.dumps(model)).inference_per_layer(0, FEATURES, EDGE_INDEX, batch_size=100)


def test_encoder_without_the_standardization_of_a_built_in_model_is_refused():
    features = 60 + 15 * FEATURES
    dataset = halograph.prepare_arrays("dataset", edge_index=EDGE_INDEX, labels=DATA.y, features=features)
    run = halograph.train_model(dataset, "run", hidden=4, layers=2, **JOB_OPTIONS)
    with pytest.raises(ValueError, match="omit encoder"):
        run.load_model(encoder=geometric.nn.GraphSAGE(3, 4, 2, 3))
    assert_scores(run, run.load_model(encoder=run.load_model())(features, EDGE_INDEX))


def test_stock_encoder_of_a_built_in_model_without_extensions_is_accepted():
    features = FEATURES - 5
    dataset = halograph.prepare_arrays("dataset", edge_index=EDGE_INDEX, labels=DATA.y, features=features)
    run = halograph.train_model(dataset, "run", model="gatv2", hidden=4, layers=2, **JOB_OPTIONS)
    model = run.load_model(encoder=geometric.nn.GAT(3, 4, 2, 3, v2=True))
    assert_scores(run, model(features, EDGE_INDEX))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="PyTorch runs no hook for a direct call")
def test_direct_call_of_forward_applies_the_standardization():
    model = torch_models.build_model(STANDARDIZED, Network())
    torch.testing.assert_close(model.forward(FEATURES, EDGE_INDEX), model(FEATURES, EDGE_INDEX))


def test_weights_of_a_layer_with_two_names_are_saved_under_both(tmp_path):
    from halograph.torch_models import save_weights
    from safetensors.torch import load_file

    layer = torch.nn.Linear(2, 2)
    module = torch.nn.ModuleDict({"first": layer, "second": layer})
    save_weights(module, tmp_path / "weights.safetensors")
    torch.testing.assert_close(load_file(tmp_path / "weights.safetensors"), dict(module.state_dict()))
