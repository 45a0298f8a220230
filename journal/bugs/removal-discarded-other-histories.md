# Giving up one machine discarded the history of another

**Found** by an independent test of the metadata. The coordinator's machine was restored from a snapshot, and `remove-machine` gave up a holder that had died since. When that holder's replacement started, the API kept answering 200: a succeeded job got 404, `saved_step` fell from 60 to 20, a revoked token was valid, and the replacement's copy and weights were deleted. A snapshot that already had the removal needed no command at all.

**Cause.** A removal was recorded as "every earlier term is known", whoever reported it. The set of removed holders was not stored, so a failover undid a confirmed removal, and a refused `remove-machine` had already changed it.

**Fix.** `KnownVersions` stores each machine that is given up, with the term. Only that machine's copies of earlier terms are exempt from the check for a second history. That record replaces the set in memory and the one in the cluster's record, and the handler validates before it changes anything. A copy that is later than the store is adopted even from such a machine, since that discards nothing. The stored `dropped_term` of 0.4.0 stays valid, so a history that 0.4.0 has discarded stays discarded.

**Cost.** After such a restore, the administrator now has to choose one of two histories.

**Test.** `RemovalGivesUpNoHistoryOfAnotherMachine`, `RemovalInASnapshotGivesUpNoHistoryOfAnotherMachine` and `RemovalOfADivergedMachineOutlastsAFailover`. The exhaustive model uses only the quorum functions, so removals added to it would have tested a copy of the rule. `RestartRuleHistoryTest` runs the leader's own code instead, through 1,000 seeded histories with users, removals and any number of old disks: each confirmed user is served, causes 503, or is only on machines that are down or were given up.
