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

## Starting a stale period

Ten moves between workers cost 8 to 15 points on a high-cut graph with dropout 0.3 and the guard off. Ten cache rebuilds 22 steps apart reproduce that without any move, so the maps are not the cause. highcut-small, 2 seeds:

| Variant | Gap |
|---|---|
| No rebuild | -0.3 |
| Ten rebuilds | -7.4 |
| The predictor's gain starts at 1 instead of 0 | -2.2 |
| Gradients always fresh | -0.5 |
| Gradients of a phase stay fresh until its first turn | -0.3 |
| Both directions stay fresh until their first turn, and the gain starts at 1 (the product) | -0.4 |

A rebuild filled every slot from one step, and that step's gradient was then applied for 4.5 updates on average. One step's gradient of a trained model is large, because Adam oscillates and because exact rows differ from predicted ones; the steady schedule averages it over 8 steps. The staggered start costs 3.5 more passes' worth of all rows at S = 8, plus the fresh steps up to a multiple of S. At step 0 it gained nothing (far-signal, 150 steps: -3.0 against -3.3), so the main job does not pay for it.

## Between stale and fresh

Stale gradients do most of the damage, so four ways to add gradients of the current step were emulated (`X_emu` in commit c65b397). Embeddings stay stale. Three seeds:

| Gradients | far-signal, rate 0.03 | far-signal, 150 steps | The same, dropout 0.5 | purchases, rate 0.03 |
|---|---|---|---|---|
| Stale | -3.8 | -3.5 | -10.8 | -1.9 |
| All fresh | -1.3 | -0.6 | -2.9 | +0.1 |
| Only this step's phase, fresh and times 8 | -7.8 | -4.3 | -11.1 | -1.5 |
| The mean of that and the caches | -3.4 | -2.6 | -8.1 | -8.0 |
| Stale, plus 8 times the drift of a fixed eighth that is sent fresh | -0.1 | +0.1 | -9.5 | -1.1 |
| The same with another random eighth in each step | 0.0 | +0.2 | -7.9 | -0.8 |
| The same with a random 32nd | +0.2 | -0.6 | -20.5 | -2.4 |

A fresh sample of the drift repairs the cases without dropout for half as many bytes again as a stale step. With dropout it multiplies the noise of the masks. It also makes every step wait for its neighbors twice, and once the guard could return promptly, few jobs stayed fresh without dropout. It was not built.

## The detailed rules of 0.4.0

Start-up passes fill the caches within their own step. An untrained model has one, at step 0. After a fresh period or a cache rebuild, passes are fresh up to the next multiple of S, and each of the following S - 1 passes sends one phase fewer. The caches then start with mixed ages, which a trained model needs to stay stable. The history reports a pass as fresh only if it sends every phase.

An owner's nearby rows are spread over all phases. A reader with more than 16 owners gives each of them fewer phases, which bounds its messages per step. A step has at most one round of embeddings and one of gradients. The order of the halo rows, and so of a fresh pass's sums, does not depend on S.

In a fresh pass, a partition computes its boundary rows first, and the others while those travel.

| Saving | Passes | Applies to |
|---|---|---|
| **Unread rows.** The last point has only the rows that a training node reads. | Fresh and stale training | Every model |
| **Computed halo rows.** The first layer's inputs never change, so a partition fetches those of its halo once, and computes point 0 and its gradients itself, without staleness. Only the partial means of hubs travel there, always within their step. | All | `sage`, `gcn` and `gin` with at least 3 layers and no `--input-projection`, while halo rows x (features - hidden) is at most 8 x nodes x hidden |
| **Partial sums.** For each owner, a reader requests whichever is fewer: the source rows, or one weighted mean of them per destination. Gradients return the same way. | Fresh training and evaluations | `sage`, `gcn` and `gin`, where at most 90% of the halo rows remain |

Partial sums carry their step's dropout masks, so they are never cached. A job without steps, as for `predict`, has one pass and sends every row.

With 4 or 8 bits, the sender updates its reference to what the receiver will decode, so the next frame corrects this one's quantization error. The first pass has only zeros as references and uses at least 8 bits. Decoding is bit-identical on every instruction set. A row with a non-finite value decodes to NaN.
