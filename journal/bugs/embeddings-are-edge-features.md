# The embeddings of a captured GAT were means of its edge features

Found by an independent test of captured models. With `edge_dim=3`, embeddings.npy had 3 columns and depended on no weight.

**Cause.** The embeddings were the input of the last linear map in the node domain. Appended self-loops are rows of that domain too. A final skip connection from the input gave the raw features for the same reason.

**Fix.** Only maps of the nodes' own rows count; a first version also excluded those in messages, which lost the embeddings of `FeaStConv`. Of those that depend on the node features, the one whose input depends on the most tensors wins, and among equals the last. Requiring only a dependence on the features would not exclude an edge MLP or the skip connection. It costs nothing in a job.

**Tests.** `test_embeddings_are_hidden_rows`, `test_embeddings_may_be_mapped_only_in_messages`.
