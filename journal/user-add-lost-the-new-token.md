# `user add` revoked a token and lost its replacement

**Found by** an independent test of operations, as a lead.

**Symptom.** With a read-only or full `--output` directory, `user add` for an existing user failed, and that user's token was revoked.

**Cause.** The first write came after the request that replaces the token.

**Fix.** Before the request, the command writes the same files with a placeholder token into a temporary subdirectory. If a write still fails after the request, run the command again with another directory.

**Test.** `test_unwritable_output_directory_keeps_the_earlier_token`.
