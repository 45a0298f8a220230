# How much of a partitioned Parquet table `pyarrow.dataset` reads

**Problem.** `prepare_parquet` listed, parsed and typed `key=value` directories itself, although Arrow has a reader for
them. It also read DuckDB's `label=NULL` as a class.

**Options.** Each stage of `pyarrow.dataset` was tried with pyarrow 25.

| Stage | Result | Used |
|---|---|---|
| Listing | It skips a dangling link and `_temporary` without an error, and reads a linked directory twice | No |
| Discovery and decoding of keys and values | The same columns as before. It fails for a key that is always null, unless discovery gets a `null_fallback` that cannot occur | Yes |
| Type inference | It reads `007` as 7, and floats, bools and integers above 32 bits as strings. It fails if a file stores the key with another type | No |
| Scanning | Not tried: `ParquetFile` already reads in bounded memory, and errors must name the file and its row | No |

**Decision.** Arrow finds the keys and decodes their values as strings. The package types them as a text table's column is typed:
a spelling of a missing value is null among numbers. Among strings it is refused, because writers disagree on the name of null and
`None` is a plausible class.

**Cost.** The code is no shorter, and discovery opens each file once more. A value that is not UTF-8 after decoding is now refused.
