# A flipped bit in the election's term split the store

**Found by** an independent test of operations.

**Symptom.** After one bit of the term key changed in one member's database, two coordinators led at once and 12 of 23 accepted jobs were lost. In other runs the cluster stayed down.

**Cause.** Each member evaluates a transaction's comparisons itself. A campaign compares the term key, so it succeeded on only some members, and the others applied none of that term's commits. Their old data still matched their old [checksum](damaged-etcd-database-spread.md).

**Fix.** The term key has a checksum of its own. A member whose key fails it counts as damaged, and no campaign starts from such a key, or from a missing one that another member has. The damaged value thus stays until its member is replaced. The first version refused every store with data but no term key, which an existing test of restarts showed to be a permanent outage.

This left out the leader key, on the wrong assumption that it is on disk only after a crash. It is also there after a clean stop of all coordinators, and [its damage split the store too](damaged-leader-key-split-etcd.md).

**Test.** `DamagedDatabaseTest.WithADamagedTermKeyReceivesLaterCommits`, which failed without the fix.
