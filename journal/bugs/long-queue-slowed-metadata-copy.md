# A long queue slowed a holder's copy to one part per check

**Found** by repeating the test of a store above 2 GiB on an overloaded host. At 10,766 queued jobs a commit timed out, and the next leader sent each holder a whole copy of 1.7 GB at 1.2 MiB/s. No change was confirmed in the ten minutes until the run was ended.

**Cause.** A profile showed the control thread in its periodic checks. They outlasted their interval, which began at their start, so every iteration included them. A holder gets one part per iteration.

**Fix.** The interval begins when the checks end, which leaves 0.1 s for round trips between two of them. The checks still take time in proportion to the queue.

**Test.** `ChecksThatOutlastTheirIntervalAreNotPartOfEveryIteration`, in which only the checks advance the clock. The original case no longer reaches its size, since [jobs share their dataset's description](sweep-stored-class-names-per-job.md), so the fix's gain was not measured by itself. [A run with large settings](metadata-copy-handled-whole.md) replaced that case.
