# `/history` kept a gap after a piece's holder returned

**Found by** an independent test, as a lead.

**Symptom.** A chart that was first read while a history piece had no live holder lacked its steps until the next leader.

**Cause.** The leader cached the history as read up to the saved step.

**Fix.** It remembers the skipped pieces, and reads the history again once one has a holder.

**Test.** `test_the_history_has_no_gap_after_the_holder_of_a_piece_returns`.
