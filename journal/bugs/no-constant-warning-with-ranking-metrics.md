# A useless link model got no warning with `--metric mrr`

**Found** by an independent test of the clients, on a random graph.

**Cause.** The constant's score was computed only for a selection metric that follows from sums, and the ranking metrics are added later.

**Fix.** With a ranking metric, the model is compared by ROC-AUC. A constant's own MRR and hits are no baseline: it ties all ranks, so even a random model beats it.

**Test.** `test_a_link_model_at_chance_level_is_reported_with_a_ranking_metric` in tests/e2e/export/test_inference_routes.py.
