# The history of an int8 job was points below its weights

**Found by** the outside check of 0.2.0 (training).

**Symptom.** Evaluations were 2 to 5 points too low, so `--target-metric` stopped late, and the exact last evaluation had that advantage in the choice of `best_step`.

**Cause.** Evaluations used the int8 layers. Rounding noise averages out of a gradient, but not out of one node's prediction.

**Fix.** They use bf16. `LayerStack::set_int8_enabled` replaces the layers and keeps the sparse matrices. The cost is a bf16 pass and new pages for the activations.

**Test.** `Int8CheckTest.JobWithSmallErrorsTrainsInInt8AndEvaluatesInFp32`; these evaluations [later moved to fp32](int8-fallback-precision.md).
