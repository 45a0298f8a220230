# `wait --timeout` outlasted its timeout

The outside check of 0.2.0 (clients) paused the coordinator, and `wait --timeout 2` returned after 40 s.

**Cause.** The timeout was checked only after a reply.

**Fix.** The request has a deadline. It is 2 s after the timeout, so that `--timeout 0` still reports a job that has ended.

**Test.** `test_wait_ends_at_its_timeout_while_no_coordinator_answers` fails with 0.2.0.
