# Holders that could not receive the metadata stopped every save

**Found** by an independent test of the metadata. Four new machines behind a switch that drops large packets became holders, and a job on healthy machines saved nothing for 90 s. Existing holders with that fault were never replaced.

**Cause.** A holder counted as available while it sent heartbeats.

**Fix.** A holder that lacks a change, and stores no part of it for 10 s or the failure timeout, counts as absent: for the choice of holders, and in the error that names missing machines. The leader keeps sending to it after its replacement, and it is a candidate again once it stores a part. A worker's exclusion would have been the wrong evidence, since stragglers are good holders.

**Cost.** Saves still pause for that timeout if the faulty machines break a quorum, and again after a failover, which forgets the evidence. If the leader fails within that pause, its successor cannot abandon the change of holders, and names the machines to repair or remove. That remains open (`NewLeaderDropsNextHoldersThatStoreNothing`). Sending a candidate its copy before it joins the set would remove both costs, and was not tried.

**Test.** `NewMachinesThatStoreNothingAreDroppedUntilTheyDo`, `HoldersThatStopStoringAreReplaced` and `ErrorNamesAHolderThatStoresNothing`.
