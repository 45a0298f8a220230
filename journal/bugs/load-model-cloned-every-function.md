# `load_model` gave the copy of an encoder clones of all its functions

**Found by** an independent test of the clients. Release 0.4.0 was not affected.

**Symptom.** With `self.activation = F.relu`, the branch `if self.activation is F.relu` took the other path in the loaded model, whose scores were off by 4.9. `torch.save` and `pickle` failed.

**Cause.** The [copy](closure-keeps-mode-of-original.md) needs its own closures, and cloned every function for that.

**Fix.** Only a function whose closure, defaults or attributes reach an object that the copy duplicates is cloned. The first version counted only submodules and tensors, and an independent retest found a hook that then filled the original's dictionary. `pickle` cannot store such a local function anyway.

**Cost.** None.

**Test.** `test_copy_of_an_encoder_keeps_the_identity_of_plain_functions` and `test_copy_of_a_closure_refers_to_the_containers_of_the_copy`.
