# `saved_step` fell after one old disk

The outside check of 0.2.0 (storage) restarted the machine of a sole coordinator and a worker on an old disk, with the other machine late. `saved_step` fell from 500 to 100, and a succeeded job got 404.

**Cause.** "All machines but one" assumes that the loss of the store takes no manifest with it.

**Fix.** The machine of a sole supervised store counts as the one that is missing, so all others must reply. That blocked ordinary restarts, until [witnesses](drained-machine-blocks-sole-coordinator.md) narrowed the wait.

A tester suspected, rightly, that workers whose `--machine` names a rack bypassed the fix if the coordinator kept its default, the host name. The leader now compares that name with the workers' host names too: `test_worker_that_names_a_rack_may_share_the_old_disk_of_the_store`.

**Test.** `test_worker_on_the_old_disk_of_the_store_does_not_exclude_a_rollback` gets 404 from 0.2.0.
