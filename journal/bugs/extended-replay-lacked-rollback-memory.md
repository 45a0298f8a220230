# A replay that was extended before its move had not reserved the memory for a rollback

**Found by** an independent retest of [the reservation of continued jobs](continued-job-lacked-rollback-memory.md).

**Symptom.** The replay of a 30-step job with one move was cancelled before that move, and resumed for 140 steps, which ended it at step 30. Resumed again for 150 steps, it peaked at 467 MiB with 443 MiB reserved.

**Cause.** The first resumption estimated only the current layout again. The move then installed a layout that had been made for 30 steps, and the second resumption inferred from the 140 steps that it had the memory.

**Fix.** Each resumption whose settings may speculate estimates the layout again, on the same partition map, whatever the previous settings were.

**Tried first.** Doing so only for a replay had no effect, because a job that has reached the end of its record is no longer one.

**Cost.** One more estimate per such resumption.

**Test.** `test_replay_that_was_extended_before_its_move_reserves_the_memory_for_a_rollback`.
