# A parameter vector in an edge score ended each worker or stalled the job

Found by an independent test of captured models. A layer with `((x_i + x_j) * vector).sum(-1)` was accepted. Every worker that ran it died, or threw an exception without end.

**Cause.** The backward pass scales the global vector by an edge value, and `fuse_operators` merged that into the sum over the edges. A scatter takes its loop from its first input, so the sum was scheduled in a global stage, which has no edges. Nothing checked the fused graph.

**Fix.** The fusion requires a first input with the edges' domain. `validate_operands` checks the domains and widths of every compiled value, at submission and in the executor, so another wrong rewrite is a refusal. It has its own rules, because a rule in the operator table would admit the compiler's operators in users' files. A first version ran in the compiler, where it hid the message for `gine` without edge features, whose program is compiled before the job is validated. The unfused product is one more instruction per edge in such layers.

**Tests.** `test_parameter_vector_scores_edges_as_in_pytorch`, `ExecutorTest.ValueWithOperandOfAnotherDomainOrWidthIsNotExecutable`.
