# A replaced coordinator removed the member of its successor

An independent test of operations suspected this of an old machine that boots again.

**Cause.** A joining coordinator removes the member at its configured address, or adds one, without checking that the address is still its own.

**Fix.** It joins only if every member is in its cluster file, and no other process answers at its address. An old machine that resolves the shared host name to itself is not recognized.

**Test.** `EtcdIntegrityTest.ReplacedCoordinatorThatStartsAgainLeavesTheMembersUnchanged` failed without it.
