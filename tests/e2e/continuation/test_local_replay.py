"""A replay that `train` continues on its own local cluster."""

from e2e_support import RunDirectory, run_halograph


def test_train_starts_the_workers_of_a_resumed_replays_deferred_map(shared_cluster, small_dataset, tmp_path):
    job_id = shared_cluster.submit_job(small_dataset, 2, "--hidden", 8, "--threads", 1, "--steps", 5)
    for index, worker_count in enumerate([1, 2] * 4 + [3]):
        shared_cluster.run_command("wait", job_id)
        shared_cluster.run_command("resume", job_id, "--workers", worker_count, "--steps", 10 + 5 * index)
    original = shared_cluster.finish_job(job_id, tmp_path / "original")
    partial, replay = tmp_path / "partial", tmp_path / "replay"
    train = ("train", small_dataset)
    run_halograph(*train, "--replay", original.path, "--steps", 7, "--checkpoint", "--output", partial)

    run_halograph(*train, "--resume-from", partial, "--steps", 50, "--output", replay, timeout=90)

    assert RunDirectory(replay).read_digest() == original.read_digest()
