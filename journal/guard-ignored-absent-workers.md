# One worker answered for its whole machine

The outside check of 0.2.0 (storage) emptied the store and started only some workers of each machine. A succeeded job got 404, and its idempotency key gave a second job.

**Cause.** The list of machines had no worker names.

**Fix.** The list names the workers, and the guard waits for each. A list of 0.2.0 is used as before.

**Test.** `test_emptied_store_waits_for_every_worker_of_a_machine`. With 0.2.0 it fails already at the wait for a list with the names.
