# A move or cancellation discarded the steps after its checkpoint

**Found by** an independent test of faults, as a lead.

**Symptom.** The leader was paused briefly during a move. The next generation started at an earlier step than the workers had reached.

**Cause.** Workers leave their pause while no leader answers, so that training continues through a failover. The same leader then returned and ended the generation as soon as the requested step was saved.

**Fix.** If a worker reports a step beyond the saved one, the leader requests another checkpoint. A cancellation also ends a move, and no move starts during one. Keeping the workers paused was rejected: training would stop for as long as the coordinators are down.

**Test.** `JobPauseTest.MoveSavesTheStepsAfterItsFirstCheckpoint` and its counterpart for a cancellation, which failed without the fix.
