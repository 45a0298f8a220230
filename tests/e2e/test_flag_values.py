"""Values of flags that scripts and the Python package produce."""

import halograph
import pytest
from e2e_support import BINARY, run_halograph


@pytest.fixture(autouse=True)
def select_binary(monkeypatch):
    monkeypatch.setenv("HALOGRAPH_BINARY", str(BINARY))


def test_an_empty_output_is_refused_before_training(small_dataset, tmp_path):
    train = ("train", small_dataset, "--workers", 1, "--steps", 1, "--output", "")
    assert "--output" in run_halograph(*train, exit_status=2, cwd=tmp_path).stderr
    assert list(tmp_path.iterdir()) == []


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
