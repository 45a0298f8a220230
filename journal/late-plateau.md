# A job that left a plateau after its synchronous start ended behind

**Superseded** by [default-modes](default-modes.md).

**Found by** the validation of [another fix](bugs/training.md#with-dropout-the-weight-average-lagged) on a new graph.

**Symptom.** On a parity task, a default job ended 3.3 points behind. Further graphs and seeds had possible last steps up to 24 points behind.

**Cause.** Any deviation shifts the step at which a model leaves a plateau, and can change the minimum that it then reaches. No alarm sees that.

**Fix.** If the smoothed loss falls by less than 3% per quarter of an automatic start, at any step after the first quarter, the job stays synchronous. The rule reads the guard's existing state. On plain parity tasks that decrease reaches 0.3 to 0.8%. With the main job's settings on 13 road-sensor graphs of 20,000 to 1 million nodes, its minimum is 6.9 to 12%.

Each job below has 500 steps and an evaluation at every fifth. It *misses* if one of them is over a point behind. The last row's graphs and seeds played no part in the design, except that one seed each of checkerboard and logic-circuits had been read.

| Tasks | Jobs | Misses before (worst) | Misses now (worst) | Stay synchronous |
|---|---|---|---|---|
| The find's graph | 8 | 7 (-3.8) | 0 | 0 before, 8 now |
| Four other parity graphs | 30 | 7 (-7.3) | 0 (-0.1) | 5, 26 |
| A parity beside easy labels | 18 | 8 (-19.5) | 4 (-2.4) | 0, 11 |
| Three new graphs of these kinds, checkerboard and logic-circuits | 36 | 14 (-23.8) | 0 (-0.5) | 0, 26 |

The rule also keeps all eight tested seeds of GAT on rare-fraud synchronous, which had [ended up to 3.4 behind](damping-costs-generalization.md). That case is now `test_job_with_rare_classes_and_a_plateau_is_within_the_limit`, and the expected failure for late instability uses rare-labels.

**Tried and failed.**

- *Checking only the second quarter,* so that jobs that converge early keep their stale rows. It caught none of the third row's jobs, whose smoothed loss is still falling from the easy labels then.
- *Extending the start until the plateau ends* was not built. The find's job had left its plateau by step 100, and its gap arose 200 steps later. road-sensor's loss also accelerates at step 128.

**Cost.** The loss does not tell a plateau from convergence, so a job that converges during its start stays synchronous too, as do some whose loss oscillates. Such a job exchanges every row in every step and has no quorum. Accuracy counts them.

**Still open.** A model that overfits on its plateau lowers its loss by 3.6 to 5.4%, too close to road-sensor for a higher limit. These are the four misses, each beside its synchronous run on 1, 2, 3, 4, 5, 6, 8, 12 and 16 workers at the same step:

| Gap | Synchronous runs |
|---|---|
| -2.4 | -11.0 to +6.7 |
| -2.2 | -6.1 to +7.1 |
| -1.5 | -13.5 to +2.1 |
| -1.2 | -0.9 to +0.8 |

A plateau that begins after the start is not covered either.

**Tests.** `test_job_with_a_plateau_in_its_start_stays_synchronous` and the two `SynchronousStartTest.APlateau` tests. [A rule on the validation loss](result-model.md#a-plateau-that-overfitting-hides) later fixed `test_job_whose_overfitting_hides_a_plateau_is_within_the_limit`.

Several test jobs converge early. To keep their stale rows, they now set `synchronous_steps`, as the promise checker's jobs do with three seeds in four. Accuracy tests assert that their job has stale steps, or that it has the synchronous run's weights.
