# One job's long setting made `list` unreadable for every user

**Found by** an independent test of the API.

**Symptom.** An inherited standardization made each line 2,491 characters wide. With 400 jobs of 190 KB each, the reply exceeded the client's limit.

**Cause.** Only `program` was replaced by its checksum.

**Fix.** Any text of over 64 bytes is, except for the archive's path. `GET /v1/jobs/{id}` has the full value.

**Test.** `test_a_long_setting_is_listed_by_its_checksum`.
