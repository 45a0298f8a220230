# Concurrent `cluster init` commands mixed their credentials

**Found by** a review, as a lead.

**Symptom.** Two commands on one directory both succeeded in 100 of 100 trials. In 61, the token, the secrets or the certificates did not match each other.

**Cause.** The second command took the first one's marker for that of a crashed command, and replaced its files. `cluster rotate` had no lock either.

**Fix.** Both hold the lock of a temporary subdirectory. The directory's own lock would refuse `rotate --token` beside a node that keeps its state there. A file system without `flock` still excludes nothing.

**Test.** `test_only_one_command_at_a_time_writes_credentials`, which failed without the fix.
