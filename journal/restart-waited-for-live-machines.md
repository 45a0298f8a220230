# A restarted leader waited for machines that were up

The outside check of 0.2.0 (storage) stopped one worker on each of two machines and restarted the coordinators. The API answered 503 without end, and `remove-machine` refused both machines.

**Cause.** The guard needs every worker, but the error named only machines, and a machine with a live worker could not be given up.

**Fix.** The error names the workers. Once the guard has lasted a failure timeout, `remove-machine` forgets a machine's absent workers and keeps its live ones. The leader still waits for that command: the store's mark that a worker is lost may come from an old copy.

**Test.** `test_remove_machine_gives_up_the_absent_workers_that_a_new_leader_waits_for` fails with 0.2.0.
