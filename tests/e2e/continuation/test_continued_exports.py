"""Each export of a continued job describes one model, also before the job's first step."""

import numpy as np
import pytest
from continued_jobs import WHITENED, assert_describes_its_weights, get_job_id
from e2e_support import EndlessJob, RunDirectory, make_community_graph, run_halograph, train_graph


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


def test_export_has_no_metrics_of_the_earlier_result(start_cluster, small_dataset, tmp_path):
    cluster = start_cluster(machines=2)
    flags = ("--threads", 1, "--optimizer", "whitened", "--early-stopping-evaluations", 5000)
    job_id = cluster.submit_job(small_dataset, 2, "--steps", 20, *flags)
    assert cluster.finish_job(job_id, tmp_path / "finished").read_summary()["exported_model"] == "best"
    # The cluster lacks a third worker, so neither extension starts.
    cluster.run_command("resume", job_id, "--steps", 40, "--workers", 3)
    backup = cluster.export_job(job_id, tmp_path / "backup", "--checkpoint")
    job_id = cluster.submit_job(small_dataset, 3, "--resume-from", backup.path)
    cluster.wait_for_saved_step(job_id, 20)  # The uploaded step is saved once workers store its manifest.

    summary = cluster.export_job(job_id, tmp_path / "run").read_summary()

    assert summary["exported_model"] == "final"
    assert summary["validation_accuracy"] is None


@pytest.mark.parametrize(("flags", "model"), [((), "best"), (("--early-stopping-evaluations", 0), "final")])
def test_a_restored_backup_keeps_a_result_only_with_its_settings(jobs, small_graph, flags, model):
    finished = jobs.run_job(*WHITENED, "--steps", 150)
    backup = jobs.export_queued_job("--resume-from", finished.path, *flags)

    queued = jobs.export_queued_job("--resume-from", backup.path).read_summary()
    restored = jobs.run_job("--resume-from", backup.path)

    assert_describes_its_weights(restored, small_graph)
    assert queued["exported_model"] == restored.read_summary()["exported_model"] == model
    assert queued["weights_digest"] == restored.read_digest()
    assert queued["validation_accuracy"] == (
        None if flags else restored.read_summary()["validation_accuracy"]
    )


@pytest.mark.parametrize("evaluation_limit", [0, 5000])
def test_export_after_a_changed_stopping_rule_has_no_metrics_of_other_weights(
    start_cluster, small_dataset, tmp_path, evaluation_limit
):
    cluster = start_cluster(machines=2)
    job_id = cluster.submit_job(small_dataset, 2, "--threads", 1, "--optimizer", "whitened")
    finished = cluster.finish_job(job_id, tmp_path / "finished", "--checkpoint")
    assert finished.read_summary()["stopped_early"]
    # The cluster lacks a third worker, so the job does not start.
    flags = ("--resume-from", finished.path, "--early-stopping-evaluations", evaluation_limit)
    job_id = cluster.submit_job(small_dataset, 3, *flags)
    backup = cluster.export_job(job_id, tmp_path / "backup", "--checkpoint")
    job_id = cluster.submit_job(small_dataset, 3, "--resume-from", backup.path)

    run = cluster.export_job(job_id, tmp_path / "run")

    run_halograph("predict", run.path, small_dataset, "--output", tmp_path / "predicted")
    expected = RunDirectory(tmp_path / "predicted").read_summary()
    summary = run.read_summary()
    assert summary["validation_accuracy"] in (None, expected["validation_accuracy"])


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


def test_non_finite_scores_of_unlabeled_nodes_are_not_exported(small_dataset, tmp_path):
    model = train_graph(small_dataset, tmp_path / "model", 2, "--steps", 100)
    graph = make_community_graph()
    graph.features = np.vstack([graph.features, np.sign(graph.features[:20]) * np.float32(3e38)])
    graph.labels = np.append(graph.labels, [-1] * 20)

    command = ("predict", model.path, graph.write_files(tmp_path / "graph"), "--output", tmp_path / "scored")
    result = run_halograph(*command, exit_status=3)

    assert "scores are not finite" in result.stderr
    assert not (tmp_path / "scored/predictions.npy").exists()
