# OGB's binary edge features were dropped

**Found by** the outside check of 0.2.0 (inputs). raw/data.npz gave 0 edge features instead of 3, and split_dict.pt only
a missing-file error.

**Cause.** The importer extracted a fixed list of members.

**Fix.** It reads edge_feat, reports other members and files, and says how to convert the pickle.

**Test.** `test_ogb_arrays_are_used_or_reported` in tests/e2e/importing/test_input_formats.py.
