"""--exchange corrected through the commands. tests/training/corrected_job_test.cc has its numerics."""

import json

from e2e_support import run_halograph, train_graph

FLAGS = ("--layers", 4, "--hidden", 32, "--dropout", 0.1, "--rebalance", "off", "--threads", 1)
CORRECTED_FLAGS = (*FLAGS, "--exchange", "corrected")


def test_a_corrected_job_reports_its_errors_and_resumes_between_keyframes(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "whole", 3, *CORRECTED_FLAGS, "--steps", 20)
    exact_run = train_graph(
        small_dataset, tmp_path / "exact", 3, *FLAGS, "--exchange", "exact", "--steps", 20
    )
    part = train_graph(small_dataset, tmp_path / "part", 3, *CORRECTED_FLAGS, "--steps", 11, "--checkpoint")
    resumed_run = train_graph(
        small_dataset, tmp_path / "resumed", 3, "--resume-from", part.path, "--steps", 20
    )

    summary, exact_summary = run.read_summary(), exact_run.read_summary()
    assert resumed_run.read_summary()["weights_digest"] == summary["weights_digest"]
    assert (summary["fresh_step_count"], exact_summary["fresh_step_count"]) == (0, 20)
    assert 0 < summary["max_staleness"] < 8
    # The frames have few and narrow rows, so their headers count.
    assert 4 * summary["boundary_bytes_per_stale_step"] < exact_summary["boundary_bytes_per_fresh_step"]
    for record in run.read_history():
        assert record["exchange_mode"] == "stale"
        assert 0 < record["embedding_error"] < 0.03 and 0 < record["gradient_error"] < 0.3
        assert 0 < record["gradient_bits_per_value"] < record["embedding_bits_per_value"] < 10


def test_plan_names_the_exchange_and_includes_its_caches(small_dataset):
    def make_plan(*flags, worker_count=3):
        flags = ("--workers", worker_count, "--skip-timing", "--json", *flags)
        return json.loads(run_halograph("plan", small_dataset, *flags).stdout)

    corrected, exact = make_plan(*CORRECTED_FLAGS), make_plan(*CORRECTED_FLAGS, "--staleness", 0)

    assert [plan["exchange"] for plan in (corrected, exact, make_plan())] == ["corrected", "exact", "exact"]
    assert make_plan(*CORRECTED_FLAGS, worker_count=1)["exchange"] == "exact"
    assert 4 * corrected["boundary_bytes_per_step"] < exact["boundary_bytes_per_step"]
    assert corrected["memory_bytes"] > exact["memory_bytes"]
    assert corrected["checkpoint_bytes"] > exact["checkpoint_bytes"]
