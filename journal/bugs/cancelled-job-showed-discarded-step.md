# A cancelled job showed the figures of a discarded step

**Found by** an independent test of the dashboard. After `cancel --no-save`, `status` showed a loss and an accuracy that neither an export nor a resumption had.

**Cause.** The progress kept the last reported step. [An earlier fix](api.md#a-cancelled-jobs-progress-mixed-two-steps) had made the loss follow that step, because `step` may fall only when `generation` rises.

**Fix.** A cancellation or time limit that discards steps raises the generation, as a recovery does. The step, the partitions' steps, the figures and the chart return to the latest checkpoint. The reason still names the discarded steps. A failed job keeps its last step, since that loss often explains the failure.

**Cost.** The chart of the discarded steps is gone.

**Tests.** `test_a_job_that_was_cancelled_without_saving_reports_its_saved_model`, which was expected to fail, and `UnsavedStepsTest`.
