# Restarts of etcd backed off for a partner that had ended

The outside check of 0.2.0 (jobs) saw the API down for 55 s under overlapping faults. An independent test saw 73 s, with a partner that exited on "member count is unequal". Neither was reproduced, so the cause is read from the code.

**Cause.** The source's timeout doubles with each failed attempt, up to 48 s, for the sake of slow machines. It also waited that long when its partner had ended and no quorum could come. It could also invite a member under an outdated ID, which then discarded its directory.

**Fix.** Without a running or invited peer the timeout stays 3 s. The source prefers a partner that can keep its directory.

**Test.** `EtcdRestartRulesTest.PartnerThatWaitsAgainCanGiveTheSourceNoQuorum` covers only the new rule. No test shows the outage.
