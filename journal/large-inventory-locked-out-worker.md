# A worker with over 300,000 pieces could not join a leader

Found by the outside check of 0.2.0 (sizes).

**Cause.** The inventory was one message, which has at most 16 MiB.

**Fix.** Any larger heartbeat is sent in fragments, which the coordinator joins per connection before the leader sees it. Pages of jobs would have shown half an inventory to the rollback guard, and would not have covered one large job or many changes at once.

**Tests.** `LeaderLinkTest.SendsAnInventoryAboveTheMessageLimitInFragments` and `WorkerConnectionsTest`.
