# A member with a lossy or delayed link was never replaced

**Found by** an independent test of recovery from faults. With 40% packet loss a job fell from 94 steps/s to about 1, beside two idle spares. A delay of 50 ms was missed in a job of three workers, and in a synchronous one of six layers.

**Cause.** The round trip had to be a quarter of the slowed step, which lasts many round trips or retransmission timeouts. And a worker reported the upper median of all its samples, half of which come from the slow peer in a job of three.

**Fix.** The round trip is compared with the job's usual step: its computation times the ratio that it had without a slow link. A worker reports the lower median of its peers' medians.

**Cost.** Not measured.

**Left open, and [fixed later](slow-link-of-two-workers.md).** In a job of two workers, both ends measure the same round trip. Replacing each end with a spare in turn would keep the digest, but was not built: its only evidence would be the job's own earlier round trip, and a busy host raises that too. In a larger job, the median worker tells the two apart.

**Test.** `StragglerDetectorTest.LinkIsSlowAlthoughAStepLastsManyOfItsRoundTrips` and `RoundTripTest`.
