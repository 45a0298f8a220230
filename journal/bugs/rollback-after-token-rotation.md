# A rollback after a rotation of the token dropped every user

**Found** by a review of the documents, and reproduced by an independent test: after `cluster rotate --token` and an emptied store, a confirmed user's token got 401. The only sign was a line in the log.

**Cause.** Workers must not be able to forge users, so a copy's users are signed with the hash of the administrator's token. The new hash did not verify the old copies, and the leader adopted them without their users.

**Fix.** A rotation keeps the replaced hashes in the coordinators' credentials. A token may be rotated because it leaked, so they verify a copy only while the store has confirmed nothing with the new one. A first version retired them when the leader began to serve, which an emptied store does before any worker has connected. A copy that no hash verifies is not adopted: the API answers 503 until the hash is supplied, or `remove-machine` gives the users up. A separate key that is never rotated was rejected, because an upgraded cluster would have had to keep its first token's hash as that key for good.

**Cost.** One more file in `credentials/`, which the documented copy includes.

**Test.** `test_users_survive_a_rollback_after_rotations_of_the_token`, `ReplacedTokenVerifiesACopyUntilTheStoreKnowsItsSuccessor` and `OnlyAValidSignatureRestoresUsers`.
