# Ending the synchronous start on evidence

**Superseded** by [default-modes](default-modes.md).

[A plateau after the early end](bugs/plateau-after-early-end.md) later removed this mechanism.

**Problem.** The main job's 128 exact steps are a third of its steps, and its slowest ones. The count was chosen for [small graphs that overfit](synchronous-start.md), and it also gives the guard time to see [instability](damping-costs-generalization.md) and [plateaus](late-plateau.md).

Gaps are in points against the synchronous run with the same seed and partition map. *Worst* is a job's lowest gap at any fifth step from 100 on. Unless stated, jobs had hidden 32, fp32 and 32-bit rows.

## A shorter count

The main job on two graphs of 500,000 nodes with 64 partitions, two seeds each, for 200 steps:

| Synchronous steps | Mean final gap | Worst: mean, lowest | The same with [denoised rows](denoised-rows.md) |
|---|---|---|---|
| 128 | -0.01 | -0.19, -0.21 | -0.08, -0.13 |
| 64 | +0.02 | -0.07, -0.09 | -0.03, -0.04 |
| 32 | -0.02 | -0.36, -0.57 | -0.02, -0.13 |

**Wrong guess:** that a shorter start must trade accuracy for time. Step 128 lies in the steepest part of this job's curve, and step 64 on its shoulder.

With 64 steps for every job, on 31 graphs with two seeds and dropout 0 and 0.1, 76 jobs used stale rows instead of 51, and 8 missed instead of none. All eight were recognizable at step 64:

| Sign | Jobs and worst gaps |
|---|---|
| The validation loss is at least 1.3 times the training loss | cora (-10.3, -5.0), a parity (-2.7) |
| The loss falls by under 3% per 32 steps, but its smoothed value does not show that yet | rare-labels (-9.4, -3.0, -2.5) |
| The loss rises in some steps | correlated-columns (-3.8) |

The eighth, road-scattered, had -1.00 and the first sign.

## The rule

After half and after three quarters of the start, it ends if all of these hold:

- The validation loss is within 5% of the training loss, in one evaluation without dropout.
- The loss falls by 6% per quarter, twice the plateau limit, both over the last staleness window and over the last three steps.
- No update after the first 8 has raised the loss. Gradient descent has that property while its rate is below the stability limit.

It needs no new state, and one more evaluation. All 12 runs of the main job on those two graphs met the first two conditions at step 64. In the eight recorded traces with 200,000 to 1 million nodes and dropout 0.1, the gap was at most 3.2%, the decrease 7 to 10%, and no update raised the loss. The margin of the decrease is small. A job that lacks it only keeps its 128 steps.

## Tried and failed

- **Allowing small increases,** on average up to a quarter of the decrease. It had no miss in 24 design jobs on graphs with many labels. In the matrix, three of the first 78 jobs missed: rare-labels (-6.0), uncentered-columns with dropout 0.3 (-3.2) and uncentered-tree (-1.3). All three had ended their start early, after 2 to 11 increases, and became unstable later. Their ratios were 0.03 to 0.07, too near those of stable jobs with dropout for a threshold. The matrix then started again on other seeds.
- **Deciding after the first quarter.** A parity beside easy labels reaches its plateau at steps 61 to 82, and looks like any other job before. The main job also loses up to 0.6 points, or needs denoised rows, whose alarms cost 29 fresh steps on average.
- **Not built: keeping the plateau rule active until step 128.** The first stale steps raise a loss with dropout by 1 to 2%, which that rule would read as a plateau.

**Cost.** A plateau or an instability that begins between the early end and step 128 no longer keeps such a job synchronous. Graphs without validation nodes never end early.

[The matrix](reduced-defaults.md) has the result on new seeds.

## Other layer types

Only GraphSAGE, GCN and GIN end their start early. With width 16 on `relay-ring-large`, GAT still gains one to two points per ten steps at step 100, and an alarm soon after step 64 delayed it. The built-in GAT had worst gaps of -0.51, **-1.03** and -0.84 there, and with the whole start has -0.36, -0.42 and -0.36. The same change helped [captured models](programs.md#exchange-points-before-piecewise-activations). The built-in GCN was at most 0.64 behind in three seeds, and GraphSAGE 0.12. The other types lose at most 64 stale steps by this.
