# A new edge decoder got the class count of its captured node model

**Found by** an independent retest. A node classifier of 4 classes became the encoder of a binary edge task, whose decoder then had 4 outputs. Release 0.4.0 was not affected.

**Cause.** The rule for [a graph without the model's last classes](absent-last-class-dropped-metrics.md) also applied where the targets changed from nodes to pairs.

**Fix.** That rule and the comparison of the class names apply only to targets of the same kind.

**Cost.** None.

**Test.** `test_new_decoder_of_a_node_model_has_the_classes_of_the_edges`.
