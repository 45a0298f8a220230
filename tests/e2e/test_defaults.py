"""The default settings round neither the products nor the exchanged rows."""

from e2e_support import make_community_graph, prepare_graph, train_graph


def get_number_formats(run):
    config = run.read_summary()["config"]
    return config["precision"], config["wire_bits"]


def test_a_large_graph_defaults_to_fp32_and_32_bit_rows(tmp_path):
    dataset = prepare_graph(make_community_graph(node_count=100_000, degree=2), tmp_path)

    run = train_graph(dataset, tmp_path / "run", 2, "--hidden", 8, "--steps", 1)

    assert get_number_formats(run) == ("fp32", 32)


def test_a_job_from_a_checkpoint_keeps_its_number_formats(small_dataset, tmp_path):
    flags = ("--precision", "bf16", "--wire-bits", 4, "--steps", 2, "--checkpoint")
    first_run = train_graph(small_dataset, tmp_path / "first", 2, *flags)

    run = train_graph(small_dataset, tmp_path / "resumed", 2, "--resume-from", first_run.path, "--steps", 4)

    assert get_number_formats(run) == ("bf16", 4)
