# `cancel` and `resume` made a replay fail

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** It resumed on 3 workers instead of 2, and failed at its next step.

**Cause.** `resume` planned a map for the requested worker count, which for a replay is the largest of its segments.

**Fix.** A replay keeps its layout. Another worker count or learning rate is refused.

**Test.** `test_resumed_replay_keeps_its_recorded_workers`, which fails on 0.2.0.
