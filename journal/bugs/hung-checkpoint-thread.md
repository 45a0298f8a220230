# A hung checkpoint thread stopped all saves

An independent test of liveness stopped that thread of one member with ptrace. The job stayed `running` at its last step for ever, without a reason.

**Cause.** Only a reported error started a timeout, and the hung thread is the one that reports errors. The wait for the restore thread had no deadline either.

**Fix.** The writer publishes the time by which its threads will be active again, which allows for the deadlines of disk operations. The hang detector reports a writer that misses it for three failure timeouts, so the worker is excluded, and stays so while it hangs. A deadline in the leader was rejected, since it cannot tell a slow disk from a hang. The wait for a restore now counts as legitimate only while that thread is active.

**Cost.** None measured.

**Test.** `BlockedThreadMissesItsActivityDeadline` and `CheckpointHangsFromThreeTimeoutsAfterItsActivityDeadline`. No test stops the restore thread.
