# A leader whose HTTP server was blocked kept its lease

**Found by** a test that stops each thread of each role in turn, freezes its disk, or lowers its MTU. It then needs a save, a recovery, a backup and a restore while the fault lasts. Of 67 cases, this one failed.

**Symptom.** With the thread that accepts and reads requests stopped, jobs ran on, but no coordinator answered any request for the test's 120 s.

**Cause.** Followers probe the leader's HTTP port with a TCP connection, which the kernel accepts. A probe with a request was [rejected](../leader.md), because long polls could then depose a healthy leader.

**Fix.** The watchdog of the control thread has a second instance for the server's thread. That thread reports progress from a timer, so busy handlers do not count.

**Cost.** One thread for each coordinator.

**Test.** `test_jobs_run_beside_a_stuck_node[leader-halograph:2]`.

**Slow, but not stuck.** With a failure timeout of 3 s, most cases take under 25 s. Those that stop a worker's network thread or its server of pieces take 35 to 100 s, because that worker keeps sending heartbeats, and each export and upload waits for its own timeouts.
