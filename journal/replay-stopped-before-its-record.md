# A replay succeeded with other weights

**Found by** the outside check of 0.2.0, in jobs.

**Symptom.** The replay of a job of 600 steps succeeded at step 575.

**Cause.** A replay has the original's last stopping rule, and applied it from step 0.

**Fix.** Only the end of its record stops a replay.

**Test.** In `tests/e2e/continuation/test_continued_replays.py`, `test_a_replay_follows_a_job_past_its_later_stopping_rule`, which fails on 0.2.0.
