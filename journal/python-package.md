# The Python package

**Partly superseded:** the conversion of Parquet to CSV, which [linear-import](linear-import.md) replaced.

## Problem

Users hold graphs as arrays, PyTorch Geometric objects and Parquet tables, and want results in Python. A second
importer or a second training path would drift from the first, so the package had to add as little logic as possible.

## Parquet goes through CSV

| Option | Outcome |
|---|---|
| Map IDs and labels in Python, and write the NumPy layout | Not built. It repeats the ID dictionary and all checks of the text importer, with a Python object per string ID. |
| Link Arrow into the binary | Not built. It adds a large dependency to every worker for one input format. |
| Stream the named columns to CSV, and run the text importer | Chosen. It costs disk and time. |

Road-sensor tables with 32 features in one row group each, one run each, on a machine with a load average of about 600:

| Nodes | Edges | Parquet | CSV | CPU time in Python | Peak memory of Python |
|---|---|---|---|---|---|
| 250,000 | 1.1 million | 39 MiB | 96 MiB | 2.3 s | 187 MiB |
| 1,000,000 | 17.6 million | 199 MiB | 563 MiB | 8.9 s | 210 MiB |
| The same, with pyarrow's default reader options | | | | 8.2 s | 311 MiB |

`iter_batches` alone therefore does not bound memory; a buffered reader without `pre_buffer` does much better.
At 11 bytes per value, 300 million nodes with 256 features would need about 850 GB of CSV. At that size, use memory
maps or DGL chunks, which stay binary.

Formatting the CSV on one thread made Parquet the slowest way in: 13 to 17 s for the larger graph, against 6 to 9 s for the
same tables as CSV and 4.6 s as arrays. Batches are now formatted on four threads. Three alternating runs on 16 cores of a
busy machine, with equal checksums:

| Formatting threads | Conversion | Whole `prepare_parquet` | Peak memory of Python |
|---|---|---|---|
| 1 | 5.6 to 6.9 s | 12.6 to 14.2 s | 434 to 443 MiB |
| 4 | 1.3 to 2.0 s | 7.2 to 10.0 s | 628 to 652 MiB |

Why one thread took twice the memory of the earlier measurement, which used other files, was not examined.

Text loses what Parquet's types know, and each loss would have been a silent misread:

| Loss | Remedy |
|---|---|
| The strings `7` and `7.0` are one ID, and the class `-1` is unlabeled | String columns imply `--text-ids` and `--text-labels`. |
| A row of nulls is a blank line, which the importer skips | Null and empty IDs are refused first. |
| The importer trims spaces even inside quotes | Such strings are refused. |
| A feature named `label` or `train_mask` gets that role | Features get a prefix, and are selected by position. |
| Errors name a line of a temporary file | They are translated to the Parquet file and row. |

Columns are named explicitly, unlike those of text tables. The ID column must be known to see its type, and a default
of "all other columns" would turn a forgotten label into a feature.

## Queries use HTTP, and changes use the binary

Submission, uploads and export have idempotency keys, protobuf and checksums, and already exist in the binary. Starting
a process five times a second only to watch a job is wasteful, so GET requests, which are always safe to retry, use
`http.client`. The cost is two kinds of error: a refused query has an HTTP status, and a refused command does not.

## Ctrl-C

`train` saves a checkpoint on the first signal, and a repeated one ends it. In the terminal's process group it would get
Ctrl-C directly, while a notebook's interrupt or an exception from a callback must be forwarded. The child therefore has
its own session and gets exactly one SIGTERM: from the package or, through `PR_SET_PDEATHSIG`, from the kernel. Its
standard error is a temporary file, which needs no reader thread and cannot block it during a slow callback.

## Parquet features as an array

CSV took 11 bytes per feature value, or 845 GB for the lab's graph, and the importer then wrote 4 more. Python now writes
`features.npy`, which `prepare` reads in place if the integer IDs are sorted or the IDs are text. IDs, labels, splits and edges
still pass through CSV: mapping them in Python would be a second copy of the importer's rules, and a pair of int64 IDs is
hardly shorter than its text.

400,000 nodes with 256 features and 8 million edges, three alternated runs on a busy machine. The converted files exclude the
sort buffers of `prepare`.

| | Seconds | CPU seconds | Converted files | Interpreter's peak |
|---|---|---|---|---|
| 0.1.0 | 27.4, 30.7, 27.1 | 69 to 76 | 1,703 MB | 338 to 380 MiB |
| Array, sorted IDs | 12.7, 14.5, 16.4 | 23 to 26 | 586 MB | 254 MiB |
| Array, shuffled IDs | 17.0, 17.7, 18.7 | 28 to 29 | 996 MB | 253 MiB |

To give columns the roles that they have in a text table, Python writes 256 rows as CSV and asks `halograph columns`. Keyword
options are checked against the command's `--help`, which replaces two typed dictionaries that every new flag had to edit.
