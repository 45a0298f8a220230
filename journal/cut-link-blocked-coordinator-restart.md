# With a cut link between two coordinators, a restart of the third costs the quorum (open)

**Found by** an independent test that recorded clients' requests under faults.

**Symptom.** The link between etcd's two followers was cut, and the cluster kept saving. The third coordinator then restarted. The API answered 503 for the 90 s observed, and recovered when the link returned.

**Cause** (read from the code). The restarted member cannot join without a quorum, and logs are compared only once all members have stopped. A member stops only if it reaches every supervisor, which neither follower does.

**Not fixed.** Supervisors would have to relay each other's status, which changes their protocol. Stopping regardless is not enough: the most advanced log may be a follower's, which cannot see all three.

**Test.** `test_cut_link_between_followers_blocks_no_restart` is expected to fail.
