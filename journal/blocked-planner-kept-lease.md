# A blocked planner kept the next term from starting

The outside check of 0.2.0 (services) blocked a dataset during a drain and then ended the term. The coordinator won again and served nothing. Its check of scale also saw about 60 plans start in 13 s.

**Cause.** The end of a term joined its planner threads, of which each move started one.

**Fix.** Planners belong to the process. A job has at most two, and its latest plan replaces one that has not started.

**Test.** `test_blocked_planner_does_not_delay_the_next_term` fails with 0.2.0, and `PlannerPoolTest` without the limit. A first version of the former used a FIFO, and passed with 0.2.0 because it released the planner by opening it.
