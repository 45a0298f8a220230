# The progress and the history sometimes gave a step the previous step's loss

**Found by** an independent test of jobs and scheduling. With steps of 0.1 ms, 5 of 397 replies had it. Saved records were right.

**Cause.** The worker reported a step and its summary in two updates, and a heartbeat could fall between them.

**Fix.** One update sets both.

**Cost.** None.

**Test.** `test_each_reported_loss_is_that_of_its_step`. It depends on that race, so it does not fail in every run without the fix.
