"""Prints the median seconds of a full-batch training step in PyTorch Geometric.

Usage: python -m bench.models.peer_step GRAPH_DIRECTORY RUN_DIR [--threads T] [--steps N]

The model is that of RUN_DIR. The peer gets its best form: nodes in reverse Cuthill-McKee order, GCN's
normalization cached, and the faster of an edge list and a CSR adjacency.
"""

import argparse
import json
import statistics
import time
import warnings
from collections.abc import Callable
from pathlib import Path

import numpy as np
import scipy.sparse
import scipy.sparse.csgraph
import torch
from halograph.torch_models import build_model
from torch import Tensor
from torch_geometric.utils import to_torch_csr_tensor

LOSS_FUNCTIONS: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "multiclass": torch.nn.functional.cross_entropy,
    "multilabel": torch.nn.functional.binary_cross_entropy_with_logits,
    "regression": torch.nn.functional.mse_loss,
}


class Graph:
    def __init__(self, directory: Path) -> None:
        edges = np.load(directory / "edge_index.npy")
        labels = np.load(directory / "labels.npy")
        matrix = scipy.sparse.csr_matrix((np.ones(edges.shape[1], bool), edges), (len(labels), len(labels)))
        order = scipy.sparse.csgraph.reverse_cuthill_mckee(matrix).copy()
        new_ids = np.argsort(order)
        edges = new_ids[edges]
        edge_order = np.lexsort(edges)
        self.edge_index = torch.as_tensor(edges[:, edge_order]).contiguous()
        self.edge_arguments = {}
        if (path := directory / "edge_features.npy").exists():
            self.edge_arguments["edge_attr"] = torch.as_tensor(np.load(path)[edge_order])
        self.adjacency = to_torch_csr_tensor(self.edge_index.flip(0), size=len(labels))
        self.features = torch.as_tensor(np.load(directory / "features.npy")[order]).float()
        self.train_index = torch.as_tensor(np.sort(new_ids[np.load(directory / "train_index.npy")]))
        self.train_labels = torch.as_tensor(labels[order])[self.train_index]


def measure_step_seconds(options: argparse.Namespace, graph: Graph, edges: Tensor) -> float:
    read_clock = time.process_time if options.clock == "cpu" else time.perf_counter
    description = json.loads((options.run_directory / "model.json").read_text())
    if description["class"].endswith(".GCN"):
        description["arguments"]["cached"] = True
    model = build_model(description)
    optimizer = torch.optim.Adam(model.parameters(), lr=0.01, fused=True)
    seconds = []
    for _ in range(options.steps + 1):
        start = read_clock()
        optimizer.zero_grad()
        scores = model(graph.features, edges, **graph.edge_arguments)[graph.train_index]
        LOSS_FUNCTIONS[options.task](scores, graph.train_labels).backward()  # type: ignore[no-untyped-call]
        optimizer.step()
        seconds.append(read_clock() - start)
    return statistics.median(seconds[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("graph_directory", type=Path)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--task", choices=LOSS_FUNCTIONS, default="multiclass")
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--clock", choices=["wall", "cpu"], default="wall")
    options = parser.parse_args()
    warnings.simplefilter("ignore")
    torch.set_num_threads(options.threads)
    graph = Graph(options.graph_directory)
    forms = [graph.edge_index] if graph.edge_arguments else [graph.edge_index, graph.adjacency]
    print(min(measure_step_seconds(options, graph, edges) for edges in forms))


if __name__ == "__main__":
    main()
