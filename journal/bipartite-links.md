# Bipartite links

## Problem

Negatives were uniform pairs of nodes. With 3,000 users and 500 items, three quarters of them joined two nodes of one kind, so uniformly
random interactions had a test ROC AUC of about 0.9. Columns such as `user_id,item_id`, each numbered from 0, also became one range of IDs.

## Negatives

| Option | Result |
|---|---|
| Draw sources among the sources, and destinations among the destinations | Not built. It fails for a symmetric list, and changes the metrics of every other graph |
| A flag that names the sides | Not built. The default would stay wrong |
| Store fixed training negatives | Not built. Training would lose its new negatives in every step |
| Two-color the links, and draw between the sides | Chosen. Random interactions now score below 0.6 in all three splits |

The coloring is a lock-free union-find with parities: one pass, 10 bytes per node, and no dependence on the order of the edges. An ordinary
graph has an odd cycle early, and keeps its dataset. A grid or a tree is bipartite too; there the change only removes negatives that could not be links.

The links are colored alone if their mean degree is at least 3, so that friendships among users do not hide the sides of their purchases.
A few sparse pairs are a forest in any graph, so they are colored together with the edges. A negative's direction is drawn with the links'
share of each direction, because it would otherwise reveal the label. The dataset stores one bit per node, with which training replaces an
endpoint by a node of the same side.

One link within a side gives uniform negatives again, as does a graph of three kinds of nodes with a triangle.

## IDs

Equal numbers in two columns are the same node in `citing,cited` and different ones in `user,item`; the values cannot show which. Selecting
the columns does not decide it either, because a table with a rating needs that selection anyway. So the names must say that both columns hold
one kind of node, and otherwise a number in both is refused without `--shared-ids`. Equal text IDs are one entity, and need no flag.
A table without a header, or with the default names, has no such evidence and is read as one range.
