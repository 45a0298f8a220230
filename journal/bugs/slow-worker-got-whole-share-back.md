# A worker that was still slow got its whole share back

**Found by** an independent test of stragglers. A worker with a very small share became faster, but stayed 2 to 5 times slower than the others. It got its whole share back and delayed every step.

**Cause.** Fixed costs make a small partition look slow, so any worker that was busy for under half as long as the others counted as recovered. One window cannot tell fixed costs from a slow processor.

**Fix.** The measured speed is a lower bound in both cases, so the share rises to 0.72 of it, and the next window decides again.

| Option | Outcome |
|---|---|
| Steps for every worker | By calculation, fixed costs above a fifth of a step stop the steps at a share near a third. That would be a regression for starved workers, the common case |
| The slope between two shares | Not built: it divides the noise of two windows by a small difference of shares |
| **Steps, unless starvation explained the slowdown of the whole share** | The processor was measured without the bias, so fixed costs do not stop its return |

A wrong guess was that the end of a starvation can be seen at any share. The original worker shared its core with two busy loops, and passed the old rule's test of starvation, so its small share must have hidden them. A CPU quota hides in the same way. A share below 0.2 therefore first rises to at most 0.3. The original script needs five cores of its own. A copy for four cores did not show the bug on the old code either, so this rule has only a simulated test. That test found a second path: while the long window still showed the starvation, the speed came from the short one, and raised the share to 0.72. A straggler's speed now never exceeds its share.

That was not enough: on five cores, with a third of its core, the original worker had its whole share after 34 s.

**Second cause.** A thread that mostly sleeps gets its first time slice at once. With a third of a core, a share of 0.3 measured a starvation of 1.4 to 2.3 around the threshold of 1.7, and one window below it returned the whole share.

**Second fix.** A second trial share of 0.7 needs more than the half of a core that one other process leaves. The wait between moves doubles as before, but begins only after a trial, so a healthy worker returns in 30 s as it did, and a failed trial is withdrawn after 10 s or more.

| Attempt | Outcome |
|---|---|
| The second trial alone | With one or two busy loops, the worker stayed at 0.7 and delayed each step by 20 to 50%, below the rules that move work. It is now withdrawn if starvation makes it the last to finish in most steps |
| That rule for every reduced share | Fixed costs caused a needless second move at a share of 0.18 |
| Trials for every worker | A processor that flaps every 20 s caused 11 moves in an hour instead of at most 9. It shows at any share, so it gets no trial |
| A thread that spins to measure its share of the core | Not built: it would use up the quota that it measures |

**Cost.** A starved worker's return takes up to three moves, so the job's next move waits twice as long. One that is still starved delays steps during each of its increasingly rare trials. A slow processor that has recovered, or any worker after a failover, can keep a reduced share if fixed costs exceed a fifth of a step.

**Tests.** `ReturningShareTest`, and `WorkerThatIsStillSlowGetsOnlyTheShareOfItsSpeed` and `TrialShareIsWithdrawnIfStarvationDelaysStepsSlightly` of `StragglerDetectorTest`.
