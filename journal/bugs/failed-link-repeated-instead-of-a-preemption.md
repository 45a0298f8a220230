# A job alternated between two unreachable spares, and preempted no lower priority

**Found** by an independent test of recovery. The link between two of three machines broke, under a job with `--rebalance off`. It took the two workers of one of them in turn, and saved nothing in 40 failure timeouts. A `low` job kept the one worker that it could have used.

**Cause.** A job that cannot shrink accepts a spare behind any failed link, since that link may have healed. So it never had a vacancy, and only a vacancy asked the scheduler for workers.

**Fix.** Before it takes a spare whose link to a kept member has failed in two generations, it asks the scheduler, which answers in the same pass. After a refusal it takes that spare as before. The original case now trains in its third generation.

**Rejected.** Refusing such spares whenever a lower priority runs would stall the job if that preemption is not sufficient, and would never test the link again.

**Test.** `JobThatCannotShrinkPreemptsInsteadOfRepeatingAFailedLink`.
