# Three losses and outages that no restart rule can prevent (open)

**Found** by a review of the documents, and reproduced by independent tests. A leader decides from the bytes of the running nodes alone. If two histories leave the same bytes and require opposite answers, no rule is right in both.

## Two outdated disks

A removed machine B returns beside a snapshot of the store and of the other holder A, while B's replacement C is down. Every running node then has the bytes that a power cut at the time of the snapshot leaves. After that power cut, A and B are all holders, and the cluster must serve. So it serves here too, without the changes that A and C confirmed.

| Considered | Why it fails |
|---|---|
| Erase or mark B when it is removed | `remove-machine` is for a machine that does not answer |
| Refuse disks whose last write is old | A long outage looks the same, and clocks would decide safety |
| Require a command after every restart of the store | The cluster would not recover from a power cut by itself, and the administrator knows no more than the leader |
| A counter outside the snapshot, as in the credentials | A snapshot of the machine includes it |

**What holds.** The first running worker with a copy or list of the later history causes 503, and that history stays whole on its holders until an administrator chooses.

**Test,** expected to fail: `test_returned_machine_does_not_hide_a_rollback`.

## The store and every copy are lost

No node has the records, so nothing can restore them. More holders only move the limit: every machine up to eight holds a copy already, and a lost holder is replaced at once. The manifests on other workers have no owner, name or idempotency key. Rebuilding jobs from such partial records was the design of 0.3.0, which [undid confirmed requests](../restart-rule.md#problem).

**What holds.** The loss is never served as an empty cluster. The API answers 503 until an administrator gives the changes up, whether a node still [lists the holders](empty-store-served-despite-lists.md) or [none does](empty-directories-began-second-history.md). Archives and exports continue the jobs.

**Test,** expected to fail: `test_job_outlasts_the_store_and_every_holder`.

## Up to four machines restart without one

Two machines must be able to save, so W = 2. One disk may be old. With the absent machine and the old disk as the two that confirmed a change, the others show exactly what they show if that change was never made. Serving would lose it in the first history, so the leader waits in both. With W = 3, two failures among four machines would stop every save, which the guarantees exclude. Using W = 3 only while three machines are up does not help: the absent machine and the old disk may have continued with W = 2 after the others failed.

**What holds.** The error names the machine, and `remove-machine` ends the wait. Holders that kept running prove that their disks are current, so only a restart of the workers too has this effect.

**Test,** expected to fail: `test_three_machines_restart_without_one`.
