# One blocked archive failed the archives of later jobs

**Found by** the outside check of 0.2.0 (services), as a lead from the code.

**Symptom.** A job with a healthy archive directory reported the timeout of an earlier job's directory.

**Cause.** All archives shared one `DeadlineFileSystem`, which refuses operations while one is overdue.

**Fix.** Each archive directory has its own.

**Test.** `BlockedArchiveTest.ArchiveOfAnotherJobIsWritten`.
