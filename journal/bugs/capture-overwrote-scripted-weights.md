# `export_model` changed the weights of a TorchScript submodule

**Found by** an independent test of the clients. Release 0.4.0 was not affected.

**Symptom.** A pretrained submodule from `torch.jit.load` had randomly scaled weights afterwards, in the user's module and in the export.

**Cause.** The capture perturbs the parameters, and had copied only those that its walk over Python attributes reaches. TorchScript keeps them elsewhere.

**Fix.** It copies every parameter and buffer, and restores every submodule's mode.

**Cost.** None.

**Test.** `test_scripted_submodule_is_restored`.
