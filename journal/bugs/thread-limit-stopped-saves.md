# A member that could not start a thread stopped all saves

An independent test of the core used up a worker's `ulimit -u`. The job trained 19,000 steps past its saved one, `running` and without a reason.

**Cause.** The writer reported only the errors of its two tasks, and only those of the project's own type. A failed start of a thread, or `std::bad_alloc`, was logged and retried.

**Fix.** Any exception of an attempt becomes the checkpoint's error, so the job says why it stalls and the worker is replaced. The archiver reports a failed allocation too.

**Cost.** None.

**Test.** `ReportsAFailedAllocationAndRetries`.
