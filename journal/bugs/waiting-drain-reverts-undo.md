# A waiting `drain` reverted `drain --undo`

**Found by** an independent test of the operator's tools. Two seconds after a confirmed undo, the machine was draining again.

**Cause.** The command polled by repeating the request that starts a drain.

**Fix.** It polls the new `GET /v1/machines/{machine}/drain`, and fails once the drain is undone.

**Cost.** A script that repeats the POST still starts the drain again.

**Test.** `test_undo_ends_a_waiting_drain`.
