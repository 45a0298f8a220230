# The schedule and the drift correction

## Problem

Rows must be up to S steps old for the exchange to send an eighth of them, and training must end within a point of the synchronous run. Which parts of the design earn their cost on the real trainer?

Figures are final validation accuracy minus the synchronous run's, in points, with the guard off, hidden 32 and 400 steps. Differences under a point are noise, and so are differences of several points between runs that have become unstable.

## Each part by itself

Three seeds. The variants are environment switches of commit fbcc298.

| Variant | far-signal | far-signal, rate 0.03 | highcut-small |
|---|---|---|---|
| The product | -0.4 | -3.7 | -0.2 |
| No staggering: every row in every step, one step late | -3.9 | -11.9 | -0.6 |
| No staggering: every row at once, every 8 steps | -4.8 | -18.0 | +1.3 |
| Staggered over 2 steps (S = 2) | -7.4 | -20.2 | -2.7 |
| No predictor | -15.4 | -44.0 | 0.0 |
| Velocity alone | -2.3 | -18.6 | +0.2 |
| Regression, then the velocity of its residual | -0.2 | -17.2 | -0.1 |
| 4-bit values instead of 4-bit differences | +0.7 | -1.6 | -0.4 |

- **Staggering** is worth 3 to 14 points on the hard graph, although the first alternative sends 8 times more.
- **S below 4 stays fresh.** S = 2 is the worst schedule here, even on the benign graph. S = 4 is also less stable than 8 (far-signal: -13.3 in one run), and relies on the guard.
- **The regression** is worth 15 to 40 points. **Velocity** adds nothing to it, makes the unstable case worse, and would double the embedding caches and their checkpoints. It is not in the product.
- **Delta coding** showed no gain in accuracy, against expectation. It lowers the error of refreshed rows (8% against 16% on far-signal, 3% against 10% on highcut-small), but training tolerates that unbiased noise. It stays because evaluations and the guard's curvature build on the references, and because fresh 4-bit exchange was not tested without it.

## Before or after the ReLU

The first version cached rows after the ReLU. The regression then predicted negative values for inactive units and could not see a unit that was about to become active. Two or three seeds; the error is that of refreshed rows after correction.

| Rows | road-scattered | far-signal, rate 0.03 | far-signal, dropout 0.5 |
|---|---|---|---|
| After the ReLU | -2.0 (error 15%) | | |
| After the ReLU, prediction clamped at zero | +6.2 (7%) | -10.8 (22%) | -11.2 |
| Before the ReLU, which the reader applies | | -3.5 (9%) | -2.7 |

The last costs nothing, since the reader's dropout kernel can apply the ReLU.

## Regression under dropout

From the second point on, rows carry the noise of earlier dropout masks. Regressing the drift on the old row also learns to remove that noise, so training sees smoother rows than evaluation does. Two alternatives were tried, with three seeds:

| Predictor at noisy points | highcut-small, 0.5 | far-signal, 0.1 | far-signal-half, 0.5 | road-small, 0.5 |
|---|---|---|---|---|
| Regression on the old row | -0.3 | +0.5 | -11.3 | -0.1 |
| Regression on the row of one step earlier, whose noise is independent | -0.4 | +0.5 | -3.0 | -0.1 |
| None | -0.7 | -1.1 | -10.9 | -0.1 |

The instrumental variant looked better in the third column, but its curves burst as often as the others', and with the guard on it gained 0.0 to 0.6. It needs one more saved sample and a special case, so the plain regression stays.

## Fewer phases per owner

A reader with more than 16 owners gives each of them fewer phases, to save messages. At 64 partitions road-small is at +0.4 with it, and the main job's graph at -0.2, as before the change.
