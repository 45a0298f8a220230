"""A job that starts from weights computes the function that they were trained for, or is refused."""

import dataclasses
import functools
import itertools
import json
import shutil

import halograph
import numpy as np
import pytest
from e2e_support import RunDirectory, make_community_graph, prepare_graph, run_halograph, train_graph
from e2e_support.job_kinds import format_flags
from e2e_support.protobuf import encode_varint

pytestmark = pytest.mark.usefixtures("python_package_environment")

# By setting: the options of a model with another value than the default, and a conflicting value.
MODELS = {
    "model": ({"model": "gcn"}, "sage"),
    "layers": ({"layers": 2}, 3),
    "hidden": ({"hidden": 8}, 64),
    "heads": ({"model": "gat", "heads": 2, "linear_head": "on", "edge_weights": "off"}, 1),
    "layer_norm": ({"layer_norm": "on"}, "off"),
    "residual": ({"residual": "on"}, "off"),
    "linear_residual": ({"linear_residual": "on"}, "off"),
    "pre_norm": ({"pre_norm": "on"}, "off"),
    "input_projection": ({"input_projection": "on"}, "off"),
    "linear_head": ({"linear_head": "on"}, "off"),
    "edge_weights": ({"edge_weights": "off"}, "on"),
    "edge_features": ({"model": "gat", "edge_features": "off", "edge_weights": "off"}, "on"),
    "standardize": ({"standardize": "off"}, "on"),
}
FORWARD_PASS = {"steps": 0, "threads": 1, "output_scores": "on"}


class RefusalError(Exception):
    pass


def make_graph(class_count=4):
    random = np.random.default_rng(0)
    graph = make_community_graph(200, class_count)
    graph.edge_index = graph.edge_index[:, graph.edge_index[0] != graph.edge_index[1]]
    graph.edge_weight = random.uniform(0.1, 2, graph.edge_index.shape[1]).astype(np.float32)
    graph.edge_features = random.normal(size=(len(graph.edge_weight), 2)).astype(np.float32)
    graph.features[:, 0] = 900 + 300 * graph.features[:, 0]
    return graph


def split_safetensors(path):
    content = path.read_bytes()
    data_offset = 8 + int.from_bytes(content[:8], "little")
    return json.loads(content[8:data_offset]), content[data_offset:]


def remove_metadata(source, destination, names=None):
    """Removes the entries `names`, or all metadata."""
    header, data = split_safetensors(source)
    metadata = header.pop("__metadata__")
    if names:
        header["__metadata__"] = {name: value for name, value in metadata.items() if name not in names}
    text = json.dumps(header, sort_keys=True, separators=(",", ":")).encode()
    destination.write_bytes(len(text).to_bytes(8, "little") + text + data)
    return destination


def encode_model_state(weights_path):
    header, data = split_safetensors(weights_path)
    architecture = header.get("__metadata__", {}).get("halograph_architecture", "").encode()
    fields = {2: data, 3: bytes(len(data)), 4: bytes(len(data)), 210: architecture}
    return b"".join(
        encode_varint(number << 3 | 2) + encode_varint(len(value)) + value for number, value in fields.items()
    )


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    return prepare_graph(make_graph(), tmp_path_factory.mktemp("dataset"))


@pytest.fixture(scope="module")
def get_trained_run(shared_cluster, dataset, tmp_path_factory):
    @functools.cache
    def train_model(setting):
        flags = format_flags(FORWARD_PASS | MODELS[setting][0] | {"steps": 2})
        return shared_cluster.finish_job(
            shared_cluster.submit_job(dataset, 1, *flags), tmp_path_factory.mktemp(setting)
        )

    return train_model


@pytest.fixture
def start_from_weights(shared_cluster, dataset, tmp_path):
    """Runs a forward pass by one route, and returns its RunDirectory or raises RefusalError."""
    run_indices = itertools.count()

    def submit_by_api(weights, options, dataset):
        upload = shared_cluster.send_request("POST", "/v1/uploads", body=encode_model_state(weights))
        body = {"dataset": str(dataset), "workers": 1, "config": options}
        body["initial_state_upload"] = upload.parse_json()["upload_id"]
        reply = shared_cluster.send_request("POST", "/v1/jobs", body=body).parse_json()
        if "error" in reply:
            raise RefusalError(reply["error"])
        return reply["job_id"]

    def run_job(weights, route="submit", dataset=dataset, **options):
        output_directory = tmp_path / f"run-{next(run_indices)}"
        options = FORWARD_PASS | options
        if route == "api":
            return shared_cluster.finish_job(submit_by_api(weights, options, dataset), output_directory)
        if route == "python":
            try:
                halograph.train_model(
                    dataset, output_directory, workers=1, initial_weights=weights, **options
                )
            except halograph.HalographError as error:
                raise RefusalError(str(error)) from error
            return RunDirectory(output_directory)
        if route == "toml":
            (tmp_path / "job.toml").write_text(
                "".join(f"{name} = {value!r}\n" for name, value in options.items())
            )
            options = {"config": tmp_path / "job.toml"}
        arguments = (dataset, "--workers=1", "--initial-weights", weights, *format_flags(options))
        if route == "train":
            result = run_halograph("train", *arguments, "--output", output_directory, exit_status=None)
        else:
            result = shared_cluster.run_command("submit", *arguments, exit_status=None)
        if result.returncode != 0:
            raise RefusalError(result.stderr)
        if route != "train":
            shared_cluster.finish_job(result.stdout.strip(), output_directory)
        return RunDirectory(output_directory)

    return run_job


def assert_equal_scores(run, expected_run):
    np.testing.assert_array_equal(run.read_array("scores"), expected_run.read_array("scores"))


def test_the_table_has_every_recorded_setting(get_trained_run):
    header, _ = split_safetensors(get_trained_run("residual").path / "model.safetensors")

    assert json.loads(header["__metadata__"]["halograph_architecture"]).keys() == MODELS.keys()


@pytest.mark.parametrize("route", ["submit", "toml", "api", "train", "python"])
@pytest.mark.parametrize("setting", MODELS)
def test_a_setting_defaults_to_the_weights_and_a_conflict_is_refused(
    setting, route, get_trained_run, start_from_weights
):
    trained = get_trained_run(setting)
    weights = trained.path / "model.safetensors"

    assert_equal_scores(start_from_weights(weights, route), trained)
    with pytest.raises(RefusalError, match=rf"\b{setting} is {MODELS[setting][0][setting]} in the weights"):
        start_from_weights(weights, route, **{setting: MODELS[setting][1]})


@pytest.mark.parametrize("route", ["submit", "api"])
@pytest.mark.parametrize("setting", ["residual", "edge_weights", "standardize"])
def test_weights_without_metadata_need_the_settings_that_no_tensor_shows(
    setting, route, get_trained_run, start_from_weights, tmp_path
):
    trained = get_trained_run(setting)
    weights = remove_metadata(trained.path / "model.safetensors", tmp_path / "weights")
    options = {"residual": "off", "edge_weights": "on", "standardize": "on"}
    del options[setting]
    options |= {"allow_foreign_weights": True} if route == "submit" else {}

    with pytest.raises(RefusalError, match=f"with --{setting.replace('_', '-')}="):
        start_from_weights(weights, route, **options)
    assert_equal_scores(start_from_weights(weights, route, **options, **MODELS[setting][0]), trained)


def test_only_an_upload_without_shapes_needs_its_heads(get_trained_run, start_from_weights, tmp_path):
    trained = get_trained_run("heads")
    weights = remove_metadata(trained.path / "model.safetensors", tmp_path / "weights")

    assert_equal_scores(
        start_from_weights(weights, edge_weights="off", standardize="on", allow_foreign_weights=True), trained
    )
    with pytest.raises(RefusalError, match="do not record heads"):
        start_from_weights(
            weights, "api", model="gat", linear_head="on", edge_weights="off", standardize="on"
        )


def test_weights_of_0_3_0_get_their_architecture_only_from_their_own_summary(
    get_trained_run, start_from_weights, tmp_path
):
    trained = get_trained_run("residual")
    own, other = (
        shutil.copytree(get_trained_run(name).path, tmp_path / name) for name in ("residual", "edge_weights")
    )
    own_weights, *moved_weights = (
        remove_metadata(
            trained.path / "model.safetensors",
            directory / "model.safetensors",
            {"halograph_architecture", "halograph_model"},
        )
        for directory in (own, other, tmp_path)
    )

    assert_equal_scores(start_from_weights(own_weights), trained)
    for weights in moved_weights:
        with pytest.raises(RefusalError, match="do not record residual and edge_weights,"):
            start_from_weights(weights)
        assert_equal_scores(start_from_weights(weights, residual="on", edge_weights="on"), trained)


@pytest.fixture
def best_weights_of_0_3_0(get_trained_run, tmp_path):
    """One file in its own run directory, where only the history has its digest, and in another."""
    paths = []
    for setting in ("residual", "edge_weights"):
        run = RunDirectory(shutil.copytree(get_trained_run(setting).path, tmp_path / setting))
        (run.path / "summary.json").write_text(json.dumps(run.read_summary() | {"weights_digest": "0" * 64}))
        source = get_trained_run("residual").path / "best_model.safetensors"
        paths.append(
            remove_metadata(source, run.path / source.name, {"halograph_architecture", "halograph_model"})
        )
    return paths


def test_best_weights_of_0_3_0_ignore_the_summary_of_another_run(
    best_weights_of_0_3_0, get_trained_run, start_from_weights
):
    own_weights, moved_weights = best_weights_of_0_3_0

    assert_equal_scores(start_from_weights(own_weights), get_trained_run("residual"))
    with pytest.raises(RefusalError, match="do not record residual"):
        start_from_weights(moved_weights)


def test_predict_refuses_weights_of_0_3_0_in_another_run(
    best_weights_of_0_3_0, shared_cluster, dataset, tmp_path
):
    own, other = (path.parent for path in best_weights_of_0_3_0)
    flags = (dataset, "--model=best", "--output", tmp_path / "predicted", "--overwrite", "--workers=1")

    assert "does not belong" in shared_cluster.run_command("predict", other, *flags, exit_status=1).stderr
    shared_cluster.run_command("predict", other, *flags, "--allow-mismatch")
    shared_cluster.run_command("predict", own, *flags)
    (own / "history.jsonl").unlink()
    shared_cluster.run_command("predict", own, *flags)


def test_load_model_refuses_weights_of_0_3_0_in_another_run(best_weights_of_0_3_0):
    torch_models = pytest.importorskip("halograph.torch_models")
    own, other = (path.parent for path in best_weights_of_0_3_0)

    with pytest.raises(ValueError, match="does not belong"):
        torch_models.load_model(other, "best")
    torch_models.load_model(own, "best")
    (own / "history.jsonl").unlink()
    torch_models.load_model(own, "best")


def test_export_best_refuses_the_weights_of_another_run(get_trained_run, dataset, tmp_path):
    command = ("train", dataset, "--workers=1", "--threads=1", "--steps=2", "--output", tmp_path)
    run_halograph(*command)
    shutil.copy(get_trained_run("residual").path / "best_model.safetensors", tmp_path)

    assert "does not belong" in run_halograph(*command, "--export-best", exit_status=1).stderr
    assert not (tmp_path / "best/summary.json").exists()


@pytest.mark.parametrize("route", ["submit", "api"])
def test_a_dataset_without_the_edge_weights_of_the_model_is_refused(
    route, get_trained_run, start_from_weights, tmp_path
):
    dataset = prepare_graph(dataclasses.replace(make_graph(), edge_weight=None), tmp_path)

    with pytest.raises(RefusalError, match=r"edge_weights is on in the weights.* dataset has none"):
        start_from_weights(get_trained_run("residual").path / "model.safetensors", route, dataset)


def test_allow_mismatch_changes_only_a_given_setting(get_trained_run, start_from_weights):
    trained = get_trained_run("residual")
    weights = trained.path / "model.safetensors"

    assert_equal_scores(start_from_weights(weights, allow_mismatch="on"), trained)
    assert not start_from_weights(weights, allow_mismatch="on", residual="off").read_summary()["config"][
        "residual"
    ]


@pytest.mark.parametrize("linear_head", ["auto", "on"])
def test_a_new_output_layer_keeps_the_other_layers(
    linear_head, get_trained_run, start_from_weights, tmp_path
):
    weights = get_trained_run("residual").path / "model.safetensors"
    options = {
        "dataset": prepare_graph(make_graph(3), tmp_path),
        "new_output_layer": "on",
        "linear_head": linear_head,
    }

    run = start_from_weights(weights, **options)

    arguments = json.loads((run.path / "model.json").read_text())["arguments"]
    assert arguments.get("residual")
    assert ("jk" in arguments) == (linear_head == "on")
    with pytest.raises(RefusalError, match="residual is on in the weights"):
        start_from_weights(weights, residual="off", **options)


@pytest.mark.parametrize("setting", ["residual", "standardize"])
def test_a_run_with_implied_settings_is_repeated_and_replayed(setting, get_trained_run, dataset, tmp_path):
    flags = ("--initial-weights", get_trained_run(setting).path / "model.safetensors")
    command = (
        "train",
        dataset,
        "--workers=1",
        "--threads=1",
        "--steps=2",
        *flags,
        "--output",
        tmp_path / "run",
    )
    run_halograph(*command)

    assert "already finished" in run_halograph(*command).stderr
    replay = train_graph(dataset, tmp_path / "replay", 1, *flags, "--replay", tmp_path / "run")
    assert replay.read_digest() == RunDirectory(tmp_path / "run").read_digest()


def test_the_weights_of_compare_have_their_architecture(
    shared_cluster, dataset, start_from_weights, tmp_path
):
    flags = ("--workers=1", "--threads=1", "--steps=2", "--residual", "--scores")
    shared_cluster.run_command("compare", dataset, *flags, "--output", tmp_path / "comparison")
    trained = RunDirectory(tmp_path / "comparison/job-seed-0")

    assert_equal_scores(
        start_from_weights(shutil.copy(trained.path / "model.safetensors", tmp_path)), trained
    )


@pytest.fixture(params=["residual", "edge_weights", "standardize"])
def run_with_other_weights(request, get_trained_run, shared_cluster, dataset, tmp_path):
    """The directory of a default model with the weights of another, and the setting that differs."""
    run = shared_cluster.finish_job(shared_cluster.submit_job(dataset, 1, "--steps=0"), tmp_path / "run")
    shutil.copy(get_trained_run(request.param).path / "model.safetensors", run.path)
    return run.path, request.param


def test_predict_refuses_the_weights_of_another_model(run_with_other_weights, dataset, tmp_path):
    directory, setting = run_with_other_weights

    result = run_halograph("predict", directory, dataset, "--output", tmp_path / "predicted", exit_status=1)

    assert f"{setting} is {MODELS[setting][0][setting]} in the weights" in result.stderr


def test_load_model_refuses_the_weights_of_another_model(run_with_other_weights):
    torch_models = pytest.importorskip("halograph.torch_models")
    directory, setting = run_with_other_weights

    with pytest.raises(ValueError, match=f"{setting.replace('standardize', 'standardization')} is"):
        torch_models.load_model(directory)


@pytest.mark.parametrize("route", ["submit", "train", "python"])
def test_foreign_weights_of_another_activation_are_refused(route, start_from_weights, tmp_path):
    geometric = pytest.importorskip("torch_geometric")
    safetensors_torch = pytest.importorskip("safetensors.torch")
    model = geometric.nn.GraphSAGE(make_graph().features.shape[1], 8, 2, 4, act="gelu")
    safetensors_torch.save_file(model.state_dict(), tmp_path / "weights")

    with pytest.raises(RefusalError, match=r"activation.*--allow-foreign-weights"):
        start_from_weights(tmp_path / "weights", route, residual="off", standardize="off", edge_weights="off")


def test_a_model_returns_from_pytorch_with_its_architecture(get_trained_run, start_from_weights, tmp_path):
    torch_models = pytest.importorskip("halograph.torch_models")
    trained = get_trained_run("residual")

    torch_models.save_weights(torch_models.load_model(trained.path).double(), tmp_path / "weights")

    assert_equal_scores(start_from_weights(tmp_path / "weights"), trained)
