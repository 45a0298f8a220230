# A firewall that dropped idle connections slowed a failover

**Found by** following up the [standing connections to followers](failover-evicts-workers.md), which carry only a TCP keep-alive every two minutes.

**Symptom.** With those connections dropped silently, a killed leader's successor had its four workers after 4.8 s instead of 0.4 s. None was lost.

**Cause.** A worker replaced an unacknowledged connection only half a timeout after the last directive.

**Fix.** It replaces a follower's connection once a heartbeat has been unacknowledged for a tenth of a timeout. The same failover took 1.8 s.

**Test.** `FailoverLinkTest.ReplacesAnIdleConnectionThatAFirewallHasDropped`.
