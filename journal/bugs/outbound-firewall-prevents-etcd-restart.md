# A coordinator that cannot open connections keeps two healthy ones from restarting (open)

**Found** by an independent test of the metadata. One coordinator accepts connections, but a firewall drops or rejects those that it opens to the others. After all three restart, or only the other two, there was no leader for the 100 s of the test. The blocked coordinator's error names the two healthy ones.

**Cause.** The healthy two fetch its status, so they never count it as absent, and the status does not say that it reaches nobody. It fetches no status itself. After a restart it therefore never learns that `select_restart_source` has selected it, and if it kept running, `should_stop_member` never stops its member.

**Workaround.** Remove the firewall rule, or stop that coordinator.

**Test,** expected to fail: `test_coordinator_that_opens_no_connection_is_omitted_from_a_restart`, in which the blocked coordinator keeps running. It passes without the rule, and if that coordinator is stopped.
