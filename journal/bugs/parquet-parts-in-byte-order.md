# Parquet parts were read in byte order

Found by an independent test of the clients. With `part.0.parquet` to `part.11.parquet`, the nodes of 10 parts got other rows of a feature array, and the accuracy was 0.52 instead of 0.89.

**Cause.** The files were sorted as strings, whereas text parts are sorted by their numbers.

**Fix.** Runs of digits compare as numbers, also in directory names. Such a directory now gives another dataset if the row order matters.

**Test.** `test_parts_are_read_in_the_order_of_their_numbers`.
