# A coordinator that cannot open connections kept two healthy ones from restarting

**Found** by an independent test of the metadata. One coordinator accepts connections, but a firewall drops or rejects those that it opens to the others. After all three restart, or only the other two, there was no leader for the 100 s of the test. The blocked coordinator's error names the two healthy ones.

**Cause.** The healthy two fetch its status, so they never count it as absent, and the status does not say that it reaches nobody. It fetches no status itself. After a restart it therefore never learns that `select_restart_source` has selected it, and if it kept running, `should_stop_member` never stops its member.

**Fix.** A supervisor whose member has no quorum, and whose requests to both others have failed, says so in its replies. One that reaches the third then counts it as absent, and the rules for an absent coordinator apply. If it was one of only two voters, the other two [replace its member](no-leader-while-a-coordinator-catches-up.md).

The isolated supervisor does not withdraw by itself, because it cannot tell its own fault from blocked ports of both others. Sending it the others' statuses was rejected: it could then be the source, which cannot send a snapshot.

**Cost.** The restart takes as long as with that machine off, plus two failed requests.

**Test.** `test_coordinator_that_opens_no_connection_is_omitted_from_a_restart`, in which the blocked coordinator keeps running.
