"""Ending, extending and restoring a job changes no result, and each export describes one model."""

import itertools
import random

import numpy as np
import pytest
from e2e_support import EndlessJob, make_community_graph, run_halograph, train_graph

safetensors = pytest.importorskip("safetensors.numpy")

MODEL = ("--hidden", 16, "--rebalance", "off", "--evaluation-interval", 5, "--synchronous-steps", 8)
WHITENED = ("--optimizer", "whitened", "--early-stopping-evaluations", 1_000_000)


def compute_scores(run, graph):
    """GraphSAGE in NumPy and double precision."""
    weights = safetensors.load_file(run.path / "model.safetensors")
    sources, destinations = graph.edge_index
    rows = graph.features.astype(np.float64)
    for layer in range(3):
        sums = np.zeros_like(rows)
        np.add.at(sums, destinations, rows[sources])
        scores = sums / np.bincount(destinations)[:, None] @ weights[f"convs.{layer}.lin_l.weight"].T
        scores += rows @ weights[f"convs.{layer}.lin_r.weight"].T + weights[f"convs.{layer}.lin_l.bias"]
        rows = np.maximum(scores, 0)
    return scores


def assert_describes_its_weights(run, graph):
    summary, scores = run.read_summary(), compute_scores(run, graph)
    if summary["is_finished"] or (run.path / "predictions.npy").exists():
        predicted_scores = scores[np.arange(len(scores)), run.read_array()]
        np.testing.assert_allclose(predicted_scores, scores.max(axis=1), atol=1e-3)
    if summary["is_finished"] or summary["validation_accuracy"] is not None:
        losses = np.logaddexp.reduce(scores, axis=1) - scores[np.arange(len(scores)), graph.labels]
        splits = {"train": graph.train_index, "validation": graph.valid_index, "test": graph.test_index}
        for split, nodes in splits.items():
            assert summary[f"{split}_loss"] == pytest.approx(losses[nodes].mean(), rel=1e-4)
            assert summary[f"{split}_accuracy"] == pytest.approx(
                (run.read_array() == graph.labels)[nodes].mean()
            )


def describe_result(run):
    keys = ("steps", "stopped_early", "best_step", "best_metrics", "weights_digest")
    history = [(record["weights_digest"], record.get("validation_loss")) for record in run.read_history()]
    return {key: run.read_summary()[key] for key in keys} | {"history": history}


class Jobs:
    def __init__(self, cluster, dataset, directory):
        self.cluster, self.dataset = cluster, dataset
        self._directories = (directory / f"run-{index}" for index in itertools.count())

    def export_job(self, job_id, *flags):
        return self.cluster.export_job(job_id, next(self._directories), "--checkpoint", *flags)

    def finish_job(self, job_id):
        self.cluster.run_command("wait", job_id)
        return self.export_job(job_id)

    def run_job(self, *flags, workers=2, threads=1):
        return self.finish_job(
            self.cluster.submit_job(self.dataset, workers, *MODEL, "--threads", threads, *flags)
        )

    def resume_job(self, run, *flags):
        self.cluster.run_command("resume", get_job_id(run), *flags)
        return self.finish_job(get_job_id(run))

    def extend_and_cancel(self, run, *flags):
        """The job may stop early before the cancellation."""
        self.cluster.run_command("resume", get_job_id(run), "--steps", 1_000_000)
        step = run.read_summary()["steps"]
        self.cluster.wait_for_progress(
            get_job_id(run), lambda progress: progress["step"] > step or progress["state"] == "succeeded"
        )
        self.cluster.run_command("cancel", get_job_id(run), *flags, exit_status=None)
        return self.export_job(get_job_id(run))


def get_job_id(run):
    return run.read_summary()["job_id"]


@pytest.fixture
def jobs(shared_cluster, small_dataset, tmp_path):
    return Jobs(shared_cluster, small_dataset, tmp_path)


@pytest.mark.parametrize("optimizer", ["adam", "whitened"])
def test_a_job_that_is_extended_at_every_other_step_ends_as_if_it_had_never_stopped(jobs, optimizer):
    flags = ("--optimizer", optimizer, "--early-stopping-evaluations", 3)
    expected = jobs.run_job(*flags, "--steps", 1000)
    last_step = expected.read_summary()["steps"]
    assert last_step < 1000

    run = jobs.run_job(*flags, "--steps", last_step - 17)
    for step_count in (*range(last_step - 15, last_step, 2), 1000):
        run = jobs.resume_job(run, "--steps", step_count)

    assert describe_result(run) == describe_result(expected)


@pytest.mark.parametrize(
    ("flag", "first_value", "second_value"),
    [
        ("--early-stopping-evaluations", 1, 4),
        ("--early-stopping-evaluations", 1, 0),
        ("--target-metric", 0.3, 0.9),
    ],
)
def test_only_another_stopping_rule_continues_a_job_that_stopped_early(jobs, flag, first_value, second_value):
    stopped = jobs.run_job(flag, first_value, "--steps", 200)
    assert stopped.read_summary()["stopped_early"]

    for command in (("resume", get_job_id(stopped)), ("submit", jobs.dataset, "--resume-from", stopped.path)):
        assert "stopped early" in jobs.cluster.run_command(*command, "--steps", 300, exit_status=1).stderr
    restored = jobs.run_job("--resume-from", stopped.path)
    continued = jobs.run_job("--resume-from", stopped.path, flag, second_value)

    assert describe_result(restored) == describe_result(stopped)
    assert continued.read_summary()["steps"] > stopped.read_summary()["steps"]


def test_a_replay_follows_a_job_past_its_later_stopping_rule(jobs):
    first = jobs.run_job("--steps", 150)
    original = jobs.run_job("--resume-from", first.path, "--steps", 300, "--early-stopping-evaluations", 1)

    replay = jobs.run_job("--replay", original.path)

    assert replay.read_digest() == original.read_digest()


def test_ending_a_job_at_its_saved_step_keeps_its_best_model(jobs, small_graph):
    cancelled = jobs.extend_and_cancel(jobs.run_job(*WHITENED, "--steps", 150))
    while cancelled.read_summary()["steps"] % 5 == 0:
        cancelled = jobs.extend_and_cancel(cancelled)
    step_count = cancelled.read_summary()["steps"]

    run = jobs.resume_job(cancelled, "--steps", step_count)

    assert describe_result(run) == describe_result(jobs.run_job(*WHITENED, "--steps", step_count))
    assert_describes_its_weights(run, small_graph)


def test_the_export_of_a_queued_extension_has_the_finished_model(jobs, small_graph):
    finished = jobs.run_job(*WHITENED, "--steps", 150)
    assert finished.read_summary()["best_step"] < 150
    blocking_job = EndlessJob(jobs.cluster, jobs.dataset, 4)
    blocking_job.wait_for_fields(state="running")
    jobs.cluster.run_command("resume", get_job_id(finished), "--steps", 300)

    run = jobs.export_job(get_job_id(finished))

    for job_id in (get_job_id(finished), blocking_job.job_id):
        jobs.cluster.run_command("cancel", job_id, "--no-save")
    assert run.read_digest() == finished.read_digest()
    assert_describes_its_weights(run, small_graph)


@pytest.mark.parametrize(
    ("job_flags", "export_flags"),
    [(("--target-metric", 0.5), ("--model", "best")), (("--class-weights", "1,2,3,4"), ("--scores",))],
)
def test_the_same_weights_have_the_same_metrics_in_every_export(jobs, job_flags, export_flags):
    expected = jobs.run_job("--steps", 50, *job_flags).read_summary()

    summary = jobs.export_job(expected["job_id"], *export_flags).read_summary()

    assert summary["weights_digest"] == expected["weights_digest"]
    for key in ("train_loss", "validation_loss"):
        assert summary[key] == pytest.approx(expected[key], rel=1e-6)


@pytest.mark.parametrize(
    ("flags", "options"), [((), {"workers": 3}), ((), {"threads": 2}), (("--learning-rate", 0.02), {})]
)
def test_a_restored_job_remembers_that_its_numbers_changed(jobs, flags, options):
    first = jobs.run_job("--steps", 20)
    changed = jobs.run_job("--resume-from", first.path, "--steps", 40, *flags, **options)

    restored = jobs.run_job("--resume-from", changed.path, "--steps", 60, **options)

    assert not restored.read_summary()["digest_comparable"]
    assert not jobs.cluster.get_json(f"/v1/jobs/{get_job_id(restored)}")["summary"]["digest_comparable"]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("optimizer", ["adam", "adamw", "whitened"])
def test_random_continuations_give_consistent_exports(jobs, small_graph, optimizer, seed):
    generator = random.Random(f"{optimizer}{seed}")
    flags = ("--optimizer", optimizer, "--seed", seed)
    limit, workers, has_changed_workers = 2, 2, False
    run = jobs.run_job(*flags, "--early-stopping-evaluations", limit, "--steps", generator.randint(1, 30))
    actions = generator.sample(["extend", "cancel", "discard", "restore"] * 2 + ["resize"], 9)
    for action in [*actions, "stop", "restore"]:
        summary = run.read_summary()
        step_count = summary["steps"] + (10_000 if action == "stop" else generator.randint(1, 30))
        if action in ("restore", "resize", "stop") or summary["stopped_early"]:
            limit += generator.randint(1, 3)
            workers += action == "resize"
            has_changed_workers |= action == "resize"
            rule = ("--early-stopping-evaluations", limit, "--steps", step_count)
            run = jobs.run_job("--resume-from", run.path, *rule, workers=workers)
        elif action == "extend":
            run = jobs.resume_job(run, "--steps", step_count if summary["is_finished"] else summary["steps"])
        else:
            run = jobs.extend_and_cancel(run, *["--no-save"] * (action == "discard"))

        assert_describes_its_weights(run, small_graph)
        summary = run.read_summary()
        if action == "stop":
            assert summary["stopped_early"]
            assert_describes_its_weights(jobs.export_job(get_job_id(run), "--model", "best"), small_graph)
        elif not summary["is_finished"]:
            assert_describes_its_weights(jobs.export_job(get_job_id(run), "--scores"), small_graph)
        assert summary["digest_comparable"] == (not has_changed_workers)
        if summary["digest_comparable"]:
            expected = jobs.run_job(
                *flags, "--early-stopping-evaluations", limit, "--steps", summary["steps"]
            )
            assert run.read_history()[-1]["weights_digest"] == expected.read_history()[-1]["weights_digest"]


def test_non_finite_scores_of_unlabeled_nodes_are_not_exported(small_dataset, tmp_path):
    model = train_graph(small_dataset, tmp_path / "model", 2, "--steps", 100)
    graph = make_community_graph()
    graph.features = np.vstack([graph.features, np.sign(graph.features[:20]) * np.float32(3e38)])
    graph.labels = np.append(graph.labels, [-1] * 20)

    command = ("predict", model.path, graph.write_files(tmp_path / "graph"), "--output", tmp_path / "scored")
    result = run_halograph(*command, exit_status=3)

    assert "scores are not finite" in result.stderr
    assert not (tmp_path / "scored/predictions.npy").exists()
