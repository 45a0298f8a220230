# A stopping leader won the next election

The outside check of 0.2.0 (operations) sent SIGTERM to a leader whose request waited for a dataset. No coordinator served until it was killed.

**Cause.** The election thread campaigned again while the exit waited for that request.

**Fix.** A stopping coordinator campaigns no more, and exits within 5 s of resigning.

**Test.** `test_stopping_leader_with_a_blocked_request_gives_way_and_exits` finds no other leader with 0.2.0.
