# A feature named `latest_setting` was taken for a split

**Found by** a review, as a lead.

**Symptom.** `prepare` refused to draw a split beside that 0/1 column. Release 0.2.0 accepted it.

**Cause.** The pattern ran on the name without separators, which contains `testset`.

**Fix.** It matches whole words, delimited by other characters than letters or by a change of case. `testmask` and `testsplit` still count inside a word, because a test of the fix showed that `traintestsplit` had become a feature.

**Test.** `test_a_feature_with_a_split_name_inside_its_words_is_no_split`, which failed without the fix.
