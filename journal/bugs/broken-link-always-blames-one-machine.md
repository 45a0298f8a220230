# After one broken link, a job always leaves the same end (open)

**Found** by an independent retest of [the preemption for a failed link](failed-link-repeated-instead-of-a-preemption.md), and older than that change. Three machines had 2, 1 and 2 workers, and the link between the last two broke under a job of four with `--rebalance off`. The first and the last could run it. It kept the second machine's worker instead, and saved nothing in 12 generations. With 2, 2 and 1 workers it saved again after 5 s.

**Cause.** A broken link counts for both of its machines, so their counts stay equal, and the greater name is the suspect every time. The ranks of [the sides of a cut](job-stalls-beside-the-only-side-that-fits.md) ignore a side of one machine, and workers that reach both ends.

**Not fixed.** The other end should be the suspect if only then the remaining machines can hold the job. Exclusions, placement and preemption all depend on the suspect, so that rule needs more testing than there was time for. No attempt was built.

**Test.** `JobThatCannotShrinkLeavesTheEndOfABrokenLinkThatItCanReplace`, an expected failure.
