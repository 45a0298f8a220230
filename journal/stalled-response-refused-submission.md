# One stalled HTTP response refused a submission

**Found by** an independent test of liveness, as a regression of an unreleased fix.

**Symptom.** `submit` failed after 63 s with "has made no progress for 60 s".

**Cause.** The leader's inactivity timeout expired before the HTTP source's first retry.

**Fix.** That timeout does not apply to the read of a URL, whose requests time out by themselves. A silent server is refused after two request timeouts instead of one.

**Test.** `test_submit_retries_a_stalled_dataset_response`.
