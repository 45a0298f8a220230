# A loaded model read activations that its hook no longer updated

**Found by** an independent retest of the fixes for captures.

**Symptom.** The scores of `load_model(encoder=module)` were off by 11.1 if the module had run before, and a hook stored an activation in a `nonlocal` variable, or in a dict that it reached through a helper object or a global variable.

**Cause.** `copy_module` gave each cloned function its own cells. It also duplicated a container that the hook still reached in the original.

**Fix.** Clones share a cell wherever their originals do, and every function that shares a cell with a clone is cloned. A copy that still reaches one of the original's containers of tensors is refused.

**Cost.** That refusal also covers a global dict of constant tensors that the module both stores and reads by its global name.

**Tests.** `test_copies_of_closures_share_their_variables` and `test_container_of_tensors_that_a_copy_would_not_update_is_refused`.

**Still open.**

- A hook that sets an attribute of a global object, which the module also stores, does not update the copy. Refusing such objects would also refuse the common global namespace of options with a tensor of class weights. `test_copy_sees_what_a_hook_stores_in_a_global_object` is expected to fail.
- A function whose default argument is also a mutable attribute of the module is cloned, so the copy cannot be pickled. No fix was tried. `test_copy_can_be_pickled_if_a_default_argument_is_an_attribute` is expected to fail.
