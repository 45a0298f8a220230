# With dropout, the weight average lagged

**Found by** an independent test of accuracy.

**Symptom.** The graph has 20,000 nodes and a low cut, and its labels are a parity of features, so the model leaves its plateau after the synchronous start. With hidden 32 and dropout 0.5, three of eight jobs that ended in their steepest rise were 1.3 to 1.4 points behind, and single evaluations 4. They had no alarm and no damped step.

**Cause.** The average may [lag in proportion to the loss's fluctuation](accuracy-policy.md#averaging), which it is meant to remove. With dropout, that fluctuation is mostly the noise of the masks, which says nothing about the weights.

**Fix.** With dropout, the fluctuation counts only while the smoothed loss is above its baseline, as in a spike. No training pass reads the average, so the optimizer's weights keep their bits, and so do jobs without dropout.

*Lag* is the most that any fifth step is behind the same job without averaging, in points.

| Variant | Lag on the eight seeds of the find |
|---|---|
| Before | 0.6 to 4.3 |
| A third of the fluctuation | 0.2 to 2.1 |
| No fluctuation, which gives up the average in spikes | 0.1 to 1.3 |
| Only in damped steps, which misses smaller spikes | 0.1 to 1.3 |
| **Only above the baseline** | 0.1 to 1.3 |

The eight jobs now end at -0.9 to +1.2. On eight new seeds and a new graph, the largest lag of seven fell from 2.3 to 0.9, and that of the eighth only from 3.1 to 3.0.

**Cost.** Twelve jobs with dropout 0.1 or 0.3 on nine other graphs, with new seeds, changed by -0.22 to +0.10 points at their end (mean -0.03), and by -0.08 to +0.17 at their worst evaluation (mean +0.05). One of them, on cora, has an evaluation 1.6 behind with either rule.

**Left to [another fix](late-plateau.md).** On that new graph, one of the eight jobs ends its steepest rise 3.3 points behind, and seven have some evaluation 1.1 to 3.8 behind. Removing the average altogether leaves 2.8 and up to 3.7: any deviation shifts the step at which such a model leaves a plateau. The synchronous runs on 1, 3 and 4 workers differ from those on 2 by up to 4.3 to 21 points, depending on the seed. At that job's last step they differ by -1.9, -1.7 and +2.6.

**Tests.** `AccuracyPolicyTest.DropoutNoiseLengthensTheAverageOnlyWhileTheLossIsAboveItsBaseline`.
