"""digest_comparable refers to an undisturbed job with the settings in the summary."""

import random

import pytest
from continued_jobs import assert_describes_its_weights, get_job_id
from e2e_support import RunDirectory, run_halograph, train_graph


def test_settings_that_change_after_the_last_step_make_the_digest_incomparable(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "run", 1, "--steps", 3, "--hidden", 8, "--checkpoint")
    same = train_graph(small_dataset, tmp_path / "same", 1, "--resume-from", run.path)
    changed = RunDirectory(tmp_path / "changed")
    run_halograph("train", small_dataset, "--output", changed.path, "--resume-from", run.path, "--threads", 2)
    assert same.read_summary()["digest_comparable"]
    assert not changed.read_summary()["digest_comparable"]


def test_a_shrink_before_the_first_checkpoint_makes_a_continuation_incomparable(
    start_cluster, small_dataset, tmp_path
):
    cluster = start_cluster("--failure-timeout", 2, machines=3)
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 1_000_000, "--threads", 1, "--hidden", 8)
    job_id = cluster.submit_job(small_dataset, 3, *flags)
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"])
    cluster.kill_process(progress["partitions"][0]["worker"])
    cluster.wait_for_progress(
        job_id,
        lambda progress: progress["workers"] == 2 and progress["state"] == "running" and progress["step"],
    )
    cluster.run_command("cancel", job_id)
    shrunk = cluster.export_job(job_id, tmp_path / "shrunk", "--checkpoint")

    flags = ("--resume-from", shrunk.path, "--steps", shrunk.read_summary()["steps"] + 1)
    continued = cluster.finish_job(cluster.submit_job(small_dataset, 2, *flags), tmp_path / "continued")

    assert not continued.read_summary()["digest_comparable"]


@pytest.mark.parametrize(
    ("flags", "options"), [((), {"workers": 3}), ((), {"threads": 2}), (("--learning-rate", 0.02), {})]
)
def test_a_restored_job_remembers_that_its_numbers_changed(jobs, flags, options):
    first = jobs.run_job("--steps", 20)
    changed = jobs.run_job("--resume-from", first.path, "--steps", 40, *flags, **options)

    restored = jobs.run_job("--resume-from", changed.path, "--steps", 60, **options)

    assert not restored.read_summary()["digest_comparable"]
    assert not jobs.cluster.get_json(f"/v1/jobs/{get_job_id(restored)}")["summary"]["digest_comparable"]


def test_a_restored_backup_with_a_pending_learning_rate_is_incomparable(jobs):
    first = jobs.run_job("--steps", 5)
    backup = jobs.export_queued_job("--resume-from", first.path, "--steps", 10, "--learning-rate", 0.02)

    queued = jobs.export_queued_job("--resume-from", backup.path).read_summary()

    assert (queued["config"]["learning_rate"], queued["digest_comparable"]) == (0.02, False)


def test_comparable_jobs_with_equal_config_have_equal_digests(small_dataset, tmp_path):
    flags = ("--hidden", 8, "--evaluation-interval", 2)
    first = train_graph(small_dataset, tmp_path / "first", 2, *flags, "--steps", 150, "--checkpoint")
    flags += ("--early-stopping-evaluations", 3, "--steps", 200)

    resumed = train_graph(small_dataset, tmp_path / "resumed", 2, *flags, "--resume-from", first.path)

    expected = train_graph(small_dataset, tmp_path / "direct", 2, *flags)
    assert not resumed.read_summary()["digest_comparable"] or resumed.read_digest() == expected.read_digest()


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
