"""The default settings round the products and the exchanged rows of stale steps only."""

from e2e_support import run_halograph, train_graph


def get_number_formats(run):
    config = run.read_summary()["config"]
    return config["precision"], config["wire_bits"]


def test_default_formats_round_stale_steps_only(small_dataset, tmp_path):
    flags = ("--synchronous-steps", 8, "--steps", 12, "--rebalance", "off")
    run = train_graph(small_dataset, tmp_path / "default", 2, *flags)
    exact_run = train_graph(
        small_dataset, tmp_path / "exact", 2, *flags, "--precision", "fp32", "--wire-bits", 32
    )
    records = zip(run.read_history(), exact_run.read_history(), strict=True)

    assert get_number_formats(run) == ("auto", 8)
    assert [a["weights_digest"] == b["weights_digest"] for a, b in records] == [True] * 8 + [False] * 4


def test_a_job_from_a_checkpoint_keeps_its_number_formats(small_dataset, tmp_path):
    flags = ("--precision", "bf16", "--wire-bits", 4, "--steps", 2, "--checkpoint")
    first_run = train_graph(small_dataset, tmp_path / "first", 2, *flags)

    run = train_graph(small_dataset, tmp_path / "resumed", 2, "--resume-from", first_run.path, "--steps", 4)

    assert get_number_formats(run) == ("bf16", 4)


def test_a_default_job_refuses_to_resume_with_exact_formats(small_dataset, tmp_path):
    first_run = train_graph(small_dataset, tmp_path / "first", 2, "--steps", 2, "--checkpoint")
    flags = ("--resume-from", first_run.path, "--steps", 4, "--precision", "fp32", "--wire-bits", 32)

    result = run_halograph("train", small_dataset, "--output", tmp_path / "resumed", *flags, exit_status=None)

    assert result.returncode != 0
    assert 'precision is "auto", not "fp32"' in result.stderr
    assert "wire_bits is 8, not 32" in result.stderr
