# The remaining time ignored a slowdown

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** It stayed six times too low after a worker slowed down.

**Cause.** It used the median step of the whole generation.

**Fix.** It uses the median of the last five steps, and so varies more.

**Test.** `RunningJobTest.TheRemainingTimeFollowsTheRecentSteps`. It failed before the fix.
