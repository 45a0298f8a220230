# A Slurm job on two nodes idled after the loss of the second

**Found by** a review of the script.

**Symptom.** The script neither ended nor requeued.

**Cause.** It requeued only when no coordinator answered. The sole coordinator on the first node still answers, but one machine cannot save a step.

**Fix.** On two nodes, the script asks Slurm for lost nodes every 20 s while it waits, and requeues. Its export starts up to 20 s later.

**Test.** `test_the_script_requeues_after_the_loss_of_the_second_of_two_nodes`, which failed without the fix.
