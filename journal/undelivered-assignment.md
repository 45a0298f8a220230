# A worker that never received its assignment blocked its job

An independent test of the core gave one port an MTU of 1,500 among others at 9,000. The job stayed `starting` for the 30 timeouts observed, with spares idle.

**Cause.** Heartbeats are small and kept arriving, so the worker stayed live. Its assignment was dropped, so it reported no run, and every rule for a live member needs such a report.

**Fix.** The leader excludes a worker whose heartbeats arrive while the kernel has retransmitted the same bytes to it for two timeouts. That covers every directive, also to idle workers. The connection stays open, so the exclusion lasts as long as the fault.

An independent test of that fix put the fault on the leader's side, which then excluded every worker. So a leader also resigns if most workers have been blocked for three timeouts.

A deadline for the first report was rejected without a trial: a slow link or an overloaded leader would miss it too. `is_host_responsive` cannot tell, because each heartbeat carries an acknowledgment.

**Tests.** `test_job_replaces_a_worker_whose_link_drops_its_assignment` and `test_leader_resigns_if_its_assignments_reach_no_worker`, which timed out before the fix.
