# Five accuracy checks had become weaker

**Found by** an independent review of the tests that changed with [stale rows only on evidence](../stale-evidence.md).

**Cause.** Their jobs no longer had the evidence, so they stayed synchronous, or were moved to easier settings.

| Check | It had | Now |
|---|---|---|
| A default job with denoised rows | No test, because the masks raise the loss on small graphs | `FirstStepsTest.ADefaultJobWithDenoisedStaleRowsFollowsSynchronousTraining`, on 400,000 nodes |
| Two `GuardSnapshotTest` cases | A path graph with few cached rows | The end of the start has a cut of 15%. The return to stale rows has its random graph again. |
| The GIN job | 80 steps, all within the start | 500 steps, and the rule on layer types must be the reason |
| The matrix's `slow` cells | Every tenth step, and no required stale rows | Every step. Four cells fail unless 70% of their jobs read stale rows. |
| The deep model with the lowest formats | No step in a reduced format | A second test sets the start and requires stale steps |

No default job of that deep model becomes stale, and rounding alone moves its accuracy by a point either way. Its limit therefore applies to the mean of four seeds.

Tests of short default jobs now judge the history's stale steps, because [the result](late-plateau-missed-accuracy.md) of such a job has the bits of its reference and could not miss.
