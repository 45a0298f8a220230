# A deposed leader delayed the next failover

**Found** by an independent check of a load under faults. The leader's outbound packets were dropped for 4 s during a commit, and its successor was killed after the cut had healed. In two of four runs, the failover took 7 to 12 s instead of one.

**Cause.** `confirm_on_two_members` retried for 15 s, although the term key already had a later term. Meanwhile that coordinator campaigned, and held the lease without leading.

**Fix.** The confirmation fails as soon as one member shows a later term. A coordinator that wins a campaign has itself written such a term, so it cannot hold a lease and still wait. Suspending its campaigns during the wait was rejected, because its requests would have hung for the 15 s.

**Cost.** None: the term had ended anyway.

**Test.** `ConfirmationEndsOnceAMemberShowsALaterTerm`.
