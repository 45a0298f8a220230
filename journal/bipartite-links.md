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

The coloring is a lock-free union-find with parities: one pass, 10 bytes per node, and no dependence on the order of the edges.
An ordinary graph keeps its dataset. A grid or a tree is bipartite too; there the change only removes negatives that could not be links.

The links are colored alone if their mean degree is at least 3, so that friendships among users do not hide the sides of their purchases.
A few sparse pairs are a forest in any graph, so they are colored together with the edges. A negative's direction is drawn with the links'
share of each direction, because it would otherwise reveal the label. The dataset stores one bit per node, with which training replaces an
endpoint by a node of the same side.

## Nearly bipartite links

One link within a side first gave uniform negatives again. A component with an odd cycle is now colored from its lowest node. The table
has the share of the links that join the found sides, as the range over four seeds of a NumPy prototype:

| Users and items; added links within the users and within the items | True sides | Majority of the neighbors | Power iteration in 8 bits |
|---|---|---|---|
| 900 and 150; 0 and 7% | 93% | 34 to 36% | 93% |
| 900 and 150; 15% and 0 | 87% | 33 to 36% | 87 to 88% |
| 30,000 and 5,000 with Zipf popularity; 5 and 2% | 93% | 36 to 94% | 94% |
| The same in 20 communities, uniform; 3 and 2% | 95% | 38 to 50% | 96% |
| 20,000 each with degree 3; 2% each | 96% | 88 to 92% | 95 to 96% |
| A random graph of degree 8 | | 73% | 74% |

The majority was built first, and failed the seeded test: an item that a wrong neighbor reaches first has as strong a vote as any other.
The iteration gives it a weak score. It needs 11 to 25 passes here, and 45 at degree 3, and stops after 32. So it misses links that are
nearly bipartite and over 32 hops across, and three kinds of nodes with triangles.

An ordinary graph pays for those passes. Preparing the links of 1 million nodes took 24.5 CPU seconds instead of 16.5 for the road-sensor
graph, and 32 instead of 26 for a random one, in one run each, with the same checksums. Stopping once the recent gain could not reach
the threshold cut the random graph from 32 passes to 13. It was rejected, because it missed half of the graphs with 15% of links among the items.

A spanning forest joins two sides in any graph, so the links within a side may be a fifth of those outside a forest. The share alone would
have accepted every sparse road graph. Negatives lie within each side as often as the links, so the sides say nothing about a label, whether
or not they are kinds of nodes.

Given negatives cannot be repaired, because dropping those within a side would leave a quarter of the user's benchmark. They are refused
without `--uniform-negatives`. A grid is refused too, because only the user knows whether its sides mean anything.

## IDs

Equal numbers in two columns are the same node in `citing,cited` and different ones in `user,item`; the values cannot show which. Selecting
the columns does not decide it either, because a table with a rating needs that selection anyway. So the names must say that both columns hold
one kind of node, and otherwise a number in both is refused without `--shared-ids`. Equal text IDs are one entity, and need no flag.

That refused `user,friend` and `payer,payee`, and accepted every table without a header. Names of peers and of the two ends of a verb now
count as one kind, as does a list in which every row has its reverse. For all of those, and for arrays, the values are checked instead.
Separate numberings fill two ranges from the same first ID, and put equal numbers in a row about once per mean degree. The ranges alone
would refuse the first rows of a sorted list, which have no self-loop, and a tree, whose rows all ascend. Two numberings of equal length
give exactly the table of a random graph, so no rule can find them.
