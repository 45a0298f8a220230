# `--new-output-layer` gave the new decoder no edge features

**Found** by an independent test of the clients. A GraphSAGE model that was fine-tuned on edge values had an RMSE of 416, against 60 from random weights, without any message. `--decoder dot` was refused for the replaced decoder.

**Cause.** The weights record `edge_features` as off if nothing read any, and the job inherited that, like `decoder`.

**Fix.** A new decoder inherits neither, and reads the dataset's own edge columns with the dataset's scaling. Where the graph layers could read edge features too but were trained without them, one setting governs both, so the command warns. The RMSE is now 62.

**Test.** `test_a_new_decoder_inherits_no_setting_of_the_replaced_one` in tests/e2e/continuation/test_repeated_flags.py.
