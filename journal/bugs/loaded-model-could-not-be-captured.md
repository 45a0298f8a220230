# No model from `load_model` could be captured or exported

**Found by** an independent retest of earlier fixes.

**Symptom.** `export_model`, `torch.export`, `vmap` and TorchScript failed on every loaded model.

**Cause.** The hook that replaces missing features was always registered, and branched on `isnan().any()`.

**Fix.** The hook has no branch on values, and exists only for an input in which training replaced a value. TorchScript needed [another fix](loaded-model-could-not-be-scripted.md).

**Cost.** A model with the hook copies its input in every call.

**Test.** tests/e2e/captured_models/test_loaded_models.py.
