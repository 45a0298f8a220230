# An empty store was served although a worker listed lost holders

**Found** by a review of loosened tests. Simulation seed 28,000,860 emptied the store and both holders in turn. Saved jobs got 404 and their idempotency keys gave second jobs, and the fault was then skipped.

**Cause.** Once all holders of a list had replied without a copy, the leader continued. It had to, because a list is sent before its version is confirmed, and a version that no holder ever stored must not halt the cluster.

**Fix.** A list now says whether its version is confirmed. If the store lacks such a version, the API answers 503 and names the holders, until a copy appears or `remove-machine` gives one of them up. That also reveals a second history through a worker that has no copy. Sending only confirmed lists would have saved a write, but an emptied store would have learned of its holders later. The fault is back in the simulation, which requires the refusal. It occurs in few seeds, so `LossOfEveryCopyOfTheMetadataIsReported` forces it.

**Cost.** Each worker syncs its list twice per change of the holders.

**Test.** `StoreIsNotServedEmptyWhileAListNamesALostVersion`, `ListOfAWorkerWithoutACopyRevealsAHiddenHistory`, `ListOfAVersionThatWasNeverConfirmedHaltsNothing` and `test_lost_copies_are_given_up_only_by_an_administrator`.
