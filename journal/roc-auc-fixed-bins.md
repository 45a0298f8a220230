# ROC-AUC was wrong where scores were close together

**Found by** the outside check of 0.2.0 (training and sizes), as two leads.

**Symptom.** The metric was off by up to 0.02 for barely trained models, and by over 0.001 with many rare labels. The new test, with very small features, got 0.69 for 0.94.

**Cause.** It came from 256 to 4,096 fixed bins, and all pairs within a bin counted as ties. No fixed bins suit every model.

**Fix.** `RankedScores` divides intervals of the scores' bits, in up to 16 all-reduces per 32 outputs, until the remaining ties can change the result by at most 0.0005. The final evaluation does that, and so does every evaluation of a job that selects by ROC-AUC. Other evaluations keep the estimate, because they decide nothing by it.

**A regression.** The first version grew lists per chunk and then joined them. An independent test of training found that with 4 threads a job took up to 1.8 times its planned memory. All threads now write to one array. The estimate also counts 8 chunks of metric sums per thread instead of 4.

**Cost.** 5 bytes per label during those evaluations, which take several times as long with hundreds of outputs. Under a quorum, an evaluation with `--metric roc_auc` waits for every worker.

**Test.** `tests/e2e/training/test_metrics.py` and `RocAucTest`.
