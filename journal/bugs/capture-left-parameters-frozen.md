# `export_model` left parameters frozen

**Found by** an independent retest of earlier fixes.

**Symptom.** A module whose `train(mode)` calls `requires_grad_(mode)` came back in training mode with frozen parameters.

**Cause.** The capture runs the user's module and restored its data and modes, but not `requires_grad`.

**Fix.** It restores that flag of every reachable tensor.

**Cost.** None.

**Test.** `test_requires_grad_is_restored`.
