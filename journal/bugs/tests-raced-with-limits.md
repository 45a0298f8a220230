# Three tests failed now and then

**`test_short_pauses_move_nothing`** failed once on an overloaded host. It pauses a worker for 3 s, and was written before a spare replaced a worker that is silent for [3 s](../wait-limit.md). It had since passed only by the leader's delay of about 0.1 s: with pauses of 3.3 s it fails at once, with "worker-0 was lost". Its subject is the straggler detector, whose windows do not depend on the failure timeout, so it now sets a long one. `SilentMemberTest` covers the 3 s with a simulated clock.

**`test_a_cancellation_outlasts_the_leader_and_ends_when_it_cannot_save`** expects that a job whose member is killed saves nothing. The guard makes some of that job's early steps fresh. If the pause met one, the survivors rightly saved it. The job now runs without the guard.

**`test_new_checkpoints_leave_space_for_coordinators_on_shared_disks`** failed in one of six runs on a slower host. It sized the disks while one restarted coordinator was still joining etcd, whose files then took 16 MB. Its set-up now waits for three running voters. The limits are unchanged.
