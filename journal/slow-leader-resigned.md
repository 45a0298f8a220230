# A slow leader resigned without a fault

The outside check of 0.2.0 (scale) saw it once with 1,000 workers.

**Cause.** The leader resigned if a follower counted one worker more than itself. The workers of a slow leader search, so they reach both.

**Fix.** A follower also sends hashes of its workers' names, and only those that miss the leader count against it. The leader does not resign while its own count reaches new highs.

**Test.** `ReachabilityTest.OnlyWorkersThatMissTheLeaderCountForAFollower`.
