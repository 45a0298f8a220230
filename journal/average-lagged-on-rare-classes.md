# The weight average lagged while rare classes were learned

**Found by** an independent test of training.

**Symptom.** Five of ten classes have 5 training labels each, and the validation nodes are balanced. Default jobs with hidden 16 or 32 ended 1.3 to 6.7 points behind, with the accuracy that the synchronous run had six steps earlier.

**Cause.** The average's lag may cost 0.1% of the loss scale, which has a floor. A loss of 0.01 that fell by 1% per step therefore counted as constant.

**Fix.** That limit is relative to the loss itself. No training pass reads the average, so the optimizer's weights keep their bits.

| Worst evaluation of each job, at every fifth step | Before | Now |
|---|---|---|
| The five jobs of the find | -1.5 to -6.9 | -0.04 to -0.6 |
| Eight jobs on two new graphs, with new seeds | -0.5 to -7.5 | -0.06 to -0.7 |

**Cost.** The 57 jobs with stale steps among the real graphs and the matrix's cells changed by -0.11 to +0.19 points at their end, and by -0.19 to +0.20 at their worst evaluation.

**Limit.** Label noise keeps the loss high and hides the rare classes' progress. Such a job still lags. An independent test of the fix flipped 10% of four classes' labels: a job of 185 steps ended 1.37 points behind, against 3.19 before, while its synchronous run moved by 0.04 on 1 to 8 workers. All three seeds missed at some step, and were within 0.25 at step 300. [Comparing the average with the last weights](result-model.md) later removed that miss.

**Tests.** `test_averaged_model_that_is_learning_rare_classes_is_within_the_limit` and `AccuracyPolicyTest.TheAverageFollowsAFallingLossBelowTheFloorOfTheLossScale`.
