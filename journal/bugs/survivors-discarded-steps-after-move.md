# Survivors discarded their steps after a move

An independent test moved a stale job to three workers, and crashed a member before the next checkpoint. The job repeated all steps since the move.

**Cause.** Survivors offered nothing if the partition map stayed, in favor of the saved caches. But the saved step had another map, so its caches were rebuilt anyway.

**Fix.** They offer their state whenever the generation restores no caches for a step above 0. The simulation's checker forbade that on any unchanged map. It now allows it after a generation that itself began with a rebuild, and otherwise requires the loss of the caches.

**Cost.** None.

**Test.** `AJobWhoseSavedStepHasNoUsableCachesRepeatsNoStepOnItsMap`.
