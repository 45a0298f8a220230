# `saved_step` fell after one old disk

The outside check of 0.2.0 (storage) restarted the machine of a sole coordinator and a worker on an old disk, with the other machine late. `saved_step` fell from 500 to 100, and a succeeded job got 404.

**Cause.** "All machines but one" assumes that the loss of the store takes no manifest with it.

**Fix.** The machine of a sole supervised store counts as the one that is missing, so all others must reply. The cost is availability: after its restart, a sole coordinator with a worker beside it answers 503 until a dead machine is started or removed. Terms and generations on the other workers cannot replace that wait, since a job may have run on just the two machines.

**Test.** `test_worker_on_the_old_disk_of_the_store_does_not_exclude_a_rollback` gets 404 from 0.2.0.
