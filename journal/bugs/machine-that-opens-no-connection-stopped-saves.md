# A machine that could open no connection stopped a job's saves

**Found by** an independent test of the core. A firewall dropped only the connections that one machine opened to workers. The job trained, but that machine's member could send no replica. With eight workers per machine, 13 generations began at step 0, and nothing was saved for 57 failure timeouts.

**Cause.** Only the member was excluded, and the next spare of its machine took over. The exclusion of a machine's isolated workers followed only a broken link between members.

**Fix.** While a member cannot send its replica, all workers of its machine probe their links. Its exclusion then covers those that reach no other machine. The same case now shrinks in its second generation, and has three saves after 17 to 19 failure timeouts (two runs).

**Cost.** Those probes.

**Test.** `CandidateProbeTest.MemberThatCannotSaveExcludesAllIsolatedWorkersOfItsMachine`.
