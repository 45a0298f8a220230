# An empty history overwrote the intact store of 0.3.0

**Found** by an independent test of upgrades. The first start of the new release lacked the volumes of three machines, and began an empty history. When the volumes were mounted again, the leader replaced their store with that history, and every job and user was gone.

**Cause.** A store of 0.3.0 has no version, so any copy counted as later. Workers with a list of 0.3.0 started the guard only until the new store had its first version.

**Fix.** A history records that it began on a new store. Neither such a history nor a copy without jobs and users replaces a store of an earlier release. Beside such a history, a worker with an earlier release's list counts as a second history.

**Test.** The original script now stops at its first start, which it expects to serve and which answers 503. Without that wait it finds every job and user. Also `HistoryThatBeganEmptyReplacesNeitherTheStoreNorAList`.
