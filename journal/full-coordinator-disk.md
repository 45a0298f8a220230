# One full disk and one restart stopped all coordinators

An independent test of operations filled one coordinator's disk and restarted another. That one stayed a learner, and the API was down from 33 s on.

**Cause.** The promotion waits until both voters have recorded the members. The failed write also counted as a lost quorum, so the supervisor stopped a working member, which could not start again.

**Fix.** A record that cannot be replaced is overwritten in place, and a failure to write it stops no member. That alone failed 2 of 3 runs: etcd's database grew and ended the member while it was one of two voters. So a member with under 16 MiB free now also leaves while the other two vote, is chosen last in a restart, and joins only when it has space. A disk that fills while another coordinator is down still ends the quorum.

**Test.** `test_member_with_a_full_disk_leaves_the_quorum_until_it_has_space` fails with 0.2.0.
