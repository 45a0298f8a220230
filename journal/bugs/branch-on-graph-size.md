# A branch on the node count was captured as the small graph's branch

It was a documented limit of the capture. `if len(x) > 5000` was accepted, and the job trained the other branch.

**Cause.** The module only ran on two graphs of a few hundred nodes, and on at most 20,000 nodes of the example.

**Fix.** Four more traces run on the small graph, but report 11 to 16,777,259 times its numbers of nodes and edges to the Python code. Sizes that return to PyTorch are divided again, and all programs must be equal. An `int` subclass that records comparisons was considered: `len`, `int` and `math.log` would strip it. Meta tensors cannot select self-loops. An export now has six traces instead of two: 68 small modules took 13.3 s instead of 3.9 s in all.

A branch that is taken only between two of the reported sizes, or that depends on the ratio of edges to nodes, is still missed.

**Tests.** `test_branch_that_only_a_larger_graph_takes_is_refused`, and `test_branch_between_the_traced_sizes_is_refused`, which is expected to fail.
