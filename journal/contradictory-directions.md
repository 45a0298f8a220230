# `--undirected` with `--directed` was accepted

**Found by** an independent test of the clients, as a lead.

**Symptom.** The graph got no reverse edges.

**Cause.** They were one flag with a sum of counts, which was 0.

**Fix.** They are two flags that cannot both be on. Refusing a sum of 0 was tried first, but it also refused Python's `undirected=False, directed=False`.

**Test.** `test_only_contradictory_directions_are_refused`, which failed without the fix.
