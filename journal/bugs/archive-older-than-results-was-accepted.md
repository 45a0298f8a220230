# `--resume-from` took an archived step that was older than the directory's results

**Found by** an independent retest, as a regression of preferring a job's later archive to its export.

**Cause.** Only an exported checkpoint was compared with the summary beside it.

**Fix.** An archived one that replaces it is refused too, unless its step is at least the summary's.

**Cost.** None.

**Test.** `test_archive_that_is_older_than_the_results_beside_it_is_refused`.
