# `cluster down` from another container ended unrelated processes

**Found** by an independent test of operations. In another PID namespace, the command ended six `sleep` processes and exited with 0, while the cluster kept serving.

**Cause.** It trusted the process ID in each held lock file, which is valid only where the node runs, and never checked that the locks were released.

**Fix.** That ID counts only if its process has the lock file open. `cluster down` fails if a lock is still held afterwards, and `cluster up` refuses such a directory before it changes anything.

**Test.** `test_a_node_of_another_host_is_reported_and_its_pid_is_not_signaled` in tests/e2e/deployment/test_local_cluster.py.
