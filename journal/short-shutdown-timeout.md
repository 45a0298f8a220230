# SIGTERM did not wait for a large checkpoint

**Found by** the full-size run, where a checkpoint took 84 to 110 s.

**Symptom.** With default settings a worker exited 25 s after SIGTERM, and the job lost its unsaved steps.

**Cause.** The limit was chosen to end before Slurm's SIGKILL, which gains nothing: every process tolerates SIGKILL at any point. The coordinator had its own 25 s, and `cluster down` and `train` had 60 s each, so raising the worker's flag was not always enough.

**Fix.** All four share one default of 600 s. A worker that hears no leader still gives up after 25 s, or two failure timeouts if that is longer, and the commit still waits only 12.5 s for the archive. The first attempt changed only the worker's systemd unit. Extending the wait by progress was rejected, because a worker sees neither its peers' transfers nor their syncs.

**Cost.** A shutdown whose checkpoint is stuck under a live leader lasts until the leader gives the generation up, for at most 600 s.

**Tests.** `test_sigterm_saves_a_slow_checkpoint_by_default` failed without the fix. `test_sigterm_ends_a_worker_whose_leader_is_silent` covers the shorter limit. The last two tests of tests/e2e/recovery/test_slow_links.py cover `cluster down` and Ctrl-C of `train`, and fail with release 0.2.0.
