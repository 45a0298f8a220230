# A test killed the coordinators before they had stored their witnesses

**Found by** a run of the rollback tests under load, once.

**Symptom.** In `test_three_coordinators_restart_while_two_machines_are_off`, the restarted leader waited for the two stopped machines.

**Cause.** The test took the log line about new witnesses as proof that they were stored. The leader writes it before the commit.

**Fix.** `wait_for_witnesses` also waits for an API reply, which follows the commit. No limit or assertion changed.

**Test.** With the coordinators stopped as soon as the line appeared, 2 of 4 runs failed without that reply, and 0 of 4 with it.
