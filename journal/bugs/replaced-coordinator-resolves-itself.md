# A replaced coordinator that resolved its host name to itself removed its successor's member

This was the open remainder of a bug that an independent test of operations had suspected; see [etcd](etcd.md).

**Cause.** A joining coordinator checked only through its own resolver that no other process answers at its address.

**Fix.** Before it removes a member at its address, it asks both other supervisors whom they reach there, and stops if that is another process.

**Cost.** Two more requests per join.

**Test.** `EtcdIntegrityTest.ReplacedCoordinatorThatResolvesItsHostToItselfLeavesTheMembersUnchanged`.
