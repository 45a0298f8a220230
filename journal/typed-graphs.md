# Typed nodes and edges

Road graphs have several kinds of nodes and edges. Masks over one untyped graph stored 21.4 million feature values for ACM's 7.7 million, and ran every relation over all edges.

## Options

| Question | Choice | Rejected |
|---|---|---|
| Where types run | Programs only. The built-in layers build one. | Types in the layers' own kernels, which have no loop to restrict |
| Row order | A partition keeps its order, with the boundary first. The executor numbers the rows of each type on their own. | Sorting shards by type, which would change the partitioner, the halo and the pairs |
| Features | One file per type, without padding | One table as wide as the widest type |
| Exchange points | Independent fetches of equal width share a point, and one message. | A point per type, which multiplies the rounds and the caches |
| A node's sum over relations | The linear maps of one input are merged, so that its own row is multiplied once. | Merging in untyped programs too, which changes their bits |
| Negative links | The dataset stores samples of the relation's two types. | Drawing until a node has the type, which is slow for rare types |
| Node embeddings | One table for all types | A table per type, which needs new checkpoint pieces |

A first GraphSAGE layer depends only on static aggregates, so a captured model computes its halo rows without an exchange. A built-in model fetches them anyway, because its staleness control expects a point between each two layers.

## Checks

`tests/e2e/typed_graphs` compares seeded graphs with PyTorch Geometric. They have a type without features, one with fewer nodes than workers, duplicate edges, loops and a hub. The first 8 losses agree within 1e-5 on 3 workers. For GATv2 only the first 3 do: PyTorch's own losses in fp32 and fp64 differ by 1e-4 later.

## Accuracy

`python -m bench.models.typed_accuracy FILE`, on 3 workers. These are the mean test accuracies at the best validation step, with their deviations over 3 seeds. Only the types without features have embeddings, of width 32.

| Graph | Embeddings | Halograph | PyTorch Geometric |
|---|---|---|---|
| ACM | No | 84.4 ± 1.0 | 85.1 ± 4.8 |
| | Yes | 79.8 ± 0.5 | 80.1 ± 1.4 |
| Freebase | No | 42.2 ± 1.7 | 43.4 |
| | Yes | 53.8 ± 1.2 | 55.9 ± 3.4 |

The last column is of an earlier script for the same model. With `--peer`, this one gives 82.1 ± 4.3 and 43.4 without embeddings. Freebase has no features, so its model is almost constant without them.

## Step times

`python -m bench.models.typed_speed` times two GraphSAGE layers of width 64. These are medians and ranges of three runs on an otherwise idle AMD EPYC, on which the three measurements ran side by side on different cores. The graphs are generated, and most edges join nearby nodes.

With 4 types, 5 million nodes and 56.6 million edges, a step on 8 cores took 0.69 s (0.65 to 0.69). PyTorch Geometric, with edge lists and jemalloc, took 8.1 s (7.8 to 9.1): 12 times as long. Halograph aggregates the first layer's features only once, in the set-up.

On one core, with the same nodes and edges in each column:

| Edges as | 1 million nodes of degree 10, s | Ratio | 400,000 of degree 50, s | Ratio |
|---|---|---|---|---|
| One relation | 0.51 (0.50 to 0.51) | 1 | 0.23 | 1 |
| Eight relations among two types | 1.03 (0.99 to 1.09) | 2.0 | 0.44 (0.42 to 0.44) | 1.9 |
| Eight relations within one type | 2.51 (2.44 to 2.56) | 5.0 | 1.06 (1.05 to 1.09) | 4.7 |

**The goal of at most 2 is missed within one type.** Each relation has its own weights, so a node's row is multiplied 9 times instead of twice, and the products dominate the profile. Skipping the rows without an edge of a relation would help only where most have none.
