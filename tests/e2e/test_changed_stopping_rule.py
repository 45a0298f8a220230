"""The summary of a job whose resumption adds early stopping."""

import pytest
from e2e_support import train_graph


@pytest.mark.xfail(raises=AssertionError, strict=False, reason="journal/changed-stopping-rule.md")
def test_comparable_jobs_with_equal_config_have_equal_digests(small_dataset, tmp_path):
    flags = ("--hidden", 8, "--evaluation-interval", 2)
    first = train_graph(small_dataset, tmp_path / "first", 2, *flags, "--steps", 150, "--checkpoint")
    flags += ("--early-stopping-evaluations", 3, "--steps", 200)

    resumed = train_graph(small_dataset, tmp_path / "resumed", 2, *flags, "--resume-from", first.path)

    expected = train_graph(small_dataset, tmp_path / "direct", 2, *flags)
    assert not resumed.read_summary()["digest_comparable"] or resumed.read_digest() == expected.read_digest()
