# Waiting workers of a replay were excluded as hung

The outside check of 0.2.0 (liveness, jobs) took one worker of a replay away for three timeouts. All others were excluded, and the job stalled for good. A wait for a slow worker did the same.

**Cause.** A replay has no quorum thread, so its training thread waits in the quorum's mailbox. Only a wait in the other mailbox counted as one, and the hang detector saw work without CPU time.

**Fix.** Without a quorum thread, a wait in either mailbox counts.

**Test.** `MeshWaitTest.AReplayThatWaitsOnTheQuorumLaneHasNoWork`.
