# A slow leader resigned without a fault

The outside check of 0.2.0 (scale) saw it once with 1,000 workers.

**Cause.** The leader resigned if a follower counted one worker more than itself. The workers of a slow leader search, so they reach both.

**Fix.** A follower also sends hashes of its workers' names, and only those that miss the leader count against it. The leader does not resign while its own count reaches new highs.

With 1,000 workers, seven leaders in a row still resigned: their counts fell, because heartbeats waited in their sockets. A leader whose network thread is over a tenth of a timeout behind now draws no conclusion from its count. See [the other causes](overload-amplified-itself.md).

**Test.** `ReachabilityTest.OnlyWorkersThatMissTheLeaderCountForAFollower`.
