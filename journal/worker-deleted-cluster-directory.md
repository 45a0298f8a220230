# A worker deleted the credentials beside it

An independent test of operations ran `cluster init --directory state/cluster` and `worker --directory state`. The token and all keys were deleted.

**Cause.** After writing the list of machines, the worker removed every other entry of `cluster/`. It also removed any `*.tmp` one level below `jobs/`.

**Fix.** It removes only earlier lists, and only the temporary files of pieces.

**Test.** `test_worker_leaves_files_that_it_did_not_write` failed without it.
