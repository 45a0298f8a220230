# A restart kept inviting a member that could not start

The outside check of 0.2.0 (storage) saw a full restart with one damaged database take about 50 s in 2 of 14 trials.

**Cause.** By the code, the source invited the longest log three times, with doubling timeouts, before that member counted as damaged.

**Fix.** It prefers a member that has not failed to start. Any partner is safe. The restart times were not measured again.

**Test.** `EtcdRestartRulesTest.InvitesALaggingMemberRatherThanOneThatFailedToStart` failed with the old order.
