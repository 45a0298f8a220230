# One blocked dataset failed the jobs on every other

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** After a job on a blocked dataset was deleted, each run on a healthy one failed with the first one's timeout.

**Cause.** A worker refused every load while any read was overdue, and had one thread for all prefetches.

**Fix.** Each read has its own thread. A load waits only for earlier reads of its location, which also bounds the blocked threads.

**Test.** `DatasetFaultTest`, and `tests/e2e/recovery/test_unreadable_datasets.py`, which fails on 0.2.0. The original case blocked the reads with FIFOs. Those no longer block, and count as damage, so the test covers the dataset with a mount that never answers.
