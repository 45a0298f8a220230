# A coordinator with a hung disk prevented the other two from restarting etcd

Found by an independent test of the metadata. With one coordinator's file system frozen, a restart of another left no leader until the disk returned.

**Cause.** The supervisor blocked in `waitpid` on its killed member, while its status server kept answering that the member runs. Two coordinators restart without the third only if it does not answer.

**Fix.** The supervisor records its progress in each iteration and before each request. After 24 s without any, which is longer than a request that times out at both other members, its status requests fail. The rules for an absent coordinator then apply. A source whose member never answers records no progress after the 60 s of the log's replay.

A timeout on a third that "never begins to wait" was considered. It misses a supervisor that blocks during its wait.

**Cost.** The restart takes up to 24 s longer than with that machine off.

**Test.** `test_coordinator_whose_disk_access_blocks_prevents_no_restart`.
