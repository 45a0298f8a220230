# A straggler of a job with short steps was not named

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** With steps of 7 to 10 ms, a worker that ran for a sixth of each 100 ms slowed its job sevenfold, and was named in 0 of 80 progress replies.

**Cause.** The detector needs the same evidence in four of five steps, but a stop hit only every few.

**Fix.** If the median step takes under 25 ms, a worker reports the means of groups of steps that last 0.5 s. The same worker was then named in 57 of the 80 replies, over the first 6 s of two runs, and in a third run a spare replaced it after 5.4 s. No undisturbed worker was named in 320 replies. Naming now takes at least 2 s for such jobs.

**Test.** `StepStatisticsTest.EverySampleOfShortStepsShowsAPeriodicStop`.
