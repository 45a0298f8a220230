# A quorum never computed some gradients

**Found by** the [promise checker](promise-checker-quorum.md), and listed by the outside check of 0.2.0.

**Symptom.** Under a quorum, 1 to 3% of the passes were never computed, and two thirds of those of a worker that was three times slower. Their predictions stayed in the weights, against the promise that each step's gradients are applied exactly once.

**Cause.** By design, a late worker started its next pass at the newest weights.

**Fix.** It computes every pass, in order. Every prediction is then replaced by its gradient before the next checkpoint. A replay still follows a record of 0.2.0 with skipped passes.

**Cost.** A quorum absorbs a delay of up to three steps, and no longer hides a worker that stays slow. The straggler policy therefore lost its exceptions for late workers, and moves their work like any other's. Their two tests went with them. The step time on shared machines was not measured again.

**Tests.** `TimedQuorumTest.ALatePartitionComputesEveryPass`. The simulation and the promise checker now report a skipped pass as a violation, where the simulation required one. Its planted settlement defects recognized late passes by a skip, and now do so by their early rows.

**Not done.** Only C++ tests check the value of a settlement; no outside record shows it.
