# A job that ends just after an alarm could be almost 2 points behind

**Found by** an independent test of [the limit on the cut](high-cut-missed-accuracy.md).

**Symptom.** On `upstream-sums` with a cut of 18% and two workers, 7 of 18 seeds were over a point behind at some step, by up to 1.76. Jobs that stopped at those steps ended that far behind. With a cut of 10%, 3 of 12 missed. Release 0.4.0 missed with 4 of the 18 seeds.

**Cause.** All seven had a curvature alarm, and their accuracy dipped 5 to 12 steps after the switch to fresh rows. The alarm is not the cause, though. Most of 23 later dips came without one, and the references dip as far at other steps: Adam oscillates with a period of 3 to 6 steps while the loss still falls, so the weight average is too short to smooth it. Any deviation changes the phase. The matrix showed no such miss in these cells, because most dips last 1 to 7 steps, and it evaluates every tenth.

**Tried and failed.** [Lower limits](floor-hid-curvature.md) move the alarm forward, but the dip follows it. A lower limit on the cut would exclude the main job.

**Fix.** These dips lie in the [speculative period](late-plateau-missed-accuracy.md), and a job that ends there now returns the weights of its reference. After that period, the loss falls slowly enough for the average. On the same graphs, no job was over 0.3 behind at any step from 384 to 640.

**Tried, and not needed.** A lower limit on the average's lag, with the unaveraged weights as the result whenever they are better. On the 43 jobs with the deepest dips, a rate of at most 0.5 turned worst gaps of -0.8 to -1.8 into -0.6 or better, except for one job's -1.24 in a loss spike. A rate of 0.33 did no better, and 0.2 lagged by up to 1.03.

**Tests.** `test_default_job_that_ends_just_after_an_alarm_has_the_result_of_its_reference` and `test_default_job_whose_stale_rows_raise_an_alarm_is_within_the_limit_at_any_last_step`.
