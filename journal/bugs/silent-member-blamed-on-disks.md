# A paused worker was reported as a fault of the disks

**Found** by CI, where `test_a_lost_worker_is_named_and_the_job_continues_when_it_returns[pause]` failed once. The job stalled with "the manifest of step 200 is not yet stored on two machines; check the workers' disks".

**Cause.** The pause fell between a commit and its save. The storage diagnosis then reached its timeout before the wait limit did, and a stall's reason hides the notice of an unresponsive worker. Every other storage diagnosis could hide a silent member in the same way.

**Fix.** `diagnose_storage` reports no fault of a disk, a holder or a piece while a member is silent. The job then shows that member until it answers or the wait limit replaces it, as after a pause at any other moment. It costs nothing.

**Test.** `UnsavedCommitTest.MemberThatFallsSilentAtTheCommitIsNamedInsteadOfTheDisks` forces that order. The test that failed is unchanged.
