# A quorum without the guard can end over a point behind

**Found by** the promise checker, in one run of the tests on a busy machine. It is not fixed.

**Symptom.** A job with `--guard off --quorum 0.6`, int8 and the whitened optimizer ended at 95.5%, and its synchronous run at 96.6%. It had 19% late passes and no recovery. Three equal jobs ended at 96.5 to 96.9%, and the one in lockstep at 96.6%. Its replay had the same result.

**Measurement.** Six clusters of four workers shared eight cores and repeated this job on its dataset. In each, one or two workers ran a quarter of the time. None of the 165 jobs ended over a point behind. The figures are validation accuracies in percent.

| Variant | Jobs | Synchronous | Mean | Standard deviation | Lowest |
|---|---|---|---|---|---|
| The test's job, at rate 0.002 | 30 | 96.60 | 96.58 | 0.36 | 95.90 |
| fp32 and 32-bit rows | 15 | 96.60 | 96.54 | 0.38 | 95.90 |
| 24 synchronous steps | 15 | 96.60 | 96.71 | 0.23 | 96.23 |
| 96 synchronous steps | 15 | 96.60 | 96.67 | 0.13 | 96.47 |
| The guard, with 8 synchronous steps | 15 | 96.60 | 96.68 | 0.19 | 96.33 |
| The default rate, 0.2 | 15 | 98.17 | 98.14 | 0.13 | 97.87 |
| Adam at rate 0.002 | 15 | 98.37 | 98.38 | 0.03 | 98.33 |
| Adam, with the settings of the checker's `quorum` workload | 15 | 98.57 | 98.42 | 0.08 | 98.30 |
| Those of `main` | 15 | 98.53 | 98.51 | 0.05 | 98.43 |
| Those of `guarded-quorum` | 15 | 97.47 | 97.47 | 0.00 | 97.47 |

With 2, 3 and 4 workers, the synchronous job and the int8 job in lockstep all ended at 96.60. So the variance comes from late passes with the whitened optimizer, not from int8, stale rows or the partitioning.

**Suspected cause.** Two mechanisms were not separated. Only the guard limits [the error of predicted gradients](quorum-prediction-errors.md). And the whitening statistics cover only the partitions that were on time, with or without the guard. A barrier at each step with statistics would test the second, and was not tried.

**Attempt.** A patch suspended the quorum at a prediction excess in `AccuracyPolicy::observe_step`, also without the guard. This test passed once with it, which does not show that so rare a gap is gone. It changes what `--guard off` means, and its effect on the other quorum workloads and the simulation was not measured, so it was not adopted.

**Test.** The checker still reports this as a violation. `test_promises_hold_under_a_quorum_with_int8_and_the_whitened_optimizer` counts a run as an expected failure if its only violations are gaps of up to two points in jobs with late passes and no guard. That is less strict than before. A first version applied to every test of the checker and could hide further violations, so a review rejected it.
