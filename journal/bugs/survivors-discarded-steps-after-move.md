# Survivors discarded their steps after a move

An independent test moved a stale job to three workers, and crashed a member before the next checkpoint. The job repeated all steps since the move.

**Cause.** Survivors offered nothing if the partition map stayed, in favor of the saved caches. But the saved step had another map, so its caches were rebuilt anyway.

**Fix.** They offer their state if the generation restores no caches, and their own steps began with a rebuild at that saved step. The simulation's checker forbade that on any unchanged map. It now allows it only after a generation that itself began with a rebuild.

The first fix lacked the second condition, and loosened the checker too far. An independent retest showed the regression: a saved fresh step needs no caches, so a return to it is exact, but the survivors saved their stale step instead and changed the weights.

**Cost.** None.

**Test.** `AJobWhoseSavedStepHasNoUsableCachesRepeatsNoStepOnItsMap` and `AStaleJobReturnsToASavedFreshStepWithoutCachesAndKeepsItsWeights`.
