# One machine's slow download held a job that had a spare

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** At 200 bytes/s to one worker, the job was still starting after 420 s, with no reason.

**Cause.** A request failed only below 1 byte/s, and the load of a URL had no timeout.

**Fix.** A load fails after 2 minutes without a complete block, so the leader tries a spare. A fixed timeout would restart a uniformly slow download forever, so the worker's timeout doubles at each expiry. Such a download costs a few more generations.

**Test.** `DatasetFaultTest.DownloadWithoutACompletedBlockFailsWithADoublingTimeout`.
