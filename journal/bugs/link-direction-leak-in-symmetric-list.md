# The direction of a pair still revealed its label in a partly symmetric list

**Found by** an independent test of the clients.

**Symptom.** With each link in both directions and each negative once, the test ROC-AUC of a random graph was 0.74 unless `--undirected` was given.

**Cause.** [Directions are drawn](link-direction-reveals-label.md) for a symmetric graph, but the negatives counted as edges in that decision. So did held-out links, which lists often have only once.

**Fix.** Directions are also drawn if the graph that remains is symmetric. Treating such a list as undirected altogether would have refused those that have a link and its reverse in different splits.

**Cost.** One more pass over the edges. Such an input gets another checksum.

**Test.** The forms `symmetric_links` and `symmetric_training_links` of `test_random_links_cannot_be_predicted`.
