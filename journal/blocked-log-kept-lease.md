# A leader whose log blocked kept its lease

The outside check of 0.2.0 (services) froze the disk with the leader's log. No coordinator answered.

**Cause.** The lease was renewed whether or not the control thread ran.

**Fix.** A thread that does no I/O resigns, and suspends campaigns, while the control thread has made no progress for 5 s. Requests to the store have their own timeouts and do not count. A term now resigns before it logs its end. An asynchronous log would have covered only this one cause. A sole coordinator still waits for its log.

**Test.** `test_leader_whose_log_blocks_is_replaced` fails with 0.2.0.
