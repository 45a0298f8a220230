# `wait SWEEP --timeout` ignores its timeout while no coordinator answers (open)

**Found by** an independent retest. With all coordinators paused, a timeout of 2 s ended after 63 s, with the error of an outage.

**Cause.** `wait_for_sweep` lists the sweep's jobs at its start and at the deadline, and retries both requests for `--retry-timeout`.

**Why it is open.** No fix was tried. The deadline of a job's request leaves 2 s for a reply, and it was not measured whether the listing of 1,000 jobs always fits, without which an ended sweep would time out.

**Test,** expected to fail: `test_timeout_of_a_sweep_passes_during_an_outage`.
