# Corrected import values would have stranded runs of 0.2.0

**Found by** the developer who corrected the degree features, before the release.

**Symptom.** `train INPUT` prepares its input again. Where 0.3.0 computes other values, the checksum differed from that of an interrupted run, a checkpoint or a replayed job, and the command was refused.

**Cause.** Nothing records which release prepared a dataset.

**Fix.** After such a difference, `train` prepares the input once more with the old values, and continues if that gives the expected checksum. Cost: a second preparation.

**Test.** `tests/fixtures/test_continued_preparation.py`.
