# One damaged history piece made every later archive unusable

**Found by** an independent test of operations.

**Symptom.** After one inverted bit in the archived step 9,000, neither step 11,500 nor 12,000 could be restored, and `archive_error` was empty.

**Cause.** Each entry linked the previous one's file without reading it, and a restore required every history piece.

**Fix.** A piece is verified before it is linked, and otherwise written again. `--resume-from` omits a damaged history piece with a warning.

**Test.** `ArchivedHistoryTest`.

**Cost.** Each archived checkpoint reads the history once, about 65 bytes per step.
