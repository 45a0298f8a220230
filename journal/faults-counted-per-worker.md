# A machine's fault is counted for each of its workers separately

**Found by** an independent test of the promises. It is open.

**Symptom.** One of three machines restarted without its dataset. The job took no step for 7 timeouts with one worker per machine, 81 with four and 206 with eight. With eight workers that reached only the leader, it took none for 297.

**Cause.** Each attempt blames one worker, each worker needs three faults, and the first exclusions expire meanwhile. The suspect of a broken link is exchanged with a spare on the same machine, which restarts the grace period.

**Options, none built.**

| Option | Why not |
|---|---|
| Count a fault for all workers of its machine | A machine may be a whole rack, so one host's fault would shrink the job by a rack |
| Blame every member that reports the error | The generation ends at the first report. Waiting for more would delay every recovery, and covers neither spares nor links |

**Test.** `test_job_leaves_a_machine_whose_many_workers_lack_the_dataset`, expected to fail. It passes with one worker per machine.
