# A shrunk job never grew back if memory was tight

**Found by** an independent test of the core. A job that had used 83% of two machines' memory shrank to half its workers, and stayed there after the others had returned.

**Cause.** The growth charged each worker with the larger reservation of the shrunk layout.

**Fix.** If no spare fits in that way, the growth selects them by a lower bound of the reservation after it. The planner's estimate then decides, as for every move.

**Cost.** A growth that does not fit after all costs one planning, at doubling intervals.

**Test.** `FailedAttemptsTest.ShrunkJobGrowsBackIntoTheMemoryThatItHadBefore`.
