# A job that came back from an old manifest deleted its later archive

**Found by** an independent test of the operator's tools.

**Symptom.** A cluster was restored with empty directories. A machine that had been off returned with the manifest of step 100, and the job ran again from there. Its step 200 replaced the final archive entry, the only copy of the results.

**Cause.** An earlier generation's entry above the saved step counted as never saved. A forgotten generation above the new one would instead have displaced each new entry.

**Fix.** A worker deletes no entry of a later generation. The highest step stays until the job reaches it again, and a final one until the job passes it: the first attempt let the repeated run's results replace the original ones. `--resume-from` warns if the latest generation's entry is not the highest step.

A review of that fix noted that such a job can use a forgotten generation again, and then took an old entry of the same step for its own. Each worker now looks for its pieces there, and reports an `archive_error` without them.

**Test.** `FullArchiveTest.EntryWithOtherPiecesDoesNotCountAsArchived`, `ArchiveCleanupTest.EntryStaysUntilALaterGenerationReachesItsStep` and `EntryOfAForgottenGenerationDisplacesNoNewOne`, which failed without the fix.

**Cost.** An entry that a crash left unsaved keeps its space until the job reaches its step again.
