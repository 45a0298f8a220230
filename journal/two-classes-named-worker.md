# Two classes had the name `halograph::Worker`

A compiler error showed it when one file included both the worker's class and the leader's record. Their destructors had the same symbol. The release build inlines the record's, so nothing failed there; a build that does not would call the wrong one.

**Fix.** The worker's class is in an inline namespace. There is no test, because the release build never showed it.
