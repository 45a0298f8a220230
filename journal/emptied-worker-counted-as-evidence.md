# A saved job was accepted twice after a rollback and a lost disk

**Found by** the simulation.

**Symptom.** Three stores were rolled back, one holder of a job's manifest was emptied and the other was down. The job's idempotency key gave a second job.

**Cause.** The guard counted the emptied worker among those that had replied.

**Fix.** A known worker without a list of machines counts as missing while another one is absent. The cost is that a restart of the whole store with one emptied and one dead machine needs `remove-machine`, also without a rollback, because the leader sees the same. The simulated operator now runs it in every seed range when a refusal asks for it.

**Test.** `test_rollback_of_three_stores_with_a_lost_disk_repeats_no_saved_job`, and the simulation's seeds from 28,000,000.
