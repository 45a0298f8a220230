# `torch.jit.script` failed on a loaded model that converts its inputs

**Found by** an independent retest of earlier fixes. In release 0.4.0, a loaded encoder had no hooks and could be scripted.

**Cause.** The replacement of missing features and the standardization are hooks with keyword arguments, which TorchScript cannot compile.

**Fix.** The model has `__prepare_scriptable__`, which gives TorchScript a shallow copy whose generated `forward` calls the same transforms. Hooks in TorchScript's own form were rejected: a call of `forward`, as from C++, skips them silently. A wrapper module would have changed the keys of the `state_dict`.

The built-in classes could not be scripted in any release, and still cannot.

**Cost.** Scripting compiles the module twice, the first time for its signature.

**Tests.** `test_loaded_model_can_be_scripted` and `test_saved_script_converts_inputs_and_outputs`.
