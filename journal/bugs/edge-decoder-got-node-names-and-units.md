# A new edge decoder got the class names and target units of its captured node model

**Found by** an independent retest. Numeric class names of the nodes turned an edge regression into a classification, edge classes among the nodes' got all of their outputs, and an edge regression was scaled like the node targets (test RMSE 163,074 instead of 1.5).

**Cause.** Only `--new-output-layer` discarded the model's class names and target units. [An earlier fix](edge-decoder-got-node-classes.md) removed the check that refused the first case.

**Fix.** A new decoder discards them too.

**Cost.** An unfinished run of 0.4.0 that inherited other names or units is refused as a run with other settings, and must be repeated.

**Tests.** `test_new_decoder_ignores_the_class_names_of_the_nodes` and `test_new_decoder_ignores_the_target_units_of_the_nodes`.
