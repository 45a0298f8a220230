# `forward` of a loaded captured model bypasses its standardization (open)

**Found by** an independent test of the clients, as a lead. `model(x, edge_index)` is right, but `model.forward(x, edge_index)` gets unstandardized features.

**Cause.** The conversions are hooks, which PyTorch runs only in `__call__`.

**Why it is open.** A wrapper module would change the keys of the `state_dict` and hide the user's attributes. Replacing `forward` would put the conversions inside the user's own hooks, whereas the job ran those on standardized values. Neither was implemented, and neither covers other methods, such as `encode`.

**Test,** expected to fail: `test_direct_call_of_forward_applies_the_standardization`.
