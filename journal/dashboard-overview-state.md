# The overview lost jobs and kept stale selections

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** An old job vanished when it ended, a deleted job stayed selected, and the filter and the selection survived a sign-out.

**Cause.** Ended jobs came only from the 200 latest submissions, and nothing ever reset the page's state.

**Fix.** The page also fetches the jobs that it has seen unfinished. Only listed jobs count as selected, and signing out resets the state.

**Test.** `test_an_old_job_stays_listed_when_it_ends_and_leaves_the_selection_when_deleted` and `test_signing_out_clears_the_filter_and_the_selection`. Both failed before the fix.
