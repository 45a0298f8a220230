# A captured sum of masks counted, where PyTorch gives their OR

**Found by** an independent test of the clients. `scatter` of a rare flag gave the number of flagged neighbors, because the example had no node with two.

**Cause.** The rules of sums and of `copy_` ignored the dtype of their result, and the verification sees only the example's values.

**Fix.** A sum whose dtype is bool becomes 0 or 1. An assignment converts as a cast does, so one of floats to integers is refused.

**Open.** An integer does not overflow, as in a cast of 300 to `uint8`. Nor is it rounded, as in an integer mean of `scatter_reduce` or in `sum(dtype=torch.long)` of floats. Programs have no remainder or rounding, and a refusal would meet the common casts of masks and one-hot encodings.

**Cost.** Such a module gets another program, so a new export of it cannot resume a run of 0.4.0.

**Tests.** `test_job_has_the_result_of_pytorch_beyond_the_values_of_the_example`, whose cases `overflow`, `truncation` and `mean` are expected to fail, and `test_assignment_to_integers_is_refused`.
