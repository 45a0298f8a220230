# A crash failed a replay on mixed instruction sets

**Found by** an independent test of recovery from faults. An AVX-512 spare replaced an AVX2 member, and the digest of step 1 differed. An ordinary job on mixed sets changed its digest although the right spare was idle.

**Cause.** A spare was compared with the set of any member, and the set of member 0 was preferred for every vacancy.

**Fix.** `fill_vacancies` first gives each partition a spare with its own set, and a replay no other. A queued replay that lacks them is stalled and says so.

**Cost.** None.

**Test.** `MixedInstructionSetsTest`.
