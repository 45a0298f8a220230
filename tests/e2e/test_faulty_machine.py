"""A fault that all workers of one machine share."""

import pytest
from e2e_support.store_faults import kill_processes, restart_processes

pytestmark = pytest.mark.private_namespaces


@pytest.mark.xfail(raises=TimeoutError, strict=False, reason="journal/faults-counted-per-worker.md")
def test_job_leaves_a_machine_whose_many_workers_lack_the_dataset(start_cluster, small_dataset):
    timeout_seconds = 2
    workers_per_machine = 4
    cluster = start_cluster(
        "--failure-timeout", timeout_seconds, machines=3, workers_per_machine=workers_per_machine
    )
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 20, "--hidden", 8, "--threads", 1)
    job_id = cluster.submit_job(small_dataset, 3 * workers_per_machine, *flags)
    cluster.wait_for_saved_step(job_id)
    workers = cluster.get_process_names("worker", "machine-2")
    kill_processes(cluster, workers)
    script = 'mount -t tmpfs tmpfs "$0" && exec "$@"'
    for name in workers:
        cluster.processes[name]["command"][:0] = ["unshare", "--mount", "sh", "-c", script, small_dataset]
    restart_processes(cluster, workers)

    cluster.wait_for_progress(
        job_id,
        lambda progress: progress["state"] == "running" and progress["workers"] <= 2 * workers_per_machine,
        30 * timeout_seconds,
    )
