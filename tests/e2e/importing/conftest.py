"""Fixtures of the import tests."""

import pytest
from e2e_support.tables import write_tables


@pytest.fixture
def graph(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return write_tables(tmp_path / "graph")
