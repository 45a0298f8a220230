"""A commented header applies to the later part files as it does to the rest of its own file."""

import json

import pytest
from e2e_support import run_halograph


@pytest.mark.xfail(
    reason="a part with only a commented header is dropped", strict=True, raises=AssertionError
)
def test_commented_header_in_its_own_part_names_the_columns(tmp_path):
    def compute_checksum(name, parts):
        directory = tmp_path / name
        (directory / "edges").mkdir(parents=True)
        for index, text in enumerate(parts):
            (directory / f"edges/part-{index}.csv").write_text(text)
        (directory / "nodes.csv").write_text(
            "id,x,label\n" + "".join(f"{node},{node % 7},{node % 2}\n" for node in range(40))
        )
        run_halograph("prepare", directory, "--output", tmp_path / f"{name}-dataset")
        return json.loads((tmp_path / f"{name}-dataset/dataset.json").read_text())["checksum"]

    header, rows = "# destination,source\n", "".join(f"{node},{node // 2}\n" for node in range(5, 40))
    assert compute_checksum("parts", [header, rows]) == compute_checksum("whole", [header + rows])
