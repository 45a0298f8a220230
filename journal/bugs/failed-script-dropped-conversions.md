# A failed attempt to script a parent removed a loaded model's conversions

**Found by** an independent retest of the fixes for captures. It was a regression of one of them.

**Symptom.** After `torch.jit.script(parent)` had raised an error for a child with `forward(self, data)`, the parent's scores were off by 8,809. After a successful attempt, a copy of the parent had the child's earlier mode, so dropout stayed on.

**Cause.** PyTorch puts the result of `inline_hooks` into the parent before it compiles anything, and the generated `forward` converts only plain tensor parameters. `__reduce_ex__` returned the replaced model, which `eval()` no longer reaches.

**Fix.** `inline_hooks` refuses a parameter that is named `data` or is not positional-or-keyword, before anything is replaced. A copy gets the mode of the replacement.

**Cost.** None measured.

**Tests.** `test_failure_to_script_a_parent_keeps_the_conversions` and `test_copy_of_a_scripted_parent_has_its_current_mode`.
