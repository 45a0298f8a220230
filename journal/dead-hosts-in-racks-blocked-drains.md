# Two dead hosts blocked every drain, and `remove-machine` refused them

**Found by** an independent test of the operator's tools.

**Symptom.** Workers named their racks as machines, and both holders of a piece died. `drain` advised `remove-machine`, which answered that the rack has a live worker.

**Cause.** It gave up a part of a machine only while the rollback guard or the witnesses waited for it.

**Fix.** It also does so for a lost worker that a drain may wait for: one with the last replica of a piece, or on a draining machine. The same holds for a worker without which the guard has ended, since the removal of one machine that it names may end it.

**Test.** `test_remove_machine_gives_up_the_dead_holders_that_a_drain_waits_for` and `test_remove_machine_gives_up_a_worker_without_which_the_guard_ended`.
