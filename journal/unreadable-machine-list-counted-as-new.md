# A worker with an unreadable list of machines counted as new

**Found by** the simulation ([simulated-storage-faults.md](simulated-storage-faults.md)).

**Symptom.** An emptied store took the cluster for new and accepted a saved job's idempotency key again.

**Cause.** A worker whose read failed at its start reported that it had no list.

**Fix.** It reports the version in the file's name and repeats the read every second. To a store without a list, that shows a rollback, and the guard waits for a readable list from any worker. Any other store sends the worker a new list, so a bad block keeps no worker out.

**Tests.** `MachineListReadErrorTest` and `test_workers_with_unreadable_machine_lists_do_not_count_as_new`.

**Cost.** If the store is emptied and no copy of the list is readable, the API answers 503 and names the workers. Delete their `cluster` directories and restart them.
