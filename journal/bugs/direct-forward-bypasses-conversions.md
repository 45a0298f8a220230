# `forward` of a loaded captured model bypasses its standardization (open)

**Found by** an independent test of the clients, as a lead. `model(x, edge_index)` is right, but `model.forward(x, edge_index)` gets unstandardized features.

**Cause.** The conversions are hooks, which PyTorch runs only in `__call__`.

**Attempts.** Three prototypes were compared with today's hooks in 17 uses of a loaded model, such as pickling, scripting, exporting and compiling. Each made the direct call right, and another use silently wrong:

| Prototype | New wrong results |
|---|---|
| An attribute `forward` that calls the model, unless hooks have counted an enclosing call in this thread | `torch.compile(fullgraph=True)` converted twice, and gave 674,185 instead of 2,917. A shallow copy ran in the original's mode. |
| The same as a method of a subclass | The same double conversion, and it missed PyTorch Geometric's `Sequential` |
| The conversions inside `forward`, without hooks, as for TorchScript | A `forward` that calls `self.forward` converted twice in every use. Strict `torch.export` failed. |

With the first two, Ctrl-C also left the counter raised. A wrapper module would change the keys of the `state_dict` and hide the user's attributes. No design covers other methods, such as `encode`, because `forward` passes them converted values and the user raw ones.

**Test,** expected to fail: `test_direct_call_of_forward_applies_the_standardization`.
