# The guard's damping sustained an oscillation

**Superseded** by [default-modes](default-modes.md).

**Found by** the outside check of 0.2.0 (training).

**Symptom.** A default regression on features in [0, 1] ended 2 to 3 points behind, with three quarters of its steps damped.

**Cause.** Without dropout, any loss 3% above its recent minimum was damped, and so was the ordinary oscillation of full-batch Adam. The factor fell at the top of each swing, and grew by up to 80% per step on the way down, while the momentum held the full gradient. That fed the next swing. The loss also sharpens until the present rate is unstable, so a job that is always damped stalls near the floor.

**Fix.** A rise counts only beyond six times the loss's average increase per step, as it already did with dropout. A sustained oscillation thus ends its own damping, and one special case is gone. The floor is 0.25 instead of 0.05.

Final gaps as the mean and the worst of three or four seeds:

| Variant | That regression | gas-detectors | amazon-computers |
|---|---|---|---|
| 0.2.0 | -3.3, -4.7 | | +15.4, -0.1 |
| The factor scales the gradient that enters the momentum | 0.0, -0.1 | -0.1, -1.2 | +15.4, -0.3 |
| That with the margin | -0.4, -1.3 | +0.7, -1.0 | +15.4, +0.1 |
| No damping; the average slows in a spike | 0.0, 0.0 | +1.0, 0.0 | +0.5, -39.5 |
| **The margin and a floor of 0.25** | 0.0, -0.1 | +1.1, -0.5 | +15.6, +0.5 |

**Wrong guess:** that the momentum was the whole cause. Scaling it confirmed the mechanism, but 70 to 80% of the steps stayed damped, and with the higher floor it gained nothing.

The same check suspected the damping in a classifier with 3% positives. On such a graph, and on rare-labels, the synchronous run's F1 itself moves by up to 3.4 and 11.3 points between 1 and 4 workers, which is as much as these jobs' gaps. On eight new seeds of rare-labels, the fixed job is 0.3 ahead on average and at worst 4.0 behind; the synchronous run on 8 workers is at worst 17.2 behind that on one.

**Tests.** `DampingTest.ASustainedOscillationIsNotDampedForever`. Two tests of the damping and the promise checker have the new floor, and one no longer requires that noise without dropout is damped.
