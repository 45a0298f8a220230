# uint64 IDs were refused

**Found by** the outside check of 0.2.0 (inputs). The error asked for text_ids, which had no effect.

**Cause.** IDs from 2^63 looked like stray text among integers, and the converter's flags replaced the user's.

**Fix.** Such IDs are accepted. A user's option is kept, or refused if it contradicts the converted files.

**Test.** `test_uint64_ids_keep_their_values` in tests/e2e/python_client/test_python_conversion.py.
