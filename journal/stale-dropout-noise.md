# A few stale steps ruined models with dropout and a high cut

**Superseded** by [default-modes](default-modes.md).

**Found by** an independent test of the [synchronous start](synchronous-start.md), and by that change's own measurements.

**Symptom.** With 75% cut edges and dropout 0.5, default jobs ended 3 to 16 points behind, one after only 27 stale steps. highcut-small with width 16 and dropout 0.1 had no alarm, and ended up to 1.4 behind.

**Cause.** A stale row and its gradient belong to the masks of an earlier step. Where they make up much of a layer's input, the loss spikes within two staleness windows and deactivates units, and the alarm comes after the harm. Less noise appears to weaken dropout's regularization: highcut-small's training loss was 10% below the synchronous one, at a negative curvature of up to 5.3%.

**Fix.** The limit on negative curvature stays at 4.5% after probation, where it used to double. The same limit applies before any stale step, to the variance that the masks of cut edges add: the cut share times p / (1 - p). A job above it stays fresh. On road-sensor with dropout 0.1, that estimate is about 1.2% and the measured curvature 1 to 2%.

The seven reported jobs now end from 0.03 behind to 8 ahead of their lowest synchronous run. The limit alone took three seeds of highcut-small from -1.4, -0.5 and -0.6 to -0.6, -0.2 and -0.2.

The limit is empirical. It was checked on new graphs just below it, with 4 layers and uncentered features. Final gaps of three seeds:

| Cut, dropout | Job | Synchronous on 2 workers instead of 4 |
|---|---|---|
| 3.8%, 0.5 | -2.2, -0.3, +1.5 | -1.8, -0.6, -0.9 |
| 9%, 0.3 | +0.1, -1.4, -0.2 | -1.7, -1.3, -0.4 |
| 36%, 0.1 | +1.7, +0.3, +3.4 | +1.2, -0.6, -0.8 |

**Tried and failed.** After an alarm, freezing or slowing the weight average until the loss has recovered changed the worst step of a deep GCN from -5.5 to -6.0 and -5.3. With `--correction off`, its spikes came later and were higher.

**Cost.** Such jobs gain nothing from staleness. With road-sensor's 11% cut edges on 64 partitions, that starts at dropout 0.3. A number for `--synchronous-steps` lifts the rule.

**Tests.** `test_deep_model_with_dropout_and_a_high_cut_stays_synchronous`, `FirstStepsTest.DropoutKeepsAJobFreshOnlyWithAHighCutAndAnAutomaticStart` and `AccuracyLevelTest.NegativeCurvatureHasItsOwnLimit`.
