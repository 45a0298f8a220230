# A plateau that began after the start cost several points

**Found by** the design of the [early end of the start](../early-end-of-start.md), as a risk. Twelve earlier attempts to build such a job had stayed synchronous.

**Symptom.** The label has a parity and five easy bits, whose features are small, so the loss falls steeply until step 70 to 130 and then rests. With 30,000 labels there is no generalization gap. Of the first 14 such jobs, 7 used stale rows from step 64, and three of those missed, by 1.4 to 2.3 points. One more ended 3.8 behind after a whole start of 128 steps.

The early end also harmed jobs without a plateau. On `upstream-sums-77`, whose accuracy rises steeply from step 64, six of six seeds were 3.8 to 7.7 points behind at some step, and at most 0.9 after a whole start.

**Cause.** Any deviation shifts the step at which the model finds the parity. The early end stopped the plateau rule at step 64, and that rule's smoothed loss shows a plateau only about 30 steps after it begins.

**Fix.** The start no longer ends early. The early end's test of the last few steps, a decrease of 6% per quarter, now applies at the end of the whole start.

**Tried and failed.** Keeping the plateau rule active until step 128, after an early end. It fired at steps 90 to 106 and ended the stale rows for good, but the three jobs then missed by 4.6, 2.3 and 7.4 points. The first 25 stale steps had already moved them.

**Cost.** The main job has 64 more fresh steps; see [its times](../stale-evidence.md#the-main-job).

**What remained.** A plateau that begins well after the start cannot be seen in it, and by the above, reacting later is too late. [A rollback](late-plateau-missed-accuracy.md) later fixed that.

**Tests.** `test_job_whose_plateau_begins_late_in_its_start_has_the_bits_of_its_reference`, `test_default_job_whose_stale_rows_raise_an_alarm_is_within_the_limit_at_any_last_step` and `SynchronousStartTest.APlateauThatBeginsInItsSecondHalfKeepsTheJobSynchronous`.
