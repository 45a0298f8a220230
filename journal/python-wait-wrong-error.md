# Python's wait raised the wrong error in a short outage

**Found by** the outside check of 0.2.0 (clients).

**Symptom.** `wait_for_success(timeout)` raised `ClusterUnavailableError` after 1 s.

**Cause.** The remaining time was passed on as the retry timeout, and its error was not converted.

**Fix.** It raises `WaitTimeoutError` if its own timeout has passed.

**Test.** `tests/e2e/python_client/test_python_jobs.py`.
