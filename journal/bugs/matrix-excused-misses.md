# The accuracy matrix excused nearly every miss, and few of its jobs were stale

**Found by** an independent review of changes to the tests.

**Symptom.** The matrix excused 22 of 23 misses. Only 371 of its 955 judged jobs read a stale row, and four of its six cells with ten cache rebuilds had none. Two tests of reduced formats never left the fp32 start.

**Cause.** A miss passed if the reference moved by over a point with its worker count at any step and on either split. No cell or test required stale rows. The reference with damping and averaging had been dropped, so their gains could mask a loss from stale rows.

**Fix.**

- Every miss fails its cell. The report gives the reference's range at the miss's own step and split, as information only. The further seeds, the test for a bias and `--baseline` served only to excuse misses, and are gone.
- A job with stale rows is compared with the better of its two references.
- The cells for formats, bounds, rebuilds and the main job use graphs with many labels, and fail without stale rows. The main job's ten graphs have 1,000 steps again.
- New cells have weight decay, a cosine schedule, focal and captured losses, class and sample weights, edge tasks, narrow models, late plateaus and 4-bit rows.

**Tests.** `test_cell_fails_with_any_miss_or_without_its_required_stale_rows`, `test_spread_of_a_reference_is_that_of_the_missed_step`, `test_gain_of_damping_and_averaging_does_not_mask_a_loss_from_stale_rows` and `test_each_reduced_format_changes_the_stale_steps_of_a_default_job`.
