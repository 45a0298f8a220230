# An emptied member of two could not restart beside a blocked supervisor port

**Found** by reading the code, and then reproduced. One coordinator is down, the second has a blocked supervisor port, and the third restarts with an empty directory. There was no leader until the port was opened.

**Cause.** A supervisor accepts a [sent status](blocked-supervisor-port-prevented-restart.md) only from the other one of two recorded members, and an empty directory records none.

**Fix.** A supervisor without a record uses the sender's, while it reaches nobody else. It has no log that a replaced machine could misuse, and joins only the member at the sender's present address. If it reaches the third coordinator, those two restart instead, since the sender's other ports may be blocked too.

**Cost.** None.

**Test.** `test_emptied_member_of_two_restarts_although_the_supervisor_port_of_the_other_is_blocked`.
