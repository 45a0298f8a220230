# A captured model that ended in a sigmoid predicted 1 for every label

**Found by** an independent test of the clients. With `binary_cross_entropy` as its loss, the model trained correctly, but its predictions, F1 and best step were those of a constant.

**Cause.** A multilabel task compared every score with 0.

**Fix.** The compiler bounds the scores by interval arithmetic. If they are positive or within [0, 1] for all inputs and weights, predictions and metrics use their logits. That also covers a clamp, a complement and a softmax. The threshold 0 was meaningless for all of these, whereas it stays for a ReLU. The scores and the loss are unchanged.

Testing the sample graph's scores was rejected, because small logits are often within [0, 1] too. A refusal would have met a common model, and the runs of 0.4.0.

A second independent test found that a clamped ReLU, `softplus`, and a sigmoid that `APPNP` propagates still had the threshold 0. The bounds now cover ReLU and the square root of GCN's normalization. `softplus` selects between its input, a power series and a logarithm, each of which is positive only under its condition, so the bounds also recognize `log1p` and a branch above a threshold.

**Open.** The bounds are conservative, and no finite set of rules proves every probability. One that they cannot prove, or a log-probability, still has the threshold 0. A retest found more such forms: the complement of a softmax or of a mean, `expm1` and fractional powers. The test's cases `scaled_softplus` and `complement_of_softmax` are expected to fail.

**Cost.** Two logarithms per evaluated label of such a model.

**Test.** `test_threshold_of_the_labels_suits_the_range_of_the_scores`.
