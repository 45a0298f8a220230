# A cancelled job's download blocked its workers

**Found by** the outside check of 0.2.0, in inputs.

**Symptom.** The next job was `starting` for 165 s.

**Cause.** The training thread looked for an abort only after the whole load.

**Fix.** It now waits for the reading thread and looks every 100 ms. The read stops before its next range, and so does a discarded prefetch.

**Test.** `DatasetFaultTest.AbortedLoadAndPrefetchOfABlockedDatasetDelayNoOtherDataset`.
