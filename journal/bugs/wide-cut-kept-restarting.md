# A cut between two large groups of machines restarted a job for 125 failure timeouts

**Found** by an independent test of recovery. Of 64 machines, 16 lost their links to 45 others, and all still reached the coordinators. A job of 63 workers saved again only after 21 generations.

**Cause.** A generation stops at its first collective, so it revealed at most 4 of the 720 broken links. The [record of failed pairs](recovery-repeats-broken-links.md) therefore needed attempts in proportion to the product of the groups' sizes. The link probe passes if any peer answers, so it said nothing about groups.

**Fix.** The members and the idle workers probe both ends of one broken link. A worker that reaches exactly one end is on its side. If a broken link then joins the two sides, the job avoids the smaller one, until each of its workers reaches both ends again. Otherwise the ends of the new link are probed. The results count after four failure timeouts, because [links may be slow to open](slow-links-looked-isolated.md). In one run of the same test, the job trained again after 12 failure timeouts, in its second new generation.

**Rejected.** Recording every pair of machines of the two sides would take 250,000 entries with 1,000 machines, in each placement.

**Limit.** The sides are not stored, and are forgotten if an end is lost. The job can then grow onto the smaller side, and finds the cut again. A link that passes connections but no large packets gives no sides.

**Cost.** Two more connections per probe and worker, from a broken link until two minutes after it or the cut's end.

**Test.** `WideCutTest` and `EachLinkEndHasItsOwnResultWhileItIsOrdered`.
