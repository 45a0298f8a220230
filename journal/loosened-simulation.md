# The simulation was loosened after seeds failed

**Found by** a review of the tests that came with the [witnesses](drained-machine-blocks-sole-coordinator.md).

**Symptom.** Four changes let failing seeds pass, and could hide stalls and deletions. Each was undone, and 1,880 seeds were run.

| Change | Failures without it | Now |
|---|---|---|
| The operator removed a destroyed machine whenever any message named it. | Seed 130: one machine was destroyed, another emptied, and the store rolled back. Later 27,000,042: the last witness was destroyed. | The guard may wait only if a fault has left another worker without a list, or if a sole store shares a worker's disk and that worker has restarted or the store was rolled back. A last witness is excused only for such a store, after recent faults of all other machines, at most one of them undrained. |
| Lasting faults waited until the job was accepted. | Seeds 54, 169, 431 and 793: a fault left one machine before the submission was confirmed. | Faults do not wait. A refusal passes only if the injected fault leaves no two machines that can write and reach the coordinators. |
| A rollback that would resemble a new cluster used a later backup. | Later, seeds 28,000,687 and 28,000,725: one key gave two jobs. | It is skipped again. The second seed showed [a bug](second-leader-of-emptied-store.md). In the first, further faults stopped the last worker that knew the cluster, which is [outside the promises](../docs/reference/guarantees.md#what-is-outside-them). A seed that loses a job in exactly that state ends there. |
| A replica that a fault had destroyed justified the deletion of a surplus one. | Seeds 27,000,237 and 28,000,028 | A bug: the leader now has the kept replicas verified first. Only a replica destroyed in the 2 s before the deletion still counts, as in seed 28,000,672. |

The first two demanded what no safe system can do. In seed 130 the leader sees the same as if the destroyed machine were only down, and had saved a step together with the emptied one. A last witness [cannot be replaced](drained-machine-blocks-sole-coordinator.md). And a job that one machine has stored is lost with that machine's disk and the store.
