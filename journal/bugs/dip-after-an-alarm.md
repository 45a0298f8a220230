# A job that ends just after an alarm can be almost 2 points behind

**Found by** an independent test of [the limit on the cut](high-cut-missed-accuracy.md).

**Symptom.** On `upstream-sums` with a cut of 18% and two workers, 7 of 18 seeds were over a point behind at some step, by up to 1.76. Jobs that stopped at those steps ended that far behind. With a cut of 10%, 3 of 12 missed. Release 0.4.0 missed with 4 of the 18 seeds.

**Cause.** All seven had a curvature alarm, and their accuracy dipped 5 to 12 steps after the switch to fresh rows. The mechanism is not isolated. The matrix showed no such miss in these cells, because most dips last 1 to 7 steps, and it evaluates every tenth.

**Tried and failed.** [Lower limits](floor-hid-curvature.md) move the alarm forward, but the dip follows it. A lower limit on the cut would exclude the main job.

**Not fixed.** Untried: damping the learning rate after an alarm, keeping the delay compensation for the first fresh steps, and returning the weights from before the alarm if they validate better.

**Test.** `test_default_job_that_ends_just_after_an_alarm_is_within_the_limit` is expected to fail.
