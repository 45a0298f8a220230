# int8 lost up to 69 points on ordinary data

**Found by** the outside check of 0.2.0 (training).

**Symptom.** Jobs succeeded far behind synchronous training, without a fallback: with Gaussian edge weights or weights in a large unit, three large values in a zero column, a count beside embeddings, and correlated readings under the whitened optimizer.

**Cause.** The fallback tested two properties of the input. The error also depends on the weights, the labels, the optimizer and other partitions' rows, and it changes during training. The edge weights did harm through the factor of the stored gradients, which went when GraphSAGE began to normalize its weights.

**Fix.** The job measures the error. A checked pass runs in bf16, which gives the update, and again in int8 with the same dropout masks and remote rows. Both gradients are summed over the partitions, because the roundings of the weights cancel only there. So all partitions decide alike, at fixed steps, and the model state holds the decision.

The two limits were set before the first measurement, and not changed:

- **Loss, 1%.** One point of accuracy is at least 1% of a model's errors.
- **Gradient, 0.25.** Adam divides by the root mean square, so noise of this relative size shortens its steps by 3%. Like Adam, the measure gives small elements as much influence as large ones.

With the fallback disabled, one seed each:

| Data | First check over a limit | Its errors: loss, gradient | Final gap |
|---|---|---|---|
| Three large values | 0 | 4.5%, 8.6 | -6.4 |
| A count beside embeddings | 0 | 0.0%, 0.66 | -7.3 |
| Correlated readings | 20 | 0.9%, 0.37 | -2.0 |
| The controls of these three | 150; 175; by 15 | | -0.1; -0.3; -0.1 |
| Power-law graph, half of the labels on hubs | 0 | 0.0%, 0.51 | +0.1 |
| Targets exp(2.5 z) | 10 | 0.0%, 0.35 | +0.4 |
| road-sensor, 200,000 nodes (gap to bf16) | 100 | 0.0%, 0.34 | 0.0 |

With it, the six cases pass on three new seeds, and the worst gap is -0.55. The graph with hubs and the heavy-tailed targets end at -0.1. One value of 999,999 among 200,000 nodes sends all 8 partitions to bf16 in the first step, for +0.7.

GIN had once lost 6.5 points on critical-bridges ([int8.md](int8.md)). That did not repeat: with fresh rows and before this fix, int8 had 96.5 at step 150, against 96.4 in bf16 and 97.3 in fp32. Its gradient error passes the limit at step 15, and a stale job now ends at 99.73 against 99.77 (one seed).

**The norm.** That measure skips the biases and misses an error in a few large elements, so the same limit also applies to the whole gradient's relative norm error. Of 611 random test jobs that passed the first check without it, 4 exceed it: two at 0.25 to 0.27, and two GCN jobs at 0.62 and 0.64, with the error in their biases. A limit on each matrix's norm would have rejected 20 jobs, but not those two.

**A mistake on the way.** The first version left the aggregate's int8 scale in the bf16 layers. GIN then trained another function than it exported: 99.7% in the history and 11% at the end. GraphSAGE's scale is 1, so its cases did not show that.

**Cost.** The limits are cautious: every one of these jobs leaves int8 by step 175, harmed or not. Until then, a check adds a bf16 pass and an all-reduce of two gradients. The features' aggregate stays in bf16 too.

**Test.** `Int8CheckTest`. `HaloOutputsTest` now compares the second pass's gradient, at the same tolerance, because the first is in bf16.
