# A replay that restarted at its last step ran past its record

**Found by** an independent test of operations, with a cancellation between the last step and the success. A plain `resume` then trained an unfinished original's remaining steps. After `resume --steps`, `--resume-from` refused every later export and archive.

**Cause.** The model state drops the record at its last step, so a restart did not know that the replay had ended. The leader cleared the replay only at a success, so later manifests had an `end_step` below their step.

**Fix.** The assignment has the record's last step, and a generation that starts there ends the replay. A resumption with more steps makes a replay that has saved that step an ordinary job. `--resume-from` ignores maps that end before the checkpoint, so the existing backups open too.

**Cost.** One field of the assignment.

**Test.** `test_replay_is_resumed_after_a_cancellation_at_its_last_step`.
