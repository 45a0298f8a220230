# A worker kept an address that its machine had lost

The outside check of 0.2.0 (services) read it in the code, and it reproduced: the worker went on advertising the old address, at which no peer could reach it.

**Fix.** A worker that chose its own address checks it every second. If the address is gone and another one reaches a coordinator, the process executes its command line again, which the leader treats as a restart. Exiting would have needed a supervisor, and rebinding would have had to reach every socket and running job.

**Test.** `test_job_continues_after_a_workers_address_changes` fails with 0.2.0.
