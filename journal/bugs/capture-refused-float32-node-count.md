# `export_model` refused a node count in float32

**Found by** an independent retest of earlier fixes.

**Symptom.** `x / np.float32(len(x))` was said to depend on the size of the graph.

**Cause.** The largest trace overstates the node count by a factor of 16,777,259. float32 rounds that product, which was then no longer recognized as a count.

**Fix.** A number that equals a rounded count stands for that count.

**Cost.** None.

**Test.** `test_node_count_may_be_a_float32`. A related refusal is open: a list to which every pass appends activations cannot be told from a counter (`test_activations_may_be_appended_to_a_list`).
