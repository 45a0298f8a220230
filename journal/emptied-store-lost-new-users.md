# Users added to an emptied store were undone

**Found by** two independent tests, of the operator's tools and of the record of requests.

**Symptom.** A token issued before the workers reached an emptied store got 401 afterwards, and the token that it had replaced worked again.

**Cause.** The restoration keeps users of a later term than the list's, but nothing set a user's term.

**Fix.** `handle_create_user` sets it.

**Test.** `test_user_that_an_emptied_store_added_outlives_the_restored_list`.
