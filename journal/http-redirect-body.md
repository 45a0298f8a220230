# A redirect within one origin failed a job

**Found by** the outside check of 0.2.0 (inputs). With nginx's default 302 page, the job failed with "a redirect to
another origin is not followed".

**Cause.** A page longer than the requested range aborted the transfer, and libcurl then reports no target.

**Fix.** The excess of a redirect's body is discarded instead.

**Test.** `FollowsARedirectWhoseBodyIsLongerThanTheRange` in tests/dataset/http_source_test.cc.
