# The HTTP cache blocked checkpoints

**Found by** an independent test of clients. A job stalled with "No space left on device" while each cache held 30 MiB
of a deleted job's dataset, on disks of 64 MiB.

**Cause.** Entries were evicted only when a range was stored.

**Fix.** After a write fails for lack of space, `StorageMonitor` removes the cache before it probes the disk. The next
load downloads its shards again.

**Test.** `FullDiskTest.RemovesTheDatasetCache`.
