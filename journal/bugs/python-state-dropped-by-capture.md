# Auxiliary losses, counters, generators and gradient hooks were dropped

Found by an independent test of captured models. Four modules were accepted and trained without that behavior, with losses that differed from PyTorch's by 8% to 65%.

**Cause.** The loss read the user's module while a copy was traced. The checks were lists of cases: numbers among the module's attributes, two global generators, and hooks of parameters.

**Fix.** Tracing the originals captures a stored penalty. One walk over attributes, containers, closures, classes and used global variables finds the state. No pass may change a number or a generator, and the second pass of a mode must leave what the first left. The tracer refuses a tensor of an earlier pass outside the `state_dict`, and any use of `register_hook` or `grad_fn`. A custom `autograd.Function` is refused even if the compared gradients agree. Releasing each pass's symbols first made the tracer mistake a reused address for a detached tensor, so it now keeps those alive. Randomness without state, such as a clock or a new unseeded generator, is found only if it changes one of the traces.

**Tests.** `tests/e2e/captured_models/test_python_state.py`.
