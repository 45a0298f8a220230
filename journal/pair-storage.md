# Storing node pairs and splitting links

A target on every edge of a 6-billion-edge graph must be prepared out of core, and a line graph would exceed the node limit.

## Choices

Only the chosen options were built. The others were rejected by reasoning, so they have no timings.

| Question | Chosen | Rejected |
|---|---|---|
| Where pairs are stored | A file of their own, in the destination's shard | Extra columns of `edges.bin`: saves 8 bytes per pair, but negatives are not edges, and `predict --pairs` would rewrite the graph |
| How a pair gets its edge's features | A copy: by row if the pairs are the edges, and otherwise by a search in the shard's written edges | An edge index per pair: `--undirected` and the sort lose the input's edge order, and pairs that are not edges could have no features |
| Some pairs are not edges | No pair gets features | Zeros for those: the features would reveal which pairs are links |
| Finding duplicates, reverses and unlinked negatives | One external grouping of edges, pairs and random candidates by a hash of both nodes | Grouping by node, where a hub's block exceeds the memory limit; a hash set of edges, at 48 GB or more |
| Splits during `prepare` | One byte per pair in memory; 14 bits with all flags, or 10.5 GB for 6 billion | On disk: an index list has any order, so it needs random writes or one more sort |
| Endpoints for the results | A second copy in input order, 8 bytes per pair | Sending them from the workers: 20 instead of 12 bytes per pair in each replica of the results |

Three leaks needed their own handling. Generated degree features are computed again without the held-out edges. An undirected link gets a random
direction, since an input that lists the lower ID first would differ from the negatives. The rows with label 0 of an edge list never become edges.
At first, each of these held only for some forms of input; see [the direction of links](bugs/link-direction-reveals-label.md).

## Measurements

`python -m bench.prepare.measure_pairs --pyg`, road-sensor graphs, `--memory-limit 700MiB`, two cores of a busy AMD Zen 5 machine, with the
temporary files in the page cache. The small graph ran twice and the large one once.

| | 7.0 million edges | 70 million edges |
|---|---|---|
| Node targets | 4.0 and 4.7 s, 111 MiB | 24.6 s, 151 MiB |
| A target on every edge | 4.5 and 4.9 s, 119 MiB | 35.6 s, 238 MiB |
| Link prediction | 7.5 and 8.5 s, 120 MiB | 45.3 s, 195 MiB |
| PyTorch Geometric's `RandomLinkSplit`, with its import and without partitioning | 18.1 and 20.2 s, 1,313 MiB | Not run |

Ten times the edges took 8 to 9 times the CPU time.
