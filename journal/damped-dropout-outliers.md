# The guard damped outliers of dropout noise

**Found by** an independent test of training.

**Symptom.** A regression on log-normal counts with dropout 0.5 and rate 0.0005 ended 1.9 points behind on average, with 37 to 105 damped steps.

**Cause.** The masks of a few large nodes raise single steps' losses far beyond a margin for Gaussian noise. Each outlier lowered the rate for 18 steps.

**Fix.** With dropout, a rise must last for two steps. The same jobs are 0.4 behind, with 0 to 16 damped steps.

**Cost.** A real spike is damped one step later. On amazon-computers with dropout 0.2, the mean and worst gap of four seeds went from +3.2 and -0.2 to +2.9 and -1.2.

**Test.** `DampingTest.IgnoresTheOutlierOfASingleDropoutMask`. The spike of `IgnoresNoiseButNotASpike` now lasts two steps.
