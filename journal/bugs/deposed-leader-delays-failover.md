# A deposed leader delays the next failover (open)

**Found** by an independent check of a load under faults. The leader's outbound packets were dropped for 4 s during a commit, and its successor was killed after the cut had healed. In two of four runs, the failover took 7 to 12 s instead of one.

**Cause,** from the code and the logs. `confirm_on_two_members` retries for 15 s, although the term key already has a later term. Meanwhile that coordinator campaigns, and holds the lease without leading.

**Untried fix.** End the confirmation at once when a member shows a later term. There is no test yet.
