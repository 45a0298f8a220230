# The preparation of datasets and models of 0.2.0 and earlier

**Problem.** Those releases computed five things differently: generated degrees, feature statistics, the matching of reverse edges, the names of boolean classes, and the first ID of a Matrix Market file. One flag, `uses_legacy_values` or `has_legacy_values`, selected all five in 17 source files, and also meant that the missing value policy was unrecorded.

| Option | Result |
|---|---|
| Delete the old computations | Rejected. An old model would get other features than it was trained on, and an old checkpoint would refuse its own input, whose checksum it records. |
| **Convert the flag on loading** into five named `ValueRules` and `is_imputation_unknown` | Chosen. Each importer reads the rule that concerns it. `preparation_migration.cc` knows which releases had which rules, and has the checks between them. |
| Also move the stored `preparation` from `feature_name_hashes` to the top of the manifest | Rejected. The documented checksum covers every other top-level key. Covering it would give the same graph another checksum, which checkpoints refuse. Exempting it would make readers that follow the format of 0.3.0 report each new dataset as damaged. Only `format.cc` knows the nesting. |

**Check.** The tests of all stored fixtures pass unchanged. For 69 variants of two CSV tables, the builds before and after gave the same manifests and refusals.
