# Copies of the model state exceeded the reservation in recoveries and whitened jobs

Found by independent tests of storage and of scale. The survivors of one crash peaked at 354 to 384 MiB of 332, a sole survivor of eight at 408 of 319, and a whitened job without a fault at 212 of 184.

**Cause.** The estimate covered the copies of a checkpoint. It lacked the state that is serialized before an evaluation, the last update that a survivor keeps, and the state on which the survivors agree. A survivor also held the unused snapshot, and one message per receiver.

**Fix.** The snapshot is freed before the survivors' state is loaded. That state spreads through a binary tree, so no worker has more than two messages. The reservation includes the three copies.

**Cost.** The reservation rises by 53 bytes per weight, and for the whitened optimizer by 66 and 3.3 preconditioners.

**Tests.** `test_survivors_of_a_crash_stay_within_the_reservation`, `test_whitened_job_with_checkpoints_stays_within_its_reservation`.
