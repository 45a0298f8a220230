"""A model from load_model can be captured and transformed like any other module."""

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
@pytest.mark.parametrize(
    "features",
    [
        FEATURES,
        pytest.param(
            INCOMPLETE_FEATURES,
            marks=pytest.mark.xfail(
                strict=True, raises=AttributeError, reason="TorchScript refuses the hooks"
            ),
        ),
    ],
    ids=["complete", "incomplete"],
)
def test_loaded_model_can_be_scripted(features, tmp_path):
    run = train_module(Network(), features, tmp_path)
    assert_scores(run, torch.jit.script(run.load_model(encoder=Network()))(features, EDGE_INDEX))
