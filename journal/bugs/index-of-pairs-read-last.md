# Pairs with the source in their index were reversed

Found by an independent test of the importers. `predict_pairs` scored (user, item) rows as (item, user) if `user` was the DataFrame's index or a directory key.

**Cause.** Both are appended after the columns, and two columns with unknown names are read by position.

**Fix.** An index comes first, as pandas prints it. A directory key can be either endpoint, so it needs a known name or `pair_columns`; such a call was accepted before.

**Tests.** `test_index_of_pairs_is_their_first_column`, `test_directory_key_of_pairs_is_an_endpoint_only_by_its_name`.
