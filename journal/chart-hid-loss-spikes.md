# The loss chart hid spikes

**Found by** the outside check of 0.2.0, in the dashboard.

**Symptom.** A chart of 25,000 steps peaked at 0.048 where the history has 6.25.

**Cause.** `thin_history` kept each interval's first point.

**Fix.** It keeps the point with the highest loss.

**Test.** `JobHistoryTest.KeepsALossSpike`. It failed before the fix.
