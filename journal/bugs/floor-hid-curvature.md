# The floor of the loss scale hid an oscillation from the curvature alarm

**Found by** a search for a small graph whose default jobs become stale, which is now `upstream-sums`.

**Symptom.** With 77% cut edges and no dropout, 3 of 10 default jobs were 1.2 to 1.7 points behind at some last step from 210 to 345, and one ended 1.03 behind.

**Cause.** Their loss was 0.13 to 0.26, and the floor of the loss scale 0.69. The curvature limit was thus 3 to 5 times as high as intended, and the delayed gradients oscillated for 20 steps before an alarm. The [alarm on a rising loss](../oscillation-below-loss-floor.md) had had the same defect.

**Fix.** With an automatic start, the floor is proportional to the dropout up to 0.1, and so vanishes without dropout. None of those jobs then missed after step 160.

**Tried and failed.**

- *No floor for the curvature at any dropout.* The main job on 500,000 nodes then had an alarm at step 407.
- *Lower limits after each return to stale rows.* With a quarter and a tenth of the limits instead of half, the worst of the nine hardest jobs had -1.57 and -1.44, against -1.15. The dip follows the switch to fresh rows, even after ten stale steps.

**Cost.** Such jobs have more alarms. Those ten jobs kept 21 to 90 stale steps of 221, instead of 105 to 185. The main job, with dropout 0.1, is unchanged.

**What remained.** In 2 of 45 jobs, the accuracy dipped by just over a point after an alarm. The worst gaps were -1.13, -0.88 and -1.15 with cuts of 25, 50 and 77%. [A limit on the cut](high-cut-missed-accuracy.md) followed.

**Test.** `ExchangeModeTest.TheCurvatureLimitOfADefaultJobFollowsASmallLossUnlessDropoutAddsNoise`.
