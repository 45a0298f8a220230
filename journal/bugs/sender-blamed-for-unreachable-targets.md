# A healthy member was excluded after three unreachable replica targets

It was a known limit of the failure detection, for jobs whose members are all on one machine.

**Cause.** A checkpoint error that lasted three failure timeouts excluded its sender, although each failed target can take one timeout and further machines were untried.

**Fix.** The sender is not blamed while its present target is on an untried machine. That ends once a member has failed as its target, since their link works, or after eight machines. Without that bound, a sender that reaches nobody would try every machine of a large cluster.

The first version judged the present target before the failed one was replaced, and so still blamed the sender. Its test had too few machines to show that, and passed without the fix too.

**Cost.** Such a sender is replaced after up to eight failure timeouts instead of three.

**Test.** `SenderIsBlamedOnlyOnceEveryOtherMachineHasFailed`.
