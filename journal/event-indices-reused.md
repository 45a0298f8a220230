# Event indices were reused after a rollback

The outside check of 0.2.0 (jobs) saw one index with two messages, so `logs --follow` would skip events.

**Cause.** The next index followed the last one in the store.

**Fix.** A job's first event after a rollback takes the store's epoch, a time in milliseconds, as its index. The number of lost events is unknown, so no smaller step is safe.

**Test.** `test_event_index_is_not_reused_after_a_rollback` gets index 5 after 6 from 0.2.0.
