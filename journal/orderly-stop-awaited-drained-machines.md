# After an orderly stop, the leader waits for two drained machines (open)

**Found by** an independent test of the operator's tools.

**Symptom.** Two machines were drained and off. The other workers were stopped one after another, and then the three coordinators. After the restart, the API answered 503 and named the drained machines. Killing all nodes at once did not have this effect.

**Cause.** A replicated store drops its witnesses once too few machines are up, and workers that shut down count as lost. Without witnesses, a restarted leader needs all machines but one.

**Not fixed.** The store could keep every machine but the drained, lost ones as witnesses. By the code, a cluster whose machines all stop in turn and are replaced by new ones would then save nothing until `remove-machine`. That trades one outage for another with the same remedy, so it was not built.

**Test.** `test_cluster_restarts_after_an_orderly_stop_while_two_machines_are_off` is expected to fail.
