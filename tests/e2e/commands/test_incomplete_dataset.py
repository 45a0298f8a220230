"""A local `train` on a prepared dataset that lacks a file."""

import shutil

import pytest
from e2e_support import run_halograph


@pytest.mark.parametrize(("file_name", "worker_count"), [("nodes.bin", 2), ("edges.bin", 1)])
def test_train_names_a_missing_file_and_continues_once_it_returns(
    small_dataset, tmp_path, file_name, worker_count
):
    dataset = shutil.copytree(small_dataset, tmp_path / "dataset", ignore=shutil.ignore_patterns(file_name))
    command = ("train", dataset, "--output", tmp_path / "run", "--workers", worker_count, "--steps", 5)

    error_line = run_halograph(*command, exit_status=1, timeout=60).stderr.splitlines()[-1]

    assert file_name in error_line
    shutil.copy(small_dataset / file_name, dataset)
    run_halograph(*command)
