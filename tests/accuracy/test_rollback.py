"""Default jobs that end, or reach a plateau, during their speculative period."""

import pytest
from e2e_support import run_halograph, train_graph

from bench.accuracy.graphs import write_graph
from bench.accuracy.slow_graphs import PLATEAU_GENERATORS

# The guard sees this job's plateau at step 256.
JOB = ("--hidden", 16, "--seed", 1, "--rebalance", "off", "--threads", 1)
WORKER_COUNT = 4


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    directory = tmp_path_factory.mktemp("plateau")
    write_graph("plateau-after-start", directory / "graph", PLATEAU_GENERATORS)
    flags = ("--assignment", directory / "graph/partition.npy", "--output", directory / "dataset")
    run_halograph("prepare", directory / "graph", "--allow-label-copies", *flags)
    return directory / "dataset"


def test_synchronous_result_is_replayed_and_its_extension_rolls_back(dataset, tmp_path):
    def train_job(name, *flags):
        return train_graph(dataset, tmp_path / name, WORKER_COUNT, *flags)

    reference = train_job("reference", *JOB, "--steps", 260, "--staleness", 0)
    expected_digests = [record["weights_digest"] for record in reference.read_history()]
    short_run = train_job("short", *JOB, "--steps", 150, "--checkpoint")
    extension = train_job("extension", "--resume-from", short_run.path, "--steps", 260)

    assert short_run.read_summary()["exported_model"] == "synchronous"
    assert short_run.read_digest() == expected_digests[149] != short_run.read_history()[-1]["weights_digest"]
    summary = extension.read_summary()
    assert (summary["exported_model"], summary["discarded_step_count"]) == ("final", 128)
    assert summary["digest_comparable"]
    assert extension.read_digest() == expected_digests[-1]
    for run in (short_run, extension):
        assert train_job(f"{run.path.name}-replay", "--replay", run.path).read_digest() == run.read_digest()


@pytest.mark.parametrize(
    ("first_limit", "later_limit", "discarded_step_count"), [(1000, 1000, 0), (1000, 0, 0), (0, 1000, 8)]
)
def test_job_with_a_stopping_rule_at_any_step_equals_its_reference_and_its_replay(
    dataset, tmp_path, first_limit, later_limit, discarded_step_count
):
    def train_job(name, *flags):
        return train_graph(dataset, tmp_path / name, WORKER_COUNT, *flags)

    flag = "--early-stopping-evaluations"
    first = train_job("first", *JOB, "--steps", 135, flag, first_limit, "--checkpoint")
    extension = train_job("extension", "--resume-from", first.path, "--steps", 140, flag, later_limit)
    replay = train_job("replay", "--replay", extension.path)
    reference = train_job("reference", *JOB, "--steps", 140, "--staleness", 0)

    for run in (extension, replay):
        summary = run.read_summary()
        assert "early stopping" in run.read_history()[127 + discarded_step_count].get("guard_decision", "")
        assert (summary["exported_model"], summary["discarded_step_count"]) == ("final", discarded_step_count)
        assert summary["digest_comparable"] == (first_limit == later_limit)
        assert run.read_digest() == reference.read_digest()


@pytest.mark.xfail(reason="docs/known-issues.md", strict=True, raises=AssertionError)
def test_job_that_continues_on_one_worker_reserves_the_memory_of_its_rollback_state(dataset, tmp_path):
    short_run = train_graph(dataset, tmp_path / "short", WORKER_COUNT, *JOB, "--steps", 130, "--checkpoint")
    extension = train_graph(
        dataset, tmp_path / "extension", 1, "--resume-from", short_run.path, "--steps", 131
    )
    new_run = train_graph(dataset, tmp_path / "new", 1, *JOB, "--steps", 1)

    key = "estimated_worker_memory_bytes"
    assert extension.read_summary()[key] > new_run.read_summary()[key]
