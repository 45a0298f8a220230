# A coordinator's name with a trailing dot kept etcd from starting

**Found by** an independent test of operations.

**Symptom.** After `cluster init --coordinator head.lab.`, etcd exited at each start with `x509: failed to parse dnsName constraint`.

**Cause.** A name with an empty label became a name constraint of the authority.

**Fix.** `format_alternative_name` refuses a leading, trailing or repeated dot. The corrected command can use the same directory.

**Test.** `test_host_name_with_an_empty_label_is_refused`.
