# A model of 0.2.0 with the classes false, true and unknown got no metrics

**Found by** a review, as a lead.

**Symptom.** `predict` on a newly prepared dataset warned that the label names are not the model's.

**Cause.** 0.2.0 named those classes False and True, and names were compared exactly.

**Fix.** Between the two releases' preparations, booleans match in any letter case. If the spelling changes the order of the classes, as with `other`, the dataset still gets no metrics; its input files do.

**Test.** `test_boolean_classes_of_0_2_0_match_a_new_dataset_with_their_order` in tests/fixtures/test_stored_preparation.py.
