# A long failure timeout kept an upload on a faulty worker

**Found by** a review, as a lead.

**Symptom.** With `--failure-timeout 70` and a firewall on one machine, `submit --resume-from` exited with status 5 after 60 s.

**Cause.** The leader reports `upload_lost` after the failure timeout, but the client retries for 60 s. A user's cluster.json does not have the failure timeout.

**Fix.** The leader waits for at most 30 s. The cost: if no other machine can take the upload, a cut of 150 s uses all five attempts, whatever both timeouts are.

**Test.** `test_upload_avoids_a_faulty_target[firewall-600]`, which failed without the fix.

**A related lead did not reproduce.** With every worker's disk full, `cancel` with the default `--retry-timeout` says that it is in effect, and names the disks.
