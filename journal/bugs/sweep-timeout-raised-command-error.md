# `Sweep.wait_for_success` raised `CommandError` at its timeout

**Found by** an independent test of the clients. A loop that caught the documented `WaitTimeoutError` ended at the first timeout.

**Cause.** The table of exit statuses lacked 6.

**Fix.** It maps to `WaitTimeoutError`.

**Cost.** None.

**Test.** `test_timeout_of_a_sweep_has_the_error_class_of_a_job`.
