# `wait SWEEP --timeout` continued while jobs kept ending

**Found** by an independent test of scale. With 1,000 short jobs, `--timeout 5` returned 0 after 17 to 19 s.

**Cause.** After the deadline, each job still got one long poll of 0.2 s, and a job that ended in it was no timeout.

**Fix.** At the deadline, one listing of the sweep decides.

**Test.** `test_wait_times_out_although_each_job_ends_during_its_poll` in tests/e2e/scheduling/test_sweeps.py.
