# A worker that was still slow got its whole share back (partly open)

**Found by** an independent test of stragglers. A worker with a very small share became faster, but stayed 2 to 5 times slower than the others. It got its whole share back and delayed every step.

**Cause.** Fixed costs make a small partition look slow, so any worker that was busy for under half as long as the others counted as recovered. One window cannot tell fixed costs from a slow processor.

**Fix.** The measured speed is a lower bound in both cases, so the share rises to 0.72 of it, and the next window decides again.

| Option | Outcome |
|---|---|
| Steps for every worker | By calculation, fixed costs above a fifth of a step stop the steps at a share near a third. That would be a regression for starved workers, the common case |
| The slope between two shares | Not built: it divides the noise of two windows by a small difference of shares |
| **Steps, unless starvation explained the slowdown of the whole share** | The processor was measured without the bias, so fixed costs do not stop its return |

A wrong guess was that the end of a starvation can be seen at any share. The original worker shared its core with two busy loops, and passed the old rule's test of starvation, so its small share must have hidden them. A CPU quota hides in the same way. A share below 0.2 therefore first rises to at most 0.3. The original script needs five cores of its own. A copy for four cores did not show the bug on the old code either, so this rule has only a simulated test. That test found a second path: while the long window still showed the starvation, the speed came from the short one, and raised the share to 0.72. A straggler's speed now never exceeds its share.

**Open.** A starvation that a share of 0.3 still hides returns the whole share, until the work moves again. **That includes the original case:** on five cores, with a third of its core, the worker had its whole share after 34 s, in both of two runs on different hosts. `StarvationThatTheTrialShareHidesReturnsNoWholeShare` is expected to fail. A further step at 0.6 is untried; it would lengthen every return by one more doubled wait.

**Cost.** A return from a very small share takes two moves or more instead of one. A slow processor that has recovered, or any worker after a failover, can keep a reduced share if fixed costs exceed a fifth of a step.

**Tests.** `StragglerDetectorTest.WorkerThatIsStillSlowGetsOnlyTheShareOfItsSpeed` and `ReturningShareTest`.
