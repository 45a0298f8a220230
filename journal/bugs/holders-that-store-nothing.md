# Holders that could not receive the metadata stopped every save

**Found** by an independent test of the metadata. Four new machines behind a switch that drops large packets became holders, and a job on healthy machines saved nothing for 90 s. Existing holders with that fault were never replaced.

**Cause.** A holder counted as available while it sent heartbeats.

**Fix.** A holder that lacks a change, and stores no part of it for 10 s or the failure timeout, counts as absent: for the choice of holders, and in the error that names missing machines. The leader keeps sending to it after its replacement, and it is a candidate again once it stores a part. A worker's exclusion would have been the wrong evidence, since stragglers are good holders.

**Cost.** Saves still pause for that timeout if the faulty machines break a quorum, and again after a failover, which forgets the evidence. Sending a candidate its copy before it joins the set would avoid that, and was not tried.

**After a failover.** A leader could not abandon an inherited change of holders, because a commit that a rollback has lost may have completed it. That needs a restart of the store, so the store now records whether it has restarted since the change began. If not, the successor may abandon the change: the result equals an abandonment that its predecessor committed just before failing. If the store does restart within that pause, the error still names the machines to repair or remove, since they may hold the only record of later changes.

**Test.** `NewMachinesThatStoreNothingAreDroppedUntilTheyDo`, `HoldersThatStopStoringAreReplaced`, `NewLeaderDropsNextHoldersThatStoreNothing`, `FailoverAfterARestartOfTheStoreDropsNoNextHolders` and `ErrorNamesAHolderThatStoresNothing`. `ChangeIsConfirmedAfterARestartBesideNextHoldersThatStoreNothing` is expected to fail.
