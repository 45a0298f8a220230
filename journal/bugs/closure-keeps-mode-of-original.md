# Dropout behind a lambda ignored the training mode

Found by an independent test of captured models. With `lambda x: self.dropout(x)`, every evaluation had dropout, or training had none. A loss module was never switched to evaluation mode.

**Cause.** The export traced and verified deep copies. `deepcopy` shares functions, so the closure used the user's module, in whatever mode that was. `load_model(encoder=)` made the same copy, whose closures used the original's weights.

**Fix.** The export runs the user's own objects, and `PythonState` restores everything that they reach, also after an error. `load_model` must leave the original unchanged, so `copy_module` gives the copy its own closures, and refuses one that still reaches the original, as through a global variable. A first version took `self.model` for the global `model`, so the walk now reads the bytecode. The module must not be used by another thread during an export.

**Tests.** `test_dropout_behind_a_closure_follows_the_mode`, `test_loss_module_follows_the_mode`, `test_loaded_model_has_its_own_closures`.
