# A cancellation that only a late machine holds is lost (open)

**Found by** a review of rollbacks, as a lead, and reproduced on a local cluster.

**Symptom.** One of two machines was replaced, and a job was cancelled. The other machine, with the sole coordinator, returned with a disk from before both, and the replaced machine started. The job ran again, and continued after the replacement had returned.

**Cause.** No machine that was up knew the replacement, so the leader could not wait for it. When it returned, the job had a later manifest, and the leader reads only manifests that are ahead of its own.

**Not fixed.** An inventory does not show a cancellation, so the leader would have to read every older manifest, or the protocol would have to change. No data is lost, and a second `cancel` stops the job.

**Test.** `test_late_machine_restores_a_cancellation` is expected to fail.
