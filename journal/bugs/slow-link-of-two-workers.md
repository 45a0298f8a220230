# A job of two workers kept a member with a lossy link

**Found** while [the same bug of larger jobs](slow-link-is-never-replaced.md) was fixed.

**Cause.** A link is slow relative to the median worker's. Both ends of a job's only link measure the same round trip.

**Fix.** If both members wait three times as long as they compute, and their round trip exceeds 10 ms and six times their wait for a core, a spare replaces one end. If the link stays slow, a spare replaces the other. If it is still slow, the network is the cause, and nothing moves until the link has been fast for three failure timeouts. The comparison with the wait for a core answers the earlier objection that a busy host raises the round trip too. Without a spare nothing moves, because a guess should not change the job's numbers.

With 40% packet loss on one member, a job of 120 to 300 steps/s fell below 1, and stayed there for the 240 s of the test. It is now fast again after about 50 and 60 s if the first guess is right, and after 100 and 115 s otherwise. The second figures are those of the final version, on a busy host.

**Regression.** The first version looked for the spare only when it sampled a step. An independent retest ran several such jobs beside one spare on a uniformly slow network: the first took the spare, and the others shrank to one worker, which changed their digests. Each trial also excluded a healthy worker, for longer each time. The move itself is now refused unless it keeps the partition map and the instruction sets, and it excludes no worker.

**Cost.** A wrong guess costs a move. The worker at fault stays available to other jobs. A job on a uniformly slow network makes two useless moves, and two more after a failover.

**Test.** `SpareReplacesAnEndOfTheOnlyLinkOnceItIsSlow` and `SingleLinkTest`.
