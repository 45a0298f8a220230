# A short restart left a cluster of three with one witness

**Found by** `test_upload_starts_again_after_the_loss_of_a_target`, which failed once in CI.

**Symptom.** One worker crashed and restarted within 0.3 s, and then another crashed. Two of three machines were up, but no submission was confirmed.

**Cause.** The first crash at once made the other machine the only witness, and [only a witness can approve its successor](drained-machine-blocks-sole-coordinator.md). The test passed whenever that change was too slow.

**Fix.** The witnesses shrink to one machine only once the other has been lost for a failure timeout.

**Cost.** If the coordinator's machine restarts within that timeout, it waits for the other one, also after an orderly stop.

**Test.** `WriteQuorumTest.WorkerThatRestartsSoonStaysTheSecondWitness`, which failed before the fix.
