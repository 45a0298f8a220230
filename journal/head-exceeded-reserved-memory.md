# A model with a linear head exceeded its reserved memory

**Found by** an independent test of the clients.

**Symptom.** A two-layer GCN regression without steps, as in `predict`, peaked at 1.16 times its reservation on a graph with a high cut.

**Causes.** Admission and `plan` estimated the settings without `add_default_layers`, so they omitted GCN's default head. With `--linear-head on` and 5% training nodes, the ratio was still 1.04 to 1.08: the estimate assumed that the last point exchanges rows as narrow as the scores. Before a head, and in GAT and GINE, they have the hidden width.

**Failed attempt.** Correcting only the width left the first job's reservation unchanged.

**Fix.** Both are corrected, and the ratios are 0.67 to 0.70.

**Cost.** Such jobs reserve more: a GAT on the same graph went from 0.97 to 0.68.

**Tests.** `test_job_with_a_head_and_without_steps_stays_within_its_reservation` and `test_plan_includes_the_default_head`.
