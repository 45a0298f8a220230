"""digest_comparable refers to the settings in the summary, even if no step has used them."""

from e2e_support import train_graph


def test_settings_that_change_after_the_last_step_make_the_digest_incomparable(small_dataset, tmp_path):
    run = train_graph(small_dataset, tmp_path / "run", 1, "--steps", 3, "--hidden", 8, "--checkpoint")
    same = train_graph(small_dataset, tmp_path / "same", 1, "--resume-from", run.path)
    changed = train_graph(
        small_dataset, tmp_path / "changed", 1, "--resume-from", run.path, "--learning-rate", 0.123
    )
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
