# A loaded model read activations that its hook no longer updated

**Found by** an independent retest of the fixes for captures.

**Symptom.** The scores of `load_model(encoder=module)` were off by 11.1 if the module had run before, and a hook stored an activation in a `nonlocal` variable, or in a dict that it reached through a helper object or a global variable.

**Cause.** `copy_module` gave each cloned function its own cells. It also duplicated a container that the hook still reached in the original.

**First fix.** Clones share a cell wherever their originals do, and every function that shares a cell with a clone is cloned. A copy that still reached one of the original's containers of tensors was refused. That left three faults. A hook that set an attribute of a global object did not update the copy, and refusing such objects would have refused the common global namespace of options. A function whose default argument was also an attribute was cloned, so the copy could not be pickled. And a dict that only two closures shared was duplicated for one of them.

**Fix.** One invariant replaces that refusal: the copy never reaches both an object and its duplicate. `copy_module` copies, walks the result, and copies again while sharing whatever it still reached in the original. Only a reference to the original's submodules, parameters or buffers is refused. A function that is not local is cloned only if it refers to those.

**Cost.** Two loaded models share such an object, as two instances would share a global one. A module that has one is copied at least twice.

**Tests.** `test_copies_of_closures_share_their_variables`, the three `test_copy_sees_what_a_hook_stores_` tests, and `test_copy_can_be_pickled_if_a_default_argument_is_an_attribute`. The test of the former refusal now requires the right output.
