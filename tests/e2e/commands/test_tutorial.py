"""The commands of docs/guide/tutorial.md work and print what the page shows."""

import csv
import json
import os
import re
import shutil
import subprocess

from e2e_support.binary import BINARY, REPOSITORY, run_halograph
from e2e_support.processes import TIMEOUT_FACTOR


def read_code_blocks(language):
    page = (REPOSITORY / "docs/guide/tutorial.md").read_text()
    return re.findall(rf"```{language}\n(.*?)```", page, re.DOTALL)


def read_column(path, key_column, value_column):
    with path.open(newline="") as file:
        return {row[key_column]: row[value_column] for row in csv.DictReader(file)}


def test_tutorial_goes_from_tables_to_predictions(tmp_path):
    (tmp_path / "examples").symlink_to(REPOSITORY / "examples")
    (tmp_path / "bin").mkdir()
    (tmp_path / "bin/halograph").symlink_to(BINARY.absolute())
    directory = tmp_path / "build/tutorial"
    try:
        result = subprocess.run(
            ["bash", "-euxo", "pipefail", "-c", "".join(read_code_blocks("sh"))],
            cwd=tmp_path,
            env=os.environ | {"PATH": f"{tmp_path / 'bin'}:{os.environ['PATH']}"},
            stdout=subprocess.PIPE,
            text=True,
            timeout=300 * TIMEOUT_FACTOR,
            check=True,
        )
    finally:
        run_halograph("cluster", "down", "--directory", directory / "lab", "--timeout", 0, exit_status=None)
        shutil.rmtree(directory / "lab", ignore_errors=True)

    tables_output, predictions_output = read_code_blocks("text")
    assert tables_output in result.stdout
    assert predictions_output in result.stdout
    assert json.loads((directory / "run/summary.json").read_text())["validation_accuracy"] > 0.9
    states = read_column(directory / "next-week/nodes.csv", "id", "state")
    predictions = read_column(directory / "next-run/predictions.csv", "node_id", "prediction")
    assert predictions.keys() == states.keys()
    matches = [predictions[node_id] == state for node_id, state in states.items() if state]
    assert sum(matches) > 0.9 * len(matches)
