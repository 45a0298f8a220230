# An upgraded job exported another layer's embeddings

**Found by** the outside check of 0.2.0 (operations).

**Symptom.** For a finished job of 0.1.0 with a linear head, `export --embeddings` gave the stored array, which is not the input of the head.

**Cause.** Stored results were used whichever release had written them.

**Fix.** They are recomputed if the checkpoint's settings are those of 0.1.0. An empty `release` in the model state does not prove that, since any job of no steps has one.

**Test.** `tests/fixtures/test_stored_embeddings.py`, on a cluster that 0.1.0 wrote.
