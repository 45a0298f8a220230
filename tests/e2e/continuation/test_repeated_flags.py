"""The flags of a job's first command always match its stored settings."""

import json
import signal

import numpy as np
import pytest
from e2e_support import RunDirectory, run_halograph, start_halograph, train_graph, wait_until
from e2e_support.graphs import prepare_graph
from e2e_support.job_kinds import JOB_KINDS, draw_settings, make_task_graph, prepare_job_input
from e2e_support.tables import EDGES, NODE_COUNT, write_rows, write_tables

pytestmark = pytest.mark.usefixtures("python_package_environment")

SCHEDULE = {"steps": 120, "checkpoint_interval": 20, "keep_checkpoints": 100, "archive_directory": "archive"}


def test_the_kinds_cover_every_setting(small_dataset, tmp_path):
    names = train_graph(small_dataset, tmp_path / "run", 1, "--steps", 0).read_summary()["config"].keys()
    drawn_names = {name for kind in JOB_KINDS for name in draw_settings(kind)} | SCHEDULE.keys()
    # --model sets the first, and the others exclude training.
    assert names - drawn_names == {"program", "model_outputs", "forecast_times"}


@pytest.mark.parametrize("kind", JOB_KINDS)
def test_a_repeated_command_and_a_restored_backup_give_the_uninterrupted_digest(kind, tmp_path):
    job = prepare_job_input(kind, tmp_path)

    def make_command(name, *start_flags):
        schedule = SCHEDULE | {"archive_directory": tmp_path / f"{name}-archive"}
        flags = [f"--{key.replace('_', '-')}={value}" for key, value in schedule.items()]
        return ("train", job.dataset, "--workers=2", "--output", name, *start_flags, *job.job_flags, *flags)

    run_halograph(*make_command("expected", *job.start_flags))
    expected = RunDirectory(tmp_path / "expected")
    assert expected.read_summary()["steps"] == SCHEDULE["steps"]

    # This file blocks the export, so the run stays unfinished even if its job ends before the signal.
    blocking_file = tmp_path / "repeated/.halograph-staging"
    blocking_file.parent.mkdir()
    blocking_file.touch()
    command = make_command("repeated", *job.start_flags)
    with start_halograph(*command, log_path=tmp_path / "log") as process:
        wait_until(lambda: list(tmp_path.glob("repeated-archive/*/step-*")), "a checkpoint")
        process.send_signal(signal.SIGINT)
        assert process.wait() != 0
    blocking_file.unlink()
    assert "Resuming from step" in run_halograph(*command).stderr
    assert "already finished" in run_halograph(*command).stderr

    backup = min(tmp_path.glob("expected-archive/*/step-*"))
    run_halograph(*make_command("restored", "--resume-from", backup))

    for name in ("repeated", "restored"):
        summary = RunDirectory(tmp_path / name).read_summary()
        assert summary["weights_digest"] == expected.read_digest()
        assert summary["config"] | {"archive_directory": ""} == expected.read_summary()["config"] | {
            "archive_directory": ""
        }


def test_an_automatic_value_inherits_that_of_the_checkpoint(small_dataset, tmp_path):
    settings = {"learning_rate": 0.002, "weight_decay": 0.1, "loss": "focal", "linear_head": "on"}
    flags = {name: f"--{name.replace('_', '-')}" for name in settings}
    first_flags = [f"{flags[name]}={value}" for name, value in settings.items()]
    train_graph(small_dataset, tmp_path / "first", 1, "--steps=2", "--checkpoint", *first_flags)

    automatic_flags = [f"{flag}=auto" for flag in flags.values()]
    run = train_graph(
        small_dataset, tmp_path / "next", 1, "--resume-from=first", "--steps=4", *automatic_flags
    )

    assert {name: run.read_summary()["config"][name] for name in settings} == settings


@pytest.mark.parametrize(
    ("optimizer", "flags", "expected"),
    [("adam", [], 0), ("whitened", [], 1), ("whitened", ["--steps=101"], 0)],
)
def test_automatic_early_stopping_is_that_of_a_first_command(
    optimizer, flags, expected, small_dataset, tmp_path
):
    first_flags = ("--steps=100", "--checkpoint", "--optimizer", optimizer, "--evaluation-interval=1")
    first = train_graph(small_dataset, tmp_path / "first", 1, *first_flags, "--early-stopping-evaluations=1")
    assert first.read_summary()["stopped_early"]
    flags = ("--resume-from=first", "--early-stopping-evaluations=auto", *flags)
    run = train_graph(small_dataset, tmp_path / "next", 1, *flags)
    assert run.read_summary()["config"]["early_stopping_evaluations"] == expected


def test_an_omitted_setting_is_still_a_change(small_dataset, tmp_path):
    train = ("train", small_dataset, "--workers=1", "--steps=1", "--output=run")
    run_halograph(*train, "--hidden=8", "--linear-head=on")
    assert "--hidden was 8" in run_halograph(*train, "--linear-head=on", exit_status=1).stderr
    assert "--linear-head was" in run_halograph(*train, "--hidden=8", exit_status=1).stderr


@pytest.mark.parametrize("change", ["categories", "categories of release 0.4.0", "classes", "column"])
def test_an_input_with_other_names_is_another_input(change, tmp_path):
    def write_input(categories=("a", "b"), classes=("calm", "slow"), column="road"):
        indices = np.random.default_rng(0).integers(2, size=(2, NODE_COUNT))
        write_tables(
            tmp_path / "graph",
            label=np.array(classes)[indices[0]],
            **{column: np.array(categories)[indices[1]]},
        )
        return ("train", "graph", "--categorical-columns", column, "--workers=1", "--steps=1", "--output=run")

    run_halograph(*write_input())
    if change.endswith("0.4.0"):
        path = tmp_path / "run/.halograph/settings.json"
        settings = json.loads(path.read_text())
        path.write_text(json.dumps({key: value for key, value in settings.items() if "names" not in key}))
    assert "already finished" in run_halograph(*write_input()).stderr

    changes = {"classes": {"classes": ("free", "jam")}, "column": {"column": "street"}}
    command = write_input(**changes.get(change, {"categories": ("highway", "local")}))
    assert " names was " in run_halograph(*command, exit_status=1).stderr


@pytest.mark.parametrize("source_task", ["classes", "links", "flows"])
def test_a_new_decoder_inherits_no_setting_of_the_replaced_one(source_task, tmp_path):
    flags = {"classes": [], "links": ["--task=link-prediction"], "flows": ["--task=regression"]}
    source = prepare_graph(make_task_graph(source_task), tmp_path / "source", *flags[source_task])
    source_flags = {"classes": [], "links": ["--decoder=dot"], "flows": []}[source_task]
    train_graph(source, tmp_path / "pretrained", 1, "--steps=1", "--hidden=8", *source_flags)
    graph = make_task_graph("flows")
    graph.edge_features = 5000 + 1000 * np.hstack([graph.edge_features, graph.edge_features[:, :1] ** 2])
    dataset = prepare_graph(graph, tmp_path, "--task=regression")
    start_flags = ("--initial-weights=pretrained/model.safetensors", "--new-output-layer")

    run = train_graph(dataset, tmp_path / "run", 1, "--steps=100", *start_flags)

    assert json.loads((run.path / "model.json").read_text())["pair_decoder"]["edge_dim"] == 3
    assert run.read_summary()["validation_rmse"] < run.read_summary()["constant_validation_rmse"] / 3
    dot_run = train_graph(dataset, tmp_path / "dot", 1, "--steps=1", "--decoder=dot", *start_flags)
    assert dot_run.read_summary()["config"]["decoder"] == "dot"


def test_a_new_decoder_inherits_no_preparation_of_its_edge_features(tmp_path):
    def write_input(name, header, values):
        rows = [
            (*edge, value, "ab"[row % 2], row % 7 / 4)
            for row, (edge, value) in enumerate(zip(EDGES, values, strict=True))
        ]
        write_rows(
            write_tables(tmp_path / name, label=None) / "edges.csv", f"source,target,{header},kind,y", rows
        )
        return name, "--edge-feature-columns", header, "--edge-label-columns=y"

    rows = np.arange(len(EDGES))
    old_input = write_input("old", "length", 5000 + rows)
    run_halograph(
        "train", *old_input, "--categorical-columns=kind", "--workers=1", "--steps=1", "--output=run"
    )
    new_input = write_input("new", "price", np.where(rows % 9 > 0, rows % 5, np.nan))
    run_halograph("prepare", *new_input, "--output=dataset")

    flags = ("--initial-weights=run/model.safetensors", "--new-output-layer", "--workers=1", "--steps=1")
    run_halograph("train", *new_input, *flags, "--output=tuned")

    expected = json.loads((tmp_path / "dataset/dataset.json").read_text())["checksum"]
    assert RunDirectory(tmp_path / "tuned").read_summary()["dataset_checksum"] == expected

    # Release 0.4.0 inherited both, as a model with its decoder does.
    inherited_flags = ("--initial-weights=run/model.safetensors", "--workers=1", "--steps=1")
    same_input = write_input("same", "length", np.where(rows % 9 > 0, rows % 5, np.nan))
    run_halograph("train", *same_input, *inherited_flags, "--output=inherited")
    run_halograph("train", *same_input, *flags, "--output=earlier")
    path = tmp_path / "earlier/.halograph/settings.json"
    settings = json.loads(path.read_text())
    (key,) = (key for key in settings if "dataset" in key and "checksum" in key)
    checksum = RunDirectory(tmp_path / "inherited").read_summary()["dataset_checksum"]
    assert settings[key] != checksum
    # These follow from the dataset.
    settings = {name: value for name, value in settings.items() if "checksum of" not in name}
    path.write_text(json.dumps(settings | {key: checksum, "release": "0.4.0"}))
    assert "already finished" in run_halograph("train", *same_input, *flags, "--output=earlier").stderr
