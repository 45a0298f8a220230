# Two summaries are wrong after a change of the stopping rule

**Found by** independent tests of the clients and of the operator's tools.

**Symptoms.** A whitened job that had stopped early was continued with `--early-stopping-evaluations 0`, backed up, restored and exported before its next checkpoint. It reported 96.8% for weights that score 95.2%. Another job, whose resumption added early stopping, kept `digest_comparable`, although an undisturbed job with its settings ends with other weights.

**Causes,** read from the code. The export trusts `stopped_early` of the earlier rule, since it does not call `restore_stopping_state`. `compute_arithmetic_hash` omits `early_stopping_evaluations`.

**Fix and tests.** See [one function for continuation](continuation-rules.md).
