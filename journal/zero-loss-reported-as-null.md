# A loss of 0 was reported as unknown

**Found by** an independent test of the core.

**Symptom.** The progress had a null `loss` and the wrong `exchange_mode`.

**Cause.** 0 stood for an absent value.

**Fix.** A summary that a step has written has a loss, whatever its value.

**Test.** `RunningJobTest.ALossOfZeroIsReported`, which failed before the fix.
