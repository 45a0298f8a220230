"""The reference of a job that repeats its speculative steps after a move."""

import pytest
from e2e_support import prepare_graph, train_graph
from promise_checker.local.workloads import make_slowly_learned_graph
from promise_checker.synchronous_replay import (
    find_rollback_step,
    has_repeated_steps,
    list_last_pass_maps,
    write_synchronous_run,
)


@pytest.mark.parametrize(("discarded_step_count", "expected_maps"), [(0, "abeeeee"), (2, "abdddde")])
def test_repeated_steps_have_the_map_of_the_rollback_or_the_result(discarded_step_count, expected_maps):
    history = [{"partition_map": name} if name else {} for name in ("a", "b", "", "c", "d", "")]
    history[-1]["result_partition_map"] = "e"
    maps = list_last_pass_maps({"discarded_step_count": discarded_step_count}, history, 2)
    assert "".join(maps) == expected_maps


def test_synchronous_result_after_moves_has_the_weights_of_its_synchronous_replay(tmp_path):
    dataset = prepare_graph(make_slowly_learned_graph(0), tmp_path)
    flags = ("--hidden", 32, "--dropout", 0, "--rebalance", "off")
    # The first move is in the synchronous start, and the second in the speculative period.
    for worker_count, step_count in ((2, 60), (3, 136), (2, 144)):
        run = train_graph(
            dataset, tmp_path / str(step_count), worker_count, *flags, "--steps", step_count, "--checkpoint"
        )
        flags = ("--resume-from", run.path)
    summary, history = run.read_summary(), run.read_history()
    assert has_repeated_steps(summary)
    write_synchronous_run(summary, history, find_rollback_step(history), tmp_path / "synchronous")

    replay = train_graph(dataset, tmp_path / "replay", 3, "--replay", tmp_path / "synchronous")

    assert replay.read_summary()["max_staleness"] == 0 < summary["max_staleness"]
    assert replay.read_digest() == run.read_digest() != history[-1]["weights_digest"]
