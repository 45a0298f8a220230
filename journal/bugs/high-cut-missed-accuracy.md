# With a high cut, jobs missed although they had every kind of evidence

**Found by** the accuracy matrix, on the seeds from 60001, in its first run with `upstream-sums`.

**Symptom.** With cuts of 25 and 77%, 14 of 50 jobs with stale rows missed at some last step. Most were 1 to 2 points behind, and one that reached a plateau ended 12 behind. With a cut of 2%, none of 17 missed, nor did any other job of the matrix.

**Cause.** The error of a stale step grows with the share of cut edges. These jobs mostly had a curvature alarm 12 to 30 steps after their start, and their accuracy dipped before it or just after it.

**Wrong guess.** A [smaller sample](floor-hid-curvature.md) had suggested that the cut did not matter, because it compared only cuts of 25% and more.

**Fix.** A default job is stale only while at most 20% of its edges are cut. road-sensor has 9.5% on 16 partitions, and 15.9% on partitions of 1,000 nodes. This replaces the limit of 25% for denoised rows. The matrix then ran again, on new seeds and with cuts of 10 and 18%.

**Cost.** No other cell of the matrix had a default job with stale rows above that limit. Each generation's set-up has one more all-reduce of four numbers.

**Tests.** `ExchangeModeTest.NoStepOfADefaultJobIsStaleAboveTheLimitOnTheCut`, and the `upstream-sums-25` case of `test_default_job_without_evidence_of_stability_has_the_bits_of_its_reference`.
