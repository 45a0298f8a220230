# One failed allocation stopped a holder for good

**Found** by an independent test with temporary memory limits. Seven of ten holders stopped within 46 s, and the cluster confirmed nothing afterwards.

**Cause.** The holder reported only the product's own errors as a failed update, not `std::bad_alloc`. The leader sends one update per status, and had no timeout.

**Fix.** Every exception counts. The leader also repeats an unanswered update or request after 30 s, since a directive can be lost on other threads too.

**Test.** The original script no longer makes any allocation fail, presumably because a rewrite needs less memory. The suite has `FailedAllocationIsReported` and `UnansweredUpdateIsRepeatedAlsoAfterTheHoldersReplacement`.
