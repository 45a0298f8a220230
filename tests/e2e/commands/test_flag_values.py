"""Values of flags that scripts and the Python package produce."""

import json
import re
from pathlib import Path

import halograph
import pytest
from e2e_support import run_halograph, train_graph

pytestmark = pytest.mark.usefixtures("python_package_environment")


def test_an_empty_output_is_refused_before_training(small_dataset, tmp_path):
    train = ("train", small_dataset, "--workers", 1, "--steps", 1, "--output", "")
    assert "--output" in run_halograph(*train, exit_status=2, cwd=tmp_path).stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "arguments",
    [
        "generate road-sensor --nodes 1000 --output",
        "prepare input --output",
        "plan input --workers 1 --output-assignment",
        "train input --workers 1 --output",
        "compare input --output",
        "predict run input --output",
        "export job-1 --output",
        "resume job-1 --archive-directory",
        "user add ada --output",
        "cluster init --directory",
        "worker --cluster cluster.json --directory",
        "coordinator --cluster cluster.json --name coordinator-0 --directory",
    ],
)
def test_a_url_is_refused_as_an_output_directory(arguments, tmp_path):
    result = run_halograph(*arguments.split(), "unknown://bucket/key", exit_status=1, cwd=tmp_path)
    assert f"{arguments.split()[-1]} is the URL 'unknown://bucket/key'" in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "url", ["unknown://bucket/key", "HTTP://localhost/key", Path("unknown://bucket/key")]
)
def test_a_url_is_refused_in_toml_python_and_the_api(
    url, shared_cluster, small_dataset, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    Path("job.toml").write_text(f'archive_directory = "{url}"')
    for options in ({"config": "job.toml"}, {"archive_directory": url}):
        with pytest.raises(halograph.HalographError, match="archive_directory is the URL"):
            halograph.train_model(small_dataset, "run", workers=1, steps=1, **options)
    with pytest.raises(halograph.InputError, match="output_directory is the URL"):
        halograph.prepare_arrays(url, edge_index=[[0], [1]], features=[[0.0], [1.0]], labels=[0, 1])
    body = {"dataset": str(small_dataset), "workers": 1, "config": {"archive_directory": str(url)}}
    response = shared_cluster.send_request("POST", "/v1/jobs", body=body)
    assert response.status == 400
    assert "archive_directory is the URL" in response.parse_json()["error"]
    assert list(tmp_path.iterdir()) == [tmp_path / "job.toml"]


def test_a_path_may_contain_a_colon(tmp_path):
    for path in ("run-12:30/graph", "./unknown:/graph"):
        run_halograph("generate", "road-sensor", "--nodes", 1000, "--output", path, cwd=tmp_path)
        assert list((tmp_path / path).iterdir())


def test_a_false_option_needs_and_excludes_no_other(small_dataset, tmp_path):
    options = {"workers": 1, "steps": 1, "overwrite": True}
    names = ["new_output_layer", "allow_mismatch", "resume"]
    results = halograph.train_model(small_dataset, tmp_path, **options, **dict.fromkeys(names, False))
    assert results.read_summary()["steps"] == 1
    for name in names:
        with pytest.raises(halograph.UsageError, match=name.replace("_", "-")):
            halograph.train_model(small_dataset, tmp_path, **options, **{name: True})


def test_predict_nodes_passes_on_input_flags(small_dataset, tmp_path):
    graph = small_dataset.parent / "input"
    run = halograph.train_model(graph, tmp_path / "run", workers=1, steps=1, undirected=True)
    predictions = halograph.predict_nodes(run, graph, tmp_path / "predictions", directed=True)
    assert predictions.read_summary()["dataset_checksum"] != run.read_summary()["dataset_checksum"]


def test_leading_zeros_do_not_mean_octal(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(small_dataset, "02", "--steps", "01", "--threads", 1)
    shared_cluster.run_command("wait", job_id)
    shared_cluster.run_command("resume", job_id, "--steps", "010")
    assert shared_cluster.finish_job(job_id, tmp_path).read_summary()["steps"] == 10
    assert job_id in shared_cluster.run_command("list", "--limit", "09").stdout


def test_every_job_flag_has_a_toml_form(small_dataset, tmp_path):
    flags = ("--steps=1", "--linear-head=on", "--standardize=off")
    expected = train_graph(small_dataset, tmp_path / "flags", 1, *flags).read_summary()["config"]
    help_text = run_halograph("train", "--help").stdout.split("Job settings:")[1].split("\n\n")[0]
    names = [
        name.replace("-", "_") for name in re.findall(r"^ {1,12}(?:--\w+, ?)?--([\w-]+)", help_text, re.M)
    ]
    assert {*expected, "config"} == set(names)
    native_values = {"on": True, "off": False}
    lines = [f"{name} = {json.dumps(native_values.get(value, value))}\n" for name, value in expected.items()]
    (tmp_path / "job.toml").write_text("".join(lines))

    run = train_graph(small_dataset, tmp_path / "toml", 1, "--config", tmp_path / "job.toml")

    assert run.read_summary()["config"] == expected


def test_empty_class_weights_override_the_toml_file(small_dataset, tmp_path):
    (tmp_path / "job.toml").write_text('class_weights = "balanced"')
    options = {"workers": 1, "steps": 1, "config": tmp_path / "job.toml", "class_weights": ""}
    run = halograph.train_model(small_dataset, tmp_path / "run", **options)
    assert run.read_summary()["config"]["class_weights"] == ""


@pytest.mark.parametrize(
    ("flags", "exit_status"),
    [
        (("--undirected=on", "--directed=on"), 2),
        (("--directed", "--undirected"), 2),
        (("--undirected=on", "--directed=off"), 0),
        (("--undirected=off", "--directed=off"), 0),
    ],
)
def test_only_contradictory_directions_are_refused(small_dataset, tmp_path, flags, exit_status):
    graph = small_dataset.parent / "input"
    run_halograph("prepare", graph, *flags, "--output", tmp_path / "dataset", exit_status=exit_status)
