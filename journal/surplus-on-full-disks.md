# Disks that repair had filled kept their surplus replicas

**Found by** an independent test of operations. Release 0.2.0 shows it too.

**Symptom.** Three disks were 75% full. One worker was down for 8 s, repair filled the other two, and both stayed excluded after its return. Nothing was saved or accepted any more.

**Cause.** A faulty worker neither counted as a holder nor lost [surplus replicas](surplus-replicas.md). Its exclusion waited for space, and the space waited for the exclusion's end. The deletion also waited for the manifest's new revision, which a completely full disk cannot store.

**Fix.** Faulty workers now count, but rank last. So no healthy worker loses a replica because of a faulty one, and both kept replicas are still verified first. The deletion no longer waits for the revision. In the original case all three workers are usable within 20 s.

**Failed attempt.** With one ranking per job, the same full disk lost every surplus replica, and the other stayed full. Workers with a storage error are now ranked by a hash per file.

**Regression.** A second independent test found that the new ranking could put two holders of one machine first, and both were kept. The second is now surplus too, which `ASecondReplicaOnOneMachineIsSurplus` checks.

**What remains.** The leader does not know the free space. Repair can fill the other disks while a machine is away, and the shares are uneven afterwards: one run ended with 75, 96 and 35%.

**Test.** `SurplusReplicaTest.FullDisksLoseTheirSurplusAndTheHealthyHolderKeepsItsReplicas`.
