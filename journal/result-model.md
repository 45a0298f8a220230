# Which model a job returns

**Superseded** by [default-modes](default-modes.md).

**Problem.** Release 0.3.0 listed three kinds of job that could end over a point behind their synchronous run, each with a failing test: [a lagging weight average](bugs/training.md#the-weight-average-lagged-while-rare-classes-were-learned), [a plateau hidden by overfitting](late-plateau.md), and [late instability](damping-costs-generalization.md). The guess was that returning the best validated model would fix the last two. It fixes neither.

**Decision.**

- A job returns the optimizer's last weights if they beat their average in both the validation metric and the training loss. That fixes the lag.
- An earlier model is still returned only [after an undamped spike](bugs/training.md#a-job-that-stayed-synchronous-could-return-a-collapsed-model).
- The guard detects [the hidden plateau](#a-plateau-that-overfitting-hides) from the validation loss.
- [Late instability](#late-instability) remains a miss.

## Method

A temporary build of `training_accuracy` evaluated every candidate exactly during one long job, so each option was computed from the same trajectories. An *ending* is a job and a last step from 100: every 5th step in the first three groups, and every 25th in the others. The best validated model is that of the default evaluations, at every 25th step and the last. Graphs without a test split gave it half of their validation nodes. A *miss* is over a point behind `--staleness 0` with the same seed and partitions.

| Group | Jobs |
|---|---|
| Noisy labels, rare-labels, Parity | Those of the three failing tests, with further seeds. The second set has new graphs for the first and the third |
| Other | The matrix's generated graphs with default settings; six graphs with extreme edge weights or uneven, sparse or correlated columns, of up to 20,000 nodes; the main job on 60,000 nodes; four real graphs. Six of these are regressions. The second set adds the matrix's further generators, and variations of staleness, dropout, rate and depth |
| bf16 | The deep GCN of `test_rounding_sensitivity.py`, with `--precision bf16 --wire-bits 4` |

## Options

A cell has the missed endings and the worst gap, for validation / test. *Both* are the average and the last weights; the third candidate is the best validated model. The guard is that of 0.3.0.

### First set

| Result | Noisy labels: 10 jobs, 410 endings | rare-labels: 10 jobs, 610 endings | Parity: 10 jobs, 810 endings | Other: 30 jobs, 390 endings | bf16: 4 jobs, 52 endings | Other: mean test gap |
|---|---|---|---|---|---|---|
| Release 0.3.0: the average, or the best model after an undamped spike | 2 (-1.3) / 3 (-1.2) | 69 (-14.0) / 67 (-12.4) | 31 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.11 |
| The average | 2 (-1.3) / 3 (-1.2) | 69 (-14.0) / 67 (-12.4) | 31 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.02 |
| The last weights | 0 (-0.3) / 0 (-0.3) | 53 (-17.6) / 53 (-15.7) | 30 (-2.9) / 24 (-2.1) | 13 (-12.0) / 10 (-11.0) | 26 (-9.8) / 27 (-8.1) | -0.15 |
| Of both: by validation metric | 0 (-0.3) / 0 (-0.4) | 48 (-14.0) / 46 (-12.4) | 26 (-2.6) / 23 (-2.1) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.02 |
| Of both: by validation loss | 0 (-0.3) / 0 (-0.3) | 58 (-14.0) / 57 (-12.4) | 30 (-2.6) / 23 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.03 |
| Of both: by training loss | 0 (-0.3) / 0 (-0.3) | 58 (-14.0) / 57 (-12.4) | 30 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.02 |
| The best validated model | 2 (-1.3) / 3 (-1.2) | 65 (-14.0) / 76 (-12.4) | 29 (-2.6) / 77 (-3.0) | 0 (-0.4) / 13 (-1.7) | 16 (-9.0) / 24 (-8.5) | +1.27 |
| Of all three: by validation metric | 0 (-0.3) / 0 (-0.4) | 46 (-14.0) / 56 (-12.4) | 25 (-2.6) / 71 (-3.0) | 0 (-0.3) / 13 (-1.7) | 16 (-9.0) / 24 (-8.5) | +1.27 |
| Of all three: by validation loss | 0 (-0.3) / 0 (-0.3) | 57 (-14.0) / 59 (-12.4) | 28 (-2.6) / 76 (-3.0) | 0 (-0.3) / 13 (-1.7) | 18 (-9.6) / 24 (-8.1) | +1.27 |
| Of all three: by training loss | 0 (-0.3) / 0 (-0.3) | 57 (-14.0) / 59 (-12.4) | 30 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 21 (-9.8) / 23 (-8.1) | +0.16 |
| Of all three: by metric, with a margin of 0.25 points | 0 (-0.6) / 0 (-0.9) | 46 (-14.0) / 53 (-12.4) | 27 (-2.6) / 67 (-3.0) | 0 (-0.4) / 13 (-1.7) | 16 (-9.0) / 24 (-8.5) | +1.27 |
| Of both by metric; the best if 0.5 points better | 0 (-0.3) / 0 (-0.4) | 46 (-14.0) / 52 (-12.4) | 26 (-2.6) / 44 (-3.0) | 0 (-0.3) / 8 (-1.7) | 17 (-9.0) / 25 (-8.5) | +1.29 |
| Of both by metric; the best if its training loss is lower too | 0 (-0.3) / 0 (-0.4) | 47 (-14.0) / 48 (-12.4) | 26 (-2.6) / 23 (-2.1) | 0 (-0.9) / 0 (-0.6) | 21 (-9.8) / 23 (-8.1) | +0.16 |
| Of all three: by metric, if the training loss is lower too | 0 (-0.3) / 0 (-0.4) | 57 (-14.0) / 57 (-12.4) | 29 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 21 (-9.8) / 23 (-8.1) | +0.16 |
| The same, if both losses are lower | 0 (-0.3) / 0 (-0.4) | 57 (-14.0) / 57 (-12.4) | 30 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 21 (-9.8) / 23 (-8.1) | +0.16 |
| The same by training loss, with a ratio of 1.05 for the best | 0 (-0.3) / 0 (-0.4) | 58 (-14.0) / 55 (-12.4) | 29 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.16 |
| With a ratio of 1.1 | 0 (-0.3) / 0 (-0.4) | 58 (-14.0) / 55 (-12.4) | 29 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.14 |
| **With a ratio of 1.25 (chosen)** | 0 (-0.3) / 0 (-0.4) | 58 (-14.0) / 55 (-12.4) | 29 (-2.6) / 24 (-2.3) | 0 (-0.9) / 0 (-0.6) | 26 (-9.8) / 27 (-8.1) | +0.12 |
| Of all three and an 8-step average: by metric | 0 (-0.3) / 0 (-0.4) | 46 (-14.0) / 57 (-12.4) | 25 (-2.6) / 71 (-3.0) | 0 (-0.3) / 13 (-1.7) | 14 (-9.0) / 23 (-8.5) | +1.33 |
| Of all three and an extrapolation: by metric | 0 (-0.3) / 0 (-0.3) | 8 (-6.4) / 17 (-5.7) | 23 (-1.9) / 59 (-3.0) | 0 (-0.2) / 13 (-1.7) | 12 (-9.0) / 19 (-8.5) | +1.41 |
| The same, if the training loss is lower too | 0 (-0.3) / 0 (-0.3) | 22 (-6.4) / 24 (-7.4) | 24 (-2.0) / 11 (-2.1) | 0 (-0.9) / 0 (-0.6) | 17 (-9.5) / 19 (-8.1) | +0.32 |

The extrapolation continues the difference between averages of 8 and 32 steps to 8 steps beyond the last one.

### Second set, with new seeds

| Result | Noisy labels: 12 jobs, 492 endings | rare-labels: 20 jobs, 1,220 endings | Parity: 12 jobs, 972 endings | Other: 71 jobs, 923 endings | bf16: 10 jobs, 130 endings | Other: mean test gap |
|---|---|---|---|---|---|---|
| Release 0.3.0: the average, or the best model after an undamped spike | 7 (-2.0) / 8 (-1.8) | 146 (-10.8) / 146 (-8.7) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 1 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.19 |
| The average | 7 (-2.0) / 8 (-1.8) | 146 (-10.8) / 145 (-8.7) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 1 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.01 |
| The last weights | 0 (-0.2) / 0 (-0.2) | 109 (-16.6) / 112 (-13.6) | 9 (-2.5) / 7 (-1.4) | 13 (-15.2) / 14 (-16.0) | 28 (-4.2) / 31 (-5.0) | -0.06 |
| Of both: by validation metric | 0 (-0.2) / 0 (-0.3) | 94 (-8.0) / 103 (-8.1) | 3 (-1.1) / 5 (-1.4) | 0 (-0.8) / 1 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.01 |
| Of both: by validation loss | 0 (-0.2) / 0 (-0.2) | 131 (-8.9) / 131 (-8.1) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 0 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.01 |
| Of both: by training loss | 0 (-0.2) / 0 (-0.2) | 131 (-8.9) / 129 (-8.1) | 7 (-1.2) / 2 (-1.1) | 0 (-0.8) / 1 (-1.1) | 28 (-4.2) / 31 (-5.0) | +0.01 |
| The best validated model | 7 (-2.0) / 8 (-1.8) | 143 (-10.8) / 153 (-8.7) | 0 (-0.9) / 129 (-2.8) | 0 (-0.7) / 6 (-1.8) | 9 (-3.7) / 30 (-5.0) | +1.64 |
| Of all three: by validation metric | 0 (-0.2) / 0 (-0.3) | 92 (-8.0) / 113 (-8.1) | 0 (-0.9) / 129 (-2.8) | 0 (-0.6) / 5 (-1.8) | 9 (-3.7) / 30 (-5.0) | +1.64 |
| Of all three: by validation loss | 0 (-0.2) / 0 (-0.2) | 130 (-8.9) / 137 (-8.1) | 0 (-0.9) / 129 (-2.8) | 0 (-0.8) / 2 (-1.8) | 17 (-3.7) / 33 (-5.0) | +1.65 |
| Of all three: by training loss | 0 (-0.2) / 0 (-0.2) | 130 (-8.9) / 134 (-8.1) | 7 (-1.2) / 2 (-1.1) | 0 (-0.8) / 2 (-1.8) | 26 (-3.7) / 31 (-5.0) | +0.23 |
| Of all three: by metric, with a margin of 0.25 points | 0 (-0.4) / 0 (-0.8) | 92 (-8.0) / 113 (-8.1) | 1 (-1.1) / 126 (-2.8) | 0 (-0.7) / 3 (-1.8) | 10 (-3.7) / 25 (-5.0) | +1.63 |
| Of both by metric; the best if 0.5 points better | 0 (-0.2) / 0 (-0.3) | 92 (-8.0) / 109 (-8.1) | 1 (-1.1) / 119 (-2.8) | 0 (-0.6) / 3 (-1.8) | 10 (-4.2) / 26 (-5.0) | +1.62 |
| Of both by metric; the best if its training loss is lower too | 0 (-0.2) / 0 (-0.3) | 93 (-8.0) / 108 (-8.1) | 3 (-1.1) / 5 (-1.4) | 0 (-0.8) / 2 (-1.8) | 26 (-3.7) / 31 (-5.0) | +0.23 |
| Of all three: by metric, if the training loss is lower too | 0 (-0.2) / 0 (-0.3) | 125 (-8.0) / 135 (-8.1) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 2 (-1.8) | 26 (-3.7) / 31 (-5.0) | +0.23 |
| The same, if both losses are lower | 0 (-0.2) / 0 (-0.3) | 126 (-8.0) / 137 (-8.1) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 2 (-1.8) | 26 (-3.7) / 31 (-5.0) | +0.23 |
| The same by training loss, with a ratio of 1.05 for the best | 0 (-0.2) / 0 (-0.3) | 126 (-8.0) / 132 (-8.1) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 1 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.22 |
| With a ratio of 1.1 | 0 (-0.2) / 0 (-0.3) | 126 (-8.0) / 131 (-8.1) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 1 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.21 |
| **With a ratio of 1.25 (chosen)** | 0 (-0.2) / 0 (-0.3) | 126 (-8.0) / 131 (-8.1) | 6 (-1.2) / 2 (-1.1) | 0 (-0.8) / 1 (-1.0) | 28 (-4.2) / 31 (-5.0) | +0.20 |

### Few validation nodes

The second set without bf16, at every 25th step, with four random subsets of the validation nodes each. A cell has the share of 5,980 endings that miss on the whole test split, and their mean gap. Many of these jobs are the unstable ones.

| Result | 10 nodes | 30 nodes | 100 nodes |
|---|---|---|---|
| Release 0.3.0 | 2.3%, +0.05 | 2.3%, +0.09 | 2.3%, +0.11 |
| Of both: by validation metric | 2.5%, -0.02 | 2.3%, 0.00 | 2.3%, 0.00 |
| Of both: by training loss, as without validation nodes | 1.9%, +0.02 | 1.9%, +0.02 | 1.9%, +0.02 |
| The best validated model | 48.6%, -4.80 | 32.6%, -1.63 | 18.9%, -0.08 |
| Of all three: by validation metric | 14.3%, -0.19 | 11.6%, +0.36 | 10.7%, +0.51 |
| Of all three: by validation loss | 16.3%, -0.82 | 9.3%, +0.49 | 6.4%, +0.77 |
| Chosen | 2.3%, +0.05 | 2.3%, +0.10 | 2.2%, +0.12 |

## Reasons

- **The last weights alone** lose up to 16 points inside an oscillation, and the average alone up to 2 by its lag.
- **The best validated model flatters the validation figure.** On the second set's parity jobs it removes all 6 validation misses, and raises the test misses from 2 to 129. On a plateau, the best evaluation is a lucky draw of an early, undertrained model. It does gain 1.3 to 1.6 test points on average among the other jobs, many of which overfit. The limit applies to each job, however, and `--model best` offers that gain.
- **Requiring a lower training loss** kept the parity jobs' test misses at 2 instead of 5, and gives jobs without validation nodes the same rule. Its price is about 30 endings of rare-labels, whose jobs miss under every option.
- **One rule without a constant failed its confirmation.** After the first set, the choice was the best metric among all candidates with a lower training loss than the average. In the second set, that made three more synchronous jobs miss on the test split, by up to 2.8 points, for an earlier model with a barely lower loss. The ratio of 1.25 therefore stays. Applied to every job, it chose the same model at all 6,009 endings as when limited to jobs that stay synchronous. That limit stays too, because the results of stored 0.3.0 jobs are derived from it.
- **Extrapolation** gains most where a job is behind, but leaves gaps of 6 and 2 points. It needs two more copies of the weights in every checkpoint, and returns weights that no step produced.

**Cost.** One exact forward pass, and a second if the last weights win, which avoids holding two sets of node outputs. A job without an average has neither. In one run of the main job on 250,000 nodes and 4 workers, the results took 0.10 s of 17.4 s, against 0.04 s in its synchronous run.

## A plateau that overfitting hides

No choice of model helps a job that is behind on a rising curve, so it must not deviate at all. [The training loss alone](late-plateau.md) cannot tell these jobs from road-sensor, but the validation loss can. The table has the jobs of both sets that used stale rows, with the change of each loss from step 100 to 125, scaled to 32 steps.

| Jobs | Training loss | Validation loss | Worst validation gap |
|---|---|---|---|
| Parity, 11 jobs | -4.6 to -8.3% | +3.2 to +8.1% | -2.6 |
| road-sensor, 4 jobs | -18 to -30% | -15 to -27% | -0.2 |
| Noisy labels, 22 jobs | -4.0 to -12.7% | -20 to -61% | -0.3 |
| Others that overfit | -10.1 to -73% | +1.7 to +38% | -0.9 |

A job now stays synchronous if its validation loss rose over the last quarter of its start, and its training loss falls by less than 10% per quarter. Without the second condition, about 20 jobs of the last row would lose their stale rows, although none of them missed. One job outside the table, machine-faults, meets both conditions by these figures. The guard runs two forward passes of its own, because `--evaluation-interval` must not change the weights. Validation labels thus affect the choice between two exchange modes, and nothing else in training.

The limit [later became 20%](reduced-defaults.md#the-second-check-with-seeds-from-3001).

**Limits.** The rule needs validation nodes, and cannot see a plateau that begins after the start. Twelve jobs with three to five easy label bits were an attempt to produce such a plateau; all stayed synchronous. The earlier miss on a parity of half the nodes with dropout 0.3 was not run again.

## Confirmation

The implementation ran on graphs and seeds from 801, which played no part in either design.

| Jobs | Endings | Worst gap of the average, validation / test | Of the result |
|---|---|---|---|
| Noisy labels, 12 | 100 to 300, every 25th | -1.56 / -2.11 | -0.11 / -0.56 |
| The main job on 60,000 nodes, 2 | 150, 250, 400 | -0.06 / -0.09 | -0.02 / -0.09 |
| Parity, 20 | Every 5th to 500 | -0.70 / -0.58 | At step 500: -0.02 / -0.04 |

Ten parity jobs stayed synchronous by the earlier rule and six by the new one. Both road-sensor jobs kept their stale rows.

## Late instability

Each of the nine rare-labels jobs that left its synchronous start misses at some ending, under every option without extrapolation. The synchronous run's own F1 oscillates: one seed has 33, 17 and 30 at steps 230, 245 and 260, where the job has 25, 29 and 34. A job is behind whenever its reference is at a peak.

| Second set, 20 seeds, against the synchronous run on 8 workers | Jobs that miss | Missed endings of 1,220 | Worst gap | Mean gap |
|---|---|---|---|---|
| The synchronous run on 4 workers | 20 | 321 | -24.7 | +0.10 |
| Release 0.3.0 | 6 | 146 | -10.8 | +0.12 |
| Chosen | 6 | 126 | -8.0 | +0.25 |

Only the reference's own bits would meet the limit, so the job would have to stay synchronous. No signal that was tried predicts the instability. From step 32 of the first set's three such starts, the largest increase of the loss is 0.09 to 0.19%, against 0.39% for road-sensor; the loss is also smoother, and the validation loss falls. Returning to the end of the start after an alarm would not suffice, because all nine jobs miss before their first alarm, by 5 to 100 steps. It would also discard saved steps.

**Tests.** `tests/accuracy/test_result_model.py`, `test_job_whose_overfitting_hides_a_plateau_is_within_the_limit`, and the unaveraged cases of `ContinuationTest`. `test_job_that_becomes_unstable_after_its_synchronous_start_is_within_the_limit` is expected to fail.
