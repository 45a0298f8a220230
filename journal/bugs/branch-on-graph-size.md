# A branch on the node count was captured as the small graph's branch

It was a documented limit of the capture. `if len(x) > 5000` was accepted, and the job trained the other branch.

**Cause.** The module only ran on two graphs of a few hundred nodes, and on at most 20,000 nodes of the example.

**First fix.** Four more traces reported 11 to 16,777,259 times the small graph's sizes to the Python code. They missed `5000 < len(x) < 6000`, `num_nodes == 2708` and any ratio of edges to nodes, as every finite set of sizes would.

**Fix.** Those traces are gone. One trace gives the code a symbolic number for each count of rows: a `torch.SymInt` with a SymPy expression over the counts of nodes, self-loops and other edges. That leaves three ways to depend on a size.

- A comparison that SymPy cannot decide for all graphs is a decision. The module is traced again with the other result, which must give the same program or reach a `raise` or `assert` of the user's. So checks and warnings stay allowed.
- A conversion to a plain number hides its later uses. Unless the source spans of the instructions show that a direct call of PyTorch is its only consumer, the trace is repeated with `len`, `int` or `float` replaced in that source file. Any other conversion is refused.
- PyTorch may get only a polynomial of the counts, and may not turn it into a constant tensor.

An `int` subclass was rejected, because `5e3 < size` and `math.log` read its value without calling any method. Instrumenting comparisons needs either the source or one bytecode format. PyTorch's own `ShapeEnv` records guards, but cannot invert one, and its sizes fail `isinstance(size, int)`.

A comparison of 112 modules before and after, most of them layers of PyTorch Geometric, gave equal programs, but three were newly refused. `torch.broadcast_shapes` and `"%d" % len(x)` are now accepted. A branch on `type(len(x)) is int` stays refused.

An independent retest broke the first rule for conversions, which only asked that the converting frame store and compare nothing until PyTorch got the number. `helper(x, len(x))` and `min(len(x), 5000)` met it. It also found that `stride` reveals a size.

The first version looked up a result's symbol while the operator trace was active, which added unused constants and changed the order of a softplus model's values.

**Cost.** Four traces instead of six, and one more per decision. Newly refused are a size as an argument of a TorchScript function, whose branches are invisible, as a key, or as an argument of `math` or NumPy even if only a log gets the result, and a branch that only a graph without self-loops or of under 200 nodes takes.

**Tests.** tests/e2e/captured_models/test_graph_size.py.
