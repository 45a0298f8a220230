# `resume` failed although it had resumed the job

The outside check of 0.2.0 (clients) dropped the reply, and the repetition got 409. `user remove` and `remove-machine` answered 404 in the same way.

**Cause.** Only submissions had a key.

**Fix.** The leader marks the [request's ID](late-request-undid-changes.md) as applied, in the same batch as the change, and answers a repetition without a second effect. A repeated `user add` issues a new token, since none is stored. A batch of over 100 writes or 512 KB is split, and a failover between its parts can lose the mark.

**Test.** `test_commands_succeed_if_their_first_reply_is_lost` and `test_repeated_cancellation_spares_a_resumed_job_also_under_a_new_leader` fail with 0.2.0.
