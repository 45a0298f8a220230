# A worker that was still slow got its whole share back

**Found by** an independent test of stragglers. A worker with a very small share became faster, but stayed 2 to 5 times slower than the others. It got its whole share back and delayed every step.

**Cause.** Fixed costs make a small partition look slow, so any worker that was busy for under half as long as the others counted as recovered. One window cannot tell fixed costs from a slow processor.

**Fix.** The measured speed is a lower bound in both cases, so the share rises to 0.72 of it, and the next window decides again.

| Option | Outcome |
|---|---|
| Steps for every worker | By calculation, fixed costs above a fifth of a step stop the steps at a share near a third. That would be a regression for starved workers, the common case |
| The slope between two shares | Not built: it divides the noise of two windows by a small difference of shares |
| **Steps, unless starvation explained the slowdown of the whole share** | The processor was measured without the bias, so such a worker still returns in one move |

**Cost.** A slow processor that recovers fully takes about two moves instead of one, and so does a starved worker after a failover. With fixed costs above a fifth of a step, it can keep a reduced share.

**Tests.** `StragglerDetectorTest.WorkerThatIsStillSlowKeepsItsSmallShare`, which was expected to fail, and `ReturningShareTest`.
