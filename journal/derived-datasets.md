# Derived datasets

**Partly superseded:** hard links, which reflinks and copies replaced.

New labels needed a whole `prepare`: 337 GB and up to 50 minutes at the lab's size (projected). `nodes.bin` interleaved each
node's label and split with its features, so no file could be shared.

## Sharing

| Option | Outcome |
|---|---|
| The manifest names a parent dataset, or symbolic links | Not built. Deleting or replacing the parent breaks the child, and an HTTP reader needs a second location. |
| Hard links | Chosen, measured below, and later [replaced by reflinks and copies](bugs/importing.md#copying-over-a-dataset-damaged-those-derived-from-it). Every dataset is an ordinary whole directory. Another file system, or another user's files under `fs.protected_hardlinks`, get a copy and a note. |

A link may have another name than its source. The parent's `nodes.bin` therefore becomes the child's `features_0.bin`, whose
first words per record are skipped, and a dataset of format 1 needs no migration. The cost is reading 12 unused bytes per node.

Always writing features separately would be simpler, but would change the checksum of every graph, and so refuse to
continue an interrupted `train` of 0.1.0. `prepare` separates them from 4 GiB on, where reading them for the node order would take
more than seconds. The download cache was keyed by the dataset's checksum. It is now keyed by the hashes of a range's blocks.

## Measurements

`python -m bench.prepare.measure_derivation`: 5 million nodes, 88 million edges, 32 features, 3 threads, three alternated runs, on
32 cores with a load average of about 70, with the files in the page cache.

| | Seconds | CPU seconds | New MB |
|---|---|---|---|
| Whole `prepare` | 39.5, 46.0, 43.6 | 71 to 78 | 1,091 |
| Labels from an array | 1.3, 1.2, 0.8 | 1.2 to 1.7 | 62 |
| Labels from a shuffled CSV file, one write per row | 10.2, 11.6, 8.6 | 10.5 to 13.6 | 62 |
| The same, with rows sorted in a buffer | 3.6, 3.1, 3.1 | 4.0 to 4.7 | 62 |
| A drawn split | 2.1, 1.7, 1.7 | 1.9 to 2.7 | 62 |
| One more feature | 1.0, 0.8, 0.8 | 0.8 to 1.1 | 20 |

New labels take 12 bytes per node, which would be 3.6 GB, or 1.1%, at the lab's size.
