# Planning an edge task over HTTP is slow

**Found by** an independent test of the clients.

**Symptom.** At a latency of 50 ms, `submit` of a link job takes 54 s, against 1.5 s for a node task, and a sweep repeats that for each job. At 100 ms, a job that shrinks stalls for 141 s. Every job ends correctly, and 0.4.0 is as slow.

**Cause.** `add_pair_counts` reads up to 512 shards one after another, with two requests each.

**Not fixed.** It breaks no promise, and the guide now states the cost. Concurrent reads, and one plan for all jobs of a sweep, are untried.
