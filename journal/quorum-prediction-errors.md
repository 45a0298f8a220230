# A quorum lagged, and its return spiked the loss

**Found by** the outside check of 0.2.0 (training), and earlier by the [soak](promise-checker-final.md) and the [timing cells](training-lag.md#adversarial-timing).

**Symptom.** With `--quorum 0.7` at rate 0.002, 12 of 15 road-sensor jobs of 250,000 nodes ended over a point behind. In a long job, each return to the quorum raised the loss up to eightfold. With slow owners of a class, class-regions was 6 points behind at step 50.

**Cause.** The error of the predicted gradients. An instrumented trainer kept the timing and the rows, and changed one thing at a time:

| Variant, with every fourth partition three times slower | road-sensor, dropout 0.3, rate 0.002: gap at step 400 | The soak's graph, quorum from step 2,000: peak loss; lowest accuracy |
|---|---|---|
| Lockstep | +0.6 | 0.037; 97.4 |
| The quorum of 0.2.0 | -2.0 | 0.63; 95.5 |
| No pass is skipped | -1.8 | 0.44; 96.8 |
| That with at most one step of lateness | -0.9 | |
| No pass is skipped, and each update gets the exact gradient | +0.4 | 0.038; 97.4 |

So neither skipped passes nor early rows did the harm. A prediction assumes that a partition's deviation from its share of the gradient is constant. In the first job, its squared error was 11% of the gradient's square on average. In a converged job the deviations change by as much as the whole gradient. The guard only watched the predicted loss, and only once passes were late.

**Fix.** Each partition measures the change of its deviation in every step, also in lockstep. An update may close on the quorum only while the average error that this implies is below 0.3% of the gradient's square, as a mean over the weights. No return to the quorum is a blind trial any more. The measurement only restricts the timing, so checkpoints and replays do not hold it.

| Limit | class-regions without dropout, slow owners of a class: worst step from 50 | road-sensor, 1 million nodes: late passes per step |
|---|---|---|
| None | -7.2 | 3.9 |
| 3% | -2.8 | 2.8 |
| 1% | -2.7 | 1.0 |
| Lockstep, whose lag had [its own cause](high-cut-warm-up.md) | -2.3 | 0 |

The measurement assumes independent errors. Those of a class's owners add up, so the limit is a third of the smallest one above, and the alarm on the predicted loss stays.

**Result.** On two new road-sensor graphs without dropout, quorum jobs had 0.5 and 0.6 late passes per step and ended at +0.4 and +1.1, against +0.5 and +0.9 in lockstep. The soak's job had no late pass and no spike in 2,400 steps.

**Cost.** Most jobs that ask for a quorum now run in lockstep for most steps: by the measured errors, even road-sensor with 1 million nodes and dropout 0.1. The error falls with the graph's size; 20 million nodes were not measured. Each generation starts with about 35 steps in lockstep. A quorum job keeps three more copies of the gradient.

**Tests.** `QuorumTrainingTest.TheGuardAllows*`.

The promise checker requires a late pass in a run with a quorum, so one job of its quorum workloads, and its soak with a quorum, now always run without the guard.
