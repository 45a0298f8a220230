# `torch.jit.script` failed on a loaded model that converts its inputs

**Found by** an independent retest of earlier fixes. In release 0.4.0, a loaded encoder had no hooks and could be scripted.

**Cause.** The replacement of missing features and the standardization are hooks with keyword arguments, which TorchScript cannot compile.

**Fix.** The model has `__prepare_scriptable__`, which gives TorchScript a shallow copy whose generated `forward` calls the same transforms. Hooks in TorchScript's own form were rejected: a call of `forward`, as from C++, skips them silently. A wrapper module would have changed the keys of the `state_dict`.

An independent retest found that the first version silently dropped the conversions of PyTorch Geometric's `Sequential`, whose `forward` is an attribute, and ran the user's own hooks outside them. It also took the signature from a compiled schema, which has types that Python cannot name. The signature now comes from the function.

The built-in classes could not be scripted in any release, and still cannot.

**Cost.** A model with both conversions and top-level hooks of the user's cannot be scripted.

**Tests.** Those that script a model in tests/e2e/captured_models/test_loaded_models.py.
