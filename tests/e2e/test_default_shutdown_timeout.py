"""SIGTERM with the default --shutdown-timeout, when the checkpoint takes longer than that."""

import os
import signal
import time

import pytest
from e2e_support import is_process_running, wait_until

# A full-size checkpoint takes 84 to 110 s.
REPLICATION_DELAY_SECONDS = 30


@pytest.mark.xfail(reason="the default --shutdown-timeout is 25 s", strict=False, raises=AssertionError)
def test_sigterm_saves_a_slow_checkpoint_by_default(start_cluster, small_dataset):
    """Not strict, because a worker that handles SIGTERM 5 s late outlasts the delay."""
    cluster = start_cluster("--failure-timeout", 2 * REPLICATION_DELAY_SECONDS)
    flags = ("--steps", 1_000_000, "--checkpoint-interval", 1_000_000, "--threads", 1)
    job_id = cluster.submit_job(small_dataset, 1, *flags)
    progress = cluster.wait_for_progress(job_id, lambda progress: progress["step"])
    worker = progress["partitions"][0]["worker"]
    (replica_target,) = set(cluster.get_process_names("worker")) - {worker}
    pid = cluster.processes[worker]["pid"]
    cluster.pause_process(replica_target)
    os.kill(pid, signal.SIGTERM)
    time.sleep(REPLICATION_DELAY_SECONDS)
    cluster.resume_process(replica_target)
    wait_until(lambda: not is_process_running(pid), f"{worker} to end")
    assert (cluster.get_progress(job_id)["saved_step"] or 0) >= progress["step"]
