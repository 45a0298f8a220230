# `cancel` discarded the steps that survivors were about to save

An independent test of the dashboard cancelled a synchronous job while one member was paused. A spare replaced that member, and the job ended without a saved step.

**Cause.** A cancellation waited only for a generation that trained or had begun its survivor checkpoint, not for one that was still loading.

**Fix.** The start of a generation records the step that its survivors are expected to save. A cancellation, a time limit and a preemption wait for it, within their deadlines, also if the member has restarted. A job that would only return to its saved step still ends at once.

An independent retest found two more forms. Without a spare, the cancellation gave up at the very moment at which a synchronous job first shrinks; it now waits for that. And SIGTERM did not wait for loading survivors. The tests are `CancellationWaitsUntilASynchronousJobWithoutASpareShrinks` and `ShutdownWaitsForSurvivorsThatAreStillLoading`.

**Cost.** Such a cancellation takes as long as the recovery.

**Test.** `CancellationWaitsForTheSurvivorsOfASynchronousJob` and `CancellationEndsOnceTheMembersTrainWithoutASurvivorCheckpoint`.
