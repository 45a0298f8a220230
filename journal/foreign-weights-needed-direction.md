# Another program's weights needed `--directed`

**Found by** a review, as a lead.

**Symptom.** `--initial-weights` refused a directed input for a file from the safetensors library with the metadata `format=pt`. Release 0.2.0 accepted it.

**Cause.** Release 0.1.0 wrote the same metadata, and its files [need a direction](old-weights-lost-reverse-edges.md).

**Fix.** Every release sorts the keys of the header, whereas the library starts a tensor with `dtype`. Only a sorted header counts as a release's.

**Test.** `test_only_weights_of_a_release_need_a_direction`, which failed without the fix.
