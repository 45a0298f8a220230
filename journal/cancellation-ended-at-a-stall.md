# A cancellation stopped saving at a transient stall

**Found by** a failover test with many workers, as a lead.

**Symptom.** A job was cancelled while a worker was paused or a transfer was being retried. It ended at once with "steps 11 to 50 were not saved", although its generation could continue a moment later.

**Cause.** Any stall or outage counted as a failure to save.

**Fix.** A cancellation waits while the generation has unsaved steps and may continue. It ends when a member restarts, a recovery starts, or an outage has lasted three timeouts, and in any case after 30. So `cancel` of a stalled job can now take that long, and the dashboard offers to cancel such a job without saving.

**Test.** `JobPauseTest` and `test_a_cancellation_saves_after_a_stall`, which failed without the fix.
