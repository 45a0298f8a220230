# A cluster that was stopped machine by machine needed one that stopped early

**Found** by an independent test of the metadata. Five workers were stopped in order, and the restart of the last three waited for the second.

**Cause.** A set keeps three machines, and the unavailable ones among them were chosen by their spread and names.

**Fix.** They rank by the time at which they stopped.

**Test.** `ClusterThatIsStoppedMachineByMachineKeepsTheLastThree`.
