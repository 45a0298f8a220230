# Python dropped `archive_directory=""`

**Found by** an independent test of the clients, as a lead.

**Symptom.** A job from `resume_from` kept writing to its checkpoint's archive.

**Cause.** An empty option was omitted, and this flag's default is the checkpoint's value.

**Fix.** The empty value is passed on.

**Test.** `test_an_empty_archive_directory_turns_off_that_of_a_checkpoint` in tests/e2e/python_client/test_python_conversion.py.
