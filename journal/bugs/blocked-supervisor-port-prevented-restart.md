# Overlapping restarts never ended beside a blocked supervisor port

**Found** by an independent test of the metadata. A firewall blocked one coordinator's supervisor port, the other two restarted at once, and there was no leader until the port was opened.

**Cause.** The blocked coordinator was one of two voters, so the restart had to compare its log. Its own requests arrived, but a request may be outdated, so only a reply counted.

**Fix.** A supervisor whose request has failed puts a nonce in its replies during the next attempt. The other answers with a further request that has the nonce and its present status. That status was read during the attempt, exactly like a reply, so the rules are unchanged. No address vouches for such a sender, so it must have the recorded member's log. A blocked source keeps sending while its peer asks, since the peer confirms the invitation in the same way.

The first version accepted such a status from any member. An independent test then blocked all ports of one coordinator: it was invited instead of a healthy one, and nothing could be committed. A sent status now counts only where no restart is possible without it, that is among two members. The same test found an older fault: the blocked coordinator saw all three logs and started as the source, and its member then joined the restart of the other two. A source now waits until another supervisor has reached it, or has asked for its status.

**Cost.** Each such exchange takes up to a second.

**Test.** `test_overlapping_restarts_end_although_the_supervisor_port_of_the_third_is_blocked` and `test_coordinator_that_accepts_no_connection_is_omitted_from_a_restart`.
