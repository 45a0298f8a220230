# Importing tables in linear time

## Problem

Nodes are numbered by ascending ID, so the import wrote each row of an unsorted table to its position in the feature matrix. Once that
matrix exceeds the page cache, each row costs a page read and a page write. With 256 features, 2.5 times the nodes took 5 to 6 times as long,
which projected to 12 to 15 hours for 300 million nodes. Parquet edges were first written as CSV, 41 bytes for two 64-bit IDs.

## Changes

All runs use `bench.prepare.measure_tables`: the road-sensor graph with 256 features and random 64-bit IDs, on a virtual Zen 5 machine whose
other cores and disk were busy. Every half second it evicts the files from the page cache, and it checks each dataset against the generated graph.

| Change | Gain by itself |
|---|---|
| Rows, labels, arrays and sparse entries go through the external sort that edges already used | System calls per node fell from over 0.5 to 0.11 |
| The IDs, labels, splits and categories of a wide text table are copied to a column file | Two passes over the text instead of four or five |
| Parquet becomes a column file, with the features too, so Python neither formats nor transposes | 16 bytes per edge instead of 41 |
| From 4 GiB on, features keep the table's order until the sort by shard | One write and one read of them less, and 5.0 s of a critical path of 23.6 s at 2.3 million nodes |
| Text buffers are kept across part files | The serial time of the first pass fell from 1.6 to 0.5 s, and that of the edges from 1.8 to 0.5 s, in one noisy run each |
| IDs are in a hash table, and endpoints are looked up 64 at a time with prefetching | Not timed alone; lookups are now 3 to 4% of the samples at 600,000 nodes. The earlier bucket index became a binary search for clustered IDs |
| With little memory, the sort uses fewer and larger buckets | Not measured. By arithmetic, it made one write per row for 300 million nodes within 12 GiB on 32 threads |

Together, without the change for 4 GiB, in alternating runs on 500,000 nodes as CSV, with 3 cores:

| | Seconds | Core-seconds | Disk I/O, GB |
|---|---|---|---|
| Before | 74.8, 62.0, 71.8 | 49 to 55 | 14 |
| After | 13.8, 22.7, 20.2 | 23 to 24 | 8 |

The statistics cover 65,000 evenly spaced nodes, which are scattered in features that keep the table's order. The first version read them again
for each statistic: with the threshold lowered to 0, this input took 44 s. They are now copied once, which gave 23.8 s and 7.3 GB
(one run each). Those are the only reads of single rows, and their number does not grow with the graph.

## Linearity

The limit is 600 MiB for both sizes: a quarter of the larger Parquet input, and a thirteenth of the larger CSV. The smaller inputs cannot
run within a quarter of their size, because `prepare` reserves 223 MiB for the shard graph.

| Input | Nodes | Seconds | With ten times the nodes | Ratio of the medians; worst pair | Peak MiB |
|---|---|---|---|---|---|
| CSV | 230,000 | 9.9, 12.0, 10.8 | 89.7, 92.4, 50.1 | 8.3; 9.3 | 129 |
| Parquet | 230,000 | 8.1, 7.3, 6.7 | 75.5, 71.3, 75.1 | 10.3; 11.3 | 263 |
| Parquet, text IDs | 100,000 | 5.1, 5.1 | 30.7, 37.5 | 6.7; 7.4 | 275 |

A few seconds of partitioning do not grow with the graph, which lowers the ratios. The disk I/O grows 11 to 12 times, because fewer files are
read back before their eviction.

## Projection

The target is one hour on 32 cores for 300 million nodes, 130 times the largest measured table. Dividing the processor time by 32 gives
5 minutes, which was the wrong guess: on 12 shared cores, `prepare` kept only 1.7 to 2.5 busy. So a temporary build ran the schedule of 32 threads on one
core, and added each loop's longest task or a 32nd of its work, whichever is more, to the time outside the loops. That is the critical path.

| | CSV | Parquet |
|---|---|---|
| Core-seconds at 2.3 million nodes | 73 | 55 |
| Critical path, without ordering and mapping the shards, whose number is fixed | 12.6 s | 9.0 s, and 6.2 s of conversion on 3 cores |
| The same, projected | 27 minutes | 33 minutes |
| Disk I/O, projected from the measured I/O less the sort that large features skip | 4.9 TB | 4.0 TB |
| At this machine's 1.2 GB/s for writes and 1.8 GB/s for reads | 54 minutes | 44 minutes |
| Total on this disk, from full overlap to none | 54 to 81 minutes | 44 to 77 minutes |
| Total at 3 GB/s | 27 to 54 minutes | 33 to 55 minutes |
| Roofline: one read of the input, and one external sort into the dataset of 0.33 TB | 2.1 TB; 12 minutes at 3 GB/s | 1.3 TB; 7 minutes |

So the hour needs a disk of about 3 GB/s. The projection omits that larger per-node arrays miss the processor's caches more often.

## Not chosen

| Option | Why |
|---|---|
| Arrow's C++ library in the binary | It would save the column file, 0.8 TB of I/O, but it is a large dependency for every worker |
| A pipe from Python | The import reads a table several times |
| Sort-merge join of the edges with the IDs | Two more sorts of the edges. The dictionary takes 22 bytes per integer ID, and the partitioner needs 40 per node anyway |
| Parallel writes | Buffered writes to one file take its lock. Writing the nodes is the longest serial phase, at 3.2 to 3.6 s; direct I/O was not tried |
| Parsing features only after the partitioning, straight into the sort by shard | It would save 0.6 TB more, but report a bad value late. Not built |
