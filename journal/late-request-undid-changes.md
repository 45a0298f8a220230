# A paused follower executed abandoned requests

The outside check of 0.2.0 (storage) paused a follower during `user add`, `cancel` and `resume`. When it continued, the new token was revoked and the job cancelled again.

**Cause.** The client repeats a request elsewhere, and the leader could not tell the abandoned attempt from a new request.

**Fix.** The binary and the dashboard send `Halograph-Attempt: ID/NUMBER`. The leader stores the highest number of the latest 10,000 requests and refuses a lower one, on every route. That also covers a late `drain --undo` and a late submission of a deleted job. The Python package changes state only through the binary. A client that sends no such header, or gives up for good, is not protected.

**Test.** `test_abandoned_attempts_that_arrive_late_change_nothing` fails with 0.2.0.
