# `--evaluation-interval 1` disabled stragglers and regrowth

**Found by** the outside check of 0.2.0, in liveness.

**Symptom.** No straggler was named, a shrunken job never grew back, and the progress had no times.

**Cause.** Workers reported the timings of plain steps only.

**Fix.** They report evaluated steps until a generation has had a plain one.

**Test.** `StepStatisticsTest.SamplesEvaluatedStepsIfThereAreNoOthers`.
